//! Every signature check in the protocol refuses something.
//!
//! A check that no test makes fail can be deleted without any test noticing. So this runs forgers
//! with a scheme that notes each refusal, and then looks in the protocol's source for every line
//! that verifies a signature, and for every purpose that one can have. A new one that no forger
//! reaches fails this test: teach `liar::Forger` the attack, or else add one below.
//!
//! The lines inside a `verify` method count as their caller's. The protocol's own tests
//! try those, by altering each byte of what they verify.

use std::collections::BTreeSet;
use std::fs;
use std::panic::Location;
use std::path::Path;
use std::sync::{Arc, Mutex};

use sectionstore_protocol::chunk::{BadChunk, Chunk};
use sectionstore_protocol::client::{BadProof, Untrusted};
use sectionstore_protocol::crypto::Scheme;
use sectionstore_protocol::disk::DiskOp;
use sectionstore_protocol::history::{
    Authority, Certified, Invalid, Join, Refounding, SignedVote, Slot, Summons, Tip, Vote, VoteKind,
};
use sectionstore_protocol::notice::{Checkpoint, Point, SecondKey, StewardKey};
use sectionstore_protocol::testing::{impostor, key, steward_notice};
use sectionstore_protocol::voucher::Voucher;
use sectionstore_protocol::wire::{
    Forwarded, Note, NoteBody, Receipt, Refusal, Reply, Request, Response, custody,
};
use sectionstore_protocol::{
    Address, Grant, Hash, Invite, Notices, Prefix, PublicKey, SecretKey, Signature, Zone, codec,
    consensus,
};
use sectionstore_sim::liar::{Liar, Lies, NeverReady};
use sectionstore_sim::{Batch, Detail, Direction, Fate, Message, Setup, World, chaos, secs};

use crate::bundles::{SpoilsCompanions, write_and_spread};
use crate::names::{head, name_under, publish};
use crate::refounding::{replace, summon};
use crate::revocation::revoke;
use crate::words::*;

/// The purposes that have been refused, and the places as `file:line`.
static REFUSED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

#[derive(Debug)]
struct Noting;

impl Scheme for Noting {
    fn sign(&self, key: &SecretKey, digest: &Hash) -> Signature {
        World::SCHEME.sign(key, digest)
    }

    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        World::SCHEME.verify(key, digest, signature)
    }

    fn note_refusal(&self, purpose: &'static str, check: &'static Location<'static>) {
        let place = format!("{}:{}", check.file(), check.line());
        REFUSED.lock().unwrap().extend([purpose.to_owned(), place]);
    }
}

/// The purposes and checks in the source under `path`, tests apart, each with its line's text.
fn checks(root: &Path, path: &Path) -> Vec<(String, String)> {
    if path.file_stem().unwrap().to_string_lossy().ends_with("tests") {
        return Vec::new();
    } else if let Ok(folder) = fs::read_dir(root.join(path)) {
        return folder
            .flat_map(|file| checks(root, &path.join(file.unwrap().file_name())))
            .collect();
    }
    let text = fs::read_to_string(root.join(path)).unwrap();
    let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let (mut found, mut is_in_verify) = (Vec::new(), false);
    for (number, line) in (1..).zip(code.lines()) {
        is_in_verify = line == "    #[track_caller]" || is_in_verify && line != "    }";
        let verifies = [".verify(", ".verifier(", ".verify_quorum(", ".verify_cached("];
        // A slice involves no signature, and `Ballots::verify` has a check of its own inside.
        let others = ["slice.verify(", "ballots.verify(", "//"];
        if line.contains("const PURPOSE") {
            found
                .extend(line.split('"').nth(1).map(|purpose| (purpose.into(), line.trim().into())));
        } else if verifies.iter().any(|call| line.contains(call))
            && !(is_in_verify || others.iter().any(|other| line.contains(other)))
        {
            found.push((format!("{}:{number}", path.display()), line.trim().into()));
        }
    }
    found
}

/// A calm section of 4 elders and 8 adults, whose refusals are noted.
fn world() -> World {
    World::grown(Setup { scheme: &Noting, ..Setup::new(1).one_section(4) }, 8)
}

/// Answers every fetch with this chunk.
#[derive(Debug)]
struct Supplies(Chunk);

impl Liar for Supplies {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let response = custody::Response::Chunk(self.0.clone().into()).into();
        let is_fetch = matches!(message.custody()?, custody::Request::Fetch { .. });
        is_fetch.then(|| Reply { tip: cx.tip(), response })
    }
}

/// Answers each fetch with that chunk, under a spoilt stamp.
#[derive(Debug)]
struct Spoils(Vec<(sectionstore_protocol::Address, Chunk)>);

impl Liar for Spoils {
    fn hear(&mut self, cx: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        let custody::Request::Fetch { address, .. } = message.custody()? else { return None };
        let mut chunk = self.0.iter().find(|(own, _)| own == address)?.1.clone();
        chunk.stamp.signature = chunk.stamp.grant;
        Supplies(chunk).hear(cx, from, message)
    }
}

/// One newcomer offers another what the adults are slow to give.
fn forge_for_a_fellow() {
    let mut world = world();
    let (client, chunks) =
        (world.add_client(), Vec::from_iter((0..100).map(|_| world.new_chunk(64))));
    chunks.iter().for_each(|chunk| drop(world.write(client, chunk.clone()).unwrap()));
    let [liar, fellow] = [(); 2].map(|()| world.add_node());
    world.drop_messages(move |e| e.is_fetch() && e.to != liar);
    world.run_until("both are admitted", secs(30), |w| w.is_member(liar) && w.is_member(fellow));
    let offered = Vec::from_iter(chunks.iter().map(|(address, _)| (*address, 64)));
    world.corrupt(liar, Spoils(chunks));
    for _ in 0..5 {
        world.run_for(secs(1));
        world.inject_call(
            liar,
            fellow,
            Request::Custody(custody::Request::Offer { chunks: offered.clone() }),
        );
    }
    world.run_for(secs(2));
    assert_eq!(world.disk(fellow).used_bytes(), 0);
}

/// A holder spoils the stamps of the chunks that go with the first to a spare.
fn forge_a_companion() {
    let mut world = world();
    let spoils = SpoilsCompanions(|more| {
        more.iter_mut().for_each(|(_, chunk)| chunk.stamp.signature = chunk.stamp.grant);
    });
    world.corrupt(world.nodes()[7], spoils);
    write_and_spread(&mut world, 200, 64);
}

/// Liars are members, and only an outsider gets to the checks of a join.
fn forge_an_invite() {
    let mut world = world();
    let homemade = impostor(world.network(), &key("thief", 0));
    let borrowed = StewardKey { issuer: world.cast().steward().issuer, ..homemade.clone() };
    for thief in [homemade, borrowed] {
        let ticket = world.ticket();
        let invite = Invite::issue(world.network(), &thief, ticket, key("thief", 1), None);
        let impostor = world.add_node_with(invite);
        world.run_for(secs(30));
        assert!(!world.is_member(impostor));
        assert!(!Grant::issue(world.network(), &thief, key("thief", 2)).verify(world.network()));
    }
}

/// A publisher's own stamp is wrong, or the one in a holder's file.
fn forge_a_stamp() {
    let mut world = world();
    let (client, (address, mut chunk)) = (world.add_client(), world.new_chunk(1024));
    chunk.stamp.signature = chunk.stamp.grant;
    assert!(world.write(client, (address, chunk.clone())).is_err());

    let holder = world.holders(&address)[0];
    let mut disk = world.disk(holder).clone();
    disk.execute(DiskOp::Put { address, chunk }).unwrap();
    world.restart_from(holder, disk);
    world.calm_down();
    let ask = Request::Write { address, nonce: Hash([0; 32]), chunk: None };
    assert!(!matches!(world.ask(holder, ask).unwrap().response, Response::Receipt(_)));
}

fn forge_a_grant_for_reading() {
    let world = world();
    let (network, steward) = (world.network(), world.cast().steward());
    let forger = StewardKey { secret: key("forger", 0), issuer: steward.issuer };
    let (homemade, address) = (impostor(network, &key("forger", 0)), Address([1; 32]));
    for (by, is_genuine) in [(steward, true), (&forger, false), (&homemade, false)] {
        let grant = Grant::issue_for_reading(network, by, key("gateway", 0));
        let stamp = grant.stamp(network, address);
        assert_eq!(grant.is_genuine(network), is_genuine);
        assert_eq!(stamp.verify_for_reading(network, address), is_genuine);
        assert!(!stamp.verify_for_reading(network, Address([2; 32])));
    }
}

/// The thief of a revoked grant hands a chunk over, as a node of another section would.
fn pose_as_a_node() {
    let mut world = world();
    let (network, grant) = (world.network().clone(), world.cast().grant());
    let [live, revoked] = [1_000_000, 1_000_001].map(|number| world.cast().invite(number, None));
    revoke(&mut world, [grant.credential().item, revoked.invitation().address(&network).0]);
    let thief = world.add_node_with(revoked.clone());
    let own = world.secret_key(thief).clone();
    let homemade = impostor(&network, &own);
    let homemade = Invite::issue(&network, &homemade, world.ticket(), key("thief", 1), None);
    let anothers = key("volunteer", 0);
    for (invite, node, is_taken) in [
        (&homemade, &own, false),
        (&revoked, &own, false),
        (&live, &anothers, false),
        (&live, &own, true),
    ] {
        let (address, chunk) = world.new_chunk(1024);
        let join = Some(Join::new(&network, invite, node, Zone::Unknown, 0).into());
        let store = custody::Request::Store { address, chunk: chunk.into(), join };
        world.inject_call(thief, world.holders(&address)[0], store.into());
        world.run_for(secs(5));
        assert_eq!(!world.keepers(&address).is_empty(), is_taken);
    }
}

/// The thief of a revoked grant signs a voucher in the name of a live invite.
fn forge_a_voucher() {
    let mut world = world();
    let (network, grant) = (world.network().clone(), world.cast().grant());
    revoke(&mut world, [grant.credential().item]);
    let (invite, owner) = (world.cast().invite(1_000_000, None), key("volunteer", 0));
    let join = Join::new(&network, &invite, &owner, Zone::Unknown, 0);
    for (signer, is_taken) in [(key("thief", 0), false), (owner, true)] {
        let (address, chunk) = world.new_chunk(1024);
        let voucher = Voucher::new(&network, &signer, join.clone(), vec![address]).into();
        let store = custody::Request::StoreVouched { address, chunk: chunk.into(), voucher };
        world.ask(world.holders(&address)[0], store.into()).unwrap();
        assert_eq!(!world.keepers(&address).is_empty(), is_taken);
    }
}

/// A forwarder is given a forged stamp to pass on, and forged answers to pass back.
fn forge_for_a_forwarder() {
    #[derive(Debug)]
    struct SignsNoise;

    impl Liar for SignsNoise {
        fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
            let noise = cx
                .network
                .sign(cx.key, &Receipt { address: Address([0; 32]), nonce: Hash([0; 32]) });
            let response = match message.request()? {
                Request::Write { .. } => Response::Receipt(noise),
                Request::Confirm { .. } => Response::Confirmed(noise),
                _ => return None,
            };
            Some(Reply { tip: cx.tip(), response })
        }

        fn keeps_chunks(&self) -> bool {
            false
        }
    }

    let mut world = world();
    let ((address, mut chunk), nonce) = (world.new_chunk(1024), Hash([1; 32]));
    chunk.stamp.signature = chunk.stamp.grant;
    let liar = world.holders(&address).into_iter().find(|node| world.is_elder(*node)).unwrap();
    let (to, forwarder) = (world.key(liar), adults(&world)[0]);
    world.corrupt(liar, SignsNoise);
    let cases = [
        (
            Forwarded::Write { address, nonce, chunk: Some(chunk) },
            Refusal::Chunk(BadChunk::Unstamped),
        ),
        (Forwarded::Write { address, nonce, chunk: None }, Refusal::NoAnswer),
        (Forwarded::Confirm { nonce }, Refusal::NoAnswer),
    ];
    for (request, refusal) in cases {
        let reply = world.ask(forwarder, Request::Forward { to, request }).unwrap();
        assert_eq!(reply.response, Response::Refused(refusal));
    }
}

/// An elder looks into a complaint, and the only one who has the chunk has forged its stamp.
fn forge_a_complaint() {
    let mut world = world();
    let (address, mut chunk) = world.new_chunk(1024);
    chunk.stamp.signature = chunk.stamp.grant;
    let [liar, accused, ..] = world.holders(&address)[..] else { panic!() };
    world.corrupt(liar, Supplies(chunk));
    let complaint = custody::Request::Complain { holder: world.address(accused), chunk: address };
    for elder in elders(&world).into_iter().filter(|elder| *elder != liar) {
        world.inject_call(liar, elder, complaint.clone().into());
    }
    world.run_for(secs(120));
    assert!(world.is_adult(accused));
}

/// An elder that claims to be ahead sends a forged vote, and then asks for its own votes.
fn forge_an_early_vote() {
    let mut world = world();
    let ([liar, witness, ..], section) = (&elders(&world)[..], root(&world)) else { panic!() };
    world.corrupt(*liar, NeverReady);
    let slot = Slot { parent: Hash([1; 32]), ..section.slot() };
    let vote = Vote { slot, round: 0, kind: VoteKind::Prevote, value: None };
    let (voter, signature) = (world.key(*liar), Signature([1; 32], [1; 32]));
    let votes = consensus::Message::Votes(vec![SignedVote { vote, voter, signature }]);
    let tip = Tip { generation: section.generation + 1, ..section.tip() };
    world.inject(*liar, *witness, Message::Note(Note { tip, body: NoteBody::Consensus(votes) }));
    world.run_for(secs(1));
    let answers = world.record(|e| matches!(e.message.response(), Some(Response::OwnVotes(_))));
    world.inject_call(*liar, *witness, Request::OwnVotes);
    world.run_for(secs(1));
    assert_eq!(answers.take()[0].message.response(), Some(&Response::OwnVotes(Vec::new())));
}

/// A proof is checked by whoever is shown it later, and no node takes part in that.
fn forge_a_proof() {
    let mut world = world();
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let genuine = world.write(client, chunk).unwrap();
    let noise = Signature([1; 32], [1; 32]);

    let mut forged = genuine.clone();
    forged.holders.values_mut().for_each(|receipt| *receipt = noise);
    assert_eq!(forged.verify(world.network()), Err(BadProof::Receipts));

    let mut forged = genuine.clone();
    Arc::make_mut(&mut forged.confirmed).signatures.insert(0, noise);
    assert!(matches!(forged.verify(world.network()), Err(BadProof::Confirmation(_))));
    for (proof, verdict) in [(genuine, Ok(())), (forged, Err(Untrusted::Forged))] {
        let map = world.client(client).map().clone();
        assert_eq!(proof.confirmed.check(world.network(), map), verdict);
    }
}

/// No liar gets past the steward's signature to what a re-founding has under it. And notices
/// are passed on by the transport.
fn forge_for_the_steward() {
    let mut world = world();
    let (node, slot) = (world.nodes()[0], root(&world).slot());
    world.refound_after(node, secs(0));
    let forged = Summons { slot, signature: Signature([1; 32], [1; 32]) };
    assert!(summon(&mut world, node, forged).is_none());
    let (network, cast, noise) = (world.network(), world.cast(), Signature([1; 32], [1; 32]));
    let section = root(&world);
    let mut proposal = cast.clone().proposal(&section, 100..107);
    let entry = proposal.approve(network, cast.root(), 1).unwrap();
    let invented = Refounding { number: 9, prefix: prefix("1"), signature: noise };
    Arc::make_mut(&mut proposal.stopped[0].state).refoundings.insert(invented);
    assert_eq!(proposal.approve(network, cast.root(), 1).as_ref(), Ok(&entry));
    proposal.candidates[0].consent.signature = noise;
    assert_eq!(proposal.approve(network, cast.root(), 1), Err(Invalid::Forged));

    // A merge commit that claims a number which the root has not used.
    let mut absorb = Certified::clone(&entry.certified);
    absorb.header.authority =
        Authority { prefix: prefix("0"), ..Authority::clone(&section.authority) }.into();
    absorb.header.permit =
        Some(Refounding { number: 1, prefix: prefix("1"), signature: noise }.into());
    assert!(absorb.verify(network).is_err());

    let founder = cast.secret(&network.genesis().founder);
    let forged = steward_notice(network, founder, (0, 1), &Default::default());
    assert!(!Notices::default().merge(network, &forged));
}

/// Notices are passed on by the transport. The thief has one of a checkpoint's two keys.
fn forge_a_checkpoint() {
    let (world, mut notices) = (world(), Notices::default());
    let (network, cast) = (world.network(), world.cast());
    let (second, service) = (cast.second_key(&notices), notices.service_key(network));
    let proposal = notices.propose(network, cast.service(), world.checkpoint()).unwrap();
    let homemade = SecondKey::new(network, cast.service(), service, key("thief", 0));
    assert!(notices.countersign(network, &homemade, proposal.clone()).is_err());
    let mut unproposed = proposal.clone();
    unproposed.number += 1;
    assert!(notices.countersign(network, &second, unproposed).is_err());

    // The service's thief puts its own checkpoint under the second key's signature.
    let mut honest = notices.clone();
    honest.countersign(network, &second, proposal.clone()).unwrap();
    let point = Point { generation: 1, ..Point::from(&root(&world)) };
    let lie = Checkpoint::new([(Prefix::ROOT, point)].into()).unwrap();
    let lie = Notices::default().propose(network, cast.service(), lie).unwrap();
    let signatures = &codec::encode(honest.service())[2 + codec::encode(&proposal).len()..];
    let spliced = codec::decode(&[&[0, 1], &codec::encode(&lie)[..], signatures].concat()).unwrap();
    assert!(honest.amend_service(network, cast.service(), |it| *it = spliced).is_err());
}

/// A publisher has a true grant for the name, and alters what it has signed. Or it names its own name.
fn forge_a_version() {
    let mut world = world();
    let (network, elder) = (world.network().clone(), elders(&world)[0]);
    let mut stamped = world.cast().version("maps", None, "one");
    stamped.version.time += 1;
    let request = Forwarded::Publish(stamped.into());
    let forward = Request::Forward { to: world.key(elder), request: request.clone() };
    for (node, request) in [(elder, request.into()), (adults(&world)[0], forward)] {
        let reply = world.ask(node, request).unwrap();
        assert_eq!(reply.response, Response::Refused(Refusal::Invalid(Invalid::Forged)));
    }
    let own = world.cast().grant().for_name(
        &network,
        &impostor(&network, &key("thief", 0)),
        "maps".parse().unwrap(),
    );
    assert!(!own.verify(&network));
}

/// A stranger asks for a turn with a version that seems to have lost a race. Then one does who has truly lost.
fn forge_a_loss() {
    let mut world = world();
    let (client, elder, mut chain) = (world.add_client(), elders(&world)[0], Vec::new());
    publish(&mut world, client, "maps", &mut chain);
    world.run_for(secs(1));
    let (lost, mut forged) = (world.cast().version("maps", None, "lost"), chain[0].clone());
    forged.version.time += 1;
    // One that is not held back is refused, as its number is taken.
    for (asking, refusal) in
        [(forged, Refusal::Invalid(Invalid::NotNext)), (lost.clone(), Refusal::TooSoon)]
    {
        world.ask(elder, Request::BringBack(asking.into())).unwrap();
        let reply = world.ask(elder, Request::Publish(lost.clone().into())).unwrap();
        assert_eq!(reply.response, Response::Refused(refusal));
    }
}

/// Nodes that come back after a re-founding fetch the record of a version that it has undone. The first
/// holder to answer has spoilt its stamp.
fn forge_an_undone_record() {
    let setup = Setup { scheme: &Noting, keep_entries: 16, ..Setup::new(9).sections(4, 8, 7) };
    let mut world = World::new(setup);
    ["0", "1"].into_iter().for_each(|bits| fill(&mut world, prefix(bits), 10));
    world.calm_down();
    let (client, name) = (world.add_client(), name_under(&world, prefix("1")));
    // The record is in the section that stays, and its entry is no longer kept.
    let mut versions = (0..).map(|link| world.cast().version(&name, None, &link.to_string()));
    let stamped = versions.find(|it| prefix("0").covers(&it.version.address())).unwrap();
    let (record, mut chunk) = stamped.chunk();
    world.write(client, stamped.chunk()).unwrap();
    let op = world.begin_publish(client, stamped.clone());
    world.finish(op);
    let (other, mut chain) = (name_under(&world, prefix("11")), Vec::new());
    let other = if other == name { name_under(&world, prefix("10")) } else { other };
    (0..24).for_each(|_| publish(&mut world, client, &other, &mut chain));

    let lost = world.history().section(&prefix("1").first()).clone();
    let away = world.members(&lost);
    world.partition(&away, Direction::Both);
    replace(&mut world, &lost);
    world.run_for(secs(300));
    chunk.stamp.signature = chunk.stamp.grant;
    let liar = world.holders(&record)[0];
    world.corrupt(liar, Supplies(chunk));
    world.filter(move |e| match e.is_fetch() && e.to != liar {
        true => Fate::Delay(secs(2)),
        false => Fate::Deliver,
    });
    world.heal();
    world.run_until("they join again", secs(900), |w| away.iter().all(|node| w.is_member(*node)));
    world.run_for(secs(600));
    assert_eq!(head(&mut world, &name), Some(stamped.version.head()));
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn every_signature_check_refuses_something() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut idle = checks(&root, Path::new("crates/protocol/src"));
    println!("there are {} checks and purposes", idle.len());
    assert!(idle.len() > 30, "the source is not read as it should be");

    forge_an_invite();
    forge_a_stamp();
    forge_a_grant_for_reading();
    forge_for_a_fellow();
    forge_a_companion();
    pose_as_a_node();
    forge_a_voucher();
    forge_a_complaint();
    forge_for_a_forwarder();
    forge_an_early_vote();
    forge_a_proof();
    forge_a_version();
    forge_a_loss();
    forge_an_undone_record();
    forge_for_the_steward();
    forge_a_checkpoint();
    // Some checks are reached in few runs, so it goes on until all have been.
    let batch = Batch { arguments: "forgery".into(), jobs: None, patience: secs(1800) };
    for first in (100..292).step_by(8) {
        let run = |seed| chaos::run_with_forgers_and(&Noting, seed, Detail::Nothing);
        let tally = batch.run(first..first + 8, run);
        assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
        idle.retain(|(name, _)| !REFUSED.lock().unwrap().contains(name));
        if idle.is_empty() {
            return println!("all had refused something before seed {}", first + 8);
        }
    }
    panic!("these have refused nothing: {idle:#?}");
}
