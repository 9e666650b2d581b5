//! What the desk knows of the network. It looks only when a visitor comes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use sectionstore_client::Client;
use sectionstore_protocol::{Address, Notices, Ticket};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use tracing::warn;

use crate::access::Access;

/// How long a visitor waits for a look. With older news, the worst is an invite that the network refuses.
const PATIENCE: Duration = Duration::from_secs(2);
/// A look asks every section, so the desk rests for this many times as long as the last one has taken.
const REST: u32 = 10;
const LEAST_REST: Duration = Duration::from_secs(1);
const LONGEST_LOOK: Duration = Duration::from_secs(120);

pub struct News {
    /// For new invites.
    pub ticket: Ticket,
    pub notices: Notices,
    pub members: BTreeSet<Address>,
}

pub struct Watcher {
    /// With the time until which it will do.
    latest: watch::Receiver<(Arc<News>, Instant)>,
    wanted: Arc<Notify>,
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
        let watcher = Self { latest, wanted: wanted.clone() };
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
            timeout(PATIENCE, latest.changed()).await.ok();
        }
        latest.borrow().0.clone()
    }
}

async fn look(access: &Access, last: &News) -> Result<News> {
    let mut ticket = access.ticket()?;
    ticket.peers.retain(|peer| !last.ticket.peers.contains(peer));
    ticket.peers.extend(last.ticket.peers.iter().cloned());
    let client = Client::connect_quietly(&ticket, None).await?;
    let ask = async {
        let notices =
            Notices::newest(client.network(), [&last.notices, &client.notices_of_network().await?]);
        let sections = client.scan_network().await?.sections;
        let members = sections.iter().flat_map(|section| section.members.keys()).copied().collect();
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
