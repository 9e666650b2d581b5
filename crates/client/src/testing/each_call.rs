//! Fails each call of an operation in turn, to show that no failure becomes an answer.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use sectionstore_protocol::Address;
use sectionstore_protocol::client::WriteError;
use sectionstore_protocol::io::CallError;
use sectionstore_protocol::lookup::LookupError;

use super::{Memory, State};
use crate::Error;

/// A way in which the network fails a read, a write or a question for the takedowns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Failure {
    KeepersAway,
    Silence,
    Busy,
    Allowance,
    ShutOut,
    NoQuorum,
}

impl Failure {
    const ALL: [Self; 6] = [
        Self::KeepersAway,
        Self::Silence,
        Self::Busy,
        Self::Allowance,
        Self::ShutOut,
        Self::NoQuorum,
    ];

    pub(super) fn of_read(self, chunk: Address) -> Error {
        match self {
            Self::KeepersAway => Error::Unavailable(chunk),
            Self::Silence => Error::Lookup(LookupError::NoAnswer),
            Self::Busy => Error::Call(CallError::TimedOut),
            Self::Allowance => Error::Allowance { wait: Duration::from_secs(20 * 86_400) },
            Self::ShutOut => Error::Lookup(LookupError::ShutOut),
            Self::NoQuorum => Error::UnknownTakedowns,
        }
    }

    pub(super) fn of_write(self) -> Error {
        Error::NotSaved(match self {
            Self::KeepersAway => WriteError::TooFewInOutage,
            Self::Silence => WriteError::Lookup(LookupError::NoAnswer),
            Self::Busy => WriteError::Full,
            Self::Allowance => WriteError::TooFewReceipts(0),
            Self::ShutOut => WriteError::Lookup(LookupError::ShutOut),
            Self::NoQuorum => WriteError::NoQuorum,
        })
    }
}

/// What befalls one of a [`Memory`]'s calls.
pub enum Mishap {
    /// That call fails.
    Once(Failure),
    /// That call fails, and all later ones.
    ForGood(Failure),
    /// The network changes just before that call, as by a new notice.
    Change(Box<dyn FnOnce(&mut State) + Send>),
}

impl State {
    /// Counts a call, and says how it fails, if it does.
    pub(super) fn begin_call(&mut self) -> Option<Failure> {
        let call = self.calls;
        self.calls += 1;
        match self.mishap.take_if(|(at, _)| *at <= call)? {
            (_, Mishap::Once(failure)) => Some(failure),
            (at, Mishap::ForGood(failure)) => {
                self.mishap = Some((at, Mishap::ForGood(failure)));
                Some(failure)
            }
            (_, Mishap::Change(change)) => {
                change(self);
                None
            }
        }
    }
}

/// Runs `operate` once for each of its calls and each [`Failure`], failing once and failing for good, each time in a new
/// world from `build`. Each run must give the faultless result, or an error after which a faultless run gives it.
/// `check` asserts that the world has come to no harm, and is called after every run.
///
/// Run it on a paused clock, if the operation waits.
pub async fn fail_each_call<World, T: PartialEq + Debug, E: Debug>(
    build: impl AsyncFn() -> (Arc<Memory>, World),
    operate: impl AsyncFn(&World) -> Result<T, E>,
    check: impl AsyncFn(&World),
) {
    let (memory, world) = build().await;
    memory.state().calls = 0;
    let faultless = operate(&world).await.expect("the operation succeeds without faults");
    let calls = memory.state().calls;
    assert!(calls > 0, "the operation makes no call");
    check(&world).await;
    for at in 0..calls {
        for failure in Failure::ALL {
            let ways = [("once", Mishap::Once(failure)), ("for good", Mishap::ForGood(failure))];
            for (how, mishap) in ways {
                let case = format!("call {at} of {calls} has failed {how} with {failure:?}");
                let (memory, world) = build().await;
                memory.state().calls = 0;
                memory.state().mishap = Some((at, mishap));
                let result = operate(&world).await;
                memory.state().mishap = None;
                check(&world).await;
                let result = match result {
                    Ok(result) => result,
                    Err(_) => operate(&world)
                        .await
                        .unwrap_or_else(|error| panic!("the harm lasts after {case}: {error:?}")),
                };
                assert_eq!(result, faultless, "a failure has become an answer: {case}");
                check(&world).await;
            }
        }
    }
}
