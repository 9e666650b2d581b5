//! Stand-ins for the members of made-up sections. Each has a real transport with its own key and port,
//! and answers readers as a node does. They do not talk to each other, and none fails.

use std::collections::{BTreeMap, HashMap};
use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use sectionstore_client::audit::Nodes;
use sectionstore_net::{Config, Incoming, Transport};
use sectionstore_protocol::chunk::{self, Slice};
use sectionstore_protocol::contact::NodeInfo;
use sectionstore_protocol::history::{Entry, Section};
use sectionstore_protocol::io::NetOp;
use sectionstore_protocol::lookup::{Directions, ProofChain};
use sectionstore_protocol::wire::{
    Confirmation, MAX_CONTROL_BYTES, Refusal, Reply, Request, Response,
};
use sectionstore_protocol::{
    Address, Contact, Hash, Network, Notices, Prefix, PublicKey, Reach, SecretKey, codec,
};

/// So many elders of each section run. Each takes three files, and a process may get only 20,000.
const ANSWERING: usize = 11;
/// As in a node's routing table.
const ROUTES_PER_BUCKET: usize = 3;

/// What the members of one section know.
pub struct Knowledge {
    pub section: Section,
    pub proof_chain: ProofChain,
    /// Those of the last days.
    pub entries: HashMap<Hash, Entry>,
    pub keys: BTreeMap<Address, SecretKey>,
}

impl Knowledge {
    fn page(&self, last: Hash, max_bytes: u32) -> Response {
        let mut left = (max_bytes as usize).min(MAX_CONTROL_BYTES / 4) as isize;
        let parent = |entry: &&Entry| self.entries.get(&entry.header().parent);
        let page = std::iter::successors(self.entries.get(&last), parent).take_while(|entry| {
            let after = left - codec::encoded_len(entry) as isize;
            std::mem::replace(&mut left, after) >= 0
        });
        Response::Entries(page.cloned().collect())
    }
}

/// All of them.
pub struct StandIns {
    network: Network,
    pub sections: BTreeMap<Prefix, Knowledge>,
    /// Those of all members.
    contacts: HashMap<PublicKey, Contact>,
    /// The members that answer.
    pub live: BTreeMap<Address, NodeInfo>,
    chunks: BTreeMap<Address, Bytes>,
    /// What all answers to lookups and all directions have come to.
    pub proof_bytes: AtomicUsize,
}

impl StandIns {
    /// Starts some of each section's elders, and whoever should have one of the `chunks`. The rest
    /// have no socket.
    pub async fn start(
        network: Network,
        notices: &Notices,
        sections: Vec<Knowledge>,
        chunks: BTreeMap<Address, Bytes>,
    ) -> Result<Arc<Self>> {
        let (mut contacts, mut live, mut bound) = (HashMap::new(), BTreeMap::new(), Vec::new());
        for Knowledge { section, keys, .. } in &sections {
            let own = chunks.range(section.prefix().range());
            let keepers = own.flat_map(|(at, _)| section.closest(at, network.params().copies()));
            let elders = section.authority.seats.iter().take(ANSWERING);
            let answering =
                BTreeMap::from_iter(keepers.chain(elders.map(|it| (it.address, it.key))));
            for (address, key) in keys {
                let mut reach = Reach::default();
                if answering.contains_key(address) {
                    let listen = (Ipv4Addr::LOCALHOST, 0).into();
                    let config = Config::node(network.clone(), key.clone(), listen);
                    let transport =
                        Transport::bind(Config { notices: notices.clone(), ..config }).await?;
                    reach.sockets = transport.sockets();
                    bound.push((section.prefix(), *address, transport));
                }
                let contact = Contact::new(&network, key, reach, 0);
                if !contact.peer.reach.is_empty() {
                    live.insert(
                        *address,
                        NodeInfo { address: *address, peer: contact.peer.clone() },
                    );
                }
                contacts.insert(key.public(), contact);
            }
        }
        let sections = sections.into_iter().map(|it| (it.section.prefix(), it)).collect();
        let proof_bytes = AtomicUsize::new(0);
        let all = Arc::new(Self { network, sections, contacts, live, chunks, proof_bytes });
        for (prefix, address, transport) in bound {
            tokio::spawn(all.clone().serve(prefix, address, transport));
        }
        Ok(all)
    }

    async fn serve(self: Arc<Self>, prefix: Prefix, address: Address, mut transport: Transport) {
        let own = &self.sections[&prefix];
        loop {
            if let Incoming::Request(id, _, call) = transport.next().await {
                let response = self.answer(own, address, call.request);
                if matches!(response, Response::Map(_) | Response::Nodes(_)) {
                    self.proof_bytes.fetch_add(codec::encoded_len(&response), Relaxed);
                }
                let reply = Reply { tip: own.section.tip(), response };
                transport.execute(NetOp::Reply { id, reply });
            }
        }
    }

    fn answer(&self, own: &Knowledge, at: Address, request: Request) -> Response {
        let section = &own.section;
        match request {
            Request::Map { address, since } if section.prefix().covers(&address) => {
                let keys = section.keys().into_iter();
                let contacts = || keys.filter_map(|key| self.contacts.get(&key).cloned()).collect();
                Response::Map(own.proof_chain.correction(section, since, contacts))
            }
            Request::Map { address, .. } | Request::FindNode(address) => {
                Response::Nodes(self.closest(at, section.prefix().depth(), &address))
            }
            Request::Entries { last, max_bytes } => own.page(last, max_bytes),
            Request::Confirm { nonce } => {
                let statement = Confirmation { slot: section.slot(), nonce };
                Response::Confirmed(self.network.sign(&own.keys[&at], &statement))
            }
            Request::Forward { to, request } => match section.member_with(&to) {
                Some((at, _)) => self.answer(own, *at, request.into()),
                None => Response::Refused(Refusal::NotResponsible),
            },
            Request::Read { address, range } => {
                let bytes = self.chunks.get(&address).filter(|_| section.prefix().covers(&address));
                let Some(bytes) = bytes else { return Response::Absent };
                let Some(range) = range else { return Response::Whole(bytes.clone()) };
                Slice::cut(address, &bytes[..], bytes.len() as u32, &chunk::tree(bytes), &range)
                    .map_or(Response::Absent, Response::Slice)
            }
            _ => Response::Refused(Refusal::NotResponsible),
        }
    }

    /// What the routing table of the node `at` has for `target`: a few nodes of each bucket.
    fn closest(&self, at: Address, depth: u8, target: &Address) -> Vec<NodeInfo> {
        let mut rng = fastrand::Rng::with_seed(u64::from_le_bytes(at.0.as_chunks().0[3]));
        let mut nodes = Vec::from_iter(self.live.range(Prefix::of(&at, depth).range()));
        for bit in 0..depth {
            let bucket = self.live.range(Prefix::of(&at.flip(bit), bit + 1).range());
            nodes.extend(rng.choose_multiple(bucket, ROUTES_PER_BUCKET));
        }
        nodes.sort_by_key(|(address, _)| address.distance(target));
        nodes.into_iter().take(NodeInfo::PER_ANSWER).map(|(_, node)| node.clone()).collect()
    }

    /// Answers as a stable contact, for good. Home links do not delay TCP, so it waits for as long
    /// as the handshake, the request and slow start would take.
    pub fn direct(&self, listener: &TcpListener, notices: &Notices, trip: Duration) -> Result<()> {
        loop {
            let (mut stream, _) = listener.accept()?;
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let peers = fastrand::choose_multiple(self.live.values(), Directions::PEERS);
            let body =
                codec::encode(&Directions::new(notices, peers.iter().map(|n| n.peer.clone())));
            self.proof_bytes.fetch_add(body.len(), Relaxed);
            std::thread::spawn(move || {
                std::thread::sleep(trip * (2 + (1 + body.len() / 14_000).ilog2()));
                let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len());
                // Whoever has asked may have ended meanwhile.
                stream.write_all(&[head.as_bytes(), &body].concat()).ok();
            });
        }
    }
}

/// For yesterday's audit, which is not measured.
impl Nodes for StandIns {
    async fn call(&self, section: &Section, _: PublicKey, request: Request) -> Option<Response> {
        let Request::Entries { last, .. } = request else { return None };
        Some(self.sections[&section.prefix()].page(last, 0)).filter(|_| last == section.head())
    }
}
