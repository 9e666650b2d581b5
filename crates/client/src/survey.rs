//! Asking holders in bulk which small chunks they lack.
//!
//! `put` offers a chunk's address before its bytes, so that nothing is sent twice. For a small chunk the five
//! offers cost nearly as much as the five transfers. So writes that begin together share one question to each
//! holder, and a chunk that all five lack is sent with no offer. No answer stands in for a receipt.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use sectionstore_protocol::Address;
use sectionstore_protocol::network::HOLDERS;
use sectionstore_protocol::wire::{Call, Response, custody};

use crate::sync::lock;
use crate::{Client, Error};

/// Beside a larger chunk, an offer costs little.
const SMALL_BYTES: usize = 64 * 1024;
/// With fewer writes under way, none waits for others.
const MANY_WRITES: usize = 32;
/// How long a write waits for others to share its questions.
const GATHER: Duration = Duration::from_millis(20);
/// A holder that takes longer is offered its chunks one by one.
const TIMEOUT: Duration = Duration::from_millis(250);
/// For a few bytes, perhaps over a new connection.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(5);

/// How many of each chunk's holders have said that they lack it.
type Lacking = HashMap<Address, usize>;

/// The questions of one publisher.
#[derive(Default)]
pub(crate) struct Survey {
    /// Each write that is under way has a clone.
    writes: Arc<()>,
    latest: Mutex<Option<Batch>>,
}

struct Batch {
    /// Empty once the questions have gone out.
    chunks: Arc<Mutex<Vec<Address>>>,
    answer: Shared<BoxFuture<'static, Arc<Lacking>>>,
}

impl Survey {
    /// Counts a write as under way, until the result is dropped.
    pub fn begin_write(&self) -> impl Send + use<> {
        self.writes.clone()
    }

    /// Whether it pays to ask in bulk, and all holders of the chunk then say that they lack it.
    pub async fn is_new(&self, client: &Client, chunk: Address, bytes: usize) -> bool {
        bytes <= SMALL_BYTES
            && Arc::strong_count(&self.writes) > MANY_WRITES
            && self.join(client, chunk).await.get(&chunk) == Some(&HOLDERS)
    }

    fn join(&self, client: &Client, chunk: Address) -> Shared<BoxFuture<'static, Arc<Lacking>>> {
        let mut latest = lock(&self.latest);
        if let Some(Batch { chunks, answer }) = &*latest {
            let mut chunks = lock(chunks);
            if (1..custody::PAGE).contains(&chunks.len()) {
                chunks.push(chunk);
                return answer.clone();
            }
        }
        let chunks = Arc::new(Mutex::new(vec![chunk]));
        let (client, gathered) = (client.clone(), chunks.clone());
        let answer = async move {
            tokio::time::sleep(GATHER).await;
            let chunks = std::mem::take(&mut *lock(&gathered));
            Arc::new(ask(&client, chunks).await)
        };
        latest.insert(Batch { chunks, answer: answer.boxed().shared() }).answer.clone()
    }
}

impl Client {
    /// Whether every member of its section says that it lacks `chunk`. One that is silent may have it.
    pub async fn is_on_no_member(&self, chunk: Address) -> Result<bool, Error> {
        let section = self.locate(chunk).await?;
        let request = custody::Request::Has { chunks: vec![chunk] }.into();
        let call = Call { known: section.tip(), request };
        let ask =
            section.members.values().map(|it| self.call(it.key, call.clone(), MEMBER_TIMEOUT));
        Ok(join_all(ask).await.into_iter().all(|reply| {
            matches!(reply.map(|it| it.response), Ok(Response::Custody(custody::Response::Held(held))) if held == [false])
        }))
    }
}

async fn ask(client: &Client, mut chunks: Vec<Address>) -> Lacking {
    chunks.sort_unstable();
    chunks.dedup();
    let (count, mut lacking) = (chunks.len(), Lacking::new());
    let questions = client.look(move |driver| {
        let mut questions = BTreeMap::new();
        for chunk in chunks {
            let Some(section) = driver.machine.map().section(&chunk) else { continue };
            for (_, holder) in section.holders(&chunk) {
                questions.entry(holder).or_insert((section.tip(), Vec::new())).1.push(chunk);
            }
        }
        questions
    });
    // In a large network few chunks share a holder.
    let Some(questions) = questions.await.ok().filter(|it| 2 * it.len() <= HOLDERS * count) else {
        return lacking;
    };
    let answers = questions.into_iter().map(|(holder, (known, chunks))| async move {
        let request = custody::Request::Has { chunks: chunks.clone() }.into();
        (chunks, client.call(holder, Call { known, request }, TIMEOUT).await)
    });
    for (chunks, reply) in join_all(answers).await {
        if let Ok(Response::Custody(custody::Response::Held(held))) = reply.map(|it| it.response) {
            for (chunk, is_held) in chunks.into_iter().zip(held) {
                *lacking.entry(chunk).or_default() += usize::from(!is_held);
            }
        }
    }
    lacking
}
