//! Quick looks for someone who is waiting. Unlike an audit, they take a node's word for its copies,
//! and give None for one that does not answer in a few seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use sectionstore_protocol::history::{Entry, Section};
use sectionstore_protocol::wire::custody::{Request, Response, Stats};
use sectionstore_protocol::{Address, Prefix, PublicKey, wire};
use tokio::time::timeout;

use super::{LackingAbroad, Nodes, fetch};
use crate::Client;

/// A handshake and a call on a home link, each with a lost packet or two.
const PATIENCE: Duration = Duration::from_secs(4);

/// What a member has and lacks.
pub async fn stock(client: &Client, section: &Section, member: PublicKey) -> Option<Stats> {
    let Response::Stock(stats) = ask(client, section, member, Request::Stock).await? else {
        return None;
    };
    Some(stats)
}

/// Whether a member has `chunk`.
pub async fn has(
    client: &Client,
    section: &Section,
    member: PublicKey,
    chunk: Address,
) -> Option<bool> {
    let request = Request::Has { chunks: vec![chunk] };
    let Response::Held(held) = ask(client, section, member, request).await? else { return None };
    held.first().copied()
}

/// The chunks under `prefix` that lack their copies abroad, by the first page of each member's list. A chunk
/// that only one member lists may be made up, and is left out. None if no member answers, or it is not known who is abroad.
pub async fn lacking_abroad(
    client: &Client,
    section: &Section,
    prefix: Prefix,
) -> Option<LackingAbroad> {
    let abroad = client.abroad(section).await?;
    let list = Request::List { prefix, after: None };
    let lists = section.members.values().map(|it| ask(client, section, it.key, list.clone()));
    let lists = join_all(Vec::from_iter(lists)).await;
    lists.iter().flatten().next()?;
    let mut copies = BTreeMap::<Address, (usize, usize)>::new();
    for (member, list) in section.members.keys().zip(lists) {
        let Some(Response::List { chunks, .. }) = list else { continue };
        for chunk in BTreeSet::from_iter(chunks.into_iter().map(|(chunk, _)| chunk)) {
            let (all, outside) = copies.entry(chunk).or_default();
            (*all, *outside) = (*all + 1, *outside + usize::from(abroad.has(member)));
        }
    }
    Some(LackingAbroad::among(copies.values().filter(|it| it.0 > 1).map(|it| it.1)))
}

/// The latest entries of a section, newest first. They are verified.
pub async fn history(client: &Client, section: &Section) -> Option<Vec<Entry>> {
    if section.generation == 0 {
        return Some(Vec::new());
    }
    timeout(PATIENCE, fetch::latest(client, client.network(), section)).await.ok()?
}

async fn ask(
    client: &Client,
    section: &Section,
    member: PublicKey,
    request: Request,
) -> Option<Response> {
    let answer = timeout(PATIENCE, client.ask(section, member, request.into())).await.ok()??;
    let wire::Response::Custody(response) = answer else { return None };
    Some(response)
}
