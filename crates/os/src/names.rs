//! The names in a saved folder, on a disk that forbids some of them.
//!
//! To Windows, `..\x` leads out of a folder, `a:b` is a part of `a`, `a.` is `a`, and `nul.txt` is a
//! device. So each character that causes this is replaced with the one 0xF000 further on, which
//! Unicode leaves for private use. Cygwin and the Linux subsystem do the same, and show the original.
//! Saving the folder again undoes it, so it gets the same link.

const OFFSET: u32 = 0xF000;
const DEVICES: [&str; 6] = ["CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$"];

/// The name that the entry `name` gets on this system's disk. None if it could not be told from
/// another entry's there.
pub fn to_disk(name: String) -> Option<String> {
    if cfg!(windows) { to_windows(&name) } else { Some(name) }
}

/// The entry's name for a file that this system's disk lists as `name`.
pub fn from_disk(name: String) -> String {
    if cfg!(windows) { from_windows(&name) } else { name }
}

/// Whether a desktop or a file server makes a file or folder of this `name` unasked, in any folder.
pub fn is_litter(name: &str) -> bool {
    [".DS_Store", ".directory", "@eaDir", "Thumbs.db", "desktop.ini"].contains(&name)
        || name.starts_with("._")
}

fn to_windows(name: &str) -> Option<String> {
    Some(escape(name)).filter(|escaped| from_windows(escaped) == name)
}

/// Only what [`escape`] would have made is undone, so no two names on a disk give the same entry.
fn from_windows(name: &str) -> String {
    let original =
        |c: char| char::from_u32(u32::from(c).checked_sub(OFFSET)?).filter(char::is_ascii);
    let unescaped = String::from_iter(name.chars().map(|c| original(c).unwrap_or(c)));
    if escape(&unescaped) == name { unescaped } else { name.into() }
}

/// `name` with what Windows forbids replaced.
pub fn escape(name: &str) -> String {
    let stem =
        name.split('.').next().unwrap_or_default().trim_end_matches(' ').to_ascii_uppercase();
    let port = stem.strip_prefix("COM").or(stem.strip_prefix("LPT"));
    let is_device = DEVICES.contains(&&*stem)
        || port.is_some_and(|n| n.chars().count() == 1 && "0123456789¹²³".contains(n));
    let escaped = name.char_indices().map(|(at, c)| {
        let is_forbidden =
            matches!(c, '\x01'..='\x1f' | '<' | '>' | ':' | '"' | '\\' | '|' | '?' | '*')
                || at == 0 && is_device
                || at + 1 == name.len() && matches!(c, '.' | ' ');
        char::from_u32(u32::from(c) + OFFSET).filter(|_| is_forbidden).unwrap_or(c)
    });
    escaped.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_windows_forbids_is_escaped_and_others_are_left_alone() {
        for (name, escaped) in [
            ("..\\up", "..\u{f05c}up"),
            ("C:x", "C\u{f03a}x"),
            ("what?\n", "what\u{f03f}\u{f00a}"),
            ("end. ", "end.\u{f020}"),
            ("...", "..\u{f02e}"),
            ("nul .tar.gz", "\u{f06e}ul .tar.gz"),
            ("COM¹", "\u{f043}OM¹"),
        ] {
            assert_eq!(to_windows(name).as_deref(), Some(escaped));
        }
        for name in ["console.txt", "com10", "a b.c", ".hidden", "100%25", "été", "\u{f061}"] {
            assert_eq!(to_windows(name).as_deref(), Some(name));
        }
        assert_eq!(to_windows("what\u{f03f}"), None, "that is what `what?` becomes");
    }

    proptest::proptest! {
        #[test]
        fn what_is_fetched_is_saved_again_under_the_same_name(name in "(con|[a.: \\\\\u{f02e}\u{f03a}\u{f063}]){1,4}") {
            if let Some(escaped) = to_windows(&name) {
                assert!(!escaped.contains([':', '\\']) && !escaped.ends_with(['.', ' ']));
                assert_eq!(from_windows(&escaped), name);
            }
        }
    }
}
