//! Tickets, invites, grants and tokens, as users give them.
//!
//! Each is given in a flag or in the environment, as the word itself or as the path of a file.
//! The file holds the word, or is JSON with a field of that name, as `dev.json` is. A word with a checksum
//! may be broken into lines, and stand amid other text. They are parsed here and not by clap, whose errors
//! would repeat a secret.

use std::io;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use sectionstore_client::text::{self, is_blank};
use sectionstore_protocol::codec::WordError;

use crate::secret;

/// The first line of a word is longer than this, and text such as "invite2027" is not.
const LEAST_START: usize = 30;
/// A word is found amid other text if it has up to so many characters and lines. Each line costs a checksum.
const MOST_SOUGHT: (usize, usize) = (64 << 10, 1000);
/// The least that a token has. As random hex digits, that is 128 bits.
const TOKEN_CHARS: usize = 32;

/// The word of this `kind` that `given` is or names.
pub fn parse<T: FromStr<Err = WordError>>(kind: &str, given: &str) -> Result<T> {
    find(kind, &content(kind, given)?).map_err(|error| match error.downcast_ref() {
        _ if Path::new(given).exists() => anyhow!("in {given}: {error}"),
        Some(WordError::Kind(_)) => anyhow!("{error}, or be the path of a file that holds one"),
        _ => error,
    })
}

/// The one word of this `kind` in `text`. Its checksum tells where it ends, so nothing is guessed.
pub fn find<T: FromStr<Err = WordError>>(kind: &str, text: &str) -> Result<T> {
    let mut error = match text.replace(is_blank, "").parse() {
        Ok(word) => return Ok(word),
        Err(error) => error,
    };
    if pieces(text).filter(|piece| is_start(kind, piece)).count() > 1 {
        bail!("there are several {kind}s: give just one {kind}");
    }
    let mut word = String::new();
    for piece in pieces(text).skip_while(|piece| !is_start(kind, piece)).take(MOST_SOUGHT.1) {
        word += piece;
        match word.parse() {
            Ok(word) => return Ok(word),
            Err(cause) => error = cause,
        }
        if word.len() > MOST_SOUGHT.0 {
            break;
        }
    }
    Err(error.into())
}

/// The runs of letters and digits in `text`.
pub fn pieces(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_alphanumeric()).filter(|piece| !piece.is_empty())
}

/// Whether a word of this `kind` starts with `piece`.
pub fn is_start(kind: &str, piece: &str) -> bool {
    let version = piece.strip_prefix(kind).and_then(|rest| rest.chars().next());
    piece.len() >= LEAST_START && version.is_some_and(|version| version.is_ascii_digit())
}

/// A file that is one word, as a key's is, without its line breaks.
pub fn read(path: &Path) -> io::Result<String> {
    Ok(text::read(path)?.replace(is_blank, ""))
}

/// The token that `given` is or names. A token has no checksum, so a mistyped file name could pass for
/// one, and anyone could guess that. Hence one that is given outright must look like no file's name.
pub fn token(given: &str) -> Result<String> {
    ensure!(
        is_plain_token(given) || Path::new(given).exists(),
        "cannot use --token: no file has that name, and a token that is given outright must be at \
         least {TOKEN_CHARS} letters and digits; make one with `openssl rand -hex 32`"
    );
    let token = content("token", given)?.trim_matches(is_blank).to_owned();
    ensure!(
        token.len() >= TOKEN_CHARS && token.chars().all(|c| c.is_ascii_graphic()),
        "the token in {given} must be at least {TOKEN_CHARS} characters of ASCII, on one line without spaces; \
         make one with `openssl rand -hex 32`"
    );
    Ok(token)
}

fn is_plain_token(given: &str) -> bool {
    given.len() >= TOKEN_CHARS && given.chars().all(|c| c.is_ascii_alphanumeric())
}

/// Every user of a Unix machine can read a process's arguments, and only its owner its environment. So if
/// `args` have an invite, a grant or a token itself, this starts the program again, in the same process, with that in
/// the environment. It returns if there is none, or if that fails.
#[cfg(unix)]
pub fn hide_secrets(args: &[std::ffi::OsString]) {
    use std::os::unix::process::CommandExt;

    let mut args = args.to_vec();
    let secrets = crate::settings::SECRETS.map(|kind| {
        Some((format!("SECTIONSTORE_{}", kind.to_uppercase()), take_word(&mut args, kind)?))
    });
    if secrets.iter().any(Option::is_some)
        && let Ok(program) = std::env::current_exe()
    {
        let mut again = std::process::Command::new(program);
        let error =
            again.arg0(&args[0]).args(&args[1..]).envs(secrets.into_iter().flatten()).exec();
        crate::console::note(format_args!(
            "warning: other users can read this command's arguments ({error}): give secrets in files"
        ));
    }
}

/// Takes `--KIND WORD` or `--KIND=WORD` out of `args`, if that flag is there once, and has a word of its kind.
#[cfg(unix)]
fn take_word(args: &mut Vec<std::ffi::OsString>, kind: &str) -> Option<String> {
    let flag = format!("--{kind}");
    let texts = args.iter().map(|arg| arg.to_str().unwrap_or_default());
    let texts = Vec::from_iter(texts.take_while(|arg| *arg != "--"));
    let is_flag = |at: &usize| texts[*at].split('=').next() == Some(&flag);
    let [at] = Vec::from_iter((1..texts.len()).filter(is_flag))[..] else { return None };
    let (word, last) = match texts[at].split_once('=') {
        Some((_, word)) => (word, at),
        None => (*texts.get(at + 1)?, at + 1),
    };
    let is_word = if kind == "token" { is_plain_token(word) } else { word.starts_with(kind) };
    let word = (is_word && !Path::new(word).exists()).then(|| word.to_owned())?;
    args.drain(at..=last);
    Some(word)
}

/// `given` itself, or what the file of that name has for this `kind`.
fn content(kind: &str, given: &str) -> Result<String> {
    let path = Path::new(given);
    if !path.exists() {
        return Ok(given.to_owned());
    }
    let content =
        text::read(path).with_context(|| format!("cannot read the {kind} from {given}"))?;
    if !matches!(kind, "ticket" | "relay") {
        secret::warn_unless_private(path);
    }
    if let Ok(serde_json::Value::Object(fields)) = serde_json::from_str(&content) {
        let word = fields.get(kind).and_then(|field| field.as_str());
        return word.map(str::to_owned).with_context(|| format!("{given} has no \"{kind}\""));
    }
    Ok(content)
}
