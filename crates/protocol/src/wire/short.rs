//! Shorter forms of what an elder sends to all the others, which leave out the seats that they all know.
//!
//! With 43 elders, the seats are 2.7 KB of each draft, and a vote that is passed on shrinks from 195 bytes to 65.
//! Nothing is signed or stored in these forms: the receiver puts the seats back, and then checks all as ever.

use serde::{Deserialize, Serialize};

use crate::consensus::{Message, Proposal};
use crate::history::{Authority, Draft, SeatIndex, SignedVote, Slot, Term, Vote};
use crate::{Hash, Signature};

/// A [`Message`] without its term's seats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Short {
    /// Votes, with the signatures on each by seat.
    Votes(Vec<(Vote, Vec<(SeatIndex, Signature)>)>),
    /// Work, whose header has no seats, and the id of its true authority.
    Work(Draft, Hash),
    /// The same for a proposal.
    Proposal(Proposal, Hash),
}

impl Short {
    /// The slot that it claims to be for.
    pub fn slot(&self) -> Option<Slot> {
        match self {
            Self::Votes(votes) => Some(votes.first()?.0.slot),
            Self::Work(draft, authority) | Self::Proposal(Proposal { draft, .. }, authority) => {
                Some(Slot { authority: *authority, parent: draft.header.parent })
            }
        }
    }
}

impl Message {
    /// Its short form, if it has one and is of `term`.
    pub fn shortened(&self, term: &Term) -> Option<Self> {
        self.slot().filter(|slot| slot.authority == term.id())?;
        let seatless = || Term::from(Authority { seats: Vec::new(), ..Authority::clone(term) });
        Some(Self::Short(match self {
            Self::Work(draft) => Short::Work(under(draft, seatless()), term.id()),
            Self::Proposal(proposal) => {
                let draft = under(&proposal.draft, seatless());
                Short::Proposal(Proposal { draft, ..*proposal }, term.id())
            }
            Self::Votes(votes) if votes.len() > 1 => {
                let mut alike = Vec::<(Vote, Vec<_>)>::new();
                for SignedVote { vote, voter, signature } in votes {
                    let signed = (term.index_of(voter)?, *signature);
                    match alike.iter_mut().find(|(other, _)| other == vote) {
                        Some((_, signatures)) => signatures.push(signed),
                        None => alike.push((*vote, vec![signed])),
                    }
                }
                Short::Votes(alike)
            }
            _ => return None,
        }))
    }

    /// The message in full, if it is a short form of `term` that names only seats which exist.
    pub fn lengthened(&self, term: &Term) -> Option<Self> {
        let Self::Short(short) = self else { return None };
        short.slot().filter(|slot| slot.authority == term.id())?;
        Some(match short {
            Short::Work(draft, _) => Self::Work(under(draft, term.clone())),
            Short::Proposal(proposal, _) => Self::Proposal(Proposal {
                draft: under(&proposal.draft, term.clone()),
                ..*proposal
            }),
            Short::Votes(alike) => {
                let votes = alike.iter().flat_map(|(vote, signatures)| {
                    signatures.iter().map(|&(seat, signature)| {
                        Some(SignedVote { vote: *vote, voter: term.seat(seat)?.key, signature })
                    })
                });
                Self::Votes(votes.collect::<Option<_>>()?)
            }
        })
    }
}

fn under(draft: &Draft, authority: Term) -> Draft {
    let mut draft = draft.clone();
    draft.header.authority = authority;
    draft
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Change, Section, VoteKind};
    use crate::testing::{Cast, key};
    use crate::{Params, codec};

    #[test]
    fn a_short_form_gives_its_message_back_in_its_own_term_and_in_no_other() {
        let mut cast = Cast::new(Params::default());
        let grown = cast.grow(&Section::genesis(&cast.network), 1..19).1;
        let section = cast.decide(&grown, cast.succession(&grown).unwrap()).1.remove(0);
        let (network, term) = (&cast.network, &section.authority);
        let draft = section.draft(network, Change::empty().into()).unwrap();
        let cast_by = |node| {
            let value = (node < 15).then(|| draft.header.hash());
            let vote = Vote { slot: section.slot(), round: 0, kind: VoteKind::Prevote, value };
            SignedVote::new(network, &key("node", node), vote)
        };
        let messages = [
            Message::Votes((0..19).map(cast_by).collect()),
            Message::Proposal(Proposal::new(network, &key("node", 0), 0, draft.clone())),
            Message::Work(draft),
        ];
        for message in messages {
            let short = message.shortened(term).unwrap();
            assert!(2 * codec::encoded_len(&short) < codec::encoded_len(&message));
            assert_eq!(short.slot(), message.slot());
            assert_eq!(short.lengthened(&grown.authority), None);
            assert_eq!(message.shortened(&grown.authority), None);
            assert_eq!(short.lengthened(term), Some(message));
        }
    }

    #[test]
    fn a_vote_from_a_seat_that_does_not_exist_spoils_its_message() {
        let network = Cast::new(Params::default()).network;
        let section = Section::genesis(&network);
        let vote = Vote { slot: section.slot(), round: 0, kind: VoteKind::Prevote, value: None };
        let signature = SignedVote::new(&network, &key("node", 0), vote).signature;
        let short =
            Message::Short(Short::Votes(vec![(vote, vec![(0, signature), (1, signature)])]));
        assert_eq!(short.lengthened(&section.authority), None);
    }
}
