//! Damaged chunks and texts of the newer formats.

use sectionstore_fixtures::{mutate, samples};
use sectionstore_protocol::codec;
use sectionstore_protocol::release::ReleaseNumber;

use crate::via::GatewayUrl;
use crate::{CollectionVersion, Exclusion, register, versions};

#[test]
fn mutants_of_versions_and_of_registers_lists_are_read_or_refused() {
    let chunks = [samples("versions"), samples("registers"), samples("attributes")[..1].into()];
    mutate(&chunks.concat(), 20_000, |chunk| {
        codec::decode(chunk).map(CollectionVersion::new).is_ok()
            | versions::unpack_links(chunk).is_some()
            | register::is_list(chunk)
    });
}

#[test]
fn mutants_of_urls_patterns_and_release_numbers_are_read_or_refused() {
    let texts = ["https://archive.example/store/", "http://[::1]:80", "./a/**/[!ü]*.t?f/", "0.4.1"];
    mutate(&texts, 20_000, |text| {
        let text = String::from_utf8_lossy(text);
        let url = text.parse::<GatewayUrl>().map(|url| url.to_string());
        let url = url.map(|url| assert_eq!(url.parse::<GatewayUrl>().unwrap().to_string(), url));
        let number = text.parse::<ReleaseNumber>();
        let number = number.map(|it| assert_eq!(it.to_string().parse().ok(), Some(it)));
        let pattern = text.parse::<Exclusion>().map(|it| it.matches("a/b/Mu\u{308}hle.tif", true));
        url.is_ok() || number.is_ok() || pattern.is_ok()
    });
}
