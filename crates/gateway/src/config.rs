//! What a gateway's operator decides.

use std::path::PathBuf;
use std::sync::Arc;

use sectionstore_client::register::Notes;
use sectionstore_client::{Grant, Root};

use crate::deny::DenyList;
use crate::proxy::TrustedProxy;
use crate::s3::S3Settings;

/// How a gateway runs.
#[derive(Clone)]
pub struct Config {
    /// The size of the cache in memory. With 0, no chunk is kept once it has been sent, on disk either,
    /// and nothing is fetched before it is asked for.
    pub cache_mib: usize,
    /// The folder of the cache on disk, if there is to be one.
    pub cache_dir: Option<PathBuf>,
    /// Its size. A quarter is for manifests.
    pub disk_cache_mib: usize,
    /// Where the indexes for searching are kept. Without it, they are made again after each start.
    pub index_dir: Option<PathBuf>,
    /// The most that responses under way may hold. Uploads may hold a quarter as much again.
    pub buffer_mib: usize,
    /// Without this, the gateway only reads.
    pub uploads: Option<Uploads>,
    /// Without this, it speaks no S3. Its uploads may hold another quarter of [`Self::buffer_mib`].
    pub s3: Option<S3Settings>,
    /// What it must not serve.
    pub deny: Arc<DenyList>,
    /// The folder that is its front page, and whose folders it keeps at hand. Of a name, that is
    /// always the newest version.
    pub collection: Option<Root>,
    /// What its pages call the archive.
    pub title: String,
    /// Requests from these count under the address that they give in `X-Forwarded-For`.
    pub trusted_proxies: Vec<TrustedProxy>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cache_mib: 512,
            cache_dir: None,
            // A quarter of this holds the folders of 30 million files.
            disk_cache_mib: 16 * 1024,
            index_dir: None,
            buffer_mib: 1024,
            uploads: None,
            s3: None,
            deny: Arc::default(),
            collection: None,
            title: "Archive".to_owned(),
            trusted_proxies: Vec::new(),
        }
    }
}

/// What a gateway needs to take uploads.
#[derive(Clone)]
pub struct Uploads {
    /// The secret that uploaders must show.
    pub token: String,
    /// What the gateway stamps their chunks with.
    pub grant: Grant,
    /// Where their links wait to be listed in that grant's register.
    pub notes: Notes,
}
