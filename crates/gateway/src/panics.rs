//! What a panic costs.
//!
//! A broken invariant of our own aborts the program, as does any panic in the background but [one](is_of_the_date): half a gateway could give
//! wrong answers. But libraries parse what strangers send, and some panic on it. Inside [`contain`], a panic in a
//! library's code ends only that piece of work, and is logged and counted.
//!
//! A panic's place tells whose it is. If one unwinds through a lock of ours, that lock's next user aborts.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;

use tracing::error;

static CONTAINED: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// Whether this thread is inside [`contain`].
    static IS_INSIDE: Cell<bool> = const { Cell::new(false) };
}

/// Makes every panic abort the process, but for a library's while a gateway parses a request or a record.
/// A program calls this first, and is built with `panic = "unwind"`.
pub fn abort_on_panics() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if IS_INSIDE.get() && !is_ours(panic) {
            let (place, cause) =
                (panic.location().map(ToString::to_string), panic.payload_as_str());
            error!(
                place,
                cause, "a library has panicked, which costs one request: please report this"
            );
        } else if is_of_the_date(panic) {
            error!("a handshake with a relay has failed, as this machine's date is before 1970");
        } else {
            report(panic);
            std::process::abort();
        }
    }));
}

fn is_ours(panic: &PanicHookInfo) -> bool {
    let crates = Path::new(file!()).ancestors().nth(3).unwrap_or(Path::new(""));
    panic.location().is_none_or(|place| Path::new(place.file()).starts_with(crates))
}

/// Whether rustls has read a date before 1970. Only handshakes with relays use its clock, and iroh lets us name no other.
/// iroh gives each relay a task of its own, and starts that again.
fn is_of_the_date(panic: &PanicHookInfo) -> bool {
    panic.location().is_some_and(|place| place.file().contains("rustls-pki-types"))
        && panic.payload_as_str().is_some_and(|cause| cause.contains("SystemTimeError"))
}

/// None if a library has panicked.
pub(crate) fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_inside = IS_INSIDE.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    IS_INSIDE.set(was_inside);
    result.inspect_err(|_| _ = CONTAINED.fetch_add(1, Relaxed)).ok()
}

/// The same for each step of `work`. The tasks that it spawns are outside.
pub(crate) async fn contain_async<T>(work: impl Future<Output = T>) -> Option<T> {
    let mut work = pin!(work);
    poll_fn(|cx| contain(|| work.as_mut().poll(cx)).map_or(Poll::Ready(None), |it| it.map(Some)))
        .await
}

/// How many there have been in this process.
pub(crate) fn contained() -> u64 {
    CONTAINED.load(Relaxed)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::process::Command;

    use super::*;

    pub fn panic_in_a_library() {
        drop(axum::body::Bytes::new().slice(..1));
    }

    /// The hook is the whole process's, so each case runs this test again in a process of its own.
    #[test]
    fn only_a_librarys_panic_in_contained_work_leaves_the_process_alive() {
        const CASE: &str = "SECTIONSTORE_TEST_PANIC";
        if let Ok(case) = std::env::var(CASE) {
            abort_on_panics();
            assert_eq!((contain(panic_in_a_library), contained()), (None, 1));
            println!("it has survived one");
            match &*case {
                "ours" => drop(contain(|| assert!(case.is_empty(), "a broken invariant"))),
                "our index" => drop(contain(|| case.as_bytes()[case.len()])),
                "in a thread" => drop(contain(|| std::thread::spawn(panic_in_a_library).join())),
                "outside" => drop(panic::catch_unwind(panic_in_a_library)),
                _ => {}
            }
            return;
        }
        let test = std::thread::current().name().unwrap().to_owned();
        for case in ["no more", "ours", "our index", "in a thread", "outside"] {
            let mut again = Command::new(std::env::current_exe().unwrap());
            let run = again.args([&test, "--exact", "--nocapture"]).env(CASE, case);
            let run = run.current_dir(std::env::temp_dir()).output().unwrap();
            assert!(
                String::from_utf8_lossy(&run.stdout).contains("it has survived one"),
                "{run:?}"
            );
            assert_eq!(run.status.success(), case == "no more", "{case}: {run:?}");
        }
    }
}
