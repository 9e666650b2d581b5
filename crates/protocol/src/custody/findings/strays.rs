//! How an elder finds out for itself that a split will leave no saved chunk on the wrong side.
//!
//! While a half of the section has fewer than five adults, some holders of its chunks are in the
//! other half. Those can only be *seniors*: adults that are older than the half's fifth oldest.
//! There are about five for each half, and what they have of it are *strays*. While a leaver's
//! vacancy is not mended, any adult may be its heir, and so all count as seniors.
//!
//! Once a split is due, the elder has each senior list its strays. Nearly always there are none.
//! Otherwise it waits until four holders have each, as a writer would. Repair sees to that.
//!
//! Nobody can tell a senior that lies from one that is slow. So one that has not passed after
//! [`PATIENCE`] is demoted. It keeps its chunks, and the state knows that a holder has failed.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::custody::catalog::Catalog;
use crate::history::{Generation, Member, State};
use crate::io::{CallId, CallResult, Context, back_off, earliest};
use crate::network::{HOLDERS, RECEIPTS};
use crate::wire::custody::{PAGE, Request, Response, TIME_TO_LIST};
use crate::wire::{self, Refusal, Reply};
use crate::{Address, Prefix, PublicKey, Time};

/// How long a senior can hold a split up. It is over twice the time that repair may take, and a
/// section that is somewhat too large comes to no harm.
const PATIENCE: Duration = Duration::from_secs(8 * 60);
/// The time for an answer. It doubles with each list that does not come, until a page gets through
/// a slow link. Waiting for repair must not double it, or one lost message would cost minutes.
const TIMEOUT: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(90));
/// The first wait before another try, and the longest. Most failures are a node that is an entry
/// behind or ahead.
const RETRY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(8));

#[derive(Debug)]
enum Stage {
    Pause(Time),
    List(CallId),
    Count(Count),
    Over,
}

/// The holders' word on one page of strays.
#[derive(Debug)]
struct Count {
    /// The generation whose holders are asked.
    generation: Generation,
    /// What each was asked about.
    calls: BTreeMap<CallId, Vec<Address>>,
    /// The strays that too few have owned to, and how many have.
    short: BTreeMap<Address, usize>,
    /// Where the next page begins, if there is one.
    next: Option<Address>,
}

/// The check of one senior.
#[derive(Debug)]
struct Search {
    senior: Member,
    half: Prefix,
    /// It stands for as long as the half has had five adults ever since this generation.
    began: Generation,
    /// None once its time is up. The search goes on all the same.
    until: Option<Time>,
    /// The strays up to here are with their holders.
    after: Option<Address>,
    failures: u32,
    /// Lists that have not come in time.
    timeouts: u32,
    stage: Stage,
}

#[derive(Debug, Default)]
pub struct Strays {
    split_is_due: bool,
    searches: BTreeMap<Address, Search>,
}

impl Strays {
    /// A search goes on if the split is no longer due, so that a liar cannot renew its time. It begins
    /// again after a `bequest`, as the senior may have inherited strays.
    pub fn handle_section(&mut self, cx: &Context, bequest: Option<Generation>) {
        let seated = cx.is_seated();
        self.split_is_due = seated && cx.section.due_split(cx.network.params()).is_some();
        let mut before = std::mem::take(&mut self.searches);
        for half in cx.section.prefix().children().into_iter().flatten().filter(|_| seated) {
            let Some(filled) = filled_since(cx.section, half) else { continue };
            let others = cx.section.adults().filter(|(address, _)| !half.covers(address));
            for (address, senior) in others.filter(|(_, m)| m.since < filled || bequest.is_some()) {
                let stands =
                    |s: &Search| (s.senior, s.half) == (*senior, half) && s.began >= filled;
                let fresh = || self.split_is_due.then(|| Search::new(cx, *senior, half));
                let search = before.remove(address).filter(stands).or_else(fresh);
                self.searches.extend(search.map(|search| (*address, search.since(cx, bequest))));
            }
        }
    }

    /// Whether a split is due, and no senior stands in its way.
    pub fn are_gathered(&self) -> bool {
        self.split_is_due && self.searches.values().all(Search::is_over)
    }

    /// The seniors that have held a split up for too long.
    pub fn overdue(&self) -> impl Iterator<Item = Address> {
        let is_overdue = |s: &Search| self.split_is_due && s.until.is_none() && !s.is_over();
        self.searches
            .iter()
            .filter(move |(_, search)| is_overdue(search))
            .map(|(senior, _)| *senior)
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.searches.values().any(|search| search.awaits(id))
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        catalog: &Catalog,
        id: CallId,
        result: CallResult,
    ) {
        if let Some(search) = self.searches.values_mut().find(|search| search.awaits(id)) {
            search.handle_reply(cx, catalog, id, result);
        }
    }

    /// Does all that is due, and says when to come back.
    pub fn drive(&mut self, cx: &mut Context, catalog: &Catalog) -> Option<Time> {
        self.searches.values_mut().filter_map(|search| search.drive(cx, catalog)).min()
    }
}

/// The generation since which five of the present adults of `half` have all been adults.
fn filled_since(section: &State, half: Prefix) -> Option<Generation> {
    let adults = section.adults().filter(|(address, _)| half.covers(address));
    let mut ages: Vec<_> = adults.map(|(_, member)| member.since).collect();
    ages.sort_unstable();
    ages.get(HOLDERS - 1).copied()
}

impl Search {
    fn new(cx: &Context, senior: Member, half: Prefix) -> Self {
        let (began, until, stage) =
            (cx.section.generation, Some(cx.now + PATIENCE), Stage::Pause(cx.now));
        Self { senior, half, began, until, after: None, failures: 0, timeouts: 0, stage }
    }

    /// This search, or a new one if it is older than `bequest`. That gives a liar no more time.
    fn since(self, cx: &Context, bequest: Option<Generation>) -> Self {
        if Some(self.began) >= bequest {
            return self;
        }
        let fresh = Self::new(cx, self.senior, self.half);
        if self.is_over() { fresh } else { Self { until: self.until, ..fresh } }
    }

    fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Over)
    }

    fn awaits(&self, id: CallId) -> bool {
        match &self.stage {
            Stage::List(call) => *call == id,
            Stage::Count(count) => count.calls.contains_key(&id),
            Stage::Pause(_) | Stage::Over => false,
        }
    }

    fn drive(&mut self, cx: &mut Context, catalog: &Catalog) -> Option<Time> {
        self.until.take_if(|until| *until <= cx.now);
        while matches!(self.stage, Stage::Pause(at) if at <= cx.now) {
            let (prefix, after) = (self.half, self.after);
            if self.senior.key == cx.key.public() {
                self.take_page(cx, catalog, catalog.list(prefix, after, |_| true));
            } else {
                self.stage =
                    Stage::List(self.ask(cx, self.senior.key, Request::List { prefix, after }));
            }
        }
        match self.stage {
            Stage::Pause(at) => earliest([Some(at), self.until]),
            Stage::List(_) | Stage::Count(_) => self.until,
            Stage::Over => None,
        }
    }

    fn ask(&self, cx: &mut Context, whom: PublicKey, request: Request) -> CallId {
        let named = if let Request::Has { chunks } = &request { chunks.len() as u32 } else { 0 };
        cx.call(whom, request.into(), back_off(TIMEOUT, self.timeouts) + TIME_TO_LIST * named)
    }

    fn retry(&mut self, now: Time) {
        self.stage = Stage::Pause(now + back_off(RETRY, self.failures));
        self.failures = self.failures.saturating_add(1);
    }

    fn handle_reply(
        &mut self,
        cx: &mut Context,
        catalog: &Catalog,
        id: CallId,
        result: CallResult,
    ) {
        if let Stage::Count(count) = &mut self.stage {
            count.handle_reply(id, result);
            return self.judge(cx.now);
        }
        self.timeouts = self.timeouts.saturating_add(result.is_err().into());
        match result {
            // A senior that is behind may still be giving receipts.
            Ok(Reply { mark, response: wire::Response::Custody(page) })
                if mark.generation >= self.began =>
            {
                self.take_page(cx, catalog, page);
            }
            // No honest node says this, and a liar could as well say that it has nothing.
            Ok(Reply { response: wire::Response::Refused(why), .. }) if why != Refusal::Busy => {
                self.stage = Stage::Over;
            }
            _ => self.retry(cx.now),
        }
    }

    /// Asks the holders about a page of strays.
    fn take_page(&mut self, cx: &mut Context, catalog: &Catalog, page: Response) {
        let Response::List { chunks, more } = page else { return self.retry(cx.now) };
        let strays = chunks.into_iter().take(PAGE).map(|(chunk, _)| (chunk, 0));
        let short: BTreeMap<_, _> = strays
            .filter(|(chunk, _)| self.half.covers(chunk) && Some(*chunk) > self.after)
            .collect();
        let mut questions = BTreeMap::<PublicKey, Vec<Address>>::new();
        for chunk in short.keys() {
            for (_, holder) in cx.section.holders(chunk) {
                questions.entry(holder).or_default().push(*chunk);
            }
        }
        let own = questions.remove(&cx.key.public()).unwrap_or_default();
        let ask = |(holder, chunks): (_, Vec<_>)| {
            (self.ask(cx, holder, Request::Has { chunks: chunks.clone() }), chunks)
        };
        let calls = questions.into_iter().map(ask).collect();
        let next = short.keys().next_back().copied().filter(|_| more);
        let mut count = Count { generation: cx.section.generation, calls, short, next };
        own.iter().filter(|chunk| catalog.holds(chunk)).for_each(|chunk| count.add(chunk));
        self.stage = Stage::Count(count);
        self.judge(cx.now);
    }

    /// Moves on once the count has succeeded, or cannot.
    fn judge(&mut self, now: Time) {
        let Stage::Count(count) = &self.stage else { return };
        if count.short.is_empty() {
            self.after = count.next;
            self.stage = count.next.map_or(Stage::Over, |_| Stage::Pause(now));
        } else if count.calls.is_empty() {
            self.retry(now);
        }
    }
}

impl Count {
    fn handle_reply(&mut self, id: CallId, result: CallResult) {
        let asked = self.calls.remove(&id).unwrap_or_default();
        if let Ok(Reply { mark, response: wire::Response::Custody(Response::Held(held)) }) = result
            && mark.generation <= self.generation
        {
            asked.iter().zip(held).filter(|(_, held)| *held).for_each(|(chunk, _)| self.add(chunk));
        }
    }

    /// One more holder has `chunk`.
    fn add(&mut self, chunk: &Address) {
        let Some(copies) = self.short.get_mut(chunk) else { return };
        *copies += 1;
        if *copies == RECEIPTS {
            self.short.remove(chunk);
        }
    }
}
