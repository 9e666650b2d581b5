//! A reader that stays connected to every home and sends nothing else, not even for its map.
//!
//! The reader is the library in this process, and only the nodes are of the binary under test.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use sectionstore_client::{Client, Link};
use serde_json::{Value, json};

use super::{GATEWAY, RELAY, SETTLE, World, round, sum};
use crate::gateway::RUNTIME;
use crate::{Record, wait_until};

/// By then the greetings are over, and the connections that only a lookup needed are closed.
const LEFTOVERS: Duration = Duration::from_secs(30);

impl World {
    pub(super) fn quiet(&self, records: &[Record]) -> Result<Value> {
        let ticket = fs::read_to_string(self.dir.join("ticket"))?.trim().parse()?;
        let client = RUNTIME.block_on(Client::connect(&ticket, None))?;
        RUNTIME.block_on(client.sections())?;
        wait_until("all homes to be connected", || {
            sleep(SETTLE);
            let (connected, homes) = RUNTIME.block_on(client.greet())?;
            Ok(connected == homes)
        })?;
        sleep(LEFTOVERS);
        self.internet.take_flows();
        sleep(Duration::from_secs(self.options.silence));
        let (idle, (connected, homes)) =
            (self.internet.take_flows(), RUNTIME.block_on(client.greet())?);
        let scale = self.options.silence as f64 * homes as f64;
        let each = |is_relay: bool| {
            let counts =
                |one, other| one == u16::from(GATEWAY) && (other == u16::from(RELAY)) == is_relay;
            let [packets, bytes] = sum(&idle, |from, to| counts(from, to) || counts(to, from));
            json!({ "packets": round(packets / scale), "bytes": round(bytes / scale) })
        };

        let mut times = Vec::new();
        for record in records {
            let Link::File(file) = record.link.parse()? else { bail!("a record is a file") };
            let began = Instant::now();
            let read =
                async { client.reader().read(&file, 0..record.content.len).try_collect().await };
            let pieces: Vec<Bytes> = RUNTIME.block_on(read)?;
            times.push(began.elapsed().as_millis() as u64);
            ensure!(pieces.concat() == record.content.bytes(), "a read has brought wrong bytes");
        }
        let flows = self.internet.take_flows();
        let received = |is_from: &dyn Fn(u16) -> bool| {
            sum(&flows, |from, to| is_from(from) && to == u16::from(GATEWAY))[1]
        };
        RUNTIME.block_on(client.close());
        Ok(json!({
            "homes": homes,
            "still_connected": connected,
            // The reader's own stay at the relay does not grow with the homes, and is in the second figure.
            "each_second_for_each_home": { "direct": each(false), "with_the_relay": each(true) },
            "reads_afterwards_ms": times,
            "share_relayed": round(received(&|from| from == u16::from(RELAY)) / received(&|_| true)),
        }))
    }
}
