//! What one write does to a bucket's next version.

use s3s::dto::ETagCondition;
use sectionstore_client::{Attributes, CollectionVersion, Edit, Error, Link, Name, Reader};
use sectionstore_protocol::codec;

use super::object::{self, Key, Place, Record};
use super::refusal::{Answer, refuse};
use crate::place::Location;
use crate::problem::Problem;
use crate::shared::Shared;

pub(super) struct Change {
    pub key: Key,
    /// What the key is to have: a file all of whose chunks are saved. None deletes it.
    pub object: Option<(Link, Record)>,
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
}

/// A version that is being made.
pub(super) struct Draft {
    pub edit: Edit,
    pub attributes: Attributes,
}

impl Change {
    /// Fails if it would give a new path to what is denied or taken down. It also brings into the cache what
    /// [`Self::apply`] will read, for all of a version's changes at once.
    pub async fn admit(
        &self,
        Shared { deny, .. }: &Shared,
        reader: &Reader,
        (name, base): (&Name, Option<&CollectionVersion>),
    ) -> Answer<()> {
        let (path, attributes) = (&self.key.path, Attributes::of(reader, base));
        if let Some((link, _)) = &self.object {
            deny.check_name(name, None, path)?;
            deny.check_new(link, reader).await?;
            attributes.get(path, link).await?;
        }
        let Some(root) = base.map(CollectionVersion::link) else { return Ok(()) };
        // A folder that changes gets a new link, which no line or notice has.
        let folder = Location { root: root.clone(), path: self.key.parent().to_owned() };
        match deny.admit(None, &folder, reader).await {
            Ok(_) | Err(Problem::Client(Error::NoSuchPath(_))) => {}
            Err(problem) => return Err(problem.into()),
        }
        if let Place::Taken(old) = self.key.place(reader, root).await? {
            attributes.get(path, &old).await?;
        }
        Ok(())
    }

    /// What the key has in `draft`, if the change may be made there.
    pub async fn judge(&self, draft: &Draft) -> Answer<Option<Link>> {
        let path = &self.key.path;
        let old = match self.key.place(&draft.edit.reader(), draft.edit.link()).await? {
            Place::Taken(old) => old,
            Place::Blocked(why) if self.object.is_some() => {
                return Err(refuse!(
                    InvalidArgument,
                    "the key {path:?} cannot be a path, as {why}"
                ));
            }
            _ if self.object.is_some() && self.if_match.is_some() => {
                return Err(refuse!(NoSuchKey, "there is no key {path:?} for If-Match to match"));
            }
            _ => return Ok(None),
        };
        let record = Record::read(&draft.attributes, path, &old).await?;
        let record = record.or_else(|| (old.entries() == 0).then(|| Record::plain(&old, 0)));
        // Another completion of the same upload has met the condition, and has made the object.
        let upload = self.object.as_ref().and_then(|(_, new)| new.upload.as_ref());
        if upload.is_some() && record.as_ref().is_some_and(|it| it.upload.as_ref() == upload) {
            return Ok(Some(old));
        }
        let matches = |condition| record.as_ref().is_some_and(|record| record.matches(condition));
        if !self.if_match.iter().all(matches) || self.if_none_match.iter().any(matches) {
            return Err(refuse!(
                PreconditionFailed,
                "{path:?} is not as the request's condition demands"
            ));
        }
        Ok(Some(old))
    }

    /// Makes the change in place of what is `old`. After a failure, the draft is of no use.
    pub async fn apply(
        &self,
        Draft { edit, attributes }: &mut Draft,
        old: Option<Link>,
    ) -> Answer<()> {
        let Key { path, is_folder } = &self.key;
        old.iter().for_each(|old| attributes.set(path, old, None));
        if let Some((file, record)) = &self.object {
            let link = match old {
                Some(folder) if *is_folder => folder,
                _ if *is_folder => Link::Folder(edit.empty_folder()),
                _ => file.clone(),
            };
            let record = Record { time: object::now(), ..record.clone() };
            attributes.set(path, &link, Some(&codec::encode(&record)));
            return Ok(edit.set(path, Some(link)).await?);
        }
        // A folder goes with its last key, unless it is a key itself.
        let (mut path, mut link) = (&**path, old);
        while let Some(empty) = link.filter(|link| link.entries() == 0)
            && attributes.get(path, &empty).await?.is_none()
        {
            edit.set(path, None).await?;
            let Some((parent, _)) = path.rsplit_once('/') else { break };
            (path, link) = (parent, edit.get(parent).await?);
        }
        Ok(())
    }
}
