//! Keeping S3's times from moving, by noting the [changes](HiddenChanges) that the withdrawals hide.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use sectionstore_client::cover::Place;
use sectionstore_client::{Client, Error, Link, Root};
use sectionstore_gateway::HiddenChanges;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::{StewardNotice, Takedown, Takedowns};
use sectionstore_protocol::{Address, Name, codec};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::search::Search;
use super::withdrawals::Withdrawals;
use crate::console::{count, note, program};
use crate::steward::adopt;
use crate::steward::folder::Steward;

/// For comparing the versions, as a new withdrawal may be urgent.
const WITHIN: Duration = Duration::from_secs(15);
/// For signing again what the network withdraws already.
const AGAIN_WITHIN: Duration = Duration::from_secs(600);
/// A takedown must not wait for a section that takes no writes.
const SAVE_WITHIN: Duration = Duration::from_secs(10);
const NAMES_AT_ONCE: usize = 16;
const TOO_LONG: &str = "it takes too long";

/// Saves the note for the time when the chunks in `after` are withdrawn, and gives the field of the notice that names it.
/// It warns of what it cannot note, and that keeps the note which it had. The `withdrawals` remember that.
pub async fn note_hidden(
    client: &Client,
    (steward, withdrawals): (&Steward, &mut Withdrawals),
    (takedowns, after): (&Takedowns, &BTreeSet<Address>),
    new: &[usize],
    is_again: bool,
) -> Vec<u8> {
    let StewardNotice { hidden_changes: field, revision, .. } = steward.notices.steward();
    // Files alone hide nothing that a comparison of versions reads.
    let is_file = |at: &usize| matches!(withdrawals.all[*at].place, Some((.., Link::File(_))));
    if !new.is_empty() && new.iter().all(is_file) {
        return field.clone();
    }
    let is_urgent = !is_again || after.iter().any(|chunk| takedowns.of(chunk).is_none());
    let deadline = Instant::now() + if is_urgent { WITHIN } else { AGAIN_WITHIN };
    let is_withdrawn = codec::decode(field)
        .is_ok_and(|note: Link| note.top().iter().any(|chunk| after.contains(chunk)));
    let has_purged = takedowns.all(Takedown::Purged).next().is_some();

    let unless = |is_gone, chunk| if is_gone { Err(Error::TakenDown(chunk)) } else { Ok(()) };
    let (takedowns, lost, after) = (takedowns.clone(), withdrawals.lost(), after.clone());
    let is_gone = move |chunk| unless(takedowns.is_purged(&chunk) || lost.contains(&chunk), chunk);
    let own = &client.reader().with_filter(is_gone);
    let afterwards = &own.clone().with_filter(move |it| unless(after.contains(&it), it));

    let mut unnoted = Unnoted::Names(Vec::new());
    let renew = async {
        let earlier = match timeout_at(deadline, HiddenChanges::read(own, field)).await {
            Ok(Err(Error::TakenDown(_))) => None,
            Ok(Err(Error::Unavailable(chunk))) if has_purged => bail!(
                "no node gives the last note, which alone knows what is purged: if that lasts, give it up with \
                 `steward withdraw --chunks {chunk}`"
            ),
            Ok(Err(Error::Unavailable(_))) => None,
            read => Some(read.ok().context(TOO_LONG)??),
        };
        let sections = timeout_at(deadline, client.sections()).await.ok().context(TOO_LONG)??;
        let known = &earlier.clone().unwrap_or_default();
        let one = async |(name, head): (&Name, &Head)| {
            let note = async {
                match afterwards.version(head.record).await {
                    Err(Error::TakenDown(_)) => Ok(HiddenChanges::default()),
                    newest => known.note((own, afterwards), &newest?).await,
                }
            };
            let noted = timeout_at(deadline, note).await.ok().context(TOO_LONG);
            noted.and_then(|it| Ok(it?)).map_err(|cause| (name.clone(), cause))
        };
        let names = sections.iter().flat_map(|section| section.collections());
        let (mut all, mut hidden, mut failed) = (
            stream::iter(names).map(one).buffer_unordered(NAMES_AT_ONCE),
            known.clone(),
            Vec::new(),
        );
        while let Some(noted) = all.next().await {
            match noted {
                Ok(noted) => hidden.update(noted),
                Err(failure) => failed.push(failure),
            }
        }
        if let [(name, cause), others @ ..] = &failed[..] {
            let more = (!others.is_empty()).then(|| count(others.len(), "other name"));
            warn(
                &format!(" in {name}{}", more.map_or(String::new(), |it| format!(" and {it}"))),
                cause,
            );
        }
        unnoted = Unnoted::Names(failed.into_iter().map(|it| it.0).collect());
        match hidden.to_file(*revision) {
            None => Ok(Vec::new()),
            Some(_) if Some(hidden) == earlier && !is_withdrawn => Ok(field.clone()),
            Some(file) => save(client, steward, &file).await,
        }
    };
    let renewed = renew.await.inspect_err(|cause| warn("", cause));
    withdrawals.unnoted = if renewed.is_ok() { unnoted } else { Unnoted::All };
    renewed.unwrap_or_else(|_| field.clone())
}

/// The names whose hidden changes the last withdrawal could not note.
#[derive(Serialize, Deserialize)]
pub enum Unnoted {
    Names(Vec<Name>),
    All,
}

impl Default for Unnoted {
    fn default() -> Self {
        Self::Names(Vec::new())
    }
}

impl Unnoted {
    /// Fails if a purge of these `places` would delete versions of such a name, which the `search` does not give up.
    /// Nobody could compare those afterwards.
    pub fn ensure_none(&self, places: &[Place], search: &Search) -> Result<()> {
        for place in places {
            let (Place::Versions(name, ..) | Place::Unchanged(name, .., Link::Folder(_))) = place
            else {
                continue;
            };
            let is_noted = matches!(self, Self::Names(names) if !names.contains(name));
            ensure!(
                is_noted || search.gives_up(&Root::Name(name.clone(), None)),
                "nothing is purged, as what the hidden versions of {name} have changed is not noted, and S3's times \
                 would stay wrong: run `steward withdraw --again` first. If that warns again, add --give-up {name}"
            );
        }
        Ok(())
    }
}

async fn save(client: &Client, steward: &Steward, file: &[u8]) -> Result<Vec<u8>> {
    let publisher = client.record_publisher(adopt::recorded_grant(steward)?)?.draft();
    // A second more for each 100 KB.
    let within = SAVE_WITHIN + Duration::from_millis(file.len() as u64 / 100);
    let link = timeout_at(Instant::now() + within, publisher.put_stream(file)).await;
    Ok(codec::encode(&link.ok().context(TOO_LONG)??))
}

fn warn(place: &str, cause: &anyhow::Error) {
    note(format_args!(
        "warning: what the hidden versions have changed{place} is not noted ({cause:#}). So S3 may give untouched files \
         a later time, and `aws s3 sync` may skip their corrections, until you run: {} steward withdraw --again",
        program()
    ));
}
