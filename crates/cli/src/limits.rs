//! Sizes and rates, as people write them.

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use sectionstore_node::{Limit, UNLIMITED};
use sectionstore_protocol::allowance;
use serde::{Deserialize, Serialize};

/// What a node may use, in bytes and in bytes each second, and how long it waits for its elders.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Limits of a node")]
pub struct LimitFlags {
    /// The most disk for chunks, such as 500GB or 2TiB [default: the last one given, or else 100GB
    /// or half of what is free]
    #[arg(long, value_name = "SIZE", value_parser = capacity)]
    pub capacity: Option<u64>,
    /// The most to send and receive in a month, such as 500GB [default: the last one given, or else
    /// unlimited]
    #[arg(long, value_name = "SIZE", value_parser = monthly)]
    pub monthly_traffic: Option<u64>,
    /// The most to send each second, such as 2MB or 20Mbit [default: likewise]
    #[arg(long, value_name = "RATE", value_parser = rate)]
    pub upload_limit: Option<u64>,
    /// The most to receive each second, such as 10MB or 100Mbit [default: likewise]
    #[arg(long, value_name = "RATE", value_parser = rate)]
    pub download_limit: Option<u64>,
    /// Consent to `steward refound` only after this long without a quorum. With 0, consent even if
    /// the elders answer [default: 3600]
    #[arg(long, value_name = "SECONDS", help_heading = "Lost quorum")]
    pub refound_after: Option<u64>,
    /// Keep so many entries of the section's history, and not 6144. For tests: others rely on them
    #[arg(long, value_name = "N", hide = true)]
    pub keep_entries: Option<u32>,
}

impl LimitFlags {
    /// These limits, and `other`'s where these have none.
    pub fn or(self, other: Self) -> Self {
        Self {
            capacity: self.capacity.or(other.capacity),
            monthly_traffic: self.monthly_traffic.or(other.monthly_traffic),
            upload_limit: self.upload_limit.or(other.upload_limit),
            download_limit: self.download_limit.or(other.download_limit),
            refound_after: self.refound_after.or(other.refound_after),
            keep_entries: self.keep_entries.or(other.keep_entries),
        }
    }

    /// The flags that give a node these limits.
    pub fn flags(self) -> impl Iterator<Item = String> {
        let named = [
            ("capacity", self.capacity),
            ("monthly-traffic", self.monthly_traffic),
            ("upload-limit", self.upload_limit),
            ("download-limit", self.download_limit),
            ("refound-after", self.refound_after),
            ("keep-entries", self.keep_entries.map(u64::from)),
        ];
        let unit = |name| if name == "capacity" { "B" } else { "" };
        named
            .into_iter()
            .filter_map(move |(name, limit)| Some(format!("--{name}={}{}", limit?, unit(name))))
    }
}

/// A sensible value of `limit`, to show how one is written.
pub fn example(limit: Limit) -> &'static str {
    match limit {
        Limit::Capacity => "200 GB",
        Limit::MonthlyTraffic => "500 GB",
        Limit::Upload => "10 Mbit",
        Limit::Download => "50 Mbit",
    }
}

/// The value of `limit`, as a volunteer types it. A bare number is someone who has forgotten "GB",
/// and whose node would give all of its chunks away.
pub fn parse(limit: Limit, text: &str) -> Result<u64> {
    let example = example(limit);
    ensure!(text.ends_with(char::is_alphabetic), "give a unit too, as in {example}");
    let parsed = match limit {
        Limit::Capacity => size(text),
        Limit::MonthlyTraffic => monthly(text),
        Limit::Upload | Limit::Download => rate(text),
    };
    parsed.map_err(|error| match error.is::<NoSize>() {
        true => anyhow!("give a number without commas and a unit, as in {example}"),
        false => error,
    })
}

/// Less is most likely a slip of the unit.
pub const LEAST_DISK: ByteSize = ByteSize::gb(1);

/// The same as the answer to a question, or in a form.
pub fn answer(limit: Limit, text: &str) -> Result<u64> {
    let bytes = parse(limit, text)?;
    ensure!(limit != Limit::Capacity || bytes >= LEAST_DISK.as_u64(), "give at least 1 GB");
    Ok(bytes)
}

/// The same in a command. That may be a script's, so a number too large to mean gigabytes is bytes.
pub fn argument(limit: Limit, text: &str) -> Result<u64> {
    match text.parse() {
        Ok(bytes @ 100_000u64..) => parse(limit, &format!("{bytes}B")),
        _ => parse(limit, text),
    }
}

/// The same for a flag or a setting.
fn capacity(text: &str) -> Result<u64> {
    size(text).and_then(|_| argument(Limit::Capacity, text))
}

#[derive(Debug)]
struct NoSize;

impl std::fmt::Display for NoSize {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("give a number and a unit, as in 5MB")
    }
}

fn is_unlimited(text: &str) -> bool {
    text.eq_ignore_ascii_case("unlimited")
}

pub fn size(text: &str) -> Result<u64> {
    let size: ByteSize = text.parse().map_err(|_| anyhow!(NoSize))?;
    // A larger number is cut down to this one, which stands for no limit.
    ensure!(
        size.as_u64() < UNLIMITED || text.starts_with(&UNLIMITED.to_string()),
        "that is too large"
    );
    Ok(size.as_u64())
}

/// A month's traffic.
pub fn monthly(text: &str) -> Result<u64> {
    let bytes = if is_unlimited(text) { UNLIMITED } else { size(text)? };
    ensure!(
        bytes >= allowance::LEAST_BYTES,
        "a node cannot work with so little: give something like 500GB, or `unlimited`"
    );
    Ok(bytes)
}

/// Links are sold in bits and files are measured in bytes, so both are taken.
pub fn rate(text: &str) -> Result<u64> {
    if is_unlimited(text) {
        return Ok(UNLIMITED);
    }
    let amount = text.trim_end_matches("/s");
    let bytes = match ["bit", "bps", "b"].iter().find_map(|bits| amount.strip_suffix(bits)) {
        Some(bits) => size(bits)? / 8,
        None => size(amount)?,
    };
    ensure!(bytes > 0, "a node cannot work without traffic: say `unlimited` for no limit");
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_typed_limit_needs_its_unit_and_a_mistake_gets_an_example_that_works() {
        for limit in Limit::ALL {
            assert!(parse(limit, example(limit)).is_ok());
            for text in ["200", "1,5 GB", "5O GB", "50 gigs"] {
                let error = parse(limit, text).unwrap_err().to_string();
                assert!(error.ends_with(example(limit)), "{text}: {error}");
            }
        }
        assert_eq!(argument(Limit::Upload, "250000").unwrap(), 250_000);
        assert_eq!(parse(Limit::MonthlyTraffic, "Unlimited").unwrap(), UNLIMITED);
    }

    #[test]
    fn rates_come_in_bits_or_bytes() {
        for text in
            ["2500000", "2.5MB", "2.5 MB/s", "2.5M", "20Mbit", "20Mbit/s", "20Mbps", "20Mb/s"]
        {
            assert_eq!(rate(text).unwrap(), 2_500_000, "{text}");
        }
        assert_eq!(rate("1MiB").unwrap(), 1 << 20);
        for text in ["", "0", "fast", "-1", "5 furlongs"] {
            assert!(rate(text).is_err(), "{text}");
        }
    }
}
