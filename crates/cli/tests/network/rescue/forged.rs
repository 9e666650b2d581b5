//! `rescue`, on folders whose journals their volunteers have forged.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use sectionstore_client::Link;
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::disk::{Identity, Record};
use sectionstore_protocol::history::{Batch, Change, Section};
use sectionstore_protocol::names::StampedVersion;
use sectionstore_protocol::notice::List;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::{Address, Notices, Params, codec};
use sectionstore_store::Store;
use serde_json::json;

use crate::shell::Shell;

/// A network in which two texts have raced to be the first version of `deed`.
struct Race {
    shell: Shell,
    cast: Cast,
}

const WINNER: &str = "corrected";
const LOSER: &str = "draft";

fn address(text: &str) -> Address {
    Address::of_chunk(text.as_bytes())
}

fn link(text: &str) -> Link {
    codec::decode(&codec::encode(&(0u8, text.len(), vec![address(text)]))).unwrap()
}

impl Race {
    fn new() -> Self {
        Self { shell: Shell::new(), cast: Cast::new(Params::default()) }
    }

    fn version(&self, text: &str) -> StampedVersion {
        let (grant, link) = (self.cast.grant_for("deed"), codec::encode(&link(text)));
        grant.version(&self.cast.network, None, link.into(), 0).unwrap()
    }

    /// Makes a node's folder with all chunks, whose journal proves that `newest` has won.
    fn folder(&self, dir: &str, newest: &str, notices: &Notices) -> Result<()> {
        let batch = Batch { versions: vec![self.version(newest)], ..Batch::default() };
        let (_, mut next) =
            self.cast.decide(&Section::genesis(&self.cast.network), Change::Batch(batch));
        self.folder_at(dir, next.remove(0), notices)
    }

    /// The same with a journal whose volunteer has written `newest` into a true state.
    fn forged(&self, dir: &str, newest: &str) -> Result<()> {
        let batch = Batch { versions: vec![self.version(WINNER)], ..Batch::default() };
        let (_, mut next) =
            self.cast.decide(&Section::genesis(&self.cast.network), Change::Batch(batch));
        let version = self.version(newest).version;
        Arc::make_mut(&mut next[0].state).names.insert(version.name.clone(), version.head());
        self.folder_at(dir, next.remove(0), &Notices::default())
    }

    fn folder_at(&self, dir: &str, section: Section, notices: &Notices) -> Result<()> {
        let Cast { network, .. } = &self.cast;
        let identity = Identity { key: key("node", 1), invite: self.cast.invite(1, None) };
        let mut store = Store::create(&self.shell.path(dir), &identity)?;
        for text in [WINNER, LOSER] {
            let stamp = self.cast.grant().stamp(network, address(text));
            let file = (address(text), Chunk { stamp, bytes: Bytes::from(text) });
            for (address, chunk) in [file, self.version(text).chunk()] {
                store.chunks.put(address, &chunk).unwrap();
            }
        }
        Ok(store.journal.append(&[Record::Head(section), Record::Notices(notices.clone())])?)
    }

    fn withdrawing(&self, text: &str) -> Notices {
        let (mut notices, (list, pieces)) = (Notices::default(), List::new([address(text).0]));
        let Self { cast, .. } = self;
        notices
            .amend_steward(&cast.network, &cast.steward().secret, |it| it.withdrawn = list)
            .unwrap();
        notices.add_pieces(&pieces);
        notices
    }

    /// Rescues `dirs` into `out`, which must fail for that `version`.
    fn cannot_decide(&self, dirs: &str, version: &str) -> Result<()> {
        let said = self.shell.script(&format!("! sectionstore rescue {dirs} -o out 2>&1"))?;
        anyhow::ensure!(said.contains(&format!("which version has won as {version}")), "{said}");
        Ok(())
    }

    fn text(&self, path: &str) -> Option<String> {
        std::fs::read_to_string(self.shell.path(path)).ok()
    }
}

/// The node's memory of its last whole lists, which ends the encoding of its `notices`.
fn memory(notices: &Notices) -> Vec<u8> {
    let none = List::default();
    codec::encode(&[notices.withdrawn(), &none, &none, &none])
}

/// Both can be proved only across a fork or a re-founding.
#[test]
fn one_journal_does_not_outvote_two_on_which_version_has_won() -> Result<()> {
    let race = Race::new();
    for (dir, newest) in [("one", WINNER), ("two", WINNER), ("forked", LOSER)] {
        race.folder(dir, newest, &Notices::default())?;
    }
    for (out, dirs) in ["forked one two", "one two forked"].iter().enumerate() {
        let report = race.shell.json(&format!("rescue {dirs} -o {out}"))?;
        assert_eq!(race.text(&format!("{out}/deed")).unwrap(), WINNER);
        let rival = format!("{out}/{}", link(LOSER));
        assert_eq!(report["rival_versions"], json!({ &rival: "deed@1" }));
        assert_eq!(race.text(&rival).unwrap(), LOSER);
    }
    Ok(())
}

#[test]
fn journals_that_are_evenly_split_fail_the_rescue_until_another_is_given() -> Result<()> {
    let race = Race::new();
    for (dir, newest) in [("one", WINNER), ("two", WINNER), ("forked", LOSER)] {
        race.folder(dir, newest, &Notices::default())?;
    }
    let is_split = |dirs| race.cannot_decide(dirs, "deed@1");
    race.shell.run("rescue forked -o out")?;
    for dirs in ["one", "one forked", "one forked"] {
        is_split(dirs)?;
    }
    race.shell.run("rescue forked one two -o out")?;
    assert_eq!(race.text("out/deed").unwrap(), WINNER);
    is_split("forked")?;
    assert_eq!(race.text("out/deed").unwrap(), WINNER);
    Ok(())
}

#[test]
fn a_journal_with_true_notices_and_a_false_memory_lifts_no_withdrawal() -> Result<()> {
    let race = Race::new();
    let notices = race.withdrawing(WINNER);
    let bytes = codec::encode(&notices);
    let signed = bytes.strip_suffix(&memory(&notices)[..]).unwrap();
    let forged = codec::decode(&[signed, &memory(&Notices::default())].concat())?;
    race.folder("honest", WINNER, &notices)?;
    race.folder("forged", WINNER, &forged)?;
    for (out, dirs) in ["forged honest", "honest forged", "forged"].iter().enumerate() {
        race.shell.run(&format!("rescue {dirs} -o {out}"))?;
        assert_eq!(race.text(&format!("{out}/deed")), None, "{dirs}");
    }
    Ok(())
}

#[test]
fn a_journal_withdraws_nothing_that_the_steward_has_not() -> Result<()> {
    let race = Race::new();
    let mut bytes = codec::encode(&race.withdrawing(WINNER));
    let (list, _) = List::new([address(WINNER).0]);
    // The notice's own mention of the list comes first, so its signature is now another notice's.
    let at = bytes.windows(32).position(|it| it == list.pieces()[0].0).unwrap();
    bytes[at] ^= 1;
    race.folder("honest", WINNER, &Notices::default())?;
    race.folder("forged", WINNER, &codec::decode(&bytes)?)?;
    race.shell.run("rescue honest forged -o out")?;
    assert_eq!(race.text("out/deed").as_deref(), Some(WINNER));
    Ok(())
}

#[test]
fn a_node_that_waits_for_the_newest_list_still_has_the_last_one_left_out() -> Result<()> {
    let race = Race::new();
    let (mut notices, cast) = (race.withdrawing(WINNER), &race.cast);
    let (next, _) = List::new([WINNER, LOSER].map(|text| address(text).0));
    notices.amend_steward(&cast.network, &cast.steward().secret, |it| it.withdrawn = next)?;
    race.folder("node", WINNER, &notices)?;
    race.shell.run("rescue node -o out")?;
    assert_eq!(race.text("out/deed"), None);
    Ok(())
}

#[test]
fn a_forged_journal_chooses_no_version_although_it_is_its_sections_only_one() -> Result<()> {
    let race = Race::new();
    race.forged("forged", LOSER)?;
    race.cannot_decide("forged", "deed@1")?;
    assert_eq!(race.text("out/deed"), None);
    for text in [WINNER, LOSER] {
        assert_eq!(race.text(&format!("out/{}", link(text))).as_deref(), Some(text));
    }
    Ok(())
}

#[test]
fn one_proved_journal_outweighs_any_number_of_forged_ones() -> Result<()> {
    let race = Race::new();
    ["one", "two"].iter().try_for_each(|dir| race.forged(dir, LOSER))?;
    race.folder("honest", WINNER, &Notices::default())?;
    race.shell.run("rescue one two honest -o out")?;
    assert_eq!(race.text("out/deed").as_deref(), Some(WINNER));
    Ok(())
}

#[test]
fn without_a_journal_a_name_gets_the_version_that_both_rivals_follow() -> Result<()> {
    let (race, none) = (Race::new(), Notices::default());
    race.folder("node", WINNER, &none)?;
    let (grant, first) = (race.cast.grant_for("deed"), race.version(WINNER).version);
    let store = Store::open(&race.shell.path("node"), None)?;
    for text in [WINNER, LOSER] {
        let link = codec::encode(&link(text)).into();
        let (address, chunk) =
            grant.version(&race.cast.network, Some(&first), link, 1).unwrap().chunk();
        store.chunks.put(address, &chunk).unwrap();
    }
    drop(store);
    race.shell.script("rm node/journal.redb")?;
    race.cannot_decide("node", "deed@2")?;
    assert_eq!(race.text("out/deed").as_deref(), Some(WINNER));
    assert_eq!(race.text(&format!("out/{}", link(LOSER))).as_deref(), Some(LOSER));
    Ok(())
}

#[test]
fn a_node_that_is_set_up_anew_among_its_chunks_keeps_their_takedowns() -> Result<()> {
    let race = Race::new();
    race.folder("node", WINNER, &race.withdrawing(WINNER))?;
    race.shell.script("rm node/journal.redb")?;
    race.folder("node", WINNER, &Notices::default())?;
    race.shell.run("rescue node -o out")?;
    assert_eq!(race.text("out/deed"), None);
    Ok(())
}

#[test]
fn a_rotten_file_of_notices_stops_no_rescue_and_its_node_writes_it_again() -> Result<()> {
    let race = Race::new();
    race.folder("node", WINNER, &race.withdrawing(WINNER))?;
    let file = race.shell.path("node/chunks/notices");
    let whole = std::fs::read(&file)?;
    for at in (0..whole.len()).step_by(24) {
        let mut rotten = whole.clone();
        rotten[at] ^= 1;
        std::fs::write(&file, rotten)?;
        race.shell.run(&format!("rescue node -o {at}"))?;
        assert_eq!(race.text(&format!("{at}/deed")), None, "byte {at}");

        Store::open(&race.shell.path("node"), None)?.journal.load()?;
        race.shell.script("rm -rf bare; mkdir bare; cp -r node/chunks bare")?;
        // Without a journal, the rivals make it fail.
        race.cannot_decide("bare", "deed@1")?;
        race.shell.script(&format!("! grep -rqF '{WINNER}' out && rm -r out"))?;
    }
    Ok(())
}
