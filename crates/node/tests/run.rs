//! Whole nodes on loopback, in one process.
#![allow(clippy::unwrap_used)]

use std::future::pending;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use sectionstore_node::{Config, Error, Status, Store, StoreError, run};
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::{Invite, Params, Peer, Reach};
use tempfile::{TempDir, tempdir};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);

fn config(dir: &Path, invite: Option<Invite>) -> Config {
    Config { dir: dir.into(), invite, ..Config::default() }
}

struct Running {
    task: JoinHandle<Result<(), Error>>,
    leave: oneshot::Sender<()>,
    stop: oneshot::Sender<()>,
}

impl Running {
    fn start(config: Config) -> Self {
        // What an earlier run said must not be taken for this one's word.
        std::fs::remove_file(config.dir.join("status.json")).ok();
        let ((leave, leaving), (stop, stopping)) = (oneshot::channel(), oneshot::channel());
        let when = async |signal: oneshot::Receiver<()>| {
            if signal.await.is_err() {
                pending().await
            }
        };
        Self { task: tokio::spawn(run(config, when(leaving), when(stopping))), leave, stop }
    }

    async fn stop(self) {
        self.stop.send(()).unwrap();
        timeout(PATIENCE, self.task).await.unwrap().unwrap().unwrap();
    }

    async fn leave(self) {
        self.leave.send(()).unwrap();
        timeout(PATIENCE, self.task).await.unwrap().unwrap().unwrap();
    }
}

async fn status(dir: &Path, wanted: impl Fn(&Status) -> bool) -> Status {
    let found = async {
        loop {
            match Status::read(dir) {
                Ok(status) if wanted(&status) => return status,
                _ => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(PATIENCE, found).await.unwrap_or_else(|_| panic!("stuck at {:?}", Status::read(dir)))
}

async fn standing(dir: &Path, standing: Standing) -> Status {
    status(dir, |status| status.standing == standing).await
}

/// A running founder, and an invite that leads to it and then to the standing `Adult` or `Elder`.
///
/// Two adults have one seat. It goes to the one whose address ranks first, which is a matter of hashes.
async fn found(outcome: Standing) -> (TempDir, Running, Invite) {
    let (dir, mut cast) = (tempdir().unwrap(), Cast::new(Params::default()));
    let leads_there = |number: &u32| {
        let (_, section) = cast.grow(&Section::genesis(&cast.network), [*number]);
        section.due_handover(cast.network.params()).is_some() == (outcome == Standing::Elder)
    };
    let number = (1..).find(leads_there).unwrap();
    let identity = Identity { key: key("node", 0), invite: cast.invite(0, None) };
    Store::create(dir.path(), &identity).unwrap();
    let founder = Running::start(config(dir.path(), None));
    let sockets = standing(dir.path(), Standing::Elder).await.sockets;
    assert!(sockets.iter().all(|socket| socket.ip().is_loopback()));
    let mut invite = cast.invite(number, None);
    let reach = Arc::new(Reach { sockets, relay: None });
    invite.ticket.peers.push(Peer { key: identity.key.public(), reach });
    (dir, founder, invite)
}

#[tokio::test]
async fn a_node_joins_comes_back_as_it_was_and_leaves() {
    join_come_back_and_leave(Standing::Adult).await;
}

#[tokio::test]
async fn a_node_that_outranks_the_founder_takes_its_seat_comes_back_with_it_and_leaves() {
    join_come_back_and_leave(Standing::Elder).await;
}

async fn join_come_back_and_leave(outcome: Standing) {
    let ((_dir, _founder, invite), dir) = (found(outcome).await, tempdir().unwrap());
    let node = Running::start(config(dir.path(), Some(invite)));
    let before = standing(dir.path(), outcome).await;
    node.stop().await;
    if outcome == Standing::Elder {
        // It is the only one.
        Store::vouch(dir.path()).unwrap();
    }

    let node = Running::start(config(dir.path(), None));
    let after = standing(dir.path(), outcome).await;
    assert_eq!((after.key, after.sockets), (before.key, before.sockets));
    assert!(after.generation >= before.generation && before.generation > 0);
    node.leave().await;
    assert_eq!(Status::read(dir.path()).unwrap().standing, Standing::Left);
}

#[tokio::test]
async fn a_second_node_on_a_folder_is_refused_and_disturbs_nothing() {
    let (dir, founder, _) = found(Standing::Adult).await;
    let second = run(config(dir.path(), None), pending(), pending()).await;
    assert!(matches!(second, Err(Error::Store(StoreError::InUse(_)))));
    assert_eq!(Status::read(dir.path()).unwrap().standing, Standing::Elder);
    founder.stop().await;
}

#[tokio::test]
async fn a_second_use_of_an_invite_says_why_it_waits() {
    let (_dir, _founder, invite) = found(Standing::Adult).await;
    let (first, second) = (tempdir().unwrap(), tempdir().unwrap());
    let _first = Running::start(config(first.path(), Some(invite.clone())));
    standing(first.path(), Standing::Adult).await;
    let _second = Running::start(config(second.path(), Some(invite)));
    let refused = status(second.path(), |status| status.refusal.is_some()).await;
    assert_eq!(refused.refusal.unwrap(), "the invite is in use by another node");
}

#[tokio::test]
async fn a_node_moves_if_its_old_port_is_taken_but_not_from_one_that_was_asked_for() {
    let (dir, taken) = (tempdir().unwrap(), UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    let (socket, invite) =
        (taken.local_addr().unwrap(), Cast::new(Params::default()).invite(1, None));
    Store::open(dir.path(), Some(&invite)).unwrap().remember_port(socket.port()).unwrap();
    let insisting = Config { listen: Some(socket), ..config(dir.path(), None) };
    assert!(matches!(run(insisting, pending(), pending()).await, Err(Error::Bind(_))));
    let node = Running::start(config(dir.path(), None));
    assert_ne!(status(dir.path(), |_| true).await.sockets, [socket]);
    node.stop().await;
}

#[tokio::test]
async fn a_node_that_has_stepped_aside_leaves_for_good_only_on_the_network() {
    let (dir, founder, _) = found(Standing::Adult).await;
    founder.stop().await;
    std::fs::write(dir.path().join("status.json"), r#"{"standing": "Left"}"#).unwrap();
    let config = Config { monthly_traffic: Some(0), ..config(dir.path(), None) };
    let node = tokio::spawn(run(config, async {}, pending()));
    let resting = status(dir.path(), |status| status.leaving && status.rest.is_some()).await;
    assert!(!resting.has_left_for_good() && !node.is_finished());
}

#[tokio::test]
async fn a_leaver_that_has_to_wait_can_be_paused() {
    let (dir, founder, _) = found(Standing::Adult).await;
    sectionstore_node::ask_to_leave(dir.path()).unwrap();
    sectionstore_node::set_paused(dir.path(), true).unwrap();
    status(dir.path(), |it| it.leaving && it.rest == Some(sectionstore_node::Rest::Paused)).await;
    founder.stop().await;
}

#[tokio::test]
async fn a_paused_node_leaves_on_a_signal() {
    let ((_dir, _founder, invite), dir) = (found(Standing::Adult).await, tempdir().unwrap());
    let node = Running::start(config(dir.path(), Some(invite)));
    standing(dir.path(), Standing::Adult).await;
    sectionstore_node::set_paused(dir.path(), true).unwrap();
    status(dir.path(), |it| it.rest.is_some()).await;
    node.leave().await;
}
