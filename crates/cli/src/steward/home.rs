//! `steward home`: names the home region, by listing the zones that are outside it.
//!
//! The signed state knows a member only by its zone. A zone that is wrongly taken to be abroad holds copies
//! that go dark with the rest, while the opposite mistake only passes over a volunteer. So an address block or
//! a provider is abroad only if all its rows in the table name other countries.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::notice::List;
use sectionstore_protocol::zone::{BadLabel, Block};
use sectionstore_protocol::{Zone, abroad};
use sectionstore_steward::seals::Change;

use super::announce::Announcement;
use super::zones::{self, Row};
use crate::console::{Console, count};

/// Registries leave room between IPv6 allocations, and a range for each would be a megabyte for every reader.
/// So up to this many unrouted /32s between two that are abroad count as abroad.
const GAP_V6: u32 = 64;
/// What tables have for an unknown country, and for all of Europe or of Asia and the Pacific.
const NO_COUNTRIES: [&str; 4] = ["ZZ", "XX", "EU", "AP"];

#[derive(clap::Args)]
pub struct Args {
    /// The countries of the home region, such as ES PT
    #[arg(value_name = "COUNTRY", value_parser = country, requires = "table")]
    #[arg(required_unless_present_any = ["abroad", "none"])]
    countries: Vec<String>,
    /// The whole world's addresses with their countries: ip2asn-combined.tsv of iptoasn.com, unpacked
    #[arg(long, value_name = "FILE", requires = "countries")]
    table: Vec<PathBuf>,
    /// Invites with this --zone are abroad. It may end in *, and may be repeated
    #[arg(long, value_name = "LABEL", value_parser = labels)]
    abroad: Vec<RangeInclusive<Zone>>,
    /// Have no home region any more
    #[arg(long, conflicts_with_all = ["countries", "table", "abroad"])]
    none: bool,
    #[command(flatten)]
    announcement: Announcement,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let rows = zones::read(&self.table)?;
        for country in &self.countries {
            ensure!(
                rows.iter().any(|row| row.country.as_ref() == Some(country)),
                "no row of the table has {country} after its AS number: check the code, and use the \
                 whole ip2asn-combined.tsv"
            );
        }
        let (labels, mut ranges) = (outermost(self.abroad), 0);
        let signed = self.announcement.sign(|steward| {
            let (network, notices) = (&steward.network, &steward.notices);
            ensure!(
                self.none || abroad::goes_with(network.params().copies()),
                "copies abroad are spares, and this network was founded with none"
            );
            let mut providers =
                zones::large_providers(rows.iter().map(|it| &it.block), zones::LARGE);
            let table = Vec::from_iter(notices.items(&notices.steward().zones).map(Block::of_item));
            providers.extend(table.iter().map(|block| block.provider));
            let blocks = zones_abroad(&rows, &self.countries, &providers, &table);
            ranges = blocks.len();
            ensure!(
                ranges > 0 || self.table.is_empty(),
                "nothing in the table is outside that region: give the whole world's rows"
            );
            let (list, pieces) = List::new(labels.iter().cloned().chain(blocks).map(abroad::item));
            steward
                .amend(Change::Setting, |it| it.abroad = list)
                .context("cannot sign the region")?;
            steward.notices.add_pieces(&pieces);
            Ok(())
        });
        let signed = signed.await?;
        if self.none {
            return signed.report(console, "The network has no home region any more.");
        }
        let (labels, ranges) = (count(labels.len(), "label"), count(ranges, "range"));
        let done = format!(
            "Abroad are {labels}, and {ranges} of addresses and providers. Members there now fetch four \
             copies of each chunk, and `audit` shows how many chunks still lack them."
        );
        signed.report(console, done)
    }
}

fn country(text: &str) -> Result<String> {
    zones::country(text).context("a country is two letters, such as ES")
}

/// One label, or all that begin with what stands before a final `*`.
fn labels(text: &str) -> Result<RangeInclusive<Zone>, BadLabel> {
    Ok(match text.strip_suffix('*') {
        Some(start) => {
            Zone::labelled(start)?..=Zone::labelled(&format!("{start:~<0$}", Zone::LABEL_BYTES))?
        }
        None => Zone::labelled(text)?..=Zone::labelled(text)?,
    })
}

/// Those of the `labels` that no other includes.
fn outermost(mut labels: Vec<RangeInclusive<Zone>>) -> Vec<RangeInclusive<Zone>> {
    labels.sort_by_key(|range| (*range.start(), std::cmp::Reverse(*range.end())));
    labels.dedup_by(|later, earlier| earlier.contains(later.end()));
    labels
}

/// The /16s, the /32s and those of the `providers` that are outside the `home` countries. A provider also
/// has the rows that the network's `table`, which is in order, counts as its own.
fn zones_abroad(
    rows: &[Row],
    home: &[String],
    providers: &BTreeSet<u32>,
    table: &[Block],
) -> Vec<RangeInclusive<Zone>> {
    let (mut v4, mut v6, mut numbers) = (Vec::new(), Vec::new(), Vec::new());
    for Row { block, country } in rows {
        let is_abroad = country
            .as_ref()
            .is_some_and(|it| !home.contains(it) && !NO_COUNTRIES.contains(&it.as_str()));
        let [first, last] = [block.first, block.last].map(|ip| match ip {
            IpAddr::V4(ip) => ip.to_bits() >> 16,
            IpAddr::V6(ip) => (ip.to_bits() >> 96) as u32,
        });
        if block.first.is_ipv4() { &mut v4 } else { &mut v6 }.push((first, last, is_abroad));
        numbers.extend(providers.get(&block.provider).map(|it| (*it, *it, is_abroad)));
        let over = table[table.partition_point(|it| it.last < block.first)..].iter();
        let over = over.take_while(|it| !is_abroad && it.first <= block.last);
        numbers.extend(over.map(|it| (it.provider, it.provider, false)));
    }
    let zones = |spans: Vec<_>, gap, zone: fn(u32) -> Zone| {
        only_abroad(&spans, gap).into_iter().map(move |(first, last)| zone(first)..=zone(last))
    };
    zones(v4, 0, |block| Zone::V4((block as u16).to_be_bytes()))
        .chain(zones(v6, GAP_V6, |block| Zone::V6(block.to_be_bytes())))
        .chain(zones(numbers, 0, Zone::Provider))
        .collect()
}

/// The runs of numbers that some span abroad has and none at home, joined over up to `gap` that no span has.
fn only_abroad(spans: &[(u32, u32, bool)], gap: u32) -> Vec<(u32, u32)> {
    let mut steps = BTreeMap::<u64, [i64; 2]>::new();
    for &(first, last, is_abroad) in spans {
        steps.entry(first.into()).or_default()[usize::from(is_abroad)] += 1;
        steps.entry(u64::from(last) + 1).or_default()[usize::from(is_abroad)] -= 1;
    }
    let (mut runs, mut may_join, mut at_home, mut abroad) = (Vec::<(u32, u32)>::new(), false, 0, 0);
    for ((first, step), end) in steps.iter().zip(steps.keys().skip(1)) {
        let (first, last) = (*first as u32, (end - 1) as u32);
        (at_home, abroad) = (at_home + step[0], abroad + step[1]);
        if at_home > 0 {
            may_join = false;
        } else if abroad > 0 {
            match runs.last_mut().filter(|run| may_join && first - run.1 <= gap + 1) {
                Some(run) => run.1 = last,
                None => runs.push((first, last)),
            }
            may_join = true;
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(ranges: Vec<RangeInclusive<Zone>>) -> Vec<String> {
        ranges.iter().map(|range| format!("{} {}", range.start(), range.end())).collect()
    }

    #[test]
    fn a_zone_is_abroad_only_if_all_its_rows_are() {
        let table = "1.0.0.0\t1.3.0.255\t7\tFR\tA\n1.3.1.0\t1.3.1.255\t8\tES\tB\n\
                     1.3.2.0\t1.4.255.255\t8\tfr\tB\n1.5.0.0\t1.5.0.255\t9\tUnknown\tC\n\
                     1.6.0.0\t1.6.0.9\t10\tDE\tD\n1.8.0.0\t255.255.255.255\t11\tDE\tE\n\
                     2a00::/32\t7\tFR\n2a00:8::/32\t7\tFR\n2a00:9::/48\t8\tES\n2a00:10::/32\t7\tFR\n\
                     2a00:100::/32\t7\tFR";
        let rows = zones::parse(table).unwrap().0;
        let expected = [
            "1.0.0.0/16 1.2.0.0/16",
            "1.4.0.0/16 1.4.0.0/16",
            "1.6.0.0/16 1.6.0.0/16",
            "1.8.0.0/16 255.255.0.0/16",
            "2a00:0000::/32 2a00:0008::/32",
            "2a00:0010::/32 2a00:0010::/32",
            "2a00:0100::/32 2a00:0100::/32",
            "AS7 AS7",
            "AS10 AS10",
        ];
        assert_eq!(
            shown(zones_abroad(&rows, &["ES".into()], &[7, 8, 9, 10].into(), &[])),
            expected
        );
    }

    #[test]
    fn a_provider_is_not_abroad_if_its_country_is_unknown_or_its_zone_has_a_network_at_home() {
        let rows = "1.0.0.0/24,7,FR\n1.0.1.0/24,8,ES\n1.0.2.0/24,7,FR\n1.0.3.0/24,9,ZZ\n\
                    1.0.4.0/24,10,EU\n1.0.5.0/24,11,DE";
        let blocks = zones::parse("1.0.0.0,1.0.2.255,7\n1.0.5.0/24,11").unwrap().0;
        let table = Vec::from_iter(blocks.iter().map(|row| Block::of_item(&row.block.item())));
        let (rows, large) = (zones::parse(rows).unwrap().0, [7, 9, 10, 11].into());
        assert_eq!(shown(zones_abroad(&rows, &["ES".into()], &large, &table)), ["AS11 AS11"]);
    }

    #[test]
    fn a_label_that_a_pattern_includes_does_not_hide_the_rest_of_the_pattern() {
        let given = ["de-1", "fr", "de", "de*", "fr"].map(|text| labels(text).unwrap());
        assert_eq!(shown(outermost(given.into())), ["de de~~~~~~~~~~", "fr fr"]);
        assert!(labels("*").is_err() && labels("much-too-long-a-label").is_err());
    }
}
