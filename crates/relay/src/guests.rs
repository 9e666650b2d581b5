//! Who may use the relay, and where each guest is.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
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
/// Connections that are no guest's at once, for each guest that a source may have: one that is becoming
/// the guest's, and one on which it asks questions.
const VISITS_PER_GUEST: usize = 2;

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
    visits: BTreeMap<IpAddr, usize>,
    period_ends: Option<Instant>,
    refused: u64,
}

/// Counts a connection that is no guest's against its source, until it is dropped.
pub struct Visit(Arc<Guests>, IpAddr);

impl Drop for Visit {
    fn drop(&mut self) {
        let (visits, ip) = (&mut self.0.register().visits, self.1);
        let others = visits.remove(&ip).expect("it was counted") - 1;
        visits.extend((others > 0).then_some((ip, others)));
    }
}

impl Guests {
    pub fn new(network: Hash, limits: Limits) -> Self {
        Self { token: network.to_string(), limits, register: Mutex::default() }
    }

    /// None unless `ip` may begin another handshake.
    pub fn knock(self: &Arc<Self>, ip: IpAddr) -> Option<Visit> {
        let (mut register, now) = (self.register(), Instant::now());
        if register.period_ends.is_none_or(|end| end <= now) {
            (register.knocks, register.period_ends) = (BTreeMap::new(), Some(now + PERIOD));
        }
        let knocks = register.knocks.entry(ip).or_default();
        *knocks += 1;
        let most = |each: usize| self.limits.guests_per_source.saturating_mul(each);
        let may = *knocks <= most(KNOCKS_PER_GUEST)
            && register.visits.get(&ip).is_none_or(|open| *open < most(VISITS_PER_GUEST));
        register.refused += u64::from(!may);
        may.then(|| {
            *register.visits.entry(ip).or_default() += 1;
            Visit(self.clone(), ip)
        })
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
