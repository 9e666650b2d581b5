//! Who may use the relay, and where each guest is.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use iroh::EndpointId;
use iroh_relay::server::{Access, AccessControl, ClientRequest, ConnectionId};
use sectionstore_protocol::{Hash, PublicKey};
use tokio::time::Instant;

use crate::Limits;

/// Names a guest's address, in the requests that iroh shows us and in our answers to nodes.
pub const SOURCE: &str = "source";

/// New connections are counted anew this often.
const PERIOD: Duration = Duration::from_secs(10);
/// New connections in a period for each guest that a source may have. Starting takes two.
const KNOCKS_PER_GUEST: usize = 4;

#[derive(Debug)]
pub struct Guests {
    token: String,
    limits: Limits,
    register: Mutex<Register>,
}

#[derive(Debug, Default)]
struct Register {
    /// A key that has moved has two connections until the old one times out. The last counts.
    of_key: HashMap<PublicKey, Vec<(ConnectionId, IpAddr)>>,
    of_source: BTreeMap<IpAddr, usize>,
    total: usize,
    knocks: BTreeMap<IpAddr, usize>,
    period_ends: Option<Instant>,
    refused: u64,
}

impl Guests {
    pub fn new(network: Hash, limits: Limits) -> Self {
        Self { token: network.to_string(), limits, register: Mutex::default() }
    }

    /// Whether `ip` may begin another handshake.
    pub fn knock(&self, ip: IpAddr) -> bool {
        let (mut register, now) = (self.register(), Instant::now());
        if register.period_ends.is_none_or(|end| end <= now) {
            (register.knocks, register.period_ends) = (BTreeMap::new(), Some(now + PERIOD));
        }
        let knocks = register.knocks.entry(ip).or_default();
        *knocks += 1;
        let may = *knocks <= self.limits.guests_per_source.saturating_mul(KNOCKS_PER_GUEST);
        register.refused += u64::from(!may);
        may
    }

    pub fn source_of(&self, key: &PublicKey) -> Option<IpAddr> {
        self.register().of_key.get(key)?.last().map(|(_, ip)| *ip)
    }

    /// The guests now, and the connections refused so far.
    pub fn counts(&self) -> (u64, u64) {
        let register = self.register();
        (register.total as u64, register.refused)
    }

    fn admit(&self, request: &ClientRequest) -> Result<(), &'static str> {
        let ip = request.headers().get(SOURCE).and_then(|ip| ip.to_str().ok()?.parse().ok());
        let ip: IpAddr = ip.expect("we set the header");
        let mut register = self.register();
        if request.auth_token().as_ref() != Some(&self.token) {
            return Err("this relay serves another network");
        } else if register.total >= self.limits.guests {
            return Err("this relay is full");
        } else if register.of_source.get(&ip).is_some_and(|n| *n >= self.limits.guests_per_source) {
            return Err("too many connections come from this address");
        }
        register.total += 1;
        *register.of_source.entry(ip).or_default() += 1;
        let key = PublicKey(*request.endpoint_id().as_bytes());
        register.of_key.entry(key).or_default().push((request.connection_id(), ip));
        Ok(())
    }

    fn register(&self) -> MutexGuard<'_, Register> {
        self.register.lock().expect("no task has panicked")
    }
}

impl AccessControl for Guests {
    async fn on_connect(&self, request: &ClientRequest) -> Access {
        let Err(reason) = self.admit(request) else { return Access::Allow };
        self.register().refused += 1;
        Access::Deny { reason: Some(reason.to_owned()) }
    }

    fn on_disconnect(&self, id: EndpointId, connection: ConnectionId) {
        let (register, key) = (&mut *self.register(), PublicKey(*id.as_bytes()));
        let Some(connections) = register.of_key.get_mut(&key) else { return };
        for (_, ip) in connections.extract_if(.., |(other, _)| *other == connection) {
            register.total -= 1;
            let others = register.of_source.remove(&ip).expect("it was counted") - 1;
            register.of_source.extend((others > 0).then_some((ip, others)));
        }
        if connections.is_empty() {
            register.of_key.remove(&key);
        }
    }
}
