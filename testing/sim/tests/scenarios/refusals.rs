//! Holders that cannot store, will not, or lie about it.

use std::collections::BTreeSet;

use sectionstore_protocol::chunk::{self, Chunk, Slice, footprint};
use sectionstore_protocol::client::WriteError;
use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::history::{Change, Observation, State};
use sectionstore_protocol::wire::custody::Need;
use sectionstore_protocol::wire::{Call, Refusal, Reply, Request, Response, custody};
use sectionstore_protocol::{Address, Hash, Prefix, PublicKey, Radius, Time};
use sectionstore_sim::liar::{Corrupter, Liar, Lies, Pretender, Refuser, Trickler};
use sectionstore_sim::{Bandwidth, Envelope, HostId, Kind, Message, Setup, World, millis, secs};

use crate::words::*;

fn demotions(world: &World, since: Time) -> Vec<HostId> {
    let batches = world.history().since(since).iter().filter_map(|d| match d.change() {
        Change::Batch(batch) => Some(&batch.observations),
        _ => None,
    });
    let demoted = batches.flatten().filter_map(|observation| match observation {
        Observation::Refuses(address) => Some(world.node_at(address)),
        _ => None,
    });
    demoted.collect()
}

/// Tries to write so many new chunks, one each second, and gives the errors.
fn write_some(world: &mut World, client: HostId, count: usize) -> Vec<WriteError> {
    let write = |_| {
        let chunk = world.new_chunk(1024);
        world.run_for(secs(1));
        world.write(client, chunk).err()
    };
    (0..count).filter_map(write).collect()
}

#[test]
fn s31_full_disks_refuse_clearly_and_new_nodes_bring_writes_back() {
    let mut setup = Setup::new(31).one_section(7);
    let capacity = 64 * footprint(1024);
    setup.limits.capacity = Some(capacity);
    let mut world = World::grown(setup, 14);
    let (client, old, start) = (world.add_client(), world.nodes(), world.now());
    let errors = write_some(&mut world, client, 400);
    assert!(
        errors.len() > 150 && errors.iter().all(|error| *error == WriteError::Full),
        "{errors:?}"
    );
    assert_eq!(write_some(&mut world, client, 20).len(), 20);
    let roles = |state: &State| Vec::from_iter(state.members.values().map(|m| (m.key, m.role)));
    assert!(world.history().since(start).iter().all(|d| roles(&d.after[0]) == roles(&d.before)));
    assert!(old.iter().all(|node| world.disk(*node).used_bytes() <= capacity));
    world.await_repair();

    world.grow(42);
    world.run_for(secs(180));
    assert_eq!(write_some(&mut world, client, 40), []);
    assert!(old.iter().all(|node| world.is_member(*node)));
    world.await_repair();
}

#[test]
fn s32_readers_get_right_bytes_and_five_true_copies_exist_beside_a_liar() {
    let liars: [fn(&mut World, HostId); 3] = [
        |world, node| world.corrupt(node, Corrupter),
        |world, node| world.corrupt(node, Trickler(secs(20))),
        |world, node| world.corrupt(node, Pretender),
    ];
    for corrupt in liars {
        // With spares there would be five true copies from the start.
        let mut setup = Setup::new(32).one_section(7);
        setup.params.spares = 0;
        let mut world = World::grown(setup, 20);
        let client = world.add_client();
        let mut chunks = world.save(client, 100);
        let liar = world.holders(&chunks[0])[0];
        corrupt(&mut world, liar);
        chunks.extend(world.save(client, 100));
        assert!(world.missing_copy().is_some());
        for read in chunks.iter().map(|c| world.begin_read(client, *c, None)).collect::<Vec<_>>() {
            world.finish(read);
            assert!(world.succeeded(read) && world.latency(read) < Some(secs(3)));
        }
        world.await_repair();
        world.run_for(secs(300));
        assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 5));
    }
}

/// Sends wrong bytes every other time.
#[derive(Debug, Default)]
struct Fickle(bool);

impl Liar for Fickle {
    fn reply(&mut self, cx: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        self.0 ^= matches!(request, Request::Read { .. });
        if self.0 { Corrupter.reply(cx, request, reply) } else { Some(reply) }
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

#[test]
fn s32_a_holder_that_lies_only_now_and_then_is_stood_in_for() {
    for seed in 0..8 {
        let mut setup = Setup::new(seed).one_section(4);
        setup.params.spares = 0;
        let mut world = World::grown(setup, 20);
        let chunk = world.stock(1, 1024)[0];
        world.corrupt(world.holders(&chunk)[0], Fickle::default());
        world.await_repair();
    }
}

/// With one chunk in the section, most neighbours have no claim that could be challenged. Finding
/// the liar must not be left to luck, which only seldom takes longer than the promise allows.
#[test]
fn s32_a_liar_among_the_holders_of_a_lone_chunk_is_stood_in_for() {
    for seed in 0..16 {
        let mut setup = Setup::new(seed).one_section(4);
        setup.params.spares = 0;
        let mut world = World::grown(setup, 20);
        let (client, chunk) = (world.add_client(), world.new_chunk(1024));
        world.corrupt(world.holders(&chunk.0)[0], Corrupter);
        world.write(client, chunk).unwrap();
        assert!(world.missing_copy().is_some());
        assert!(world.await_repair() < secs(60), "seed {seed}");
    }
}

/// One anti-entropy round in twenty seconds, by each neighbour in an order of its own, once left gaps of minutes.
/// So did a holder that was slower than the others to offer a chunk, in a third of all seeds.
#[test]
fn s32_every_holder_is_challenged_every_minute_by_several() {
    (32..38).for_each(count_challenges);
}

fn count_challenges(seed: u32) {
    let mut setup = Setup::new(seed).one_section(4);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 60);
    let client = world.add_client();
    let chunks = world.save(client, 40);
    world.run_for(secs(60));
    let reads = world.record(|e| matches!(e.message.request(), Some(Request::Read { .. })));
    for _ in 0..10 {
        world.run_for(secs(61));
        let challenges: BTreeSet<_> = reads.take().iter().map(|e| (e.to, e.from)).collect();
        for holder in chunks.iter().flat_map(|chunk| world.holders(chunk)) {
            let challengers = challenges.iter().filter(|(to, _)| *to == holder).count();
            assert!(challengers >= 4, "{challengers} have challenged {holder:?}");
        }
    }
}

#[test]
fn a_newcomer_whose_disk_takes_nothing_stays_one_and_seldom_tries_until_it_has_room() {
    let mut world = one_section(31, 4, 8);
    world.stock(100, 1024);
    let newcomer = world.add_node();
    world.fill_disk(newcomer, Some(0));
    world.run_for(secs(60));
    let fetches = world.record(Envelope::is_fetch);
    world.run_for(secs(1800));
    assert!(world.is_member(newcomer) && !world.is_adult(newcomer));
    assert!(fetches.count() < 20, "{} chunks were fetched in vain", fetches.count());
    world.fill_disk(newcomer, None);
    world.run_until("it is promoted", secs(330), |w| w.is_adult(newcomer));
}

#[test]
fn s32_two_holders_that_will_not_store_block_writes_until_they_are_demoted_or_shrink() {
    let faults: [fn(&mut World, HostId); 3] = [
        |world, node| world.corrupt(node, Refuser),
        |world, node| _ = world.drop_messages(move |e| e.kind == Kind::Write && e.to == node),
        |world, node| {
            world.set_limits(node, Limits { capacity: Some(0), ..Limits::default() });
            world.restart(node);
        },
    ];
    for (fault, may_shrink) in faults.into_iter().zip([false, false, true]) {
        let mut world = one_section(32, 7, 20);
        let (client, chunk, start) = (world.add_client(), world.new_chunk(1024), world.now());
        let refusers = world.holders(&chunk.0)[1..3].to_vec();
        refusers.iter().for_each(|node| fault(&mut world, *node));
        while world.write(client, chunk.clone()).is_err() {
            assert!(world.now() - start < secs(300), "writes are blocked for good");
            world.run_for(secs(5));
        }
        let demoted = demotions(&world, start);
        let section = root(&world);
        let shrunk = section.places().filter(|(_, radius)| *radius < Radius::UNLIMITED);
        let shrunk = Vec::from_iter(shrunk.map(|(address, _)| world.node_at(&address)));
        assert!(!demoted.is_empty() || may_shrink && !shrunk.is_empty());
        assert!(demoted.iter().chain(&shrunk).all(|node| refusers.contains(node)));
    }
}

#[test]
fn complaints_get_no_honest_holder_demoted() {
    let mut world = one_section(9, 7, 20);
    let (client, start, liar) = (world.add_client(), world.now(), adults(&world)[0]);
    let mut chunks = world.save(client, 10);
    chunks.extend((0..10).map(|_| world.new_chunk(1024).0));
    let inquiries = world.record(|e| e.kind == Kind::Write);
    for _ in 0..300 {
        let chunk = chunks[world.dice.usize(..chunks.len())];
        let accused = world.holders(&chunk)[world.dice.usize(..5)];
        let request = custody::Request::Complain { holder: world.address(accused), chunk }.into();
        let call = Call { known: root(&world).tip(), request };
        elders(&world)
            .into_iter()
            .for_each(|elder| world.inject(liar, elder, Message::Call(call.clone())));
        world.run_for(secs(1));
    }
    assert!(inquiries.count() > 500);
    assert_eq!(demotions(&world, start), []);
}

#[test]
fn a_stamped_chunk_is_stored_only_by_its_holders_and_spares() {
    let mut world = one_section(10, 4, 16);
    let (address, chunk) = world.new_chunk(1024);
    for (rank, (node, _)) in root(&world).closest(&address, usize::MAX).into_iter().enumerate() {
        let write = Request::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk.clone()) };
        let response = world.ask(world.node_at(&node), write).unwrap().response;
        assert_eq!(response == Response::Refused(Refusal::NotResponsible), rank >= 7);
    }
    assert_eq!(world.keepers(&address).len(), 7);
}

/// Stores and serves as it should, but is always too busy to send these chunks.
#[derive(Debug)]
pub struct Withholds(pub Vec<Address>);

impl Liar for Withholds {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let withheld = matches!(message.request()?,
            Request::Custody(custody::Request::Fetch { address, .. }) if self.0.contains(address));
        withheld.then(|| Reply { tip: cx.tip(), response: Response::Refused(Refusal::Busy) })
    }
}

/// An adult keeps offering `victim` chunks of `len` bytes that do not exist, until it is `done`.
fn boast_until(world: &mut World, victim: HostId, len: u32, done: impl Fn(&World) -> bool) {
    let liar = adults(world).into_iter().find(|adult| *adult != victim).unwrap();
    let phantoms: Vec<_> = (0..64).map(|_| world.new_chunk(32).0).collect();
    let chunks = phantoms.iter().map(|phantom| (*phantom, len)).collect();
    world.corrupt(liar, Withholds(phantoms));
    let request = custody::Request::Offer { chunks }.into();
    let (start, call) = (world.now(), Call { known: root(world).tip(), request });
    while !done(world) {
        assert!(world.now() - start < World::REPAIR_TIME, "the liar has its way");
        world.inject(liar, victim, Message::Call(call.clone()));
        world.run_for(millis(20));
    }
}

#[test]
fn chunks_that_do_not_exist_keep_no_newcomer_waiting_for_good() {
    let mut world = one_section(32, 4, 8);
    world.stock(50, 1024);
    let newcomer = world.add_node();
    boast_until(&mut world, newcomer, 1024, |w| w.is_adult(newcomer));
    assert_eq!(world.missing_copy(), None);
}

#[test]
fn a_huge_chunk_that_does_not_exist_makes_nobody_full() {
    let mut setup = Setup::new(32).one_section(4);
    setup.limits.capacity = Some(1 << 30);
    let mut world = World::grown(setup, 8);
    let (victim, start) = (adults(&world)[0], world.now());
    boast_until(&mut world, victim, u32::MAX, |w| w.now() - start > secs(5));
    let room =
        world.ask(victim, custody::Request::Offer { chunks: vec![] }.into()).unwrap().response;
    assert!(matches!(room, Response::Custody(custody::Response::Noted { full: false, .. })));
}

/// Withholds its chunks, and keeps every member busy with suspicions about all, which name no real chunk.
#[derive(Debug, Default)]
struct Gossip(Option<custody::Request>);

impl Liar for Gossip {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        if let Request::Custody(reconciliation @ custody::Request::Compare { .. }) =
            message.request()?
        {
            self.0 = Some(reconciliation.clone());
        }
        let (section, mut reconciliation) = (cx.section?, self.0.clone()?);
        for member in section.keys() {
            if let custody::Request::Compare { suspicions, .. } = &mut reconciliation {
                let suspicion = |a: &Address| custody::Suspicion { member: *a, chunk: Some(*a) };
                *suspicions = cx.rng.choose_multiple(section.members.keys().map(suspicion), 16);
            }
            cx.send(
                member,
                Message::Call(Call { known: cx.tip(), request: reconciliation.clone().into() }),
            );
        }
        None
    }

    fn reply(&mut self, cx: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        Corrupter.reply(cx, request, reply)
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

#[test]
fn s32_a_liar_cannot_drown_the_suspicions_about_itself_in_false_ones() {
    for seed in 0..3 {
        let mut setup = Setup::new(seed).one_section(4);
        setup.params.spares = 0;
        let mut world = World::grown(setup, 60);
        let (client, chunk) = (world.add_client(), world.new_chunk(1024));
        world.corrupt(world.holders(&chunk.0)[0], Gossip::default());
        world.run_for(secs(60));
        world.write(client, chunk).unwrap();
        assert!(world.await_repair() < secs(60), "seed {seed}");
    }
}

/// Stores and serves real chunks. But it is too busy to reconcile, or to send a chunk that it has
/// made up, so that nothing takes its claims back.
#[derive(Debug)]
struct Inventor;

impl Liar for Inventor {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let is_busy = match message.custody()? {
            custody::Request::Compare { .. } | custody::Request::ListShare { .. } => true,
            custody::Request::Fetch { address, .. } => address.0[8..24] == [0; 16],
            _ => false,
        };
        is_busy.then(|| Reply { tip: cx.tip(), response: Response::Refused(Refusal::Busy) })
    }
}

/// Offers `victim` a page of made-up addresses that are next to its own.
fn offer_inventions(world: &mut World, liar: HostId, victim: HostId, page: usize) {
    let made_up = |number: usize| {
        let mut address = [0; 32];
        address[..8].copy_from_slice(&world.address(victim).0[..8]);
        address[24..].copy_from_slice(&(number as u64).to_be_bytes());
        (Address(address), 1)
    };
    let chunks = (page * custody::PAGE..(page + 1) * custody::PAGE).map(made_up).collect();
    world.inject_call(liar, victim, Request::from(custody::Request::Offer { chunks }));
}

#[test]
fn one_neighbour_that_invents_chunks_does_not_stop_repair() {
    let mut setup = Setup::new(71).one_section(4);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 12);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let order = nearest(&world, &chunk.0, 12);
    world.corrupt(order[11], Inventor);
    // 131,072 addresses are 4 MB for each victim. These are the four spares and the next.
    for page in 0..64 {
        order[5..10].iter().for_each(|node| offer_inventions(&mut world, order[11], *node, page));
        world.run_for(secs(1) / 4);
    }

    // The write is saved, and one of its holders fails. The liar need do no more.
    world.write(client, chunk).unwrap();
    world.kill(*order[..5].iter().min_by_key(|node| world.is_elder(**node)).unwrap());
    world.await_repair();
}

/// By delivering a real chunk once a minute, it could keep that up for ever.
#[test]
fn one_neighbour_that_withholds_what_it_offers_does_not_keep_spares_waiting() {
    let mut world = one_section(32, 4, 12);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let order = nearest(&world, &chunk.0, 12);
    let (address, spare, liar) = (chunk.0, order[5], order[6]);
    // Of these the spare is a holder, so they are the more pressing.
    let near = Prefix::of(&world.address(spare), 8);
    let phantoms = Vec::from_iter((0..8).map(|_| chunk_under(&mut world, near).0));
    let chunks = phantoms.iter().map(|phantom| (*phantom, 1024)).collect();
    world.corrupt(liar, Withholds(phantoms));
    world.inject_call(liar, spare, custody::Request::Offer { chunks }.into());
    world.run_for(secs(1));
    world.write(client, chunk).unwrap();
    world.run_until("the spare has it", secs(5), |w| w.disk(spare).has(&address));
}

/// Alone has these chunks, and passes challenges on all. It sends copies only of the `drips`.
#[derive(Debug)]
struct DripFeeder {
    withheld: Vec<(Address, Chunk)>,
    drips: Vec<(Address, Chunk)>,
}

impl Liar for DripFeeder {
    fn hear(&mut self, cx: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        let find = |all: &[(Address, Chunk)], address: &Address| {
            all.iter().find(|it| it.0 == *address).map(|it| it.1.clone())
        };
        let response = match message.request()? {
            Request::Read { address, range: Some(range) } => {
                let bytes = find(&self.withheld, address).or(find(&self.drips, address))?.bytes;
                let (len, tree) = (bytes.len() as u32, chunk::tree(&bytes));
                Response::Slice(Slice::cut(*address, &bytes[..], len, &tree, range).ok()?)
            }
            Request::Custody(custody::Request::Fetch { address, .. }) => {
                match find(&self.drips, address) {
                    Some(chunk) => custody::Response::Chunk(chunk.into()).into(),
                    None => {
                        find(&self.withheld, address).and(Some(Response::Refused(Refusal::Busy)))?
                    }
                }
            }
            _ => return Inventor.hear(cx, from, message),
        };
        Some(Reply { tip: cx.tip(), response })
    }
}

#[test]
fn two_neighbours_that_withhold_what_they_offer_do_not_keep_spares_waiting() {
    let mut world = one_section(32, 4, 12);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let (address, spare) = (chunk.0, nearest(&world, &chunk.0, 12)[5]);
    let beside = nearest(&world, &world.address(spare), 3);
    let liars = [beside[1], beside[2]];
    // Of these the spare is a holder, so they are the more pressing.
    let near = Prefix::of(&world.address(spare), 8);
    let offer = |world: &mut World, liar, chunks: &[(Address, Chunk)]| {
        let chunks = chunks.iter().map(|chunk| (chunk.0, 1024)).collect();
        world.inject_call(liar, spare, custody::Request::Offer { chunks }.into());
    };
    // Both claim these, so a drip, which has one copy, is asked for first.
    let withheld = Vec::from_iter((0..16).map(|_| chunk_under(&mut world, near)));
    let drips = liars.map(|liar| {
        let drips = Vec::from_iter((0..20).map(|_| chunk_under(&mut world, near)));
        world.corrupt(liar, DripFeeder { withheld: withheld.clone(), drips: drips.clone() });
        offer(&mut world, liar, &withheld);
        drips
    });
    world.run_for(secs(1));
    world.write(client, chunk).unwrap();
    for round in 0..20 {
        for (liar, drips) in liars.iter().zip(&drips) {
            offer(&mut world, *liar, &drips[round..=round]);
        }
        world.run_for(secs(30));
    }
    assert!(world.disk(spare).has(&address), "two liars keep the spare waiting");
}

/// Every node has an upload limit. So many `liars`, which are members and no keepers of the chunk,
/// keep asking each keeper for it, and say that no other copy is left. Then a holder fails.
fn assert_is_copied_beside_false_urgency(liars: usize, spares: u8) {
    let mut setup = Setup::new(72).one_section(4);
    setup.params.spares = spares;
    setup.limits.upload = Some(50_000);
    let mut world = World::grown(setup, 12);
    let address = world.stock(1, 64 << 10)[0];
    let (order, keepers) = (nearest(&world, &address, 12), world.keepers(&address));
    let fetch =
        Request::from(custody::Request::Fetch { address, need: Need::Urgent { copies: 0 } });
    world.kill(*order[..5].iter().find(|node| !world.is_elder(**node)).unwrap());
    let fault = world.now();
    while !world.is_repaired_since(fault) || !world.disk(order[keepers.len()]).has(&address) {
        assert!(world.now() - fault < secs(600), "the next spare never gets its copy");
        for liar in &order[12 - liars..] {
            keepers.iter().for_each(|keeper| world.inject_call(*liar, *keeper, fetch.clone()));
        }
        world.run_for(millis(500));
    }
}

#[test]
fn one_member_that_claims_urgency_does_not_stop_repair() {
    assert_is_copied_beside_false_urgency(1, 0);
}

#[test]
fn three_members_that_claim_urgency_stop_neither_holders_nor_spares() {
    assert_is_copied_beside_false_urgency(3, 0);
    assert_is_copied_beside_false_urgency(3, 2);
}

/// The liar's chunk is the largest there is, so the backlog that it keeps up is longer than any
/// behind which a small chunk is promised.
#[test]
fn a_member_that_claims_urgency_for_a_large_chunk_does_not_stop_the_repair_of_small_ones() {
    let mut setup = Setup::new(72).one_section(4);
    (setup.params.spares, setup.limits.upload) = (0, Some(100_000));
    let mut world = World::grown(setup, 12);
    let (client, large) = (world.add_client(), world.new_chunk(world.setup.params.chunk_bytes()));
    let (address, small) = (large.0, chunk_under(&mut world, Prefix::of(&large.0, 12)));
    let (order, wanted) = (nearest(&world, &small.0, 12), small.0);
    [large, small].into_iter().for_each(|chunk| _ = world.write(client, chunk).unwrap());
    world.await_repair();
    let fetch =
        Request::from(custody::Request::Fetch { address, need: Need::Urgent { copies: 0 } });
    let start = world.now();
    let mut victim = order[..5].iter().copied().find(|node| !world.is_elder(*node));
    while !world.disk(order[5]).has(&wanted) {
        assert!(world.now() - start < World::REPAIR_TIME, "the small chunk is never copied");
        order[..5].iter().for_each(|keeper| world.inject_call(order[11], *keeper, fetch.clone()));
        world.run_for(millis(500));
        victim.take().into_iter().for_each(|node| world.kill(node));
    }
}

/// A [`Pretender`] that gives this answer, or none, when a challenge asks whether it still lists a chunk.
#[derive(Debug)]
struct Evader(Option<Response>);

impl Liar for Evader {
    fn reply(&mut self, cx: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        match request {
            Request::Custody(custody::Request::ListShare { prefix, .. }) if prefix.depth() > 32 => {
                self.0.clone().map(|response| Reply { tip: cx.tip(), response })
            }
            _ => Pretender.reply(cx, request, reply),
        }
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// As in `s32_readers_get_right_bytes_and_five_true_copies_exist_beside_a_liar`.
fn assert_is_stood_in_for(answer: Option<Response>) {
    let mut setup = Setup::new(32).one_section(7);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 20);
    let chunks = world.stock(100, 1024);
    world.corrupt(world.holders(&chunks[0])[0], Evader(answer));
    world.await_repair();
}

#[test]
fn a_holder_that_is_always_busy_when_challenged_is_stood_in_for() {
    assert_is_stood_in_for(Some(Response::Refused(Refusal::Busy)));
}

#[test]
fn a_holder_that_disowns_each_chunk_that_is_challenged_is_stood_in_for() {
    assert_is_stood_in_for(Some(
        custody::Response::List { chunks: Vec::new(), more: false }.into(),
    ));
}

#[test]
fn a_holder_that_answers_all_but_challenges_is_stood_in_for() {
    assert_is_stood_in_for(None);
}

/// Has its chunks and lists them, but ignores most reads.
#[derive(Debug)]
enum Withholder {
    /// It counts them.
    AnswersEveryThird(u32),
    /// It answers only for the chunks that it has been asked to list one by one.
    AnswersOnceAsked(BTreeSet<Prefix>),
    ServesMembers,
}

impl Liar for Withholder {
    fn hear(&mut self, cx: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        let is_read = matches!(message.request()?, Request::Read { .. });
        (matches!(self, Self::ServesMembers) && is_read && !cx.section?.knows(&from))
            .then(|| Reply { tip: cx.tip(), response: Response::Absent })
    }

    fn reply(&mut self, _: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        let answers = match (self, request) {
            (Self::AnswersEveryThird(reads), Request::Read { .. }) => {
                *reads += 1;
                *reads % 3 == 0
            }
            (Self::AnswersOnceAsked(asked), Request::Read { address, .. }) => {
                asked.contains(&Prefix::of(address, Prefix::MAX_DEPTH))
            }
            (
                Self::AnswersOnceAsked(asked),
                Request::Custody(custody::Request::ListShare { prefix, .. }),
            ) => {
                asked.insert(*prefix);
                true
            }
            _ => true,
        };
        answers.then_some(reply)
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// Whether the chunks have five other copies within `seconds`, in which they are being read.
fn is_withholder_stood_in_for(seed: u32, liar: Withholder, seconds: usize) -> bool {
    let mut setup = Setup::new(seed).one_section(4);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 12);
    let (chunks, client) = (world.stock(20, 64 << 10), world.add_client());
    let holder = world.holders(&chunks[0])[0];
    world.corrupt(holder, liar);
    let copies = |w: &World, chunk| w.keepers(chunk).iter().filter(|n| **n != holder).count();
    chunks.iter().cycle().take(seconds).any(|chunk| {
        world.begin_read(client, *chunk, None);
        world.run_for(secs(1));
        chunks.iter().all(|chunk| copies(&world, chunk) >= 5)
    })
}

/// One answer must not make up for a missed challenge.
#[test]
fn a_holder_that_ignores_two_reads_in_three_is_stood_in_for() {
    for seed in 0..8 {
        assert!(is_withholder_stood_in_for(seed, Withholder::AnswersEveryThird(0), 180), "{seed}");
    }
}

/// Open: journal/bugs/holder-answers-only-challenges.md. A challenge comes from a member's key.
#[test]
#[should_panic(expected = "nobody stands in for it")]
fn a_holder_that_serves_only_members_is_stood_in_for() {
    let liar = Withholder::ServesMembers;
    assert!(is_withholder_stood_in_for(0, liar, 180), "nobody stands in for it");
}

/// No question that a reader would not ask may give a challenge away.
#[test]
fn a_holder_that_answers_only_challenges_is_stood_in_for() {
    for seed in 0..8 {
        let liar = Withholder::AnswersOnceAsked(BTreeSet::new());
        assert!(is_withholder_stood_in_for(seed, liar, 180), "nobody stands in for it");
    }
}

/// A [`Pretender`] that lists nothing, so that there is no claim to challenge.
#[derive(Debug)]
struct ClaimsNothing;

impl Liar for ClaimsNothing {
    fn reply(&mut self, cx: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        match &mut reply.response {
            Response::Custody(custody::Response::Digests { parts, .. }) => parts.fill(None),
            Response::Custody(custody::Response::List { chunks, .. }) => chunks.clear(),
            _ => {}
        }
        Pretender.reply(cx, request, reply)
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

#[test]
fn a_holder_that_claims_nothing_is_stood_in_for() {
    let mut setup = Setup::new(32).one_section(7);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 20);
    let chunks = world.stock(100, 1024);
    world.corrupt(world.holders(&chunks[0])[0], ClaimsNothing);
    // All ask afresh who has what.
    world.nodes().into_iter().for_each(|node| world.restart(node));
    world.await_repair();
}

#[test]
fn members_that_name_honest_holders_make_nobody_fetch() {
    let mut setup = Setup::new(32).one_section(7);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 20);
    let chunks = world.stock(100, 1024);
    let (nodes, fetches) = (world.nodes(), world.record(|e| e.is_fetch()));
    let name =
        |node: &HostId| custody::Suspicion { member: world.address(*node), chunk: Some(chunks[0]) };
    let named = Vec::from_iter(nodes[3..].iter().map(name));
    let compares =
        world.record(|e| matches!(e.message.custody(), Some(custody::Request::Compare { .. })));
    world.run_for(secs(20));
    let mut compare = compares.take()[0].message.custody().unwrap().clone();
    let custody::Request::Compare { suspicions, .. } = &mut compare else { unreachable!() };
    *suspicions = named;
    for _ in 0..20 {
        for (liar, node) in
            nodes[..3].iter().flat_map(|liar| nodes[3..].iter().map(move |n| (liar, n)))
        {
            world.inject_call(*liar, *node, compare.clone().into());
        }
        world.run_for(secs(20));
    }
    assert_eq!(fetches.count(), 0);
}

/// A request with which a member has begun a reconciliation.
fn some_compare(world: &mut World) -> custody::Request {
    let compares =
        world.record(|e| matches!(e.message.custody(), Some(custody::Request::Compare { .. })));
    world.run_for(secs(20));
    compares.take()[0].message.custody().unwrap().clone()
}

/// Has each of the `liars` tell `victim`, with a `compare`, that the `named` do not produce their chunks.
fn name_falsely(
    world: &mut World,
    (liars, compare): (&[HostId], &custody::Request),
    victim: HostId,
    named: &[HostId],
) {
    let (mut compare, chunk) = (compare.clone(), Some(world.address(victim)));
    let custody::Request::Compare { suspicions, .. } = &mut compare else { unreachable!() };
    let name = |node: &HostId| custody::Suspicion { member: world.address(*node), chunk };
    *suspicions = named.iter().map(name).collect();
    liars.iter().for_each(|liar| world.inject_call(*liar, victim, compare.clone().into()));
}

/// Each neighbour that hears the name takes samples, and all of them go over one slow uplink.
#[test]
fn a_slow_holder_that_is_named_does_not_fail_its_challenges() {
    for seed in 0..4 {
        let mut world =
            World::grown(Setup { chunk_weight: 2, ..Setup::new(seed).one_section(4) }, 12);
        let chunks = world.stock(50, 1024);
        let (slow, liar) = (adults(&world)[0], adults(&world)[1]);
        let chunk = chunks.into_iter().find(|chunk| world.disk(slow).has(chunk));
        let (mut compare, member) = (some_compare(&mut world), world.address(slow));
        let custody::Request::Compare { suspicions, .. } = &mut compare else { unreachable!() };
        *suspicions = vec![custody::Suspicion { member, chunk }];
        world.set_bandwidth(slow, Bandwidth { up: 14_000, ..Bandwidth::HOME });
        let failures = world.record(move |e| match e.message.custody() {
            Some(custody::Request::Compare { suspicions, .. }) => {
                e.from != liar && !suspicions.is_empty()
            }
            _ => false,
        });
        for node in world.nodes().into_iter().filter(|node| ![slow, liar].contains(node)) {
            world.inject_call(liar, node, compare.clone().into());
        }
        world.run_for(secs(120));
        assert_eq!(failures.count(), 0, "an honest holder has failed its challenges");
    }
}

/// Samples at each look, by all its neighbours, took a third of a slow holder's uplink.
#[test]
fn a_holder_that_keeps_being_named_gives_each_neighbour_many_samples_only_once_a_minute() {
    let mut world = one_section(0, 4, 12);
    let chunks = world.stock(50, 1024);
    let (named, liar) = (adults(&world)[0], adults(&world)[1]);
    let chunk = chunks.into_iter().find(|chunk| world.disk(named).has(chunk));
    let mut others = world.holders(&chunk.unwrap()).into_iter();
    let neighbour = others.find(|node| ![named, liar].contains(node)).unwrap();
    let (mut compare, member) = (some_compare(&mut world), world.address(named));
    let custody::Request::Compare { suspicions, .. } = &mut compare else { unreachable!() };
    *suspicions = vec![custody::Suspicion { member, chunk }];
    let samples = world.record(move |e| {
        (e.from, e.to) == (neighbour, named)
            && e.kind == Kind::Read
            && e.message.request().is_some()
    });
    for _ in 0..36 {
        world.inject_call(liar, neighbour, compare.clone().into());
        world.run_for(secs(5));
    }
    // Three of the nine looks take six, and each of the nine rounds may add one.
    assert!((18..=18 + 6 + 9).contains(&samples.count()), "{}", samples.count());
}

/// A node doubts only four on others' word. More name each of these than hold a chunk with the shirker.
#[test]
fn members_that_name_honest_holders_do_not_hide_one_that_claims_nothing() {
    for seed in 0..4 {
        let mut setup = Setup::new(seed).one_section(7);
        setup.params.spares = 0;
        let mut world = World::grown(setup, 20);
        let chunk = world.stock(1, 1024)[0];
        let (order, compare) = (nearest(&world, &chunk, 20), some_compare(&mut world));
        world.corrupt(order[0], ClaimsNothing);
        order.iter().for_each(|node| world.restart(*node));
        let start = world.now();
        while !world.is_repaired_since(start) {
            name_falsely(&mut world, (&order[15..], &compare), order[5], &order[1..5]);
            world.run_for(secs(5));
        }
    }
}

/// Its disk is full of extra copies, which it would keep if the named were gone. They must still give way.
#[test]
fn members_that_name_honest_holders_do_not_take_the_room_for_spares() {
    for seed in 0..4 {
        let mut world = one_section(seed, 7, 20);
        let chunks = world.stock(200, 1024);
        let victim = adults(&world)[0];
        let address = world.address(victim);
        let named = Vec::from_iter((0..4).map(|_| world.add_node_under(Prefix::of(&address, 8))));
        world.settle();
        let used = world.disk(victim).used_bytes();
        world.set_capacity(victim, used * 100 / 93);
        let is_kept = |w: &World, chunk: &Address| nearest(w, chunk, 7).contains(&victim);
        let needed = chunks.iter().filter(|chunk| is_kept(&world, chunk)).count() as u64;
        if needed * footprint(1024) > used * 8 / 10 {
            // These addresses leave it too few extra copies.
            continue;
        }
        let liars = nearest(&world, &address, 24).split_off(22);
        let compare = some_compare(&mut world);
        let lie_for = |world: &mut World, rounds| {
            for _ in 0..rounds {
                name_falsely(world, (&liars, &compare), victim, &named);
                world.run_for(secs(10));
            }
        };
        lie_for(&mut world, 6);
        let (client, mut chunk) = (world.add_client(), world.new_chunk(1024));
        while !nearest(&world, &chunk.0, 7)[5..].contains(&victim) {
            chunk = world.new_chunk(1024);
        }
        let spare = chunk.0;
        world.write(client, chunk).unwrap();
        lie_for(&mut world, 12);
        assert!(world.disk(victim).has(&spare), "two liars keep the spare from its copy");
    }
}

/// A [`Pretender`] that owns to its chunks only when it is asked about a wide range of addresses.
#[derive(Debug)]
struct Disowner;

impl Liar for Disowner {
    fn reply(&mut self, cx: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        match request {
            Request::Custody(custody::Request::ListShare { prefix, .. }) if prefix.depth() > 8 => {
                let nothing = custody::Response::List { chunks: Vec::new(), more: false };
                Some(Reply { tip: cx.tip(), response: nothing.into() })
            }
            _ => Pretender.reply(cx, request, reply),
        }
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

/// Its fellow holders find it out. The next adult has none of its claims to challenge, until it looks further.
#[test]
fn a_holder_that_disowns_the_chunks_around_a_challenged_one_is_stood_in_for() {
    let mut setup = Setup::new(32).one_section(7);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 20);
    let chunk = world.stock(1, 1024)[0];
    world.corrupt(world.holders(&chunk)[0], Disowner);
    world.await_repair();
}
