//! How the network is doing, for the pages and the metrics. No read depends on it.
//!
//! The map is verified. All else is each member's own word, or its silence, as of the last time that
//! it was asked. Asking costs volunteers a handshake, so there are two frugal rounds:
//!
//! - One elder of each section in turn, and all of them if one is silent. That finds a lost quorum
//!   within a minute or two at any size.
//! - All members, a section at a time and at a fixed rate. Troubled sections come up more often.
//!
//! Both run only while someone has a page open or scrapes the metrics. When nobody does, the answers
//! are forgotten, as they would go out of date.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use sectionstore_client::audit::glance;
use sectionstore_client::{ChunkSource, Class, Client, Error, Stats as Traffic};
use sectionstore_protocol::history::{Generation, Section};
use sectionstore_protocol::map::{Anchor, Map};
use sectionstore_protocol::release::Outdated;
use sectionstore_protocol::wire::custody::Stats;
use sectionstore_protocol::{Address, Prefix, PublicKey};
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, warn};

use crate::health::{MemberAnswers, NetworkHealth, SectionCondition};
use crate::troubles::Troubles;

const TICK: Duration = Duration::from_secs(1);
const ELDERS_EVERY: Duration = Duration::from_secs(15);
/// How often the picture of the network is drawn anew. It is drawn sooner after a scrape, and at each
/// tick while a page is open.
const DRAW_EVERY: Duration = Duration::from_secs(15);
/// How often some nodes are asked what their allowances have left, in case no read has told.
const SAMPLE_EVERY: Duration = Duration::from_secs(600);
/// How much more often a section is counted if it has changed or is not sound.
const TROUBLE_WEIGHS: u32 = 10;
/// A member's last answer no longer counts once its next is this late, though it is not yet called silent.
const OVERDUE: Duration = Duration::from_secs(1);
/// After a member has gone, spares wait for up to 20 s before they fetch, and say until then that they
/// lack nothing. The rest is for them to hear of the loss and to plan.
const SETTLES_WITHIN: Duration = Duration::from_secs(25);
/// Nearly all of the time goes on waiting for members that are gone.
const SECTIONS_AT_ONCE: usize = 32;

/// How hard the rounds work for one kind of onlooker.
struct Pace {
    /// It looks again well within this.
    lasts: Duration,
    /// The least time between two counts of a section.
    count_every: Duration,
    each_member_takes: Duration,
}

/// This goes through 25,000 members in under ten minutes.
const FOR_PAGE: Pace = Pace {
    lasts: Duration::from_secs(10),
    count_every: Duration::from_secs(2),
    each_member_takes: Duration::from_millis(20),
};
/// At this pace a round of all members takes 21 minutes, and the alert for sections without news
/// waits for 30. Prometheus itself drops a figure that is five minutes old.
const FOR_METRICS: Pace = Pace {
    lasts: Duration::from_secs(300),
    count_every: Duration::from_secs(60),
    each_member_takes: Duration::from_millis(50),
};

pub(crate) struct Monitor {
    pub client: Client,
    known: Mutex<Snapshot>,
}

struct Snapshot {
    health: Arc<NetworkHealth>,
    traffic: Traffic,
    outdated: Option<Outdated>,
    answers: MemberAnswers,
    /// When each section was last counted, and at which generation.
    counted: BTreeMap<Prefix, (Instant, Generation)>,
    /// Where members have gone, and when that was seen. It stays until a count that began [`SETTLES_WITHIN`] later.
    losses: BTreeMap<Prefix, Instant>,
    troubles: Troubles,
    watched_until: Instant,
    scraped_until: Instant,
    draw_at: Instant,
}

impl Monitor {
    pub fn new(client: Client) -> Self {
        let known = Snapshot {
            health: Arc::new(NetworkHealth::new(
                client.network().params(),
                Map::new(client.network()),
                HashMap::new(),
                &Default::default(),
                0,
            )),
            traffic: Traffic::default(),
            outdated: None,
            answers: HashMap::new(),
            counted: BTreeMap::new(),
            losses: BTreeMap::new(),
            troubles: Troubles::default(),
            watched_until: Instant::now(),
            scraped_until: Instant::now(),
            draw_at: Instant::now(),
        };
        Self { client, known: Mutex::new(known) }
    }

    /// The latest picture, for someone who will want it kept fresh.
    pub fn watch(&self) -> Arc<NetworkHealth> {
        let mut known = self.known();
        known.watched_until = Instant::now() + FOR_PAGE.lasts;
        known.health.clone()
    }

    /// The same, for a program that reads the metrics from time to time.
    pub fn scrape(&self) -> Arc<NetworkHealth> {
        let mut known = self.known();
        (known.scraped_until, known.draw_at) = (Instant::now() + FOR_METRICS.lasts, Instant::now());
        known.health.clone()
    }

    /// What the client has sent and received, as of a second ago.
    pub fn traffic(&self) -> Traffic {
        self.known().traffic
    }

    pub fn troubles(&self) -> Troubles {
        self.known().troubles.clone()
    }

    /// Whether someone has a page open.
    pub fn is_watched(&self) -> bool {
        Instant::now() < self.known().watched_until
    }

    /// Ends only when the client does.
    pub async fn run(&self) -> Result<Infallible, Error> {
        // The map grows from the ticket's first node meanwhile, and a visitor must not be shown that one.
        let warm_at = Instant::now() + DRAW_EVERY;
        let drawing = async {
            loop {
                let traffic = self.client.stats().await?;
                self.known().traffic = traffic;
                self.known().forget_if_unseen();
                let now = Instant::now();
                if now < warm_at || self.is_watched() || self.known().draw_at <= now {
                    self.check_release().await?;
                    self.draw(self.client.map().await?);
                }
                sleep(TICK).await;
            }
        };
        tokio::select! {
            closed = drawing => closed,
            () = self.poll_members() => unreachable!("the rounds never end"),
            () = self.count_members() => unreachable!("the rounds never end"),
            () = self.sample_allowances() => unreachable!("the rounds never end"),
        }
    }

    /// A dozen nodes answer a read of a chunk that does not exist, and each says what it has left.
    async fn sample_allowances(&self) {
        loop {
            sleep(ELDERS_EVERY).await;
            if self.known().pace().is_some() {
                let anywhere = Address::of_chunk(format!("{:?}", Instant::now()).as_bytes());
                self.client.read_as(Class::Bulk, anywhere, Some(0..1), 1).await.ok();
                sleep(SAMPLE_EVERY).await;
            }
        }
    }

    async fn check_release(&self) -> Result<(), Error> {
        let is_alone = self.known().answers.values().all(Option::is_none);
        let outdated = self.client.outdated(is_alone).await?;
        if std::mem::replace(&mut self.known().outdated, outdated) != outdated {
            outdated.inspect(|why| warn!("this gateway is too old: {why}"));
        }
        Ok(())
    }

    /// Makes a new picture from `map` and the answers so far, and logs each new fork.
    pub fn draw(&self, map: Map) {
        let (before, answers, unsettled) = {
            let mut known = self.known();
            known.draw_at = Instant::now() + DRAW_EVERY;
            known.note_losses(&map);
            (known.health.clone(), known.answers.clone(), known.losses.keys().copied().collect())
        };
        for fork in map.forks().filter(|fork| before.map.forks().all(|old| old != *fork)) {
            error!("section /{} has two certified histories: tell the steward", fork.prefix);
        }
        let health = NetworkHealth::new(
            self.client.network().params(),
            map,
            answers,
            &unsettled,
            before.most_wanted,
        );
        let mut known = self.known();
        known.answers.retain(|key, _| health.members.contains(key));
        known.counted.retain(|prefix, _| health.sections.contains_key(prefix));
        known.troubles.note(&health);
        let asked = known.counted.values().map(|(at, _)| *at).min();
        known.health = Arc::new(NetworkHealth { outdated: known.outdated, asked, ..health });
    }

    async fn poll_members(&self) {
        for turn in 0.. {
            sleep(ELDERS_EVERY).await;
            if self.known().pace().is_none() {
                continue;
            }
            let health = self.known().health.clone();
            let sections = health.map.anchors().values().filter_map(Anchor::section);
            let call = |section| self.call_elders(section, turn, &health);
            stream::iter(sections).for_each_concurrent(SECTIONS_AT_ONCE, call).await;
        }
    }

    async fn call_elders(&self, section: &Section, turn: usize, health: &NetworkHealth) {
        let seats = &section.authority.seats;
        if seats.iter().any(|seat| health.is_silent(&seat.key))
            || !self.ask(section, seats[turn % seats.len()].key).await
        {
            join_all(seats.iter().map(|seat| self.ask(section, seat.key))).await;
        }
    }

    async fn count_members(&self) {
        let due = stream::unfold(Duration::ZERO, async |pause| {
            sleep(pause).await;
            let next = self.known().most_overdue();
            Some(next.map_or((None, TICK), |(section, pause)| (Some(section), pause)))
        });
        let count = async |section: Option<Section>| {
            let Some(section) = section else { return };
            let began = Instant::now();
            join_all(section.keys().into_iter().map(|key| self.ask(&section, key))).await;
            self.note_counted(section.prefix(), began);
        };
        due.for_each_concurrent(SECTIONS_AT_ONCE, count).await;
    }

    /// Notes what `member` says, and tells whether it has answered.
    async fn ask(&self, section: &Section, member: PublicKey) -> bool {
        let mut asking = pin!(glance::stock(&self.client, section, member));
        let answer = match timeout(OVERDUE, &mut asking).await {
            Ok(answer) => answer,
            Err(_) => {
                if !matches!(self.known().answers.get(&member), Some(None)) {
                    self.known().answers.remove(&member);
                }
                asking.await
            }
        };
        self.note(member, answer);
        answer.is_some()
    }

    pub fn note(&self, member: PublicKey, answer: Option<Stats>) {
        self.known().answers.insert(member, answer);
    }

    /// All members under `prefix` have been asked, in a round that `began` then.
    pub fn note_counted(&self, prefix: Prefix, began: Instant) {
        self.known()
            .losses
            .retain(|at, seen| !at.overlaps(prefix) || began < *seen + SETTLES_WITHIN);
    }

    fn known(&self) -> MutexGuard<'_, Snapshot> {
        self.known.lock().expect("nothing panics under this lock")
    }
}

impl Snapshot {
    /// None while nobody looks.
    fn pace(&self) -> Option<Pace> {
        let onlookers = [(self.watched_until, FOR_PAGE), (self.scraped_until, FOR_METRICS)];
        onlookers.into_iter().find_map(|(until, pace)| (Instant::now() < until).then_some(pace))
    }

    fn forget_if_unseen(&mut self) {
        if self.pace().is_none() && !self.answers.is_empty() {
            (self.answers, self.counted) = Default::default();
            // Or the next visitor would get the last one's picture.
            self.draw_at = Instant::now();
        }
    }

    /// Notes the sections that have lost a member since the last picture.
    fn note_losses(&mut self, map: &Map) {
        for before in self.health.map.anchors().values().filter_map(Anchor::section) {
            let has_gone = |address: &&_| {
                map.section(address).is_some_and(|now| !now.members.contains_key(address))
            };
            if let gone @ 1.. = before.members.keys().filter(has_gone).count() {
                self.troubles.note_gone(before.prefix(), gone);
                self.losses.insert(before.prefix(), Instant::now());
            }
        }
    }

    /// The section to count now, if any, which is taken to be counted; and the pause after it.
    fn most_overdue(&mut self) -> Option<(Section, Duration)> {
        let (now, pace) = (Instant::now(), self.pace()?);
        let every = pace.count_every;
        let urgency = |section: &Section| {
            let Some((at, generation)) = self.counted.get(&section.prefix()) else {
                return Some(Duration::MAX);
            };
            let sound =
                self.health.sections[&section.prefix()].condition == SectionCondition::Sound;
            let calm = sound && *generation == section.generation;
            (now >= *at + every).then(|| (now - *at) * if calm { 1 } else { TROUBLE_WEIGHS })
        };
        let sections = self.health.map.anchors().values().filter_map(Anchor::section);
        let due = sections.filter_map(|section| Some((urgency(section)?, section)));
        let section = due.max_by_key(|(urgency, _)| *urgency)?.1.clone();
        self.counted.insert(section.prefix(), (now, section.generation));
        let pause = pace.each_member_takes * section.members.len() as u32;
        Some((section, pause))
    }
}
