//! A node that updates itself, if its owner has agreed. See `docs/upgrades.md` and `journal/updates.md`.
//!
//! The root's notice names a release. At a random time the node fetches its system's program (`fetch`) into its
//! own folder (`shelf`), and runs it once to see its number. It then waits until its section can spare it
//! (`turn`), and stops. The installed program is never changed: it starts the newer one as its child, and goes
//! back to the one before if that fails (`launcher`).

mod fetch;
mod launcher;
mod shelf;
mod turn;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::CommandFactory;
pub use launcher::{Launch, Relaunch, relaunch};
use sectionstore_node::{Errands, Excuse, updates_allowed};
use sectionstore_protocol::release::{Published, ReleaseNumber};
use sectionstore_protocol::wire::{Request, Response};
pub use shelf::{Shelf, sha256};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use self::shelf::Program;
use self::turn::Peak;

/// The file with one line on how the latest update has gone.
const NEWS: &str = "update-news";
/// As often as a node looks at its other controls.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A try may cost a handshake with every adult, so a node that gets nowhere must try seldom.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// For a small call over a new connection.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// What `node status` and the node's page say of updates.
pub fn summary(dir: &Path) -> String {
    let choice = match updates_allowed(dir) {
        Some(true) => "automatic",
        Some(false) => "by hand",
        None => "by hand, unless you agree with `node updates on`",
    };
    fs::read_to_string(dir.join(NEWS)).map_or(choice.into(), |news| format!("{choice}; {news}"))
}

fn tell(dir: &Path, news: &str) {
    let path = dir.join(NEWS);
    if fs::read_to_string(&path).ok().as_deref() != Some(news) {
        info!("{news}");
        // The log has it, and the node says for itself if its disk fails.
        fs::write(path, news).ok();
    }
}

/// Runs beside one node.
#[derive(Clone)]
pub struct Updater {
    pub dir: PathBuf,
    pub errands: Errands,
    /// The release of this process.
    pub running: ReleaseNumber,
}

impl Updater {
    /// Ends when the node is to stop for a newer program. Keep the result until it has.
    pub async fn run(&self) -> Excuse {
        let dir = self.dir.clone();
        let peak = blocking(move || Peak::saved_in(&dir)).await;
        tokio::select! {
            never = self.note_start() => never,
            never = peak.follow(&self.errands, &self.dir) => never,
            excuse = self.follow(&peak) => excuse,
        }
    }

    /// Tells the launcher once this program is at work, and has been heard.
    async fn note_start(&self) -> ! {
        let program = Shelf::of(&self.dir).program(self.running);
        while self.is_unproven().await {
            if self.is_heard().await
                && let Err(error) = self.on_disk(&program, |it, _| it.note_start()).await
            {
                warn!("cannot note that release {} works: {error}", self.running);
            }
            sleep(LOOK_EVERY).await;
        }
        std::future::pending().await
    }

    /// Whether a restart would go back to the program before this one.
    async fn is_unproven(&self) -> bool {
        let program = Shelf::of(&self.dir).program(self.running);
        self.on_disk(&program, |it, _| it.is_chosen() && it.started().is_none()).await
    }

    async fn is_heard(&self) -> bool {
        let around = self.errands.look().await.filter(|it| it.is_at_work);
        for (peer, _) in around.into_iter().flat_map(|it| it.others) {
            let answer = self.errands.call(peer, Request::Ping, CALL_TIMEOUT).await;
            if matches!(answer, Some(Response::Pong { .. })) {
                return true;
            }
        }
        false
    }

    async fn follow(&self, peak: &Peak) -> Excuse {
        let mut releases = self.errands.release();
        loop {
            let release = releases.borrow_and_update().clone();
            let pursue = async {
                match release {
                    Some(it) if it.number <= self.running => {
                        while self.is_unproven().await {
                            self.tell(format!("release {} is starting", self.running)).await;
                            sleep(LOOK_EVERY).await;
                        }
                        self.tell(format!("release {} is the newest", self.running)).await;
                    }
                    Some(it) if it.is_halted => {
                        self.tell(format!("the archive has halted release {}", it.number)).await;
                    }
                    Some(it) => return (self.keep_trying(&it, peak).await, it.number),
                    None => {}
                }
                std::future::pending().await
            };
            let (excuse, number) = tokio::select! {
                ready = pursue => ready,
                _ = releases.changed() => continue,
            };
            // It may have been halted at the last moment.
            if releases.has_changed().unwrap_or(true) {
                continue;
            }
            match self.on_disk(&Shelf::of(&self.dir).program(number), |it, _| it.choose()).await {
                Ok(()) => {
                    self.tell(format!("restarting for release {number}")).await;
                    return excuse;
                }
                Err(error) => self.tell(format!("release {number} waits: {error}")).await,
            }
            drop(excuse);
            sleep(LONGEST_PAUSE).await;
        }
    }

    /// Tries ever more seldom, and at random, so that nodes that have stood in each other's way part.
    async fn keep_trying(&self, release: &Published, peak: &Peak) -> Excuse {
        // The first try can take hours.
        self.tell(format!("release {} is out", release.number)).await;
        let mut failing_since = None;
        loop {
            let (why, pause) = match self.attempt(release, peak).await {
                Ok(Ok(excuse)) => return excuse,
                Ok(Err(why)) => {
                    failing_since = None;
                    (why, LOOK_EVERY)
                }
                Err(error) => {
                    let so_far = failing_since.get_or_insert_with(Instant::now).elapsed();
                    let most = (so_far / 4).clamp(LOOK_EVERY, LONGEST_PAUSE);
                    (format!("{error:#}"), most.mul_f64(chance()))
                }
            };
            self.tell(format!("release {} waits: {why}", release.number)).await;
            sleep(pause).await;
        }
    }

    /// The inner error says why it is not time to try.
    async fn attempt(&self, release: &Published, peak: &Peak) -> Result<Result<Excuse, String>> {
        let (program, own) = (Shelf::of(&self.dir).program(release.number), self.running);
        let is_allowed = || self.on_disk(&program, |_, dir| updates_allowed(dir) == Some(true));
        let declined = Ok(Err("install it by hand, or run `node updates on`".into()));
        if !is_allowed().await {
            return declined;
        }
        let wanted = release.clone();
        let prepare = move |it: &Program, dir: &Path| {
            Shelf::of(dir).prepare([own, wanted.number])?;
            anyhow::Ok(it.due(&wanted)?)
        };
        let (due, failure) = self.on_disk(&program, prepare).await?;
        if SystemTime::now() < due {
            let at = jiff::Timestamp::try_from(due)?.strftime("%F %R UTC");
            return Ok(Err(match failure {
                Some(why) => format!("{why}, and is tried again at {at}"),
                None => format!("this node's turn is at {at}"),
            }));
        }
        if !self.on_disk(&program, |it, _| it.is_sound()).await {
            // It may take hours, and the owner may think again.
            let consent = async {
                while is_allowed().await {
                    sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                fetched = fetch::download(&self.errands, release, &program) => fetched?,
                () = consent => return declined,
            }
        }
        if !is_allowed().await {
            return declined;
        }
        if let Err(error) = self.on_disk(&program, |it, _| launcher::try_out(it)).await {
            let why = format!("{error:#}");
            self.on_disk(&program, move |it, _| it.fail(&why)).await?;
            return Err(error);
        }
        let settings =
            blocking(|| crate::settings::ensure_could_start_again(crate::Cli::command())).await;
        settings.context("mend the node's settings, with which it might not start again")?;
        let excuse =
            turn::take(&self.errands, peak).await.context("its section cannot spare it yet")?;
        ensure!(
            turn::has_newest_notices(&self.errands).await,
            "it may not have heard of a halt yet"
        );
        if is_allowed().await { Ok(Ok(excuse)) } else { declined }
    }

    async fn tell(&self, news: String) {
        let dir = self.dir.clone();
        blocking(move || tell(&dir, &news)).await;
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        program: &Program,
        work: impl FnOnce(&Program, &Path) -> T + Send + 'static,
    ) -> T {
        let (program, dir) = (program.clone(), self.dir.clone());
        blocking(move || work(&program, &dir)).await
    }
}

/// The node's votes share a thread with the updater, and must not wait for its disk.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.expect("it does not panic")
}

/// From 0 up to 1.
fn chance() -> f64 {
    f64::from(getrandom::u32().expect("the system has entropy")) / 2f64.powi(32)
}
