//! The desk's rules, on a folder and with a clock of the test's own.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::Result;
use sectionstore_protocol::admission::Invitation;
use sectionstore_protocol::io::Source;
use sectionstore_protocol::notice::List;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::{Address, Hash, Invite, Params, PublicKey, SecretKey, Zone, codec};
use tempfile::TempDir;

use super::applicants::{self, Applicants};
use super::claim::{Claim, Half, InviteWord, Locked, invite_key};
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
            Seat { invite: locked(&cast, &halves), halves, expires: 60 * DAY }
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

    fn enrol(&self, from: &str) -> Result<Claim, Refusal> {
        self.ask(from, |counter, visit| counter.enrol(visit, "")).map(word)
    }

    fn reissue(&self, old: &Claim) -> Result<Claim, Refusal> {
        self.ask("192.0.2.99", |counter, visit| counter.reissue(visit, old)).map(word)
    }

    fn claim(&self, word: &Claim, machine: u8, is_done: bool) -> Result<Half, Refusal> {
        let invite = (self.address(&word.invite), word.proof());
        self.ask("", |counter, visit| {
            counter.claim(invite, Hash([machine; 32]), is_done, visit.now)
        })
    }

    fn address(&self, invite: &Locked) -> Address {
        invite.invitation().address(&self.cast.network)
    }
}

fn locked(cast: &Cast, halves: &[Half; 2]) -> Locked {
    let key = invite_key(halves);
    Locked::new(Invite::issue(&cast.network, cast.steward(), cast.ticket(), key, None))
}

/// As 0.4.0 and 0.5.0 have drawn them: the halves make the node's key.
fn of_earlier_stock(cast: &Cast, halves: &[Half; 2]) -> Locked {
    let node = Some(SecretKey::from(Hash::of("node key", halves).0).public());
    let own = key("invite", 1);
    let invite = Invite::issue_for(&cast.network, cast.steward(), cast.ticket(), own, None, node);
    codec::decode(&codec::encode(&invite)).unwrap()
}

fn word(outcome: Outcome) -> Claim {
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
    let (whole, _) = word.invite.unlock(&[word.half, half]).unwrap();
    assert_eq!(whole.invitation(), word.invite.invitation());
    assert!(word.invite.unlock(&[half, word.half]).is_none());
    assert!(!codec::encode(&word).windows(32).any(|it| it == codec::encode(&whole.key)));
    assert_eq!(desk.claim(&word, 2, true), Err(Refusal::Used));
    assert_eq!(desk.claim(&word, 1, true), Ok(half));
    assert_eq!(desk.claim(&word, 1, false), Err(Refusal::Used));

    word.invite = desk.enrol("192.0.2.1").unwrap().invite;
    assert_eq!(desk.claim(&word, 1, false), Err(Refusal::Unclaimable));
}

#[test]
fn a_dead_nodes_invite_is_replaced_once_and_its_replacement_only_after_a_month() {
    let mut desk = Desk::new(false);
    let first = desk.enrol("192.0.2.1").unwrap();
    assert_eq!(desk.reissue(&first).err(), Some(Refusal::Unused));
    desk.standing = Standing::Unknown;
    assert_eq!(desk.reissue(&first).err(), Some(Refusal::Unchecked), "the network must be asked");
    desk.standing = Standing::Revoked;
    assert_eq!(desk.reissue(&first).err(), Some(Refusal::Revoked), "it works no more");
    desk.claim(&first, 1, true).unwrap();
    for (standing, refusal) in [
        (Standing::Member(PublicKey([1; 32])), Refusal::Running),
        (Standing::Revoked, Refusal::Revoked),
        (Standing::Unknown, Refusal::Unchecked),
    ] {
        desk.standing = standing;
        assert_eq!(desk.reissue(&first).err(), Some(refusal));
    }
    (desk.needs_approval, desk.standing) = (true, Standing::Absent);
    let mut altered = first.clone();
    let terms = Invitation { zone: Zone::labelled("north").ok(), ..first.invite.invitation() };
    altered.invite = codec::decode(&codec::encode(&(&first.invite.ticket, terms))).unwrap();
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
    let (claim, proof) = (desk.address(&word.invite), word.proof());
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
        !matches!(answer, Err(Refusal::Unknown | Refusal::Unclaimable))
    });
}

#[test]
fn a_volunteer_whose_address_another_node_has_taken_gets_one_replacement() {
    let mut desk = Desk::new(false);
    let word = desk.enrol("192.0.2.1").unwrap();
    desk.claim(&word, 1, true).unwrap();
    desk.standing = Standing::Member(PublicKey([2; 32]));
    desk.reissue(&word).unwrap();
    assert_eq!(desk.reissue(&word).err(), Some(Refusal::Reissued));
}

#[test]
fn an_earlier_stock_gives_the_key_that_its_invite_names_and_replaces_no_running_node() {
    let (mut desk, halves) = (Desk::new(false), [Hash([1; 32]), Hash([2; 32])]);
    let invite = of_earlier_stock(&desk.cast, &halves);
    desk.dir = TempDir::new().unwrap();
    stock::add(desk.dir.path(), &[Seat { invite, halves, expires: DAY }]).unwrap();
    let word = desk.enrol("192.0.2.1").unwrap();
    let half = desk.claim(&word, 1, true).unwrap();
    let (whole, node) = word.invite.unlock(&[word.half, half]).unwrap();
    assert!(whole.invitation().verify(&desk.cast.network));
    desk.standing = Standing::Member(node.unwrap().public());
    assert_eq!(desk.reissue(&word).err(), Some(Refusal::Running));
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

mod formats {
    use super::*;

    #[test]
    fn a_desks_stock_and_invites_keep_their_bytes() {
        let (cast, halves) = (Cast::new(Params::default()), [Hash([1; 32]), Hash([2; 32])]);
        let lines = [of_earlier_stock(&cast, &halves), locked(&cast, &halves)].map(|invite| {
            let (dir, seat) =
                (TempDir::new().unwrap(), Seat { invite, halves, expires: 1_800_000_000 });
            stock::add(dir.path(), std::slice::from_ref(&seat)).unwrap();
            let file = stock::list(&dir.path().join(stock::FOLDER)).unwrap().remove(0);
            let desk = "https://archive.example/join".into();
            let word = Claim { invite: seat.invite, desk, half: halves[0] }.to_string();
            let Ok(InviteWord::OfDesk(claim)) = word.parse() else { panic!("it is not a desk's") };
            assert_eq!(claim.to_string(), word);
            let stock = crate::words::read(&file).unwrap();
            [("stock", stock), ("invite", word), ("proof", claim.proof().to_string())]
        });
        let lines = lines.into_iter().flatten().map(|(remark, line)| (remark.into(), line));
        sectionstore_fixtures::assert_lines("desk-words", lines);
    }
}
