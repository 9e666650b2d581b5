//! The network's page, and what it makes of the members' answers.

use sectionstore_protocol::custody::Stats;
use sectionstore_protocol::history::{Change, Section};
use sectionstore_protocol::map::{Anchor, Map};

use super::*;
use crate::health::{Answers, Condition, Health};

#[tokio::test]
async fn the_page_shows_sections_and_a_fork() {
    let (site, mut cast) = (Site::new(0, 1).await, Cast::new(Params::default()));
    let (genesis, mut map) = (Section::genesis(&cast.network), Map::new(&cast.network));
    map.adopt(&cast.grow(&genesis, 1..3).1).unwrap();
    site.monitor.draw(map.clone());
    let page = text(site.get("/", &[]).await).await;
    assert!(page.matches("<circle").count() == 3 && !page.contains("Fork alarm"), "{page}");
    assert_eq!(site.get("/section/01x", &[]).await.status(), 400);
    assert!(text(site.get("/section/01", &[]).await).await.contains("split or merged"));

    let (_, rival) = cast.decide(&cast.decide(&genesis, Change::empty()).1[0], Change::empty());
    assert!(map.adopt(&rival[0]).is_err());
    site.monitor.draw(map);
    assert!(text(site.get("/", &[]).await).await.contains("Fork alarm"));
    assert_eq!(site.get("/healthz", &[]).await.status(), 200);
}

#[test]
fn a_section_is_as_well_as_its_members_say() {
    let mut cast = Cast::new(Params::default());
    let grown = cast.grow(&Section::genesis(&cast.network), 1..20).1;
    let section = cast.decide(&grown, cast.succession(&grown).unwrap()).1.remove(0);
    let anchor = Anchor {
        authority: section.authority.id(),
        generation: section.generation,
        head: section.head(),
        last_seen: Some(section.clone()),
    };
    let map = Map::from_anchors([(section.prefix(), anchor)].into()).unwrap();
    let judge = |answers: &Answers| {
        Health::new(map.clone(), answers.clone(), 0).sections[&section.prefix()].condition
    };
    assert_eq!(judge(&Answers::new()), Condition::Unknown);

    let mut answers =
        Answers::from_iter(section.keys().into_iter().zip([Some(Stats::default()); 20]));
    assert_eq!(judge(&answers), Condition::Sound);
    let seats = &section.authority.seats;
    answers.extend(seats[..4].iter().map(|seat| (seat.key, None)));
    assert_eq!(judge(&answers), Condition::Mending);
    let boast = Some(Stats { wanted: u64::MAX, short: u64::MAX, ..Stats::default() });
    answers.extend(seats[5..7].iter().map(|seat| (seat.key, boast)));
    assert_eq!(judge(&answers), Condition::Short);
    answers.insert(seats[4].key, None);
    assert_eq!(judge(&answers), Condition::NoQuorum);
}
