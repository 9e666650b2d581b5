//! Entries of every kind. Those of the history are valid, so their bytes pin the states that they
//! lead to, and with those the first protocol's rules.

use super::*;

/// A section with a newcomer from each kind of zone, and their entry.
pub fn admitted(cast: &mut Cast) -> (Section, Entry) {
    let label = Zone::labelled("north").unwrap();
    let zones = [label, Zone::V4([192, 0]), Zone::V6([0x20, 1, 0xd, 0xb8]), Zone::Provider(64_500)];
    let genesis = Section::genesis(&cast.network);
    let joins = (100..).zip(zones).map(|(n, zone)| cast.join(&genesis, n, Some(zone))).collect();
    let (entry, mut next) =
        cast.decide(&genesis, Change::Batch(Batch { joins, ..Batch::default() }));
    (next.remove(0), entry)
}

/// A history with a split, a merge and a re-founding, and the section at its end. Two entries from
/// outside it come first.
pub fn entries(cast: &mut Cast) -> (Vec<Entry>, Section) {
    let first = admitted(cast).1;
    let (grown, root) = cast.grow(&Section::genesis(&cast.network), 1..24);
    let mut entries = [vec![first, full_batch(cast, &root)], grown].concat();
    let mut decide = |section: &Section, change| {
        let (entry, next) = cast.decide(section, change);
        entries.push(entry);
        next
    };
    let ready = cast.ready(&root, &root.due_handover(&PARAMS).unwrap());
    let root = decide(&root, Change::Handover { ready }).remove(0);
    let versions = vec![cast.version("census", None, "a link")];
    let root = decide(&root, Change::Batch(Batch { versions, ..Batch::default() })).remove(0);
    let children = decide(&root, cast.succession(&root).unwrap());
    let [zero, one] = [0, 1].map(|side| {
        let reports = cast.reports(&children[side], &[Observation::MergeAsked(0)]);
        decide(&children[side], Change::PrepareMerge { depth: 0, reports }).remove(0)
    });
    let reports = cast.reports(&one, &[Observation::SiblingWaits]);
    let sealed = decide(&one, Change::Seal { reports }).remove(0);
    let reports = cast.reports(&zero, &[Observation::SiblingSealed(sealed.head())]);
    let merged = decide(&zero, Change::CommitMerge { sealed, reports }).remove(0);
    let refounding = cast
        .proposal(&merged, 1..5)
        .approve_under(&cast.network, cast.root(), 1, FIRST_PROTOCOL)
        .unwrap();
    let section = refounding.refounded().unwrap();
    entries.push(refounding);
    (entries, section)
}

/// Certified and not valid: a batch with all that one can hold.
fn full_batch(cast: &mut Cast, section: &Section) -> Entry {
    let observations = [
        Observation::Unreachable(cast.address(1)),
        Observation::Refuses(cast.address(2)),
        Observation::Inactive(cast.address(3)),
        Observation::Revoked(cast.address(4)),
        Observation::Upgraded(7),
        Observation::Waited(cast.address(5)),
    ];
    let radius = Radius::UNLIMITED.smaller();
    let intents = [Intent::Serve(radius), Intent::Leave, Intent::Trim(radius)];
    let (notices, first) = (notices(cast, section), cast.version("census", None, "a link"));
    let batch = Batch {
        joins: vec![cast.join(section, 200, None)],
        member_requests: intents
            .map(|intent| cast.member_request(section, cast.address(5), intent))
            .into(),
        bans: vec![equivocation(cast, section)],
        observations: observations.into(),
        reports: cast.reports(section, &observations),
        versions: vec![cast.version("census", Some(&first.version), "another link")],
        notices: Some(Box::new(notices.brief())),
        proofs: notices.proofs(cast.grant().credential(), &notices),
    };
    assert!(!batch.proofs.is_empty());
    let change = Arc::new(Change::Batch(batch));
    let empty = section.draft(&cast.network, Change::empty().into()).unwrap();
    cast.certify(Draft { header: Header { change: change.hash(), ..empty.header }, change })
}

pub fn equivocation(cast: &Cast, section: &Section) -> Equivocation {
    let [first, second] = [None, Some(NONCE)].map(|value| {
        let vote = Vote { slot: section.slot(), round: 1, kind: VoteKind::Prevote, value };
        SignedVote::new(&cast.network, &key("node", 0), vote)
    });
    Equivocation(first, second)
}
