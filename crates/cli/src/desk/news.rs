//! What the desk knows of the network. It looks only when a visitor comes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::admission::Invitation;
use sectionstore_protocol::{Address, Notices, PublicKey, Ticket};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, timeout};
use tracing::warn;

use crate::access::Access;

/// How long a visitor waits for a look. With older news, the worst is an invite that the network refuses.
const PATIENCE: Duration = Duration::from_secs(2);
/// A look asks every section, so the desk rests for this many times as long as the last one has taken.
const REST: u32 = 10;
const LEAST_REST: Duration = Duration::from_secs(1);
const LONGEST_LOOK: Duration = Duration::from_secs(120);
/// How long a visitor waits for a [`Standing`]. Dead nodes make that take some seconds.
const STANDING_PATIENCE: Duration = Duration::from_secs(25);
/// Each has a client of its own, which asks one section.
const STANDINGS_AT_ONCE: usize = 4;

/// What the network says of one invite just now. Older news would do for a node that has joined since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// With the key of the node that has its address.
    Member(PublicKey),
    Revoked,
    Absent,
    /// No quorum has said.
    Unknown,
}

pub struct News {
    /// For new invites.
    pub ticket: Ticket,
    pub notices: Notices,
    /// Today's, and those whose departure a section still remembers.
    pub members: BTreeSet<Address>,
}

pub struct Watcher {
    /// With the time until which it will do.
    latest: watch::Receiver<(Arc<News>, Instant)>,
    wanted: Arc<Notify>,
    access: Access,
    turn: Semaphore,
}

impl From<Ticket> for News {
    fn from(ticket: Ticket) -> Self {
        Self { ticket, notices: Notices::default(), members: BTreeSet::new() }
    }
}

impl Watcher {
    pub fn start(access: Access, ticket: Ticket) -> Self {
        let (sender, latest) = watch::channel((Arc::new(News::from(ticket)), Instant::now()));
        let wanted = Arc::new(Notify::new());
        let watcher = Self {
            latest,
            wanted: wanted.clone(),
            access: access.clone(),
            turn: Semaphore::new(STANDINGS_AT_ONCE),
        };
        tokio::spawn(async move {
            loop {
                wanted.notified().await;
                let ((last, until), began) = (sender.borrow().clone(), Instant::now());
                if began >= until {
                    let news = look(&access, &last).await;
                    let news =
                        news.inspect_err(|error| warn!("cannot look at the network: {error:#}"));
                    let until = Instant::now() + LEAST_REST.max(began.elapsed() * REST);
                    sender.send_replace((news.map_or(last, Arc::new), until));
                }
            }
        });
        watcher
    }

    pub async fn news(&self) -> Arc<News> {
        let mut latest = self.latest.clone();
        if latest.borrow_and_update().1 <= Instant::now() {
            self.wanted.notify_one();
            // Without any news, it could not tell which seats another copy of its folder has given out.
            let patience =
                if latest.borrow().0.members.is_empty() { STANDING_PATIENCE } else { PATIENCE };
            timeout(patience, latest.changed()).await.ok();
        }
        latest.borrow().0.clone()
    }

    /// Asks the section of `invite`, which must be genuine.
    pub async fn standing(&self, invite: &Invitation) -> Standing {
        let last = self.latest.borrow().0.clone();
        let ask = async {
            let _turn = self.turn.acquire().await?;
            let client = connect(&self.access, &last).await?;
            let standing = standing(&client, &last, invite).await;
            client.close().await;
            standing
        };
        let standing =
            timeout(STANDING_PATIENCE, ask).await.unwrap_or_else(|late| Err(late.into()));
        standing
            .inspect_err(|error| warn!("cannot tell whether an invite is in use: {error:#}"))
            .unwrap_or(Standing::Unknown)
    }
}

async fn standing(client: &Client, last: &News, invite: &Invitation) -> Result<Standing> {
    let network = client.network();
    let address = invite.address(network);
    client.locate(address).await?;
    let ((section, is_confirmed), given) =
        tokio::try_join!(client.confirmed(address), client.notices_of_network())?;
    let notices = Notices::newest(network, [&section.notices, &last.notices, &given]);
    if notices.has_revoked(invite.credential(network)) {
        return Ok(Standing::Revoked);
    } else if let Some(member) = section.members.get(&address) {
        return Ok(Standing::Member(member.key));
    }
    ensure!(is_confirmed, "its section has no quorum");
    ensure!(notices.has_revocations(), "no node gives the lists of what is revoked");
    Ok(Standing::Absent)
}

async fn connect(access: &Access, last: &News) -> Result<Client> {
    let mut ticket = access.ticket()?;
    ticket.peers.retain(|peer| !last.ticket.peers.contains(peer));
    ticket.peers.extend(last.ticket.peers.iter().cloned());
    Ok(Client::connect_quietly(&ticket, None).await?)
}

async fn look(access: &Access, last: &News) -> Result<News> {
    let client = connect(access, last).await?;
    let ask = async {
        let notices =
            Notices::newest(client.network(), [&last.notices, &client.notices_of_network().await?]);
        let sections = client.scan_network().await?.sections;
        let gone = sections.iter().flat_map(|section| &section.departures).map(|it| it.address);
        let members =
            sections.iter().flat_map(|it| it.members.keys()).copied().chain(gone).collect();
        Ok(News {
            ticket: Ticket { notices: notices.brief(), ..client.ticket().await? },
            notices,
            members,
        })
    };
    let news = timeout(LONGEST_LOOK, ask).await;
    client.close().await;
    news?
}
