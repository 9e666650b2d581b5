//! Attributes, and files that are saved in parts.

use super::edits::file;
use super::*;
use crate::{Attributes, CollectionVersion, Edit};

fn path(number: u64) -> String {
    format!("witnesses-{}/statement-{number}.pdf", number % 3)
}

fn value(number: u64) -> Vec<u8> {
    format!("confidential {number} {}", "-".repeat(100)).into()
}

/// The version after `previous`, with so many files that have attributes.
async fn described(
    memory: &Arc<Memory>,
    previous: Option<&CollectionVersion>,
    numbers: Range<u64>,
) -> CollectionVersion {
    let mut edit = Edit::new(&memory.reader(), previous.map(CollectionVersion::link));
    let mut attributes = Attributes::of(&memory.reader(), previous);
    for number in numbers {
        edit.set(&path(number), Some(file(number))).await.unwrap();
        attributes.set(&path(number), &file(number), Some(&value(number)));
    }
    attributes.attach_to(&mut edit).await.unwrap();
    memory.publish("maps", previous, &edit)
}

#[tokio::test]
async fn attributes_change_no_link_outlast_other_edits_and_never_go_with_other_bytes() {
    let memory = Memory::new(KIB);
    let first = described(&memory, None, 0..300).await;
    let second = described(&memory, Some(&first), 300..600).await;
    let mut plain = Edit::new(&memory.reader(), None);
    for number in 0..600 {
        plain.set(&path(number), Some(file(number))).await.unwrap();
    }
    assert_eq!(second.link(), plain.link());

    plain.set(&path(7), Some(file(8))).await.unwrap();
    let third = memory.publish("maps", Some(&second), &plain);
    let attributes = Attributes::of(&memory.reader(), Some(&third));
    for number in 0..600 {
        let link = plain.get(&path(number)).await.unwrap().unwrap();
        let found = attributes.get(&path(number), &link).await.unwrap();
        assert_eq!(found.map(Vec::from), (number != 7).then(|| value(number)));
    }
}

#[tokio::test]
async fn rows_that_were_withdrawn_during_a_write_come_back_and_can_then_be_removed() {
    let memory = Memory::new(KIB);
    let mut last = described(&memory, None, 0..3).await;
    let (mut withdrawn, mut found) = (Vec::new(), Vec::new());
    for (number, row) in [(0, Some("new")), (0, Some("newer")), (3, Some("more")), (1, None)] {
        let Some(Link::Folder(tree)) = last.attributes() else { panic!("it has attributes") };
        let shard = memory.reader().list(tree).try_next().await.unwrap().unwrap();
        withdrawn.extend(shard.link.top());
        let list: Vec<sectionstore_protocol::Address> =
            if row.is_some() { withdrawn.clone() } else { Vec::new() };
        let check = move |it| if list.contains(&it) { Err(Error::TakenDown(it)) } else { Ok(()) };
        let reader = memory.reader().with_filter(check);
        let (mut edit, mut rows) =
            (Edit::new(&reader, Some(last.link())), Attributes::of(&reader, Some(&last)));
        rows.set(&path(number), &file(number), row.map(str::as_bytes));
        rows.attach_to(&mut edit).await.unwrap();
        last = memory.publish("maps", Some(&last), &edit);
        let (rows, mut all) = (Attributes::of(&memory.reader(), Some(&last)), Vec::new());
        for number in 0..4 {
            all.push(rows.get(&path(number), &file(number)).await.unwrap().map(Vec::from));
        }
        found.push(all);
    }
    let expected = |second| vec![Some("newer".into()), second, Some(value(2)), Some("more".into())];
    assert_eq!(found[2..], [expected(Some(value(1))), expected(None)]);
}

#[tokio::test]
async fn a_dated_version_names_the_last_undated_one_and_that_is_no_change() {
    let memory = Memory::new(KIB);
    let undated = described(&memory, None, 0..1).await;
    assert_eq!(undated.last_undated(), Some(undated.address()));
    for first in [Some(undated.clone()), None] {
        let mut last = first.clone();
        for _ in 0..2 {
            let mut edit = Edit::new(&memory.reader(), Some(undated.link()));
            edit.set_attributes(undated.attributes().cloned());
            assert!(last.iter().all(|it| !it.is_changed_by(&edit)));
            edit.set_dating(last.as_ref());
            let next = memory.publish("maps", last.as_ref(), &edit);
            assert_eq!(next.last_undated(), first.as_ref().map(|it| it.address()));
            assert_eq!((next.link(), next.attributes()), (undated.link(), undated.attributes()));
            last = Some(next);
        }
    }
}

#[tokio::test]
async fn their_chunks_tell_no_name_or_value_and_an_older_reader_fails_on_their_version() {
    let memory = Memory::new(MIB);
    let version = described(&memory, None, 0..100).await;
    let chunks = memory.reader().chunks(version.attributes().unwrap()).await.unwrap();
    assert!(chunks.len() > 2);
    for chunk in chunks {
        let text = String::from_utf8_lossy(&memory.state().chunks[&chunk]).into_owned();
        assert!(["witnesses", "statement", "confidential"].iter().all(|it| !text.contains(it)));
    }
    let as_before: Link = sectionstore_protocol::codec::decode(&version.record.link).unwrap();
    assert!(matches!(memory.reader().chunks(&as_before).await, Err(Error::Foreign)));
}

#[tokio::test]
async fn a_file_that_is_saved_in_parts_has_the_link_and_the_chunks_that_put_gives_it() {
    for length in [0, 1, 4 * KIB, 32 * KIB, 200 * KIB + 5] {
        let (whole, parted, bytes) = (Memory::new(KIB), Memory::new(KIB), random(length));
        let mut chunks = Vec::new();
        for part in bytes.chunks(7 * KIB) {
            chunks.extend(parted.publisher().put_part(part, KIB).await.unwrap());
        }
        let joined = parted.publisher().join_parts(&chunks, length as u64, KIB).await.unwrap();
        assert_eq!(joined, whole.publisher().put_stream(&bytes[..]).await.unwrap());
        assert!(parted.state().chunks == whole.state().chunks);
    }
}
