//! Who waits and who is refused, with models of a processor and of nodes' links.

use std::cell::Cell;
use std::net::Ipv4Addr;

use axum::http::Request;
use futures_util::future::{join_all, try_join_all};
use sectionstore_client::TrafficLeft;
use sectionstore_protocol::io::Source;

use super::*;

const MIB: u32 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const RECORD: &[u32] = &[MIB, MIB];
const THUMBNAIL: &[u32] = &[16 << 10];
const SCHOOL: u32 = 1 << 24;
const CRAWLER: u32 = 2 << 24;

/// What the client tells the gate.
#[derive(Default)]
struct Signals {
    delay: Mutex<Option<Duration>>,
    lag: Mutex<Duration>,
    bulk_wait: Mutex<Option<Duration>>,
}

impl ChunkSource for Signals {
    fn chunk_bytes(&self) -> usize {
        MIB as usize
    }

    fn read(
        &self,
        chunk: Address,
        _: Option<Range<u32>>,
        _: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move { Err(Error::Unavailable(chunk)) })
    }

    fn delay(&self) -> Option<Duration> {
        *self.delay.lock().unwrap()
    }

    fn lag(&self) -> Duration {
        *self.lag.lock().unwrap()
    }

    fn traffic_left(&self) -> TrafficLeft {
        TrafficLeft { bulk_wait: *self.bulk_wait.lock().unwrap(), ..TrafficLeft::default() }
    }
}

struct Gateway {
    gate: Gate,
    signals: Arc<Signals>,
    /// The one thing that is short, and what it carries.
    bottleneck: tokio::sync::Mutex<Instant>,
    mib_per_second: Cell<u32>,
    /// Whether the client can tell how long replies wait for it.
    is_own: bool,
}

type Outcome = Result<Duration, Refusal>;

impl Gateway {
    /// Its processor takes in 100 MiB a second, from many nodes.
    fn new() -> Self {
        let gateway = Self::with(Some(Duration::ZERO), 100);
        gateway.gate.budget.set_nodes(600);
        gateway
    }

    /// It has 16 nodes, whose links carry so much in all.
    fn among_few(mib_per_second: u32) -> Self {
        Self::with(None, mib_per_second)
    }

    fn with(delay: Option<Duration>, mib_per_second: u32) -> Self {
        let signals = Arc::new(Signals { delay: delay.into(), ..Signals::default() });
        let gate = Gate::new(signals.clone(), Budget::new(1024).into(), Metrics::new().into());
        let bottleneck = Instant::now().into();
        Self {
            gate,
            signals,
            bottleneck,
            mib_per_second: mib_per_second.into(),
            is_own: delay.is_some(),
        }
    }

    /// A round trip, and then the bottleneck.
    async fn carry(&self, len: u32) -> Result<(), ()> {
        sleep(Duration::from_millis(120)).await;
        let came = Instant::now();
        let done = {
            let mut free = self.bottleneck.lock().await;
            let part = f64::from(len.max(LEAST_BYTES as u32 / 2)) / f64::from(MIB);
            *free = Instant::now().max(*free) + SECOND.mul_f64(part) / self.mib_per_second.get();
            *free
        };
        tokio::time::sleep_until(done).await;
        if self.is_own {
            *self.signals.delay.lock().unwrap() = Some(came.elapsed());
        }
        Ok(())
    }

    async fn read(&self, len: u32, read: impl Future<Output = Result<(), ()>>) -> Result<(), ()> {
        self.gate.fetch(self.gate.ask(len).await, read).await
    }

    async fn open(&self, address: u32, file: &[u32]) -> Outcome {
        let reads = file.iter().map(|len| self.read(*len, self.carry(*len)));
        timed(visit(address), try_join_all(reads)).await
    }

    /// Each opens `file` at its time, from the address that its number gives.
    async fn offer(
        &self,
        arrivals: impl Iterator<Item = Duration>,
        address: impl Fn(u32) -> u32,
        file: &[u32],
    ) -> Vec<Outcome> {
        join_all(arrivals.zip(0..).map(async |(after, number)| {
            sleep(after).await;
            self.open(address(number), file).await
        }))
        .await
    }

    /// Each reads one chunk, and has an address of its own.
    async fn crowd(&self, arrivals: impl Iterator<Item = Duration>) -> Vec<Outcome> {
        self.offer(arrivals, |number| number, &[MIB]).await
    }

    async fn refusals(&self, arrivals: impl Iterator<Item = Duration>) -> usize {
        refused(&self.crowd(arrivals).await)
    }

    /// 2,000 addresses open ten records and ten thumbnails a second, and a school one of each.
    async fn people(&self, seconds: u32) -> Vec<Outcome> {
        let (records, thumbnails, in_school, small_in_school) = tokio::join!(
            self.offer(random(10, seconds, 1), |number| number % 2000, RECORD),
            self.offer(random(10, seconds, 2), |number| (number + 1000) % 2000, THUMBNAIL),
            self.offer(random(1, seconds, 3), |_| SCHOOL, RECORD),
            self.offer(random(1, seconds, 4), |_| SCHOOL, THUMBNAIL),
        );
        [records, thumbnails, in_school, small_in_school].concat()
    }

    /// A download that always has so many chunks under way.
    async fn download(&self, address: u32, width: usize, chunks_each: usize) {
        let reads = (0..width).map(async |_| {
            for _ in 0..chunks_each {
                self.read(MIB, self.carry(MIB)).await.unwrap();
            }
        });
        visit(address).scope(join_all(reads)).await;
    }

    fn class(&self, address: u32) -> Class {
        self.gate.ticket(visit(address), MIB).class
    }
}

fn visit(address: u32) -> Visit {
    let source = Source::of(Some(Ipv4Addr::from_bits(address).into()));
    Visit::of(&Request::get("/").extension(source).body(()).unwrap().into_parts().0)
}

async fn timed(visit: Visit, answer: impl Future) -> Outcome {
    let asked = Instant::now();
    let answer = visit.answer(answer).await;
    assert!(answer.is_ok() || asked.elapsed().is_zero(), "a refusal has taken time");
    answer.map(|_| asked.elapsed())
}

fn steady(per_second: u32, seconds: u32) -> impl Iterator<Item = Duration> {
    (0..per_second * seconds).map(move |number| SECOND * number / per_second)
}

fn random(per_second: u32, seconds: u32, seed: u64) -> impl Iterator<Item = Duration> {
    let mut dice = fastrand::Rng::with_seed(seed);
    let times = (0..per_second * seconds).map(|_| (SECOND * seconds).mul_f64(dice.f64()));
    let mut times = Vec::from_iter(times);
    times.sort();
    times.into_iter()
}

/// Three seconds' work, beside others' reads.
fn burst() -> impl Iterator<Item = Duration> {
    steady(1000, 1).take(300).chain(steady(60, 15))
}

fn refused(outcomes: &[Outcome]) -> usize {
    outcomes.iter().filter(|outcome| outcome.is_err()).count()
}

/// Of those that were served.
fn p99(outcomes: &[Outcome]) -> Duration {
    let mut times = Vec::from_iter(outcomes.iter().flatten());
    times.sort();
    *times[(times.len() * 99).div_ceil(100) - 1]
}

#[tokio::test(start_paused = true)]
async fn a_crawl_at_three_times_the_capacity_fails_no_person_and_gets_the_rest() {
    let calm = p99(&Gateway::new().people(120).await);
    for (addresses, file, per_second) in
        [(1, RECORD, 150), (64, RECORD, 150), (1, THUMBNAIL, 9600), (64, THUMBNAIL, 9600)]
    {
        let (gateway, seconds) = (Gateway::new(), if file == RECORD { 100 } else { 20 });
        let arrivals = random(per_second, seconds, 5).map(|after| after + 10 * SECOND);
        let crawl = gateway.offer(arrivals, |number| CRAWLER + number % addresses, file);
        let (people, crawl) = tokio::join!(gateway.people(120), crawl);
        let case = format!("{addresses} addresses, {per_second} a second");
        assert_eq!(refused(&people), 0, "{case}");
        assert!(p99(&people) <= 2 * calm, "{case}: {:?} against {calm:?}", p99(&people));
        assert!(crawl.iter().all(|it| it.err().is_none_or(|it| it.is_heavy)), "{case}");
        // People take 23% of the capacity.
        let served = (crawl.len() - refused(&crawl)) as f64 / (crawl.len() / 3) as f64;
        assert!(served > 0.65, "{case}: it got {served} of the capacity");
        assert!(p99(&crawl) < 10 * SECOND, "{case}: {:?}", p99(&crawl));
    }
}

/// Open: journal/bugs/a-crawls-start-passes-for-a-flood.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "people were refused")]
async fn the_first_requests_of_a_crawl_at_twice_the_capacity_are_never_taken_for_a_flood() {
    assert_eq!(refused_as_crawls_begin(100).await, 0, "people were refused");
}

/// How many people are refused, in all, as forty crawls from 64 addresses begin.
async fn refused_as_crawls_begin(per_second: u32) -> usize {
    let mut count = 0;
    for seed in 0..40 {
        let gateway = Gateway::new();
        let arrivals = random(per_second, 4, 5 + seed).map(|after| after + 2 * SECOND);
        let crawl = gateway.offer(arrivals, |number| CRAWLER + number % 64, RECORD);
        let people = gateway.offer(random(11, 5, 100 + seed), |number| number, RECORD);
        count += refused(&tokio::join!(people, crawl).0);
    }
    count
}

#[tokio::test(start_paused = true)]
async fn a_crawl_that_fills_the_links_of_few_nodes_fails_no_person() {
    let calm = p99(&Gateway::among_few(60).people(120).await);
    for addresses in [1, 64] {
        let gateway = Gateway::among_few(60);
        let arrivals = random(150, 100, 5).map(|after| after + 10 * SECOND);
        let crawl = gateway.offer(arrivals, |number| CRAWLER + number % addresses, RECORD);
        let (people, crawl) = tokio::join!(gateway.people(120), crawl);
        assert_eq!(refused(&people), 0);
        // The first second's requests fill the links before anything tells them from people's.
        let slow = people.iter().flatten().filter(|time| **time > 2 * calm).count();
        assert!(slow < people.len() / 20, "{slow} of {} were slow", people.len());
        assert!(crawl.iter().all(|it| it.err().is_none_or(|it| it.shortage == Shortage::Nodes)));
    }
}

/// One chunk in three lies behind links that send one in so many `millis`. A crawler that asks again as each answer
/// comes soon has all its connections waiting there. Gives how many reads it got in two minutes, and people's times,
/// which are endless if they were refused.
async fn crawl_beside_full_links(millis: u64) -> (u32, Vec<Duration>) {
    let (gateway, began) = (Gateway::among_few(100), Instant::now());
    let (links, reads) = (tokio::sync::Mutex::new(()), Cell::new(0));
    let open = async |address| {
        let is_slow = reads.replace(reads.get() + 1) % 3 == 0;
        let read = async {
            let _busy = if is_slow { Some(links.lock().await) } else { None };
            after(if is_slow { millis } else { 200 }, Ok(())).await
        };
        timed(visit(address), gateway.read(MIB / 4, read)).await
    };
    let crawl = join_all((0..160).map(async |number| {
        let mut served = 0;
        while began.elapsed() < 120 * SECOND {
            match open(CRAWLER + number % 4).await {
                Ok(_) => served += 1,
                Err(refusal) => sleep(refusal.wait).await,
            }
        }
        served
    }));
    let people = join_all(steady(2, 120).zip(0..).map(async |(after, number)| {
        sleep(after).await;
        open(number).await.unwrap_or(Duration::MAX)
    }));
    let (served, people) = tokio::join!(crawl, people);
    (served.iter().sum(), people)
}

#[tokio::test(start_paused = true)]
async fn a_crawl_that_fills_only_the_links_of_one_neighbourhood_leaves_people_a_short_queue_there()
{
    let (served, people) = crawl_beside_full_links(200).await;
    // A read may take 20 s. The crawl's first requests are under way before anything is late.
    assert!(people.iter().all(|time| *time < 20 * SECOND), "{people:?}");
    assert!(people[2 * 30..].iter().all(|time| *time < 10 * SECOND), "{people:?}");
    // The links carry 15 reads a second.
    assert!(served > 12 * 120, "the crawl got only {served}");
}

/// Open: journal/bugs/a-crawl-fills-a-few-uplinks.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a person's read fails")]
async fn a_crawl_that_begins_at_very_slow_links_fails_no_persons_read() {
    let (_, people) = crawl_beside_full_links(500).await;
    assert!(people.iter().all(|time| *time < 20 * SECOND), "a person's read fails");
}

#[tokio::test(start_paused = true)]
async fn a_few_late_arrivals_do_not_let_chunks_that_never_come_stop_another_readers_mirror() {
    let (gateway, began) = (Gateway::among_few(100), Instant::now());
    let (reads, last, longest_gap) = (Cell::new(0), Cell::new(began), Cell::new(Duration::ZERO));
    let open = async |address| {
        let millis = if reads.replace(reads.get() + 1) % 50 == 0 { 3000 } else { 200 };
        timed(visit(address), gateway.read(MIB, after(millis, Ok(())))).await
    };
    let mirror = join_all((0..16).map(async |_| {
        while began.elapsed() < 120 * SECOND {
            match open(SCHOOL).await {
                Ok(_) => longest_gap.update(|it| it.max(last.replace(Instant::now()).elapsed())),
                Err(refusal) => sleep(refusal.wait).await,
            }
        }
    }));
    let in_vain = join_all((0..16).map(async |_| {
        sleep(10 * SECOND).await;
        while began.elapsed() < 120 * SECOND {
            let read = gateway.read(MIB, after(20_000, Err(())));
            if let Err(refusal) = timed(visit(CRAWLER), read).await {
                sleep(refusal.wait.max(SECOND)).await;
            }
        }
    }));
    let people = join_all(steady(2, 120).zip(0..).map(async |(after, number)| {
        sleep(after).await;
        open(number).await
    }));
    let (.., people) = tokio::join!(mirror, in_vain, people);
    assert_eq!(refused(&people), 0);
    assert!(longest_gap.get() < 5 * SECOND, "the mirror stood still for {:?}", longest_gap.get());
}

#[tokio::test(start_paused = true)]
async fn people_who_ask_for_twice_the_capacity_get_nine_tenths_of_it_within_a_second() {
    let gateway = Gateway::new();
    let outcomes = gateway.offer(random(100, 60, 1), |number| number % 2000, RECORD).await;
    assert!(outcomes.len() - refused(&outcomes) >= 45 * 60, "{} refused", refused(&outcomes));
    assert!(p99(&outcomes[10 * 100..]) < SECOND, "{:?}", p99(&outcomes[10 * 100..]));
    let mut refusals = outcomes.iter().filter_map(|it| it.err());
    assert!(refusals.all(|it| !it.is_heavy && it.shortage == Shortage::Gateway));
}

#[tokio::test(start_paused = true)]
async fn people_who_ask_for_twice_what_the_nodes_send_leave_no_long_queue_at_the_nodes() {
    let mut gateway = Gateway::with(Some(Duration::ZERO), 50);
    gateway.is_own = false;
    gateway.gate.budget.set_nodes(40);
    let outcomes = gateway.offer(random(50, 60, 1), |number| number % 2000, RECORD).await;
    assert!(outcomes.len() - refused(&outcomes) >= 23 * 60, "{} refused", refused(&outcomes));
    let later = &outcomes[15 * 50..];
    assert!(p99(later) < SECOND, "{:?}", p99(later));
    assert!(later.iter().all(|it| it.err().is_none_or(|it| it.shortage == Shortage::Nodes)));
}

#[tokio::test(start_paused = true)]
async fn a_crawler_that_waits_as_long_as_it_is_told_is_served() {
    let gateway = Gateway::new();
    // After the first, the gateway knows how fast it is.
    gateway.offer(steady(40, 5), |_| CRAWLER, RECORD).await;
    let again = async {
        sleep(SECOND / 10).await;
        let refusal = gateway.open(CRAWLER, RECORD).await.unwrap_err();
        assert!(refusal.is_heavy && gateway.gate.figures().held_back == 1);
        assert_eq!(refusal.seconds(), 2, "{refusal:?}");
        sleep(SECOND * refusal.seconds() as u32).await;
        gateway.open(CRAWLER, RECORD).await.unwrap()
    };
    let crawl = gateway.offer([SECOND / 10 - SECOND / 1000; 500].into_iter(), |_| CRAWLER, RECORD);
    let waited = tokio::join!(crawl, again).1;
    assert!(waited < SECOND / 2, "{waited:?}");
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_is_alone_gets_all_the_capacity_and_no_refusal() {
    for gateway in [Gateway::new(), Gateway::among_few(100)] {
        let began = Instant::now();
        join_all((0..32).map(async |_| {
            for _ in 0..50 {
                gateway.open(CRAWLER, &[MIB; 4]).await.unwrap();
            }
        }))
        .await;
        assert_eq!(gateway.class(CRAWLER), Class::Bulk);
        assert!(began.elapsed() < 66 * SECOND, "64 s of work took {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_school_a_page_of_thumbnails_and_a_large_file_are_people_while_allowances_are_short() {
    let (gateway, hour) = (Gateway::new(), 3600 * SECOND);
    *gateway.signals.bulk_wait.lock().unwrap() = Some(hour);
    assert_eq!(refused(&gateway.offer(random(2, 3600, 1), |_| SCHOOL, RECORD).await), 0);
    assert_eq!(
        refused(&gateway.offer([Duration::ZERO; 200].into_iter(), |_| 1, THUMBNAIL).await),
        0
    );
    gateway.download(2, 32, 64).await;
    assert!(gateway.open(2, RECORD).await.is_ok());

    let crawl = gateway.offer(steady(20, 10), |_| CRAWLER, RECORD).await;
    let refusal = Refusal { shortage: Shortage::Allowances, is_heavy: true, wait: hour };
    assert!(crawl[80..].iter().all(|outcome| *outcome == Err(refusal)));
    sleep(60 * SECOND).await;
    assert!(gateway.open(CRAWLER, RECORD).await.is_ok(), "it has stopped, and is a person again");
    gateway.download(3, 32, 256).await;
    assert_eq!(gateway.open(3, RECORD).await, Err(refusal), "8 GiB at once are bulk");
}

#[tokio::test(start_paused = true)]
async fn a_million_addresses_neither_grow_the_table_nor_make_it_forget_a_crawler() {
    let gateway = Gateway::new();
    for address in 0..1_000_000 {
        let address = if address % 1000 == 0 { CRAWLER } else { address };
        let flow = Flow { source: visit(address).source, kind: Kind::Record };
        gateway.gate.state().usage.count(flow, MIB as usize, true);
    }
    assert_eq!(gateway.class(CRAWLER), Class::Bulk);
    assert!(gateway.gate.state().usage.addresses() <= 32_768);
}

#[tokio::test(start_paused = true)]
async fn a_download_goes_on_while_people_ask_for_more_than_the_capacity() {
    let gateway = Gateway::new();
    let download = timeout(30 * SECOND, gateway.download(CRAWLER, 32, 8));
    let (crowd, download) = tokio::join!(gateway.crowd(steady(300, 40)), download);
    assert!(refused(&crowd) > 0 && download.is_ok());
}

#[tokio::test(start_paused = true)]
async fn reads_that_are_dropped_at_any_point_leave_nothing_behind() {
    let gateway = Gateway::new();
    join_all(random(400, 10, 1).zip(0..).map(async |(after, number)| {
        sleep(after).await;
        let patience = Duration::from_millis(fastrand::Rng::with_seed(number).u64(..4000));
        timeout(patience, gateway.open(number as u32 % 50, RECORD)).await.is_ok()
    }))
    .await;
    let state = gateway.gate.state();
    assert!(state.queue.is_empty() && state.queue.ahead_of(Rank::HEAVIEST) == Load::default());
    assert!(state.window.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_short_overload_gets_nobody_refused() {
    assert_eq!(Gateway::new().refusals(steady(160, 5)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_comes_before_the_last_has_drained_gets_nobody_refused() {
    let arrivals = steady(20, 10).chain([SECOND; 150]).chain([2 * SECOND; 150]);
    assert_eq!(Gateway::new().refusals(arrivals).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_the_replies_is_no_flood() {
    let gateway = Gateway::new();
    let stall = async {
        sleep(SECOND).await;
        let _stalled = gateway.bottleneck.lock().await;
        sleep(2 * SECOND).await;
    };
    assert_eq!(tokio::join!(gateway.refusals(steady(50, 10)), stall).0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_start_is_no_flood() {
    let gateway = Gateway::new();
    let usual = gateway.mib_per_second.replace(20);
    let warms_up = async {
        sleep(2 * SECOND).await;
        gateway.mib_per_second.set(usual);
    };
    assert_eq!(tokio::join!(gateway.refusals(steady(70, 10)), warms_up).0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_been_stalled_catches_up_and_refuses_nobody() {
    // The reads of the first two seconds all come at their end.
    let arrivals = steady(60, 10).map(|after| after.max(2 * SECOND));
    assert_eq!(Gateway::new().refusals(arrivals).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_lasting_overload_loses_only_its_excess_and_is_then_forgotten() {
    for per_second in [130, 300] {
        let gateway = Gateway::new();
        let times = gateway.crowd(steady(per_second, 60)).await;
        let last = Vec::from_iter(times[50 * per_second as usize..].iter().flatten());
        assert!(last.len() >= 950, "only {} were served in the last 10 s", last.len());
        assert!(last.iter().all(|time| **time < SECOND / 2), "{:?}", last.iter().max());
        assert_eq!(gateway.refusals(steady(10, 10)).await, 0);
        assert!(gateway.gate.state().window.is_as_wide_as_at_first());
        assert_eq!(gateway.refusals(burst()).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_or_a_block_does_not_wait_behind_a_burst_of_chunks() {
    for address in [|number| number, |_| 0] {
        let gateway = Gateway::new();
        let small = async {
            sleep(SECOND / 2).await;
            gateway.open(0, THUMBNAIL).await.unwrap()
        };
        let waited = tokio::join!(gateway.offer(burst(), address, &[MIB]), small).1;
        assert!(waited < SECOND / 4, "{waited:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lasting_overload_is_noticed_although_the_processors_speed_swings() {
    let gateway = Gateway::new();
    let swings = async {
        for speed in [40, 100].repeat(15) {
            gateway.mib_per_second.set(speed);
            sleep(2 * SECOND).await;
        }
    };
    let outcomes = tokio::join!(gateway.crowd(steady(90, 60)), swings).0;
    assert!(outcomes.len() - refused(&outcomes) >= 3500, "{} were refused", refused(&outcomes));
    // That is how long a queue may stand.
    let late = outcomes.iter().flatten().filter(|time| **time > 6 * SECOND).count();
    assert_eq!(late, 0, "p99 is {:?}", p99(&outcomes));
}

#[tokio::test(start_paused = true)]
async fn among_many_nodes_a_gateway_that_is_itself_full_keeps_its_queue_short() {
    let outcomes = Gateway::new().offer(steady(250, 20), |number| number, &[MIB]).await;
    assert!(outcomes.len() - refused(&outcomes) >= 1950, "{} were refused", refused(&outcomes));
    assert!(outcomes.iter().flatten().all(|time| *time < Duration::from_millis(1500)));
}

#[tokio::test(start_paused = true)]
async fn large_downloads_that_fill_a_gateways_own_link_get_nobody_refused() {
    let gateway = Gateway::new();
    let downloads = join_all((0..4).map(|number| gateway.download(CRAWLER + number, 32, 20)));
    let others = gateway.crowd(steady(10, 20).map(|after| after + 5 * SECOND));
    let others = tokio::join!(downloads, others).1;
    assert!(refused(&others) == 0 && p99(&others) < SECOND / 2, "{:?}", p99(&others));
}

/// All of it is 15 s of work, and a read may take 20 s.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "they could have been served")]
async fn nobody_is_refused_whom_the_processor_has_time_for() {
    assert_eq!(Gateway::new().refusals(steady(500, 3)).await, 0, "they could have been served");
}

/// People ask for 256 KiB so often, and each `read` takes its own time.
async fn offer_reads(
    gateway: Gateway,
    (per_second, seconds): (u32, u32),
    read: impl AsyncFn(u32) -> Result<(), ()>,
) -> Vec<Outcome> {
    let outcomes = join_all(steady(per_second, seconds).zip(0..).map(async |(after, number)| {
        sleep(after).await;
        timed(visit(number), gateway.read(MIB / 4, read(number))).await
    }));
    let outcomes = outcomes.await;
    assert!(gateway.open(0, RECORD).await.is_ok(), "it has not recovered");
    outcomes
}

async fn after(millis: u64, result: Result<(), ()>) -> Result<(), ()> {
    sleep(Duration::from_millis(millis)).await;
    result
}

#[tokio::test(start_paused = true)]
async fn links_that_carry_a_tenth_of_the_demand_are_kept_busy_and_the_rest_is_refused() {
    let links = tokio::sync::Mutex::new(());
    let read = async |_| {
        let _busy = links.lock().await;
        after(200, Ok(())).await
    };
    let outcomes = offer_reads(Gateway::among_few(100), (50, 120), read).await;
    let times = Vec::from_iter(outcomes.into_iter().flatten());
    // Those of the first seconds come in before anything shows the overload.
    assert!((590..700).contains(&times.len()), "{} were let in", times.len());
    assert!(times[200..].iter().all(|time| *time < 8 * SECOND), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn slow_links_that_keep_up_and_chunks_that_are_missing_get_nobody_refused() {
    let few = || Gateway::among_few(100);
    assert_eq!(refused(&offer_reads(few(), (2, 60), |_| after(15_000, Ok(()))).await), 0);
    assert_eq!(refused(&offer_reads(few(), (30, 60), |_| after(4000, Ok(()))).await), 0);
    // A third of the nodes are slow, or three links in four are made up.
    let mixed = |number| after(if number % 3 == 0 { 15_000 } else { 100 }, Ok(()));
    assert_eq!(refused(&offer_reads(few(), (30, 60), mixed).await), 0);
    let made_up =
        |number| if number % 4 == 0 { after(100, Ok(())) } else { after(20_000, Err(())) };
    assert_eq!(refused(&offer_reads(few(), (30, 60), made_up).await), 0);
    // In a blackout half of the chunks are slow.
    let dark = |number| after(if number % 2 == 0 { 1500 } else { 200 }, Ok(()));
    assert_eq!(refused(&offer_reads(Gateway::new(), (100, 20), dark).await), 0);
}

/// Its processor takes in 32 thumbnails a second, and people ask for 100.
#[tokio::test(start_paused = true)]
async fn a_starved_gateway_keeps_its_own_queue_short_blames_itself_and_recovers() {
    let gateway = &Gateway::new();
    let visit = |number: u32| async move {
        sleep(SECOND * number / 100).await;
        let is_starved = number < 3000;
        gateway.mib_per_second.set(if is_starved { 1 } else { 100 });
        let queue = gateway.bottleneck.lock().await.saturating_duration_since(Instant::now());
        *gateway.signals.lag.lock().unwrap() = queue.max(SECOND / 8 * u32::from(is_starved));
        (queue, gateway.open(SCHOOL + number, THUMBNAIL).await)
    };
    let visits = join_all((0..4500).map(visit)).await;
    let starved = &visits[1500..3000];
    assert!(starved.iter().all(|(queue, _)| *queue < SECOND), "the takedowns' question waits");
    let refusals = Vec::from_iter(starved.iter().filter_map(|(_, outcome)| outcome.err()));
    let ends =
        visits.iter().zip(0..).filter_map(|((_, it), at)| Some(SECOND * at / 100 + it.ok()?));
    let served = ends.filter(|end| (15..30).contains(&end.as_secs())).count();
    assert!(served > 15 * 32 * 9 / 10 && refusals.len() > 900, "{served} are served");
    assert!(refusals.iter().all(|refusal| refusal.shortage == Shortage::Gateway));
    assert!(visits[3500..].iter().all(|(_, outcome)| outcome.is_ok_and(|took| took < SECOND / 2)));
}
