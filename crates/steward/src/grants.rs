//! Which grants a ledger takes over from the network.
//!
//! The network shows which grants have written, but not who has them: one may be a thief's, or follow from the
//! old key. Nor does it show a grant's name until that has been published. So staff say both.

use sectionstore_protocol::{Name, PublicKey};

/// The fewest hex digits that name a grant.
const DIGITS: usize = 8;

/// A grant, as far as it is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Known {
    /// Its public key.
    pub key: PublicKey,
    /// The collection that it may publish.
    pub name: Option<Name>,
}

/// Why a grant cannot be kept as it was named.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Unclear {
    #[error(
        "give a grant, a file that holds it, or at least {DIGITS} digits of a listed grant's key"
    )]
    NotFound,
    #[error("several grants start with those digits: give more")]
    Several,
    #[error(
        "the network does not show which name that grant has: give the grant itself, or add =NAME to its \
         digits, or only = if it has none"
    )]
    NameUnknown,
    #[error("what follows = is no collection's name")]
    BadName,
    #[error("that grant has published {0}, which is its only name")]
    OtherName(Name),
}

/// The one of the `found` grants that is `given` as `DIGITS`, `DIGITS=NAME` or `DIGITS=`.
pub fn named(found: &[Known], given: &str) -> Result<Known, Unclear> {
    let (digits, said) = given.split_once('=').map_or((given, None), |it| (it.0, Some(it.1)));
    let is_meant = |it: &&Known| digits.len() >= DIGITS && it.key.to_string().starts_with(digits);
    let Known { key, name: shown } = match Vec::from_iter(found.iter().filter(is_meant))[..] {
        [] => return Err(Unclear::NotFound),
        [one] => one.clone(),
        _ => return Err(Unclear::Several),
    };
    let name = match said {
        None => Some(shown.clone().ok_or(Unclear::NameUnknown)?),
        Some("") => None,
        Some(name) => Some(name.parse().map_err(|_| Unclear::BadName)?),
    };
    match shown {
        Some(shown) if Some(&shown) != name.as_ref() => Err(Unclear::OtherName(shown)),
        _ => Ok(Known { key, name }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grant_is_kept_only_with_a_name_that_was_shown_or_said() {
        let grant =
            |byte, name: &str| Known { key: PublicKey([byte; 32]), name: name.parse().ok() };
        let mut found = vec![grant(0x11, "maps"), grant(0x22, "")];
        for (given, kept) in [
            ("11111111", Ok(grant(0x11, "maps"))),
            ("11111111=maps", Ok(grant(0x11, "maps"))),
            ("11111111=", Err(Unclear::OtherName("maps".parse().unwrap()))),
            ("22222222", Err(Unclear::NameUnknown)),
            ("22222222=", Ok(grant(0x22, ""))),
            ("22222222=letters", Ok(grant(0x22, "letters"))),
            ("22222222=a/b", Err(Unclear::BadName)),
            ("2222222=", Err(Unclear::NotFound)),
            ("33333333=", Err(Unclear::NotFound)),
        ] {
            assert_eq!(named(&found, given), kept, "{given}");
        }
        found.push(grant(0x11, ""));
        assert_eq!(named(&found, "11111111"), Err(Unclear::Several));
    }
}
