//! `steward zones`: makes the network's table of providers from a public one.
//!
//! A public table has half a million rows, and every node must hold the network's, as any may become
//! an elder. Only a provider that many volunteers share matters, so only large ones are kept, and
//! their ranges are joined. None of a large provider's addresses is dropped: each one that fell back
//! to its /16 could take a seat beyond the provider's share.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use ipnet::IpNet;
use sectionstore_client::{spreadsheet, text};
use sectionstore_protocol::notice::List;
use sectionstore_protocol::zone::Block;
use sectionstore_steward::seals::Change;

use super::announce::Announcement;
use crate::console::{Console, count, note, quoted};

/// Other networks of its country in a gap of up to a /16 (a /32 in IPv6) between two ranges of one provider
/// count as that provider's. That costs their few nodes some rank, and saves up to a third of the rows.
const GAP_V4: u128 = 1 << 16;
const GAP_V6: u128 = 1 << 96;
/// Lines above the first row. A file with more is no table.
const MOST_HEADINGS: usize = 20;
/// The IPv4 addresses from which on a provider gets a zone, unless the steward says otherwise.
pub(super) const LARGE: u64 = 1 << 18;

/// A row of a public table.
#[derive(Debug)]
pub(super) struct Row {
    pub block: Block,
    /// In capitals, if one follows the AS number.
    pub country: Option<String>,
}

#[derive(clap::Args)]
pub struct Args {
    /// Addresses and their AS numbers: ip2asn-combined.tsv of iptoasn.com, or the CSV files of
    /// GeoLite2 ASN or DB-IP ASN Lite, unpacked. They replace the network's whole table
    #[arg(value_name = "FILE", required_unless_present = "none")]
    files: Vec<PathBuf>,
    /// Keep only providers with at least this many IPv4 addresses
    #[arg(long, value_name = "COUNT", default_value_t = LARGE)]
    least_addresses: u64,
    /// Use no table any more
    #[arg(long, conflicts_with = "files")]
    none: bool,
    #[command(flatten)]
    announcement: Announcement,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let rows = read(&self.files)?;
        let (read, blocks) = (rows.len(), condense(rows, self.least_addresses));
        ensure!(
            self.none || !blocks.is_empty(),
            "no provider is that large: lower --least-addresses"
        );
        let (zones, pieces) = List::new(blocks.iter().map(Block::item));
        let fits = zones.pieces().len() <= List::MAX_PIECES;
        ensure!(fits, "{} ranges are too many: raise --least-addresses", blocks.len());
        let signed = self.announcement.sign(|steward| {
            steward.amend(Change::Setting, |notice| notice.zones = zones)?;
            steward.notices.add_pieces(&pieces);
            Ok(())
        });
        let providers = BTreeSet::from_iter(blocks.iter().map(|block| block.provider));
        let (providers, ranges) =
            (count(providers.len(), "provider"), count(blocks.len(), "range"));
        signed.await?.report(
            console,
            format!(
                "The table has {providers} in {ranges}, from {}. Each node gets its zone when it is \
                 next admitted.",
                count(read, "row")
            ),
        )
    }
}

/// The rows of all these `files`.
pub(super) fn read(files: &[PathBuf]) -> Result<Vec<Row>> {
    let mut all = Vec::new();
    for file in files {
        let name = quoted(file);
        let text = text::read(file).with_context(|| format!("cannot read {name}"))?;
        let (rows, headings) = parse(&text).with_context(|| format!("in {name}"))?;
        headings.iter().for_each(|at| note(format_args!("Line {at} of {name} is a heading.")));
        all.extend(rows);
    }
    Ok(all)
}

/// `text` in capitals, if it has the form of a country's code.
pub(super) fn country(text: &str) -> Option<String> {
    let is_code = text.len() == 2 && text.bytes().all(|byte| byte.is_ascii_alphabetic());
    is_code.then(|| text.to_ascii_uppercase())
}

/// The providers that have `least` IPv4 addresses or more in `blocks`.
pub(super) fn large_providers<'a>(
    blocks: impl Iterator<Item = &'a Block>,
    least: u64,
) -> BTreeSet<u32> {
    let mut sizes = BTreeMap::<u32, u128>::new();
    for Block { first, last, provider } in blocks {
        *sizes.entry(*provider).or_default() +=
            if first.is_ipv4() { bits(*last) - bits(*first) + 1 } else { 0 };
    }
    sizes.into_iter().filter(|(_, size)| *size >= least.into()).map(|(it, _)| it).collect()
}

/// The rows, and the numbers of the lines above them that have no address. A row begins `FIRST LAST NUMBER` or
/// `NETWORK/BITS NUMBER`, with tabs, commas or semicolons between. Number 0 stands for addresses that are not routed.
pub(super) fn parse(text: &str) -> Result<(Vec<Row>, Vec<usize>)> {
    let delimiter = text.lines().find_map(|line| {
        let (first, _) = line.split_once(['\t', ',', ';'])?;
        is_address(bare(first)).then(|| line.as_bytes()[first.len()])
    });
    let delimiter = delimiter.unwrap_or(b',');
    let (mut blocks, mut headings) = (Vec::new(), Vec::new());
    // Tables with tabs escape nothing, and providers' names have stray quotes.
    for record in spreadsheet::rows(text, delimiter, delimiter != b'\t') {
        let record = record?;
        let (fields, number) = (Vec::from_iter(record.cells().map(bare)), || record.line());
        if fields.iter().all(|field| field.is_empty()) {
            continue;
        }
        let is_heading = || {
            !fields[0].starts_with(|c: char| c.is_ascii_digit())
                && !record
                    .cells()
                    .flat_map(|it| it.split(['\t', ',', ';', ' ']))
                    .any(|it| is_address(bare(it)))
        };
        match row(&fields) {
            Some((_, rest)) if hides_a_row(rest) => {
                bail!("line {} has two rows: put a line break between them", number())
            }
            Some((block, rest)) => {
                blocks.push(Row { block, country: rest.first().and_then(|it| country(it)) })
            }
            None if blocks.is_empty() && is_heading() => {
                ensure!(
                    headings.len() < MOST_HEADINGS,
                    "no row begins with an address: is it still packed?"
                );
                headings.push(number());
            }
            None => bail!(
                "line {} begins with {:.100}: a row begins with two addresses or a network, and then \
                 an AS number in plain digits",
                number(),
                format!("{:?}", &fields[..fields.len().min(3)])
            ),
        }
    }
    blocks.retain(|row| row.block.provider != 0);
    ensure!(!blocks.is_empty(), "there is no row with an AS number");
    Ok((blocks, headings))
}

/// The block with which `fields` begin, and the other fields.
fn row<'a>(fields: &'a [&'a str]) -> Option<(Block, &'a [&'a str])> {
    let (first, last, rest): (IpAddr, IpAddr, _) = match fields[0].parse::<IpNet>() {
        Ok(network) => (network.network(), network.broadcast(), &fields[1..]),
        Err(_) => (fields[0].parse().ok()?, fields.get(1)?.parse().ok()?, &fields[2..]),
    };
    let block = Block { first, last, provider: provider(rest.first()?)? };
    (first.is_ipv4() == last.is_ipv4() && first <= last).then_some((block, &rest[1..]))
}

/// Whether an address and an AS number follow each other, as where a file without a last line end was joined to another.
fn hides_a_row(fields: &[&str]) -> bool {
    let ends_with_address =
        |field: &str| field.char_indices().any(|(at, _)| is_address(&field[at..]));
    fields.windows(2).any(|pair| provider(pair[1]).is_some() && ends_with_address(pair[0]))
}

fn provider(field: &str) -> Option<u32> {
    field.trim_start_matches("AS").parse().ok()
}

fn is_address(field: &str) -> bool {
    field.parse::<IpAddr>().is_ok() || field.parse::<IpNet>().is_ok()
}

fn bare(field: &str) -> &str {
    field.trim_matches(|c| text::is_blank(c) || c == '"')
}

/// The ranges of the providers that have the `least` IPv4 addresses or more, in order and without
/// overlaps. Where rows overlap, the one that begins first wins.
fn condense(mut rows: Vec<Row>, least: u64) -> Vec<Block> {
    let large = large_providers(rows.iter().map(|row| &row.block), least);
    rows.sort_by_key(|row| row.block.first);
    let (mut blocks, mut between) = (Vec::<Block>::new(), BTreeSet::new());
    for Row { block: mut row, country } in rows {
        if !large.contains(&row.provider) {
            between.insert(country);
            continue;
        }
        // A network at home must not count as a foreign provider's, and so as abroad.
        let may_join = std::mem::take(&mut between).iter().all(|it| it.is_some() && *it == country);
        let gap = if !may_join {
            1
        } else if row.first.is_ipv4() {
            GAP_V4
        } else {
            GAP_V6
        };
        match blocks.last_mut().filter(|before| before.first.is_ipv4() == row.first.is_ipv4()) {
            Some(before) if row.last <= before.last => {}
            Some(before)
                if before.provider == row.provider
                    && bits(row.first).saturating_sub(bits(before.last)) <= gap =>
            {
                before.last = row.last;
            }
            before => {
                row.first = row.first.max(before.map_or(row.first, |before| after(before.last)));
                blocks.push(row);
            }
        }
    }
    blocks
}

fn bits(ip: IpAddr) -> u128 {
    match ip {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits(),
    }
}

/// The caller knows of a later address, so this one is not the last.
fn after(ip: IpAddr) -> IpAddr {
    match ip {
        IpAddr::V4(ip) => IpAddr::V4((ip.to_bits() + 1).into()),
        IpAddr::V6(ip) => IpAddr::V6((ip.to_bits() + 1).into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(text: &str, least: u64) -> Vec<String> {
        let show = |Block { first, last, provider }| format!("{first} {last} {provider}");
        condense(parse(text).unwrap().0, least).into_iter().map(show).collect()
    }

    #[test]
    fn three_public_formats_give_the_same_table() {
        let formats = [
            "1.0.0.0\t1.0.0.255\t7\tUS\tA, Inc.\n1.0.1.0\t1.0.3.255\t0\tNone\tNot routed\n\
             2001:db8::\t2001:db8:ffff:ffff:ffff:ffff:ffff:ffff\t7\tUS\tA\n",
            "1.0.0.0,1.0.0.255,7,\"A, Inc.\"\r\n\r\n2001:db8::,2001:db8:ffff:ffff:ffff:ffff:ffff:ffff,7,A",
            "network,autonomous_system_number,autonomous_system_organization\n\
             2001:db8::/32,7,A\n1.0.0.0/24,7,\"A, Inc.\"\n",
        ];
        for text in formats {
            let ipv6 = "2001:db8:: 2001:db8:ffff:ffff:ffff:ffff:ffff:ffff 7";
            assert_eq!(table(text, 0), ["1.0.0.0 1.0.0.255 7", ipv6]);
        }
    }

    #[test]
    fn a_bad_row_is_named_and_an_empty_table_refused() {
        for bad in ["1.0.0.9,1.0.0.1,7", "1.0.0.0,::1,7", "1.0.0.0/24,x", "1.0.0.0"] {
            let error = parse(&format!("1.0.0.0/24,7\n{bad}")).unwrap_err();
            assert!(error.to_string().starts_with("line 2 "), "{bad}");
        }
        assert!(parse("<html>").is_err());
    }

    #[test]
    fn a_table_has_all_its_rows_as_spreadsheets_save_it() {
        for text in [
            "\"1.0.0.0/24\",\"7\",\"A, Inc.\"\n\"2.0.0.0/24\",\"8\",\"B\"",
            "Providers, 2027;;\n;;\nnetwork;number;name\n1.0.0.0/24;7;A, Inc.\n2.0.0.0/24; AS8 ;B\n;;\n",
            "1.0.0.0\t1.0.0.255\t7\tUS\t\"A\n2.0.0.0\t2.0.0.255\t8\tUS\tB\"\n",
        ] {
            assert_eq!(table(text, 0), ["1.0.0.0 1.0.0.255 7", "2.0.0.0 2.0.0.255 8"], "{text}");
        }
    }

    #[test]
    fn no_row_is_lost_in_silence() {
        for bad in
            ["1.0.0.0/24,x", "x1.0.0.0,1.0.0.9,7", "1.0.0.0/24,7,\"A", "1.0.0.0/24,7,A3.0.0.0/8,9"]
        {
            let error = parse(&format!("\n{bad}\n2.0.0.0/24,8,B\n")).unwrap_err();
            assert!(error.to_string().starts_with("line 2 "), "{bad}: {error}");
        }
    }

    #[test]
    fn small_providers_are_dropped_and_a_large_one_keeps_every_address() {
        let rows = "1.0.0.0/16,7,FR\n1.1.0.0/24,8,FR\n1.1.1.0/24,7,FR\n1.9.0.0/16,7\n1.9.9.0/24,9\n\
                    1.9.255.0,1.11.255.255,9\n2001:db8::/32,8";
        let kept = ["1.0.0.0 1.1.1.255 7", "1.9.0.0 1.9.255.255 7", "1.10.0.0 1.11.255.255 9"];
        assert_eq!(table(rows, 1 << 16), kept);
    }

    #[test]
    fn a_provider_swallows_no_network_that_may_be_in_another_country() {
        for (large, small) in [("FR", "ES"), ("", "")] {
            let rows = format!("1.0.0.0/16,7,{large}\n1.1.0.0/24,8,{small}\n1.1.1.0/24,7,{large}");
            assert_eq!(table(&rows, 1 << 16), ["1.0.0.0 1.0.255.255 7", "1.1.1.0 1.1.1.255 7"]);
        }
    }

    #[test]
    fn mutants_of_a_table_give_ranges_in_order_or_an_error() {
        let tables = [
            "1.0.0.0\t1.0.0.255\t7\tUS\t\"A\n1.0.0.9\t255.255.255.255\t8\tde\tB\n",
            "network;number\n\n2001:db8::/32;AS7;\"ü, Inc.\"\n::/0;8\n1.0.0.0/24;7",
        ];
        sectionstore_fixtures::mutate(&tables, 5000, |text| {
            let Ok((rows, _)) = parse(&String::from_utf8_lossy(text)) else { return false };
            let blocks = condense(rows, 0);
            assert!(blocks.iter().all(|it| it.first <= it.last));
            assert!(blocks.is_sorted_by(|one, next| one.last < next.first));
            true
        });
    }
}
