//! The file with a pair of S3 keys and the grants that they write with. A `dev.json` is one too.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sectionstore_client::{Error, text};
use sectionstore_gateway::S3Key;
use sectionstore_protocol::{Grant, Hash, Network};
use serde::{Deserialize, Serialize};

use crate::console::{Console, note, quoted};
use crate::{secret, words};

const GRANT: &str = "SECTIONSTORE_GRANT";
/// Whoever has seen one signed request can try secrets at leisure.
const LEAST_SECRET_CHARS: usize = 32;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Pair {
    access_key: String,
    secret_key: String,
}

#[derive(Serialize, Deserialize)]
struct KeysFile {
    s3: Pair,
    /// None for keys that only read.
    grant: Option<String>,
    #[serde(default)]
    more_grants: Vec<String>,
}

#[derive(clap::Args)]
pub struct Make {
    /// A grant for a name, or a file that holds it. Give one for each bucket that the keys write to
    #[arg(long, env = GRANT, hide_env_values = true, required_unless_present = "read_only")]
    grant: Vec<String>,
    /// Make keys that read every name, and write to none. They need no grant
    #[arg(long)]
    read_only: bool,
    /// The file to write, for `gateway --s3`
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
}

impl Pair {
    pub fn new() -> Result<Self> {
        let [access, secret] =
            [Hash(secret::entropy()?), Hash(secret::entropy()?)].map(|it| it.to_string());
        Ok(Self {
            access_key: format!("SS{access:.18}").to_uppercase(),
            secret_key: format!("{secret:.40}"),
        })
    }
}

impl Make {
    pub fn run(mut self, console: Console) -> Result<()> {
        if self.read_only {
            // The staff keep one in the environment.
            self.grant.retain(|grant| std::env::var(GRANT).as_ref() != Ok(grant));
            ensure!(
                self.grant.is_empty(),
                "keys with a grant can write: leave out --grant or --read-only"
            );
        }
        let grants = for_buckets(self.grant.iter().map(|grant| words::parse("grant", grant)))?;
        let mut grants = grants.iter().map(Grant::to_string);
        let grant = grants.next();
        let file = KeysFile { s3: Pair::new()?, grant, more_grants: grants.collect() };
        secret::create(&self.output, &serde_json::to_string_pretty(&file)?)?;
        let Pair { access_key, secret_key } = &file.s3;
        console.report(
            &file.s3,
            format_args!("AWS_ACCESS_KEY_ID={access_key}\nAWS_SECRET_ACCESS_KEY={secret_key}"),
        )?;
        let remark = match self.read_only {
            true => "These keys only read, so anyone may have them.",
            false => "All that these keys write is public.",
        };
        note(format_args!("Start each gateway with --s3 {}. {remark}", quoted(&self.output)));
        Ok(())
    }
}

/// Reads what `gateway --s3` names.
pub fn read_all(paths: &[PathBuf], network: &Network) -> Result<Vec<S3Key>> {
    let mut keys = Vec::<S3Key>::new();
    for path in paths {
        let key =
            read(path, network).with_context(|| format!("cannot use --s3 {}", quoted(path)))?;
        let is_new = keys.iter().all(|other| other.access_key != key.access_key);
        ensure!(
            is_new,
            "cannot use --s3 {}: an earlier file has the same access key",
            quoted(path)
        );
        keys.push(key);
    }
    Ok(keys)
}

fn read(path: &Path, network: &Network) -> Result<S3Key> {
    // The parser's own report could quote a secret.
    let KeysFile { s3: Pair { access_key, secret_key }, grant, more_grants } =
        serde_json::from_str(&text::read(path)?)
            .ok()
            .context("it is no file that `s3-keys` has made")?;
    secret::warn_unless_private(path);
    ensure!(
        secret_key.len() >= LEAST_SECRET_CHARS,
        "its secret key has under {LEAST_SECRET_CHARS} characters"
    );
    let grants = for_buckets(grant.iter().chain(&more_grants).map(|it| words::find("grant", it)))?;
    grants.iter().try_for_each(|grant| sectionstore_client::ensure_writes(network, grant))?;
    Ok(S3Key { access_key, secret_key, grants })
}

fn for_buckets(grants: impl Iterator<Item = Result<Grant>>) -> Result<Vec<Grant>> {
    let (grants, mut names) = (grants.collect::<Result<Vec<_>>>()?, BTreeSet::new());
    for grant in &grants {
        let name = grant.name().ok_or(Error::NamelessGrant)?;
        ensure!(names.insert(name), "two of the grants are for {name}: give one for each name");
    }
    Ok(grants)
}

#[test]
fn mutants_of_the_file_are_refused_without_showing_its_secret() {
    let cast = sectionstore_protocol::testing::Cast::new(Default::default());
    let s3 = Pair { access_key: "SS1".into(), secret_key: "hush".repeat(10) };
    let [grant, other] = ["maps", "rolls"].map(|name| cast.grant_for(name).to_string());
    let text =
        serde_json::to_string(&KeysFile { s3, grant: Some(grant), more_grants: vec![other] })
            .unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    sectionstore_fixtures::mutate(&[text], 1000, |text| {
        std::fs::write(&file, text).unwrap();
        let key = read(file.path(), &cast.network);
        key.inspect_err(|error| assert!(!format!("{error:#}").contains("hushhush"))).is_ok()
    });
}
