//! The network's page, and what it makes of the members' answers.

use std::collections::VecDeque;

use sectionstore_protocol::history::{Authority, Change, Member, Section, State};
use sectionstore_protocol::map::{Anchor, Map};
use sectionstore_protocol::wire::custody::Stats;
use sectionstore_protocol::{Hash, Prefix, PublicKey, Release};

use super::*;
use crate::health::{MemberAnswers, NetworkHealth, SectionCondition};

#[tokio::test]
async fn the_page_shows_sections_and_a_fork() {
    let (site, mut cast) = (Site::new(0, 1).await, Cast::new(Params::default()));
    let (genesis, mut map) = (Section::genesis(&cast.network), Map::new(&cast.network));
    map.adopt(&cast.grow(&genesis, 1..3).1).unwrap();
    site.monitor.draw(map.clone());
    let page = text(site.get("/", &[]).await).await;
    assert!(page.matches("<circle").count() == 3 && !page.contains("Fork alarm"), "{page}");
    assert_eq!(site.get("/section/01x", &[]).await.status(), 400);
    let bygone = text(site.get("/section/01", &[]).await).await;
    assert!(bygone.contains("split or merged") && bygone.contains("History"), "{bygone}");

    let (_, fork) = cast.decide(&cast.decide(&genesis, Change::empty()).1[0], Change::empty());
    assert!(map.adopt(&fork[0]).is_err());
    site.monitor.draw(map);
    assert!(text(site.get("/", &[]).await).await.contains("Fork alarm"));
    assert_eq!(site.get("/healthz", &[]).await.status(), 200);
}

#[tokio::test]
async fn the_page_and_the_metrics_show_who_runs_what() {
    let (site, mut cast) = (Site::new(0, 1).await, Cast::new(Params::default()));
    let section = cast.grow(&Section::genesis(&cast.network), 1..4).1;
    for (key, minor) in section.keys().into_iter().zip([3, 3, 3, 4]) {
        let release = Release { protocol: u32::from(minor) + 1, version: [0, minor, 0] };
        site.monitor.note(key, Some(Stats { release, ..Stats::default() }));
    }
    site.monitor.draw(map_of([section]));
    let page = text(site.get("/", &[]).await).await;
    assert!(
        page.contains(r#"0.3.0 (protocol 4)</td><td class="n">3</td><td class="n">75%"#),
        "{page}"
    );
    let metrics = text(site.get("/metrics", &[]).await).await;
    for line in [r#"releases{version="0.4.0",protocol="5"} 1"#, r#"section_rules{protocol="4"} 1"#]
    {
        assert!(metrics.contains(line), "{metrics}");
    }
}

/// The large figure under `name` on a page.
fn figure<'a>(page: &'a str, name: &str) -> &'a str {
    let rest = page.split_once(&format!("<dt>{name}</dt><dd><strong>")).unwrap().1;
    rest.split_once('<').unwrap().0
}

/// The figures of the network's page, and the metrics of the silent, the short and the wanted.
async fn figures(site: &Site) -> String {
    let page = text(site.get("/network", &[]).await).await;
    let metrics = text(site.get("/metrics", &[]).await).await;
    let metric = |name| {
        let start = format!("sectionstore_{name} ");
        metrics.lines().find_map(|line| line.strip_prefix(&start)).unwrap_or("-")
    };
    let shown = ["Stored", "Short of five", "Repair"].map(|name| figure(&page, name)).join(", ");
    let counted = ["silent_members", "short_copies", "wanted_copies"].map(metric).join(" ");
    format!("{shown}; {counted}{}", if page.contains("badge sound") { "; sound" } else { "" })
}

#[tokio::test]
async fn what_no_member_has_said_is_not_shown_as_zero_or_as_sound() {
    let (site, mut cast) = (Site::new(0, 1).await, Cast::new(Params::default()));
    let section = cast.grow(&Section::genesis(&cast.network), 1..4).1;
    let keys = Vec::from_iter(section.keys());
    let after = async |keys: &[PublicKey], answer| {
        keys.iter().for_each(|key| site.monitor.note(*key, answer));
        site.monitor.draw(map_of([section.clone()]));
        figures(&site).await
    };
    assert_eq!(after(&[], None).await, "unknown, unknown, unknown; - - -");
    assert!(!text(site.get("/network", &[]).await).await.contains("0 silent"));
    let own = text(site.get("/section/", &[]).await).await;
    assert_eq!(figure(&own, "Elders answering"), "unknown of 1");
    assert_eq!(figure(&own, "Copies to fetch"), "unknown");

    let well = Stats { chunks: 1, bytes: 10, ..Stats::default() };
    assert_eq!(after(&keys[1..], Some(well)).await, "at least 30 B, unknown, unknown; - - -");
    assert_eq!(after(&keys, Some(well)).await, "40 B, 0, 0; 0 0 0; sound");
    assert_eq!(after(&keys[1..], None).await, "at least 10 B, unknown, unknown; 3 - -");
    let lacking = Some(Stats { wanted: 7, short: 2, ..well });
    assert_eq!(after(&keys[..1], lacking).await, "at least 10 B, at least 2, at least 7; 3 2 7");
}

#[tokio::test(start_paused = true)]
async fn a_section_that_has_lost_a_member_is_not_sound_while_its_spares_wait() {
    let (site, mut cast) = (Site::new(0, 1).await, Cast::new(Params::default()));
    let few = cast.grow(&Section::genesis(&cast.network), 1..4).1;
    let more = cast.grow(&few, 4..6).1;
    more.keys().into_iter().for_each(|key| site.monitor.note(key, Some(Stats::default())));
    site.monitor.draw(map_of([more]));
    let after = async |seconds| {
        sleep(Duration::from_secs(seconds)).await;
        site.monitor.note_counted(Prefix::ROOT, Instant::now());
        site.monitor.draw(map_of([few.clone()]));
        figures(&site).await
    };
    assert_eq!(after(0).await, "0 B, unknown, unknown; 0 - -");
    assert_eq!(after(20).await, "0 B, unknown, unknown; 0 - -");
    assert_eq!(after(5).await, "0 B, 0, 0; 0 0 0; sound");
}

#[test]
fn a_section_is_as_well_as_its_members_say() {
    let mut cast = Cast::new(Params { elders: 13, ..Params::default() });
    let grown = cast.grow(&Section::genesis(&cast.network), 1..20).1;
    let section = cast.decide(&grown, cast.succession(&grown).unwrap()).1.remove(0);
    let map = map_of([section.clone()]);
    let judge = |answers: &MemberAnswers| {
        NetworkHealth::new(&Default::default(), map.clone(), answers.clone(), &[].into(), 0)
            .sections[&section.prefix()]
            .condition
    };
    assert_eq!(judge(&MemberAnswers::new()), SectionCondition::Unknown);

    let mut answers =
        MemberAnswers::from_iter(section.keys().into_iter().zip([Some(Stats::default()); 20]));
    assert_eq!(judge(&answers), SectionCondition::Sound);
    let seats = &section.authority.seats;
    answers.extend(seats[..4].iter().map(|seat| (seat.key, None)));
    assert_eq!(judge(&answers), SectionCondition::Mending);
    let boast = Some(Stats { wanted: u64::MAX, short: u64::MAX, ..Stats::default() });
    answers.extend(seats[5..7].iter().map(|seat| (seat.key, boast)));
    assert_eq!(judge(&answers), SectionCondition::Short);
    answers.insert(seats[4].key, None);
    assert_eq!(judge(&answers), SectionCondition::NoQuorum);
}

#[tokio::test]
async fn the_page_of_400_sections_is_small_and_lists_the_worst_first() {
    let (site, cast) = (Site::new(0, 1).await, Cast::new(Params::default()));
    let model = Section::genesis(&cast.network);
    let member = *model.members.values().next().unwrap();
    let mut prefixes = VecDeque::from([Prefix::ROOT]);
    while prefixes.len() < 400 {
        let whole = prefixes.pop_front().unwrap();
        prefixes.extend(whole.children().unwrap());
    }
    let sections = prefixes.iter().zip(1u32..).map(|(&prefix, number)| {
        let (wanted, short) = (u64::from(number % 7 == 0) * 90, u64::from(number == 400));
        let stats =
            Stats { chunks: 16_800, bytes: 16_800 << 20, wanted, short, ..Stats::default() };
        let keys = (0..60).map(|index| PublicKey(Hash::of("key", &(number, index)).0));
        keys.clone().for_each(|key| site.monitor.note(key, Some(stats)));
        let state = State {
            notices: Default::default(),
            authority: Authority { prefix, ..(*model.authority).clone() }.into(),
            members: keys.map(|key| (Address(key.0), Member { key, ..member })).collect(),
            ..(*model).clone()
        };
        Section { certified: None, state: state.into() }
    });
    site.monitor.draw(map_of(sections));
    let page = text(site.get("/", &[]).await).await;
    assert!(page.matches("<rect").count() == 400 && page.len() < 100_000, "{}", page.len());
    let first_row = page.split("<tr>").nth(2).unwrap();
    assert!(first_row.contains(&format!("/{}<", prefixes[399])), "{first_row}");
}

fn map_of(sections: impl IntoIterator<Item = Section>) -> Map {
    let anchor = |section: Section| {
        let (authority, generation) = (section.authority.id(), section.generation);
        let (prefix, head) = (section.prefix(), section.head());
        (prefix, Anchor { authority, generation, head, last_seen: Some(section), epoch: None })
    };
    Map::from_anchors(sections.into_iter().map(anchor).collect()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_visitor_does_not_get_the_picture_that_the_last_one_left() {
    let site = Site::new(0, 1).await;
    let monitor = site.monitor.clone();
    tokio::spawn(async move { monitor.run().await });
    site.monitor.watch();
    sleep(Duration::from_secs(8)).await;
    assert_eq!(site.monitor.watch().answers.len(), 1);
    sleep(Duration::from_secs(12)).await;
    assert_eq!(site.monitor.watch().answers.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn members_are_asked_only_while_someone_looks() {
    let site = Site::new(0, 1).await;
    let asked_within = async |seconds| {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        site.monitor.scrape().answers.len()
    };
    let monitor = site.monitor.clone();
    tokio::spawn(async move { monitor.run().await });
    assert_eq!(asked_within(100).await, 0);
    assert_eq!(asked_within(100).await, 1, "that was a scrape");
    assert_eq!(asked_within(400).await, 0);
}
