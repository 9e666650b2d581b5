//! The desk's rules, on a folder and with a clock of the test's own.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::Result;
use sectionstore_protocol::io::Source;
use sectionstore_protocol::notice::List;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::{Address, Hash, Invite, Params};
use tempfile::TempDir;

use super::applicants::{self, Applicants};
use super::claim::{Half, InviteWord, node_key};
use super::counter::{Counter, Outcome, Refusal, Rules, Visit};
use super::news::{News, Standing};
use super::stock::{self, Seat};
use super::{DAY, Time};

/// A desk with ten invites for sixty days, two a day for each address. It starts again for each visit.
struct Desk {
    dir: TempDir,
    cast: Cast,
    seats: Vec<Seat>,
    needs_approval: bool,
    news: News,
    standing: Standing,
    now: Time,
}

impl Desk {
    fn new(needs_approval: bool) -> Self {
        let (dir, cast) = (TempDir::new().unwrap(), Cast::new(Params::default()));
        let seats = Vec::from_iter((1..=10).map(|number| {
            let halves = [0, 1].map(|half| Hash::of("half", &(number, half)));
            let (own, node) = (key("invite", number), Some(node_key(&halves).public()));
            let invite =
                Invite::issue_for(&cast.network, cast.steward(), cast.ticket(), own, None, node);
            Seat { invite, halves, expires: 60 * DAY }
        }));
        stock::add(dir.path(), &seats).unwrap();
        Self {
            news: cast.ticket().into(),
            dir,
            cast,
            seats,
            needs_approval,
            standing: Standing::Absent,
            now: 0,
        }
    }

    fn ask<T>(
        &self,
        from: &str,
        ask: impl FnOnce(&mut Counter, &Visit) -> Result<T>,
    ) -> Result<T, Refusal> {
        let rules = Rules { per_address: 2, needs_approval: self.needs_approval };
        let mut counter = Counter::open(self.dir.path(), self.cast.network.clone(), rules).unwrap();
        let source = Source::of(from.parse::<IpAddr>().ok());
        let visit =
            Visit { source, now: self.now, url: "", news: &self.news, standing: self.standing };
        ask(&mut counter, &visit).map_err(|error| error.downcast().unwrap())
    }

    fn enrol(&self, from: &str) -> Result<InviteWord, Refusal> {
        self.ask(from, |counter, visit| counter.enrol(visit, "")).map(word)
    }

    fn reissue(&self, old: &InviteWord) -> Result<InviteWord, Refusal> {
        self.ask("192.0.2.99", |counter, visit| counter.reissue(visit, old)).map(word)
    }

    fn claim(&self, word: &InviteWord, machine: u8, is_done: bool) -> Result<Half, Refusal> {
        let invite = (self.address(&word.invite), word.claim.as_ref().unwrap().proof());
        self.ask("", |counter, visit| {
            counter.claim(invite, Hash([machine; 32]), is_done, visit.now)
        })
    }

    fn address(&self, invite: &Invite) -> Address {
        invite.invitation().address(&self.cast.network)
    }
}

fn word(outcome: Outcome) -> InviteWord {
    let Outcome::Invite(word, _) = outcome else { panic!("it waits") };
    word.to_string().parse().unwrap()
}

#[test]
fn an_address_gets_its_share_each_day_and_nobody_anything_after_the_expiry() {
    let mut desk = Desk::new(false);
    let refusals = ["2001:db8:1:1::1", "2001:db8:1:2::1", "2001:db8:1:3::1", "2001:db8:2::1"];
    assert_eq!(
        refusals.map(|from| desk.enrol(from).err()),
        [None, None, Some(Refusal::TooMany), None]
    );
    desk.now = 59 * DAY;
    let [soon, late] = [0, 1].map(|_| desk.enrol("2001:db8:1:3::1").unwrap());
    desk.claim(&soon, 1, false).unwrap();
    desk.now = 60 * DAY;
    assert_eq!(desk.enrol("192.0.2.1").err(), Some(Refusal::Closed));
    assert!(stock::list(&desk.dir.path().join(stock::FOLDER)).unwrap().is_empty());
    desk.claim(&soon, 1, true).unwrap();
    assert_eq!(desk.claim(&late, 1, false), Err(Refusal::Expired));
}

#[test]
fn an_invite_lasts_a_week_although_its_stock_lasts_longer() {
    let mut desk = Desk::new(false);
    let [soon, late] = [0, 1].map(|_| desk.enrol("192.0.2.1").unwrap());
    desk.now = 7 * DAY - 1;
    desk.claim(&soon, 1, false).unwrap();
    desk.now = 7 * DAY;
    assert_eq!(desk.claim(&late, 1, false), Err(Refusal::Expired));
    desk.reissue(&late).unwrap();
}

#[test]
fn no_invite_is_given_that_is_revoked_or_in_use_or_has_been_stocked_twice() {
    let mut desk = Desk::new(false);
    stock::add(desk.dir.path(), &desk.seats).unwrap();
    let all = Vec::from_iter(desk.seats.iter().map(|seat| desk.address(&seat.invite)));
    let (revoked, pieces) = List::new([all[0].0]);
    let (network, steward) = (&desk.cast.network, &desk.cast.steward().secret);
    desk.news.notices.amend_steward(network, steward, |it| it.revoked = revoked).unwrap();
    desk.news.notices.add_pieces(&pieces);
    desk.news.members.insert(all[1]);
    let given = (0..20).filter_map(|host| desk.enrol(&format!("192.0.2.{host}")).ok());
    let given = Vec::from_iter(given.map(|word| desk.address(&word.invite)));
    assert_eq!((given.len(), BTreeSet::from_iter(&given)), (8, BTreeSet::from_iter(&all[2..])));
}

#[test]
fn only_the_first_machine_gets_the_key_and_then_the_desk_forgets_it() {
    let desk = Desk::new(false);
    let mut word = desk.enrol("192.0.2.1").unwrap();
    let half = desk.claim(&word, 1, false).unwrap();
    assert_eq!(
        Some(node_key(&[word.claim.as_ref().unwrap().half, half]).public()),
        word.invite.node
    );
    assert_eq!(desk.claim(&word, 2, true), Err(Refusal::Used));
    assert_eq!(desk.claim(&word, 1, true), Ok(half));
    assert_eq!(desk.claim(&word, 1, false), Err(Refusal::Used));

    word.invite = desk.enrol("192.0.2.1").unwrap().invite;
    assert_eq!(desk.claim(&word, 1, false), Err(Refusal::Unknown));
}

#[test]
fn a_dead_nodes_invite_is_replaced_once_and_its_replacement_only_after_a_month() {
    let mut desk = Desk::new(false);
    let first = desk.enrol("192.0.2.1").unwrap();
    assert_eq!(desk.reissue(&first).err(), Some(Refusal::Unused));
    desk.claim(&first, 1, true).unwrap();
    for (standing, refusal) in [
        (Standing::Member, Refusal::Running),
        (Standing::Revoked, Refusal::Revoked),
        (Standing::Unknown, Refusal::Unchecked),
    ] {
        desk.standing = standing;
        assert_eq!(desk.reissue(&first).err(), Some(refusal));
    }
    (desk.needs_approval, desk.standing) = (true, Standing::Absent);
    let mut altered = first.clone();
    altered.invite.node = None;
    assert_eq!(desk.reissue(&altered).err(), Some(Refusal::Unknown));
    let second = desk.reissue(&first).unwrap();
    desk.claim(&second, 2, true).unwrap();
    assert_eq!([&first, &second].map(|old| desk.reissue(old).err()), [Some(Refusal::Reissued); 2]);
    desk.now = 30 * DAY;
    assert_eq!(
        [&first, &second].map(|old| desk.reissue(old).err()),
        [Some(Refusal::Reissued), None]
    );
}

#[test]
fn an_applicant_gets_one_invite_and_only_once_approved() {
    let desk = Desk::new(true);
    assert_eq!(desk.enrol("192.0.2.1").err(), Some(Refusal::Nameless));
    let [ada, eve] = ["Ada", "Eve\x1b[2J\nAda"].map(|who| {
        let outcome = desk.ask("192.0.2.1", |counter, visit| counter.enrol(visit, who));
        let Ok(Outcome::Waits(secret)) = outcome else { panic!("it does not wait") };
        secret
    });
    assert_eq!(desk.enrol("192.0.2.1").err(), Some(Refusal::TooMany));
    let is_invited = |secret| {
        let outcome = desk.ask("192.0.2.1", |counter, visit| counter.fetch(visit, secret));
        outcome.map(|it| matches!(it, Outcome::Invite(..)))
    };
    let staff = Applicants::new(desk.dir.path());
    assert!(staff.waiting().unwrap().iter().all(|it| !it.to_string().contains(char::is_control)));
    assert!(serde_json::to_string(&staff.waiting().unwrap()).unwrap().contains("Eve [2J Ada"));
    staff.decide(Some(&[applicants::id(ada), "../lock".into()]), true).unwrap_err();
    assert_eq!([ada, eve].map(is_invited), [Ok(false); 2]);
    assert_eq!(staff.decide(Some(&[applicants::id(ada)]), true).unwrap(), 1);
    assert_eq!(staff.decide(None, false).unwrap(), 1);
    let gone = Err(Refusal::NoApplication);
    assert_eq!([ada, ada, eve].map(is_invited), [Ok(true), gone, gone]);
}

#[test]
fn mutants_of_forms_get_an_answer_or_a_refusal() {
    let mut desk = Desk::new(false);
    let word = desk.enrol("192.0.2.1").unwrap();
    desk.needs_approval = true;
    let (claim, proof) = (desk.address(&word.invite), word.claim.as_ref().unwrap().proof());
    let forms = [
        format!("claim={claim}&proof={proof}&machine={proof}"),
        format!("old=It was:\n{word}. Thanks"),
        format!("application={proof}"),
        "who=Zoë <z@a.example>".into(),
    ];
    sectionstore_fixtures::mutate(&forms, 200, |form| {
        let form = String::from_utf8_lossy(form);
        let fields = form.split('&').filter_map(|pair| pair.split_once('='));
        let fields = fields.map(|(name, value)| (name.into(), value.into())).collect();
        // `ask` panics on any error that is no refusal.
        let answer =
            desk.ask("192.0.2.1", |counter, visit| super::web::decide(counter, visit, &fields));
        answer.err() != Some(Refusal::Unknown)
    });
}

#[test]
#[should_panic(expected = "the stock has the key")]
fn a_thief_of_the_stock_cannot_vote_as_a_volunteer_who_enrols_later() {
    let desk = Desk::new(false);
    let node = desk.enrol("192.0.2.1").unwrap().invite.node;
    let is_known = desk.seats.iter().any(|seat| Some(node_key(&seat.halves).public()) == node);
    assert!(!is_known, "the stock has the key");
}

/// A copy of the desk's folder, by `cp` with these `flags`.
fn copy_of(desk: &Desk, flags: &str) -> TempDir {
    let (copy, mut cp) = (TempDir::new().unwrap(), std::process::Command::new("cp"));
    assert!(cp.arg(flags).args([desk.dir.path(), copy.path()]).status().unwrap().success());
    copy
}

#[test]
fn a_copy_gives_no_key_that_the_original_may_have_given_and_replaces_that_invite() {
    for flags in ["-aT", "-alT"] {
        let mut desk = Desk::new(false);
        let word = desk.enrol("192.0.2.1").unwrap();
        let copy = copy_of(&desk, flags);
        desk.claim(&word, 1, true).unwrap();
        desk.dir = copy;
        assert_eq!(desk.claim(&word, 2, false), Err(Refusal::Used), "cp {flags}");
        assert_eq!(desk.enrol("192.0.2.2").err(), Some(Refusal::Closed), "cp {flags}");
        stock::add(desk.dir.path(), &desk.seats[..1]).unwrap();
        desk.reissue(&word).unwrap();
    }
}

#[test]
#[should_panic(expected = "two volunteers have one key")]
fn a_copy_from_before_the_first_start_gives_no_key_of_a_node_that_its_section_has_forgotten() {
    let mut desk = Desk::new(false);
    let copy = copy_of(&desk, "-aT");
    let first = desk.claim(&desk.enrol("192.0.2.1").unwrap(), 1, true);
    desk.dir = copy;
    let second = desk.enrol("192.0.2.2").and_then(|word| desk.claim(&word, 2, true));
    assert_ne!(first, second, "two volunteers have one key");
}
