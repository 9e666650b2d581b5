//! Links, manifests and versions, against their bytes in `testing/fixtures`.
//!
//! The same content must have the same link in every release, so the links also pin how files and
//! folders are cut up.

use sectionstore_fixtures::{Fixtures, assert_lines, variants};
use sectionstore_protocol::codec;

use super::*;
use crate::FolderEntry;
use crate::manifest::Manifest;

/// No library makes it, so none can change it. No two of its chunks are equal.
fn content(len: usize) -> Vec<u8> {
    (0u32..).flat_map(u32::to_le_bytes).take(len).collect()
}

/// Files of so many bytes and folders of so many entries, each with a remark.
async fn save_all(memory: &Arc<Memory>, files: &[usize], folders: &[usize]) -> Vec<(String, Link)> {
    let mut links = Vec::new();
    for len in files {
        let file = save(memory, &content(*len)).await;
        links.push((format!("a file of {len} bytes"), Link::File(file)));
    }
    for count in folders {
        let entry = |at: usize| {
            let link = links[at % links.len()].1.clone();
            FolderEntry { name: format!("página {at}"), link }
        };
        let folder = memory.save_folder((0..*count).map(entry));
        links.push((format!("a folder of {count} entries"), folder));
    }
    links
}

#[tokio::test]
async fn files_and_folders_of_each_depth_have_their_committed_links() {
    let (small, large) = (Memory::new(KIB), Memory::new(MIB));
    let small = save_all(&small, &[0, 1, KIB, KIB + 1, 20 * KIB, 2 * MIB], &[0, 1, 40, 2000]).await;
    let large = save_all(&large, &[MIB, 2 * MIB, 9 * MIB + 1], &[40, 2000]).await;
    let word = |(remark, link): (String, Link)| {
        assert_eq!(link.to_string().parse(), Ok(link.clone()));
        (remark, link.to_string())
    };
    assert_lines("links-1-kib", small.into_iter().map(word));
    assert_lines("links-1-mib", large.into_iter().map(word));
}

#[tokio::test]
async fn every_kind_of_manifest_and_a_version_have_their_committed_bytes() {
    let (memory, mut fixtures) = (Memory::new(KIB), Fixtures::default());
    let links = save_all(&memory, &[1, 20 * KIB], &[2, 40]).await;
    let chunks = Vec::from_iter(memory.state().chunks.values().cloned());
    let manifests = Vec::from_iter(chunks.iter().filter_map(|chunk| Manifest::decode(chunk).ok()));
    let write = |manifest: &Manifest| manifest.encode().into();
    fixtures.check("manifests", &manifests, write, |chunk| Manifest::decode(chunk).ok());
    fixtures.assert_complete(&[variants::<Manifest>(), variants::<Link>()]);

    let first = memory.save_version("census", None, &links[2].1);
    let second = memory.save_version("census", Some(&first), &links[3].1);
    let records = [first, second].map(|version| (*version.record).clone());
    fixtures.check("versions", &records, codec::encode, |chunk| codec::decode(chunk).ok());
}

#[tokio::test]
async fn a_registers_versions_and_lists_have_their_committed_bytes() {
    let memory = Memory::new(KIB);
    let links = save_all(&memory, &[0, 3 * KIB], &[2]).await;
    let links = Vec::from_iter(links.into_iter().map(|(_, link)| link));
    let first = memory.save_page(None, &links[..1]);
    let second = memory.save_page(Some(&first), &links[1..]);
    let chunks = [first, second].into_iter().flat_map(|it| [it.address(), it.link().top()[0]]);
    let chunks = Vec::from_iter(chunks.map(|chunk| memory.state().chunks[&chunk].to_vec()));
    Fixtures::default().check("registers", &chunks, Vec::clone, |chunk| Some(chunk.to_vec()));
}

#[test]
fn what_a_publisher_and_its_gateway_send_has_its_committed_bytes() {
    use sectionstore_protocol::client::Confirmed;
    use sectionstore_protocol::history::Section;
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::{Address, Hash};

    use crate::via::wire::{Answer, Batch, frame};

    let (cast, mut fixtures) = (Cast::new(Default::default()), Fixtures::default());
    let chunks = vec![(Address([1; 32]), Some(1000)), (Address([2; 32]), None)];
    let head =
        Batch { challenge: 300, nonce: Hash([3; 32]), chunks }.sign(&cast.network, &cast.grant());
    let (section, signature) = (Section::genesis(&cast.network), head.pass.signature);
    let signatures = section.authority.indexed().map(|(seat, _)| (seat, signature)).collect();
    let answers = [
        Answer::Round(Confirmed { section, covers: vec![Hash([4; 32])], signatures }.into()),
        Answer::Saved { chunk: 2, round: 1, receipts: [(Address([5; 32]), signature)].into() },
        Answer::Unsaved(3),
    ];
    fixtures.check("via-heads", &[head], |it| frame(it).into(), |it| codec::decode(&it[4..]).ok());
    fixtures.check(
        "via-answers",
        &answers,
        |it| frame(it).into(),
        |it| codec::decode(&it[4..]).ok(),
    );
}
