//! The words that a steward makes for an offline root key, against their fixtures.

use sectionstore_fixtures::assert_lines;
use sectionstore_protocol::notice::{List, RoleKey, RootNotice};
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::{Notices, Params, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::replace::{NEXT_WORD, NextKeys};
use super::steps::{Draft, GATHERED, SIGNED};

/// A fixture's line for `value`, which must be read back.
fn line<T: Serialize + DeserializeOwned>(kind: &'static str, value: &T) -> (String, String) {
    let word = codec::to_word(kind, value);
    assert_eq!(codec::to_word(kind, &codec::from_word::<T>(kind, &word).unwrap()), word);
    (kind.into(), word)
}

#[test]
fn the_files_for_an_offline_root_key_keep_their_bytes() {
    let (cast, mut last) = (Cast::new(Params::default()), Notices::default());
    last.amend_root(&cast.network, cast.root(), |it| it.least_protocol = 4).unwrap();
    let keys: NextKeys = (1, [key("next", 1), key("next", 2)]);
    let named = Some(RoleKey { epoch: keys.0, key: keys.1[0].public() });
    let (kept, pieces) = List::new([[7; 32]]);
    let next = RootNotice { steward: named, service: named, kept, ..last.root().clone() };
    let (genesis, second) = (cast.network.genesis().clone(), Some(keys.1[1].public()));
    let draft = Draft { genesis, last, next, pieces, second };
    let (gathered, signatures) =
        (line(GATHERED, &draft), draft.sign(&cast.network, cast.root()).unwrap());
    assert_lines(
        "root-words",
        [gathered, line(SIGNED, &(draft, signatures)), line(NEXT_WORD, &keys)],
    );
}
