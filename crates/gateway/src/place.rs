//! What a reader asks for, once a name has been followed: a link, and a path within it.

use sectionstore_client::Link;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Location {
    pub root: Link,
    /// Names with one slash between them, and none at either end.
    pub path: String,
}

/// The `path` within `folder`, either of which may be empty.
pub(crate) fn join(folder: &str, path: &str) -> String {
    [folder, if folder.is_empty() || path.is_empty() { "" } else { "/" }, path].concat()
}
