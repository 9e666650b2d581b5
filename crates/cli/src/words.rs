//! Tickets, invites, grants and tokens, as users give them.
//!
//! Each is given in a flag or in the environment, as the word itself or as the path of a file.
//! The file holds the word, or is JSON with a field of that name, as `dev.json` is. They are
//! parsed here and not by clap, whose errors would repeat a secret.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use sectionstore_protocol::codec::WordError;

use crate::secret;

/// Room for the `dev.json` of the largest network that one machine can run.
const MAX_FILE_BYTES: u64 = 16 << 20;
/// The least that a token has. As random hex digits, that is 128 bits.
const TOKEN_CHARS: usize = 32;

/// The word of this `kind` that `given` is or names.
pub fn parse<T: FromStr<Err = WordError>>(kind: &str, given: &str) -> Result<T> {
    text(kind, given)?.parse().map_err(|error| match error {
        _ if Path::new(given).exists() => anyhow!("in {given}: {error}"),
        WordError::Kind(_) => anyhow!("{error}, or be the path of a file that holds one"),
        _ => anyhow!(error),
    })
}

/// The token that `given` is or names. A token has no checksum, so a mistyped file name could pass for
/// one, and anyone could guess that. Hence one that is given outright must look like no file's name.
pub fn token(given: &str) -> Result<String> {
    ensure!(
        is_plain_token(given) || Path::new(given).exists(),
        "cannot use --token: no file has that name, and a token that is given outright must be at \
         least {TOKEN_CHARS} letters and digits; make one with `openssl rand -hex 32`"
    );
    let token = text("token", given)?;
    ensure!(
        token.len() >= TOKEN_CHARS && token.chars().all(|c| c.is_ascii_graphic()),
        "the token in {given} must be at least {TOKEN_CHARS} characters of ASCII, without spaces; \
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
fn text(kind: &str, given: &str) -> Result<String> {
    let path = Path::new(given);
    if !path.exists() {
        return Ok(given.to_owned());
    }
    let mut content = String::new();
    let read = File::open(path).and_then(|f| f.take(MAX_FILE_BYTES).read_to_string(&mut content));
    read.with_context(|| format!("cannot read the {kind} from {given}"))?;
    if !matches!(kind, "ticket" | "relay") {
        secret::warn_unless_private(path);
    }
    if let Ok(serde_json::Value::Object(fields)) = serde_json::from_str(&content) {
        let word = fields.get(kind).and_then(|field| field.as_str());
        return word.map(str::to_owned).with_context(|| format!("{given} has no \"{kind}\""));
    }
    let lines = content.trim().lines().count();
    ensure!(lines == 1, "{given} has {lines} lines: give a file with just one {kind} in it");
    Ok(content.trim().to_owned())
}
