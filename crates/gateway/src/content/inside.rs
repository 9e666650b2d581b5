//! What lies under a folder, for the answers that draw on many of its paths: searches, ZIPs and IIIF manifests.
//!
//! Each path is judged as if a reader had asked for it.

use std::sync::Arc;

use sectionstore_client::sheets::{BadTable, Belonging, TABLE, sound};
use sectionstore_client::{CollectionVersion, Error, Link, Reader};

use crate::deny::{Admitted, DenyList};
use crate::place::{Location, join};
use crate::problem::Problem;

pub(super) struct Inside {
    pub deny: Arc<DenyList>,
    pub reader: Reader,
    pub place: Location,
    pub version: Option<CollectionVersion>,
}

impl Inside {
    /// None if there is no such path, or if it is taken down.
    pub async fn admit(&self, path: &str) -> Result<Option<Admitted>, Problem> {
        let place = Location { root: self.place.root.clone(), path: join(&self.place.path, path) };
        let admit = async {
            let admitted = self.deny.admit(self.version.as_ref(), &place, &self.reader).await?;
            if let Link::File(file) = &admitted.link {
                admitted.check_around(file, 0).await?;
            }
            Ok(Some(admitted))
        };
        match admit.await {
            Err(Problem::Denied | Problem::Client(Error::TakenDown(_) | Error::NoSuchPath(_))) => {
                Ok(None)
            }
            other => other,
        }
    }

    /// The volume that the file at `path` lies in, at or under this folder. A table that is denied cannot be used.
    /// Its forms are not judged: [admit](Self::admit) each before it is shown.
    pub async fn belonging(&self, path: &str) -> Result<Option<Belonging>, Problem> {
        let Admitted { reader, link, .. } = self.admit("").await?.ok_or(Problem::Denied)?;
        let Some(mut found) = reader.belonging(&link, path).await? else { return Ok(None) };
        let is_served = self.admit(&found.path(TABLE)).await?.is_some();
        found.volume = if is_served { sound(found.volume) } else { Err(BadTable::TakenDown) };
        Ok(Some(found))
    }
}
