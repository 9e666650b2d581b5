//! What a read makes of reports of [`Progress`]. Times here are simulated.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::world::World;
use crate::chunk::{Slice, tree};
use crate::client::OpOutcome;
use crate::contact::Contact;
use crate::io::{CallId, NetOp, Progress};
use crate::wire::{Request, Response};
use crate::{Address, PublicKey};

const MIB: u32 = 1 << 20;
/// In ms, like all times here.
const ROUND_TRIP: u32 = 60;

/// How a node sends a reply of so many bytes: how many have left after so long.
type Uplink = fn(u32, u32) -> u32;
const HOME: Uplink = |_, time| time * 2500;
const SLOW: Uplink = |_, time| time * 250;
const FROZEN: Uplink = |_, _| 0;
/// It always seems to be about to finish.
const TRICKLING: Uplink = |len, time| HOME(len, time).min(len - 8000 + time);

struct Stripe {
    from: PublicKey,
    range: Range<u32>,
    asked: u32,
    dialling: u32,
    /// When it began to arrive, once those before it had.
    began: Option<u32>,
}

/// A chunk on seven homes, of which the first has the `odd` uplink.
struct Homes {
    world: World,
    bytes: Vec<u8>,
    keys: Vec<PublicKey>,
    odd: Uplink,
    others: Uplink,
    has_reports: bool,
    /// What the first call to each takes longer.
    dialling: BTreeMap<PublicKey, u32>,
}

impl Homes {
    fn new(has_reports: bool) -> Self {
        let (mut world, bytes) = (World::with_chunks_of(1024, 7), vec![7; MIB as usize]);
        world.write(World::honest).unwrap();
        let keys = world.section.closest(&Address::of_chunk(&bytes), 7).into_iter();
        let keys = Vec::from_iter(keys.map(|(_, key)| key));
        for key in &keys {
            let network = &world.cast.network;
            let contact = Contact::new(network, world.cast.secret(key), Default::default(), 1);
            world.client.shared.resolver.book_mut().learn(network, contact);
        }
        // The write's connections have closed since.
        world.now = world.now + Duration::from_secs(600);
        Self { world, bytes, keys, odd: HOME, others: HOME, has_reports, dialling: BTreeMap::new() }
    }

    /// Reads the chunk. Says how long that took, and how many bytes each home was asked for.
    fn read(&mut self) -> (u32, [u32; 7]) {
        let (address, tree) = (Address::of_chunk(&self.bytes), tree(&self.bytes));
        let (mut stripes, mut asked) = (BTreeMap::<CallId, Stripe>::new(), [0; 7]);
        self.world.client.read(self.world.now, address, None, MIB);
        for time in 0..10_000 {
            let world = &mut self.world;
            while let Some(op) = world.client.poll_net() {
                match op {
                    NetOp::Call { id, to, call, .. } => {
                        let Request::Read { range: Some(range), .. } = call.request else {
                            continue;
                        };
                        let dialling = self.dialling.remove(&to.key).unwrap_or(0);
                        let index = self.keys.iter().position(|key| *key == to.key).unwrap();
                        asked[index] += range.end.min(MIB) - range.start;
                        let stripe =
                            Stripe { from: to.key, range, asked: time, dialling, began: None };
                        stripes.insert(id, stripe);
                    }
                    NetOp::Cancel(id) => _ = stripes.remove(&id),
                    NetOp::Reply { .. } | NetOp::Notify { .. } => unreachable!("it is no node"),
                }
            }
            if let Some((_, OpOutcome::Read(bytes))) = world.client.poll_done() {
                assert!(bytes.unwrap() == self.bytes);
                return (time, asked);
            }
            let mut busy = Vec::new();
            for (id, stripe) in stripes.extract_if(.., |_, _| true).collect::<Vec<_>>() {
                let (from, mut stripe) = (stripe.from, stripe);
                if self.advance(id, &mut stripe, time, !busy.contains(&from)) {
                    let slice = Slice::cut(address, &self.bytes[..], MIB, &tree, &stripe.range);
                    let reply = self.world.reply(Response::Slice(slice.unwrap())).unwrap();
                    self.world.client.handle_reply(self.world.now, id, Ok(reply));
                } else {
                    stripes.insert(id, stripe);
                    busy.push(from);
                }
            }
            self.world.now = self.world.now + millis(1);
            self.world.client.handle_timeout(self.world.now);
        }
        panic!("the read does not end");
    }

    /// Reports a stripe as the transport would, and says whether it has come.
    fn advance(&mut self, id: CallId, stripe: &mut Stripe, time: u32, is_next: bool) -> bool {
        let Some(age) = (time - stripe.asked).checked_sub(stripe.dialling) else { return false };
        stripe.began = stripe.began.or((is_next && age >= ROUND_TRIP).then_some(time));
        let uplink = if stripe.from == self.keys[0] { self.odd } else { self.others };
        let len = stripe.range.end.min(MIB) - stripe.range.start;
        let spread = stripe.began.map_or(0, |began| time - began);
        let bytes = uplink(len, spread).min(len);
        if self.has_reports && (bytes == len || age > ROUND_TRIP && age % 20 == 0) {
            let spread = if bytes == 0 { 0 } else { spread };
            let [dialling, age, spread, idle] = [stripe.dialling, age, spread, 0].map(millis);
            let progress = Progress { dialling, age, bytes, spread, idle };
            self.world.client.handle_progress(self.world.now, id, progress);
        }
        bytes == len
    }

    fn warmed(mut self) -> Self {
        (0..10).for_each(|_| _ = self.read());
        self
    }
}

fn millis(count: u32) -> Duration {
    Duration::from_millis(count.into())
}

#[test]
fn a_source_that_freezes_or_slows_down_is_replaced_sooner_with_reports() {
    for odd in [FROZEN, SLOW] {
        let [with, without] = [true, false]
            .map(|has_reports| Homes { odd, ..Homes::new(has_reports).warmed() }.read().0);
        assert!(with + 25 < without, "{with} ms, and {without} without reports");
    }
}

#[test]
fn a_new_client_is_hardly_held_up_by_a_slow_home_and_then_spares_it() {
    let mut homes = Homes { odd: SLOW, ..Homes::new(true) };
    let (first, (second, asked)) = (homes.read().0, homes.read());
    assert!(first < 300 && second < 170 && asked[0] < MIB / 20, "{first}, {second}, {asked:?}");
}

#[test]
fn nothing_is_asked_twice_when_all_sources_have_slowed_down() {
    let (_, asked) = Homes { odd: SLOW, others: SLOW, ..Homes::new(true).warmed() }.read();
    assert!(asked.iter().sum::<u32>() < MIB * 115 / 100, "{asked:?}");
}

#[test]
fn a_source_that_always_seems_nearly_done_holds_a_read_up_only_briefly() {
    let (took, _) = Homes { odd: TRICKLING, ..Homes::new(true).warmed() }.read();
    assert!(took < 450, "{took}");
}

#[test]
fn a_handshake_is_not_taken_for_a_far_source_and_is_expected_again_after_a_quiet_time() {
    let mut homes = Homes::new(true);
    let close = |homes: &mut Homes| homes.dialling.extend(homes.keys.iter().map(|key| (*key, 200)));
    close(&mut homes);
    let mut homes = homes.warmed();
    assert!(homes.read().0 < 135);
    homes.world.now = homes.world.now + Duration::from_secs(600);
    close(&mut homes);
    // Only the first home has answered since.
    let (now, speeds) = (homes.world.now, &mut homes.world.client.shared.speeds);
    speeds.answered(now, homes.keys[0]);
    let [open, closed] = [0, 1].map(|index| speeds.outlook(now, &homes.keys[index]).start);
    assert!(open < millis(80) && closed > millis(240), "{open:?} and {closed:?}");
}
