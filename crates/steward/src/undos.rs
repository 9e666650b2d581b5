//! Which undone withdrawals are taken down again.
//!
//! A thief's undo has the same signature as one from a newer copy of the steward's folder. So nothing here
//! guesses which it was: a person says so.

use std::collections::BTreeSet;
use std::num::ParseIntError;
use std::str::FromStr;

/// What the steward has said.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Every one, as after a theft.
    All,
    /// The withdrawals with these numbers, which may be none.
    Only(BTreeSet<u64>),
}

/// Why nothing can be signed yet.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unanswered {
    /// Something is undone, and the steward has said nothing.
    #[error(
        "nothing is signed, as only you can tell whether a thief has undone these, or another copy of this \
         folder: add --take-down all, --take-down none, or --take-down with some of their numbers, such as 1,3"
    )]
    NoAnswer,
    /// The answer has a number that was not asked about, which may be a slip for one that was.
    #[error("withdrawal {0} is not among those that are undone: check the numbers of --take-down")]
    NotUndone(u64),
}

/// What a command found undone. `None` stands for chunks of which the folder has no record.
pub type Numbers = BTreeSet<Option<u64>>;

/// Those of the `undone` that are taken down again. All others stay readable.
pub fn choose(undone: &Numbers, answer: Option<&Answer>) -> Result<Numbers, Unanswered> {
    match answer {
        // So a command that is repeated with the same answer does not fail.
        _ if undone.is_empty() => Ok(Numbers::new()),
        None => Err(Unanswered::NoAnswer),
        Some(Answer::All) => Ok(undone.clone()),
        Some(Answer::Only(numbers)) => (numbers.iter())
            .map(|it| undone.get(&Some(*it)).copied().ok_or(Unanswered::NotUndone(*it)))
            .collect(),
    }
}

impl FromStr for Answer {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Result<_, ParseIntError> = match text {
            "all" => return Ok(Self::All),
            "none" => Ok(BTreeSet::new()),
            _ => text.split(',').map(|number| number.trim().parse()).collect(),
        };
        numbers.map(Self::Only).map_err(|_| "give all, none, or numbers such as 1,3")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_answer_names_is_taken_down_again() {
        let undone = Numbers::from([None, Some(1), Some(3)]);
        let chosen = |text: &str| choose(&undone, Some(&text.parse().unwrap()));
        assert_eq!(chosen("all"), Ok(undone.clone()));
        assert_eq!(chosen("none"), Ok([].into()));
        assert_eq!(chosen("3"), Ok([Some(3)].into()));
        assert_eq!(chosen("3, 1"), Ok([Some(1), Some(3)].into()));
        assert_eq!(chosen("1,2"), Err(Unanswered::NotUndone(2)));
        assert_eq!(choose(&undone, None), Err(Unanswered::NoAnswer));
        assert_eq!(choose(&[].into(), None), Ok([].into()));
    }

    #[test]
    fn an_empty_or_vague_answer_is_not_taken_for_none() {
        for text in ["", "yes", "1,", "all,1", "-1"] {
            assert!(text.parse::<Answer>().is_err(), "{text}");
        }
    }
}
