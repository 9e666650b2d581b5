use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::time::SystemTime;

use sectionstore_node::Status;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::release::Published;
use tempfile::TempDir;

use super::*;

const NEWER: ReleaseNumber = ReleaseNumber([99, 0, 0]);

fn release(number: ReleaseNumber) -> Published {
    Published { number, programs: vec![1], spread_seconds: 1_000_000, is_halted: false }
}

fn folder() -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("format"), "sectionstore 4").unwrap();
    Shelf::of(dir.path()).prepare([NEWER; 2]).unwrap();
    dir
}

fn chosen(dir: &TempDir, number: ReleaseNumber) -> Program {
    let (shelf, before) = (Shelf::of(dir.path()), newest(dir));
    let program = shelf.program(number);
    program.due(&release(number)).unwrap();
    // What a power cut has left of an earlier download.
    std::mem::forget(program.draft().unwrap());
    let mut draft = program.draft().unwrap();
    draft.write_all(b"a program").unwrap();
    assert_eq!(newest(dir), before);
    program.finish(draft).unwrap();
    assert_eq!(newest(dir), before);
    program.choose().unwrap();
    program
}

fn newest(dir: &TempDir) -> Option<ReleaseNumber> {
    Shelf::of(dir.path()).newest(None).map(|it| it.number)
}

async fn end_of(script: &str, program: &Program, trial: Duration) -> End {
    let mut child = Command::new("sh").args(["-c", script]).spawn().unwrap();
    watch(&mut child, Some(program), trial).await.unwrap()
}

#[test]
fn only_a_newer_whole_program_that_no_other_user_could_have_changed_is_run() {
    let (dir, newest_of_all) = (folder(), ReleaseNumber([100, 0, 0]));
    chosen(&dir, ReleaseNumber::OWN);
    assert_eq!(newest(&dir), None);
    let programs = [NEWER, newest_of_all].map(|number| chosen(&dir, number));
    assert_eq!(newest(&dir), Some(newest_of_all));
    fs::write(programs[1].path(), "a prXgram").unwrap();
    assert_eq!(newest(&dir), Some(NEWER));
    let shelf = Shelf::of(dir.path());
    fs::set_permissions(shelf.path(), PermissionsExt::from_mode(0o777)).unwrap();
    assert_eq!(newest(&dir), None);
    assert!(shelf.prepare([NEWER; 2]).unwrap_err().to_string().contains("another user"));
}

#[test]
fn a_turn_is_drawn_once_and_a_failure_is_tried_again_after_a_day() {
    let dir = folder();
    let program = chosen(&dir, NEWER);
    assert_eq!(program.due(&release(NEWER)).unwrap(), program.due(&release(NEWER)).unwrap());
    program.fail("it hangs").unwrap();
    let (due, why) = program.due(&release(NEWER)).unwrap();
    let hours = due.duration_since(SystemTime::now()).unwrap().as_secs().div_ceil(3600);
    assert_eq!((newest(&dir), hours, why.as_deref()), (None, 24, Some("it hangs")));
    program.due(&Published { programs: vec![2], ..release(NEWER) }).unwrap();
    assert!(!program.is_sound());
}

#[tokio::test]
async fn a_program_that_hangs_or_crashes_is_given_up_only_on_trial_and_while_there_is_a_way_back() {
    let dir = folder();
    let program = chosen(&dir, NEWER);
    let hung = End::FailedTrial("it has not got to work in time".into());
    assert_eq!(end_of("exec sleep 600", &program, Duration::ZERO).await, hung);
    program.note_start().unwrap();
    let crashed = End::FailedTrial("it has failed (exit status: 3)".into());
    assert_eq!(end_of("exit 3", &program, TRIAL).await, crashed);
    assert_eq!(end_of("exit 0", &program, TRIAL).await, End::Exited(Some(0)));
    assert_eq!(end_of("exit 3", &program, Duration::ZERO).await, End::Exited(Some(3)));
    assert_eq!(end_of("exit 3", &program, TRIAL).await, End::Exited(Some(3)));
    program.choose().and_then(|()| program.note_start()).unwrap();
    fs::write(dir.path().join("format"), "sectionstore 5").unwrap();
    assert_eq!(end_of("exit 3", &program, TRIAL).await, End::Exited(Some(3)));
}

#[tokio::test]
async fn a_night_with_the_machine_off_is_no_part_of_a_trial() {
    let dir = folder();
    let program = chosen(&dir, NEWER);
    let started = fs::File::create(program.path().with_file_name("started")).unwrap();
    started.set_modified(SystemTime::now() - Duration::from_secs(8 * 3600)).unwrap();
    assert!(matches!(end_of("exit 3", &program, TRIAL).await, End::FailedTrial(_)));
    let paused = Status { rest: Some(sectionstore_node::Rest::Paused), ..Status::default() };
    fs::write(dir.path().join("status.json"), serde_json::to_vec(&paused).unwrap()).unwrap();
    let end = end_of("sleep 3; exit 3", &program, Duration::from_secs(2)).await;
    assert!(matches!(end, End::FailedTrial(_)), "nor is a pause");
}

/// A service that ends with success is not started again, and one that asks for a relaunch would go round for ever.
#[tokio::test]
async fn a_program_that_ends_before_it_has_worked_is_given_up_whatever_its_code() {
    let dir = folder();
    let program = chosen(&dir, NEWER);
    for code in [0, RELAUNCH] {
        let failed = End::FailedTrial(format!("it has failed (exit status: {code})"));
        assert_eq!(end_of(&format!("exit {code}"), &program, TRIAL).await, failed);
    }
    // To start the older program after this would make the node join again.
    let left = Status { standing: Standing::Left, leaving: true, ..Status::default() };
    let left = serde_json::to_string(&left).unwrap().replace(r#""pid":0"#, r#""pid":'$$'"#);
    let leave = format!("echo '{left}' >{}/status.json", dir.path().display());
    assert_eq!(end_of(&leave, &program, TRIAL).await, End::Exited(Some(0)));
    assert_ne!(end_of("exit 0", &program, TRIAL).await, End::Exited(Some(0)));
}

#[tokio::test]
async fn a_program_that_stops_reporting_on_trial_is_given_up() {
    let dir = folder();
    let program = chosen(&dir, NEWER);
    fs::write(dir.path().join("status.json"), "{}").unwrap();
    // However slow this machine is, the trial does not run out first.
    let started = program.path().with_file_name("started");
    let script = format!("while :; do touch {}; sleep 0.1; done", started.display());
    let end = end_of(&script, &program, Duration::from_secs(10)).await;
    assert_eq!(end, End::FailedTrial("it has frozen".into()));
}

#[tokio::test]
async fn a_program_is_not_blamed_for_its_death_if_its_disk_is_gone() {
    let dir = folder();
    let program = chosen(&dir, NEWER);
    let end = async || {
        let mut child = Command::new("sh").args(["-c", "kill -KILL $$"]).spawn().unwrap();
        watch_with_disk(&mut child, Some(&program), dir.path()).await.unwrap()
    };
    assert!(matches!(end().await, End::FailedTrial(_)), "a lost journal is no lost disk");
    fs::write(dir.path().join("journal.redb"), "").unwrap();
    assert!(matches!(end().await, End::FailedTrial(_)));
    fs::remove_dir_all(dir.path()).unwrap();
    assert_eq!(end().await, End::LostDisk);
}

#[test]
fn a_start_takes_back_the_choice_only_of_a_program_that_has_never_worked() {
    let dir = folder();
    let program = chosen(&dir, NEWER);
    Shelf::of(dir.path()).reconsider().unwrap();
    assert_eq!(newest(&dir), None);
    program.choose().and_then(|()| program.note_start()).unwrap();
    Shelf::of(dir.path()).reconsider().unwrap();
    assert_eq!(newest(&dir), Some(NEWER));
}

#[test]
fn the_shelf_is_cleared_only_of_the_nodes_own_files() {
    let dir = folder();
    let (program, owners) = (chosen(&dir, NEWER), dir.path().join("programs/1.2.3"));
    fs::create_dir(&owners).unwrap();
    fs::write(owners.join("draft"), "a letter").unwrap();
    Shelf::of(dir.path()).prepare([ReleaseNumber::OWN; 2]).unwrap();
    assert!(owners.join("draft").exists() && !program.path().parent().unwrap().exists());
}

#[test]
fn news_of_a_third_release_leaves_the_way_back_until_the_trial_is_passed() {
    let (dir, [on_trial, third]) = (folder(), [100, 101].map(|it| ReleaseNumber([it, 0, 0])));
    let (shelf, proven) = (Shelf::of(dir.path()), chosen(&dir, NEWER));
    proven.note_passed().unwrap();
    let tried = chosen(&dir, on_trial);
    shelf.prepare([on_trial, third]).unwrap();
    assert_eq!(shelf.newest(Some(on_trial)).map(|it| it.number), Some(NEWER));
    tried.note_passed().unwrap();
    shelf.prepare([on_trial, third]).unwrap();
    assert!(!proven.path().exists());
}
