//! Tells members of another section of each other, when they have all moved while apart.
//!
//! After a power cut a whole section may come back at new addresses, and then none of its members can dial another.
//! But their lookups lead to the same few outsiders: their tickets' nodes, and those that the stable contacts name.
//! So a member that has moved and is cut off leaves its contact with each outsider that answers, and is given the
//! last one that another member has left there. Each is thus linked to an earlier one, and so all to all.
//!
//! The outsider believes none of it, and dials none of them. A member takes a contact only if another member has signed
//! it. So whoever names a section falsely can at worst cost its members an introduction.

use std::collections::VecDeque;

use crate::{Contact, Prefix, codec};

/// More than the sections of the largest network, and under 200 KB.
const MOST_SECTIONS: usize = 512;

/// The contact that was left last for each section, the latest first.
#[derive(Debug, Default)]
pub struct Introductions(VecDeque<(Prefix, Contact)>);

impl Introductions {
    /// Keeps the `contact` of one who claims to be in `section`, and gives the one that it should be told.
    pub fn exchange(&mut self, section: Prefix, contact: Contact) -> Option<Contact> {
        if codec::encoded_len(&contact.peer.reach) > Contact::MAX_REACH_BYTES {
            return None;
        }
        let is_fellow = |(prefix, other): &&(Prefix, Contact)| {
            prefix.overlaps(section) && other.peer.key != contact.peer.key
        };
        let fellow = self.0.iter().find(is_fellow).map(|(_, other)| other.clone());
        self.0.retain(|(prefix, other)| *prefix != section && other.peer.key != contact.peer.key);
        self.0.push_front((section, contact));
        self.0.truncate(MOST_SECTIONS);
        fellow
    }
}
