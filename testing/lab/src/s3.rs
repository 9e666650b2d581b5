//! Signed URLs, for loading a store that speaks S3.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, bail};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

/// Each URL is used at once, but a stalled store may look at it much later.
const VALID: Duration = Duration::from_secs(3600);

/// A bucket and the right to use it, written as `REGION:BUCKET:KEY:SECRET`.
#[derive(Clone, Debug)]
pub struct S3 {
    region: String,
    bucket: String,
    credentials: Credentials,
    /// What each key begins with.
    prefix: String,
}

impl S3 {
    /// The same bucket, with all objects in a folder that nothing else has.
    #[must_use]
    pub fn in_new_folder(&self) -> Self {
        Self { prefix: format!("{:016x}/", fastrand::u64(..)), ..self.clone() }
    }

    /// Where to upload the object `name`.
    pub fn put_url(&self, server: &str, name: &str) -> Result<String> {
        let key = format!("{}{name}", self.prefix);
        Ok(self.at(server)?.put_object(Some(&self.credentials), &key).sign(VALID).into())
    }

    /// Where to read it.
    pub fn get_url(&self, server: &str, name: &str) -> Result<String> {
        let key = format!("{}{name}", self.prefix);
        Ok(self.at(server)?.get_object(Some(&self.credentials), &key).sign(VALID).into())
    }

    fn at(&self, server: &str) -> Result<Bucket> {
        Ok(Bucket::new(server.parse()?, UrlStyle::Path, self.bucket.clone(), self.region.clone())?)
    }
}

impl FromStr for S3 {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [region, bucket, key, secret] = Vec::from_iter(text.split(':'))[..] else {
            bail!("write REGION:BUCKET:KEY:SECRET");
        };
        let credentials = Credentials::new(key, secret);
        Ok(Self {
            region: region.into(),
            bucket: bucket.into(),
            credentials,
            prefix: String::new(),
        })
    }
}
