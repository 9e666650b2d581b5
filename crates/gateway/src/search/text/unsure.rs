//! What a text may say if its encoding has been guessed wrongly.
//!
//! Every encoding that is guessed at has ASCII's letters. So only the words with other bytes are in doubt.

use super::{Format, Words, start};

/// Stands for a byte in doubt. It is a letter, so that a broken word is joined beside it.
const DOUBT: char = 'ʘ';

/// The words of `file` that are in doubt, with spaces between them.
/// If it `is_read_as_utf8`, and has only a few bytes that are not, only those are in doubt.
pub(super) fn words(format: Format, file: &[u8], is_read_as_utf8: bool) -> String {
    let mut text =
        String::from_utf8_lossy(file).replace(char::REPLACEMENT_CHARACTER, &DOUBT.to_string());
    let beyond_ascii = text.chars().filter(|it| !it.is_ascii()).count();
    if !is_read_as_utf8 || 10 * text.matches(DOUBT).count() > beyond_ascii {
        text = file.iter().map(|it| if it.is_ascii() { char::from(*it) } else { DOUBT }).collect();
    }
    let Words { shown, joined, .. } = format.read(&text);
    let joined = Some(&joined.text).filter(|it| **it != shown.text);
    let all = joined.into_iter().chain([&shown.text]).flat_map(|text| text.split(' '));
    Vec::from_iter(all.filter(|word| word.contains(DOUBT))).join(" ").to_ascii_lowercase()
}

/// Whether all these different `words` may be among the `unsure` ones. A sign of East Asia takes two bytes.
pub(crate) fn may_have_all(unsure: &str, words: &[&str]) -> bool {
    let pairs =
        unsure.chars().zip(unsure.chars().skip(1)).filter(|it| it.0 == DOUBT && it.1 >= '@');
    let signs = words.iter().filter(|word| word.starts_with(|sign| sign >= '\u{2e80}')).count();
    pairs.take(signs).count() == signs && words.iter().all(|word| may_have(unsure, word))
}

/// Each byte in doubt may end a word, stand for up to two letters as ß does, or begin a sign.
fn may_have(unsure: &str, word: &str) -> bool {
    let (word, is_start) = start(word).map_or((word, false), |it| (it, true));
    let Some(whole) = 1u64.checked_shl(word.chars().count() as u32) else { return true };
    let mut places = [0; 128];
    for (place, letter) in word.chars().enumerate().filter(|(_, it)| it.is_ascii()) {
        places[letter as usize] |= 1 << place;
    }
    // A bit for each number of letters that may have been matched.
    let (mut matched, mut follows_doubt) = (1u64, false);
    unsure.chars().chain([' ']).any(|sign| {
        let is_found = match sign {
            _ if sign.is_ascii_alphanumeric() => {
                matched = (matched & places[sign as usize]) << 1 | u64::from(follows_doubt);
                is_start && matched & whole != 0
            }
            _ if sign.is_ascii() => std::mem::replace(&mut matched, 1) & whole != 0,
            _ => {
                matched |= matched << 1 | matched << 2 | 0b111;
                matched & whole != 0
            }
        };
        follows_doubt = !sign.is_ascii();
        is_found
    })
}
