//! No message takes far more memory than its bytes. A fuzzer's inputs are too short to show much of that.

use std::collections::BTreeSet;

use sectionstore_fuzz::formats::samples;
use sectionstore_fuzz::memory::bounded;
use sectionstore_protocol::history::{Observation, Report};
use sectionstore_protocol::lookup::Directions;
use sectionstore_protocol::notice::RootNotice;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Call, MAX_CONTROL_BYTES, Note, Reply};
use sectionstore_protocol::{Hash, Notices, codec};
use serde::de::DeserializeOwned;

/// Takes each small byte of each sample for a list's length, and makes that list as long as a message
/// allows. Its items are the shortest that there are: zeros, or a variant's number and a zero.
fn inflate<T: DeserializeOwned>(name: &str) {
    let items: [&[u8]; 5] = [&[0], &[1], &[1, 0], &[2, 0], &[3, 0]];
    let lists = items.map(|item| {
        let count = MAX_CONTROL_BYTES / item.len();
        [codec::encode(&count), item.repeat(count)].concat()
    });
    let samples = samples(name);
    let starts = samples
        .iter()
        .flat_map(|sample| (0..sample.len()).filter(|at| sample[*at] < 8).map(|at| &sample[..at]));
    for start in BTreeSet::from_iter(starts) {
        for list in &lists {
            bounded(&[start, list].concat(), codec::decode::<T>).ok();
        }
    }
}

#[test]
fn no_list_in_a_call_takes_far_more_than_its_bytes() {
    inflate::<Call>("calls");
    inflate::<Call>("abroad-calls");
}

#[test]
fn no_list_in_a_reply_takes_far_more_than_its_bytes() {
    inflate::<Reply>("replies");
    inflate::<Reply>("replies-5");
}

#[test]
fn no_list_in_a_note_or_in_directions_takes_far_more_than_its_bytes() {
    inflate::<Note>("notes");
    inflate::<Note>("notes-5");
    inflate::<Directions>("directions");
}

/// A set drops what is repeated, so [`inflate`] cannot fill one.
#[test]
fn short_observations_take_no_more_than_their_bytes_allow() {
    let cast = Cast::new(Default::default());
    let slot =
        sectionstore_protocol::history::Slot { authority: Hash([0; 32]), parent: Hash([0; 32]) };
    let observations = (0..128).map(Observation::MergeAsked).collect();
    let report = Report::new(&cast.network, &key("elder", 0), slot, observations);
    bounded(&codec::encode(&vec![report; 256]), codec::decode::<Vec<Report>>).ok();
}

/// A notice's content is decoded from within its envelope, before any signature is checked.
#[test]
fn empty_contacts_in_a_notice_take_no_more_than_their_bytes_allow() {
    for count in [10_000, 500_000] {
        let content = RootNotice { contacts: vec![String::new(); count], ..RootNotice::default() };
        let envelope = Some((0u32, 1u64, codec::encode(&content), [[0u8; 32]; 2]));
        let rest = &codec::encode(&Notices::default())[1..];
        let bytes = [&codec::encode(&envelope), rest].concat();
        assert!(bounded(&bytes, codec::decode::<Notices>).is_ok());
    }
}
