//! What an unused connection sends, and when it is given up. Both ends are the QUIC library, in memory,
//! with the timers that iroh and we give it. Times are simulated.

use std::sync::Arc;
use std::time::{Duration, Instant};

use noq_proto::{Connection, Dir, MtuDiscoveryConfig, PathId, PathStatus, TransportConfig};

use crate::late_confirmation::End;

/// The idle timeouts that this release and protocol 5 offer, in seconds.
const NEW: u64 = 35;
const OLD: u64 = 30;
const STEP: Duration = Duration::from_millis(20);
/// Of IPv4 and UDP.
const HEADER_BYTES: usize = 28;

/// A connection with a path in use and a backup, as iroh keeps one at the relay.
struct Pair {
    caller: End,
    node: End,
    backup: PathId,
    now: Instant,
    /// This share of the packets is lost.
    loss: f64,
    rng: fastrand::Rng,
    bytes: usize,
    /// When the node last sent, and its longest silence. Only what it sends keeps its router's hole open.
    silence: (Instant, Duration),
}

fn of(end: &mut End) -> &mut Connection {
    &mut end.connection.as_mut().unwrap().1
}

impl Pair {
    fn new(callers_timeout: u64, nodes_timeout: u64) -> Self {
        let settings = [(callers_timeout, 4600), (nodes_timeout, 5000)].map(|(timeout, ms)| {
            let (mut transport, mut mtu) =
                (TransportConfig::default(), MtuDiscoveryConfig::default());
            mtu.interval(Duration::from_secs(6 * 3600));
            transport
                .mtu_discovery_config(Some(mtu))
                .max_concurrent_multipath_paths(8)
                .max_idle_timeout(Duration::from_secs(timeout).try_into().ok())
                .keep_alive_interval(Some(Duration::from_millis(ms)))
                .default_path_keep_alive_interval(Some(Duration::from_secs(5)))
                .default_path_max_idle_timeout(Some(Duration::from_secs(15)));
            Arc::new(transport)
        });
        let (now, rng) = (Instant::now(), fastrand::Rng::with_seed(1));
        let ([caller, node], silence) = (End::pair(now, settings), (now, Duration::ZERO));
        let mut pair =
            Self { caller, node, backup: PathId::ZERO, now, loss: 0.0, rng, bytes: 0, silence };
        pair.wait(1);
        let to = pair.caller.peer;
        pair.backup = of(&mut pair.caller).open_path(to, PathStatus::Backup, pair.now).unwrap();
        pair.wait(1);
        of(&mut pair.node).set_path_status(pair.backup, PathStatus::Backup).unwrap();
        pair.wait(1);
        pair.bytes = 0;
        pair
    }

    fn wait(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now += STEP;
            while let Some((packet, _)) = self.caller.send(self.now) {
                self.bytes += packet.len() + HEADER_BYTES;
                if self.rng.f64() >= self.loss {
                    self.node.receive(self.now, &packet);
                }
            }
            while let Some((packet, _)) = self.node.send(self.now) {
                self.bytes += packet.len() + HEADER_BYTES;
                self.silence = (self.now, self.silence.1.max(self.now - self.silence.0));
                if self.rng.f64() >= self.loss {
                    self.caller.receive(self.now, &packet);
                }
            }
        }
    }

    /// At the caller, and at the node.
    fn are_open(&mut self) -> [bool; 2] {
        [&mut self.caller, &mut self.node].map(|end| !of(end).is_closed())
    }

    /// The packets that both ends have sent on the backup path.
    fn on_backup(&mut self) -> u64 {
        let sent = |end| of(end).path_stats(self.backup).unwrap().udp_tx.datagrams;
        [&mut self.caller, &mut self.node].map(sent).iter().sum()
    }

    /// The caller sends a request, which the node never answers.
    fn ask(&mut self) {
        let stream = of(&mut self.caller).streams().open(Dir::Bi).unwrap();
        of(&mut self.caller).send_stream(stream).write(b"?").unwrap();
    }
}

#[test]
fn an_unused_connection_takes_six_bytes_a_second_and_keeps_a_hole_open_for_an_hour() {
    let mut pair = Pair::new(NEW, NEW);
    let before = pair.on_backup();
    pair.wait(3600);
    assert!(pair.bytes < 6 * 3600, "{} bytes", pair.bytes);
    assert!(pair.silence.1 < Duration::from_secs(26), "{:?}", pair.silence.1);
    assert_eq!((pair.are_open(), pair.on_backup()), ([true; 2], before));
}

#[test]
fn an_unused_connection_outlasts_an_hour_in_which_a_tenth_of_the_packets_are_lost() {
    let mut pair = Pair::new(NEW, NEW);
    pair.loss = 0.1;
    pair.wait(3600);
    assert!(pair.silence.1 < Duration::from_secs(30), "{:?}", pair.silence.1);
    assert_eq!(pair.are_open(), [true; 2]);
}

#[test]
fn with_the_last_release_at_either_end_keep_alives_are_as_frequent_as_it_needs() {
    for (caller, node) in [(NEW, OLD), (OLD, NEW)] {
        let mut pair = Pair::new(caller, node);
        pair.wait(300);
        assert!(pair.silence.1 < Duration::from_secs(6), "{:?}", pair.silence.1);
        assert_eq!(pair.are_open(), [true; 2]);
    }
}

#[test]
fn both_ends_of_an_unused_connection_give_a_dead_peer_up_within_35_seconds() {
    for phase in 0..25 {
        let mut pair = Pair::new(NEW, NEW);
        pair.wait(phase);
        pair.loss = 1.0;
        pair.wait(35);
        assert_eq!(pair.are_open(), [false; 2], "after {phase} s");
    }
}

#[test]
fn a_peer_that_dies_under_a_call_is_given_up_within_35_seconds_although_the_backup_is_tried() {
    for is_acknowledged in [true, false] {
        let mut pair = Pair::new(NEW, NEW);
        pair.wait(100);
        pair.ask();
        pair.wait(is_acknowledged.into());
        pair.loss = 1.0;
        pair.wait(35);
        assert_eq!(pair.are_open(), [false; 2], "acknowledged: {is_acknowledged}");
    }
}

#[test]
fn a_path_that_dies_under_a_call_is_left_for_the_backup_within_21_seconds() {
    for is_acknowledged in [true, false] {
        let mut pair = Pair::new(NEW, NEW);
        pair.wait(100);
        pair.ask();
        pair.wait(is_acknowledged.into());
        let before = pair.on_backup();
        pair.loss = 1.0;
        pair.wait(21);
        assert!(pair.on_backup() > before, "acknowledged: {is_acknowledged}");
        pair.loss = 0.0;
        pair.wait(100);
        assert_eq!(pair.are_open(), [true; 2]);
        assert_eq!(of(&mut pair.caller).paths(), [pair.backup]);
    }
}

#[test]
fn keep_alives_move_to_the_backup_when_the_path_in_use_is_closed() {
    let mut pair = Pair::new(NEW, NEW);
    pair.wait(100);
    of(&mut pair.node).close_path(pair.now, PathId::ZERO, 0_u32.into()).unwrap();
    pair.wait(300);
    assert_eq!(pair.are_open(), [true; 2]);
}
