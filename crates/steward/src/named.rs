//! What a person has named for a purge. Every other version and record spares, and no date decides anything.
//!
//! | the withdrawal was given | it names | with a range of versions, instead |
//! |---|---|---|
//! | `NAME/path` | that path, in each version that has the very same file or folder there | its own version and the range, whatever they have at that path |
//! | `NAME@N/path`, or a whole version | that path in that version | the same |
//! | `LINK` or `LINK/path` | that path in that record | also all of those versions |
//! | `--written-by` | nothing | all of those versions |
//!
//! Each further link names all of its record.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use sectionstore_client::cover::Place;
use sectionstore_client::{Link, Name, Root};

use crate::withdrawal::Withdrawal;

/// A range as it is typed: `7`, `7..9` or `7..`, each with `NAME@` before it if need be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versions {
    /// None if the withdrawals are to tell.
    pub name: Option<Name>,
    /// Both ends count.
    pub numbers: RangeInclusive<u64>,
}

/// Why it is not clear what a purge is to take.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Unclear {
    #[error("give versions as 7..9, 7.. or 7, or with their name, as in letters@7..9")]
    Range,
    #[error("say whose versions those are, as in --versions NAME@{0}")]
    WhoseVersions(Versions),
    #[error(
        "none of these withdrawals is of {0}: withdraw that name's path too, and purge them together"
    )]
    OtherName(Name),
    #[error(
        "a grant's work may be honest in part, so name what should go with --versions or --links: \
         `steward withdraw --list {0}` shows what it has written"
    )]
    WrittenBy(u64),
}

/// What is named beyond the withdrawals themselves.
#[derive(Clone, Debug, Default)]
pub struct Named {
    /// Ranges of versions.
    pub versions: Vec<(Name, RangeInclusive<u64>)>,
    /// Records without a name.
    pub links: Vec<Link>,
}

impl FromStr for Versions {
    type Err = Unclear;

    fn from_str(text: &str) -> Result<Self, Unclear> {
        let parse = || {
            let (name, numbers) = match text.split_once('@') {
                Some((name, numbers)) => (Some(name.parse().ok()?), numbers),
                None => (None, text),
            };
            let (first, last) = numbers.split_once("..").unwrap_or((numbers, numbers));
            let last = if last.is_empty() { u64::MAX } else { last.parse().ok()? };
            let first = first.parse().ok().filter(|first| (1..=last).contains(first))?;
            Some(Self { name, numbers: first..=last })
        };
        parse().ok_or(Unclear::Range)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.name.iter().try_for_each(|name| write!(f, "{name}@"))?;
        match (*self.numbers.start(), *self.numbers.end()) {
            (first, u64::MAX) => write!(f, "{first}.."),
            (first, last) if first == last => write!(f, "{first}"),
            (first, last) => write!(f, "{first}..{last}"),
        }
    }
}

impl Named {
    /// What these `versions` and `links` name for the `chosen` withdrawals. A range without a name is of the one name
    /// that those have. `granted` are the names of the grants whose work is among them.
    pub fn new(
        chosen: &[&Withdrawal],
        granted: &[Name],
        versions: &[Versions],
        links: Vec<Link>,
    ) -> Result<Self, Unclear> {
        if let Some(work) = chosen.iter().find(|it| it.written_by.is_some())
            && versions.is_empty()
            && links.is_empty()
        {
            return Err(Unclear::WrittenBy(work.number));
        }
        let mut names = BTreeSet::from_iter(chosen.iter().filter_map(|it| Some(version_of(it)?.0)));
        names.extend(granted.iter().cloned());
        let takes_any_name = chosen.iter().any(|it| it.named().is_none());
        let resolve = |it: &Versions| match (&it.name, names.first()) {
            (Some(name), _) if takes_any_name || names.contains(name) => Ok(name.clone()),
            (Some(name), _) => Err(Unclear::OtherName(name.clone())),
            (None, Some(only)) if names.len() == 1 => Ok(only.clone()),
            (None, _) => Err(Unclear::WhoseVersions(it.clone())),
        };
        let versions = versions.iter().map(|it| Ok((resolve(it)?, it.numbers.clone())));
        Ok(Self { versions: versions.collect::<Result<_, _>>()?, links })
    }

    /// The paths that spare nothing from a purge of the `chosen` withdrawals.
    ///
    /// Unless a withdrawal `is_fixed`, a publisher can give its files other paths at any moment. It then names no
    /// version by itself.
    pub fn places(
        &self,
        chosen: &[&Withdrawal],
        is_fixed: impl Fn(&Withdrawal) -> bool,
    ) -> Vec<Place> {
        let whole = |link: &Link| Place::Record(link.clone(), String::new());
        let mut places = Vec::from_iter(self.links.iter().map(whole));
        for it in chosen {
            let own = version_of(it);
            let path = it.place.iter().filter(|_| own.is_some()).map(|(_, path, _)| path.as_str());
            let path = String::from_iter(path);
            let mut ranges = self.versions.clone();
            ranges.retain(|(name, _)| own.as_ref().is_none_or(|own| own.0 == *name));
            match (own, it.place.clone()) {
                (Some((name, number)), Some((.., link))) if is_fixed(it) => {
                    let is_one = it.is_of_one_version || path.is_empty() || !ranges.is_empty();
                    let numbers = if is_one { number..=number } else { 1..=u64::MAX };
                    places.push(Place::Unchanged(name, numbers, path.clone(), link));
                }
                (None, Some((root, path, _))) => places.push(Place::Record(root, path)),
                _ => {}
            }
            let ranges = ranges.into_iter();
            places
                .extend(ranges.map(|(name, numbers)| Place::Versions(name, numbers, path.clone())));
        }
        places
    }
}

fn version_of(withdrawal: &Withdrawal) -> Option<(Name, u64)> {
    let Root::Name(name, number) = withdrawal.named()? else { return None };
    Some((name, number?))
}

#[cfg(test)]
mod tests {
    use sectionstore_client::testing::Memory;

    use super::*;

    fn link() -> Link {
        Memory::new(4096).save_repetitive(&[1, 3])
    }

    fn withdrawal(what: &str) -> Withdrawal {
        let path = what.split_once('/').map_or("", |it| it.1).into();
        Withdrawal { what: what.into(), place: Some((link(), path, link())), ..<_>::default() }
    }

    fn places(chosen: &Withdrawal, ranges: &[&str]) -> Result<Vec<Place>, Unclear> {
        let ranges = Vec::from_iter(ranges.iter().map(|it| it.parse().unwrap()));
        Ok(Named::new(&[chosen], &[], &ranges, Vec::new())?.places(&[chosen], |_| true))
    }

    #[test]
    fn a_range_prints_as_it_is_typed_and_nonsense_is_refused() {
        for text in ["7", "7..9", "7..", "letters@7..9", "letters@1"] {
            assert_eq!(text.parse::<Versions>().unwrap().to_string(), text);
        }
        for text in ["", "..", "..9", "0..2", "9..7", "7-9", "7..=9", "@7", "letters", "2026-03-31"]
        {
            assert_eq!(text.parse::<Versions>(), Err(Unclear::Range), "{text}");
        }
    }

    #[test]
    fn a_path_names_other_versions_only_if_it_was_given_without_a_number_and_without_a_range() {
        let name = || "letters".parse::<Name>().unwrap();
        let unchanged = |numbers| Place::Unchanged(name(), numbers, "box".into(), link());
        let any = withdrawal("letters@5/box");
        assert_eq!(places(&any, &[]), Ok(vec![unchanged(1..=u64::MAX)]));
        let range = Place::Versions(name(), 3..=4, "box".into());
        assert_eq!(places(&any, &["3..4"]), Ok(vec![unchanged(5..=5), range]));
        let one = Withdrawal { is_of_one_version: true, ..any.clone() };
        assert_eq!(places(&one, &[]), Ok(vec![unchanged(5..=5)]));
        let whole = Place::Unchanged(name(), 5..=5, String::new(), link());
        assert_eq!(places(&withdrawal("letters@5"), &[]), Ok(vec![whole]));
        assert_eq!(Named::default().places(&[&any], |_| false), []);
        assert!(matches!(places(&any, &["maps@1"]), Err(Unclear::OtherName(_))));
    }

    #[test]
    fn a_link_names_no_version_and_a_grants_work_names_nothing() {
        let (own, record) = (withdrawal(&link().to_string()), Place::Record(link(), String::new()));
        assert_eq!(places(&own, &[]), Ok(vec![record.clone()]));
        assert!(matches!(places(&own, &["1..2"]), Err(Unclear::WhoseVersions(_))));
        let range = Place::Versions("maps".parse().unwrap(), 1..=2, String::new());
        assert_eq!(places(&own, &["maps@1..2"]), Ok(vec![record, range.clone()]));

        let written_by = Some(sectionstore_protocol::PublicKey([1; 32]));
        let work =
            Withdrawal { number: 4, written_by, what: "what grant".into(), ..<_>::default() };
        assert_eq!(places(&work, &[]), Err(Unclear::WrittenBy(4)));
        let (granted, ranges) = (["maps".parse().unwrap()], ["1..2".parse().unwrap()]);
        let named = Named::new(&[&work], &granted, &ranges, Vec::new()).unwrap();
        assert_eq!(named.places(&[&work], |_| true), [range]);
    }
}
