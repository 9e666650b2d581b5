//! Which version of a name was decided before a past moment, by the elders' word and without any date.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sectionstore_protocol::Name;
use sectionstore_protocol::history::Authority;
use sectionstore_protocol::wire::{Call, Request, Response, VersionAge};

use crate::{Client, Error};

/// The first protocol under whose rules every elder answers.
const AGES_FROM: u32 = 6;
/// For a few bytes, perhaps over a new connection. Only a section without a quorum takes so long.
const TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    /// The number of the newest version of `name` that was surely decided before some moment, or 0. `elapsed` says
    /// how long ago that is, and may say too much. None if the section is still under the rules of protocol 5,
    /// whose elders do not know.
    pub async fn decided_before(
        &self,
        name: &Name,
        elapsed: impl Fn() -> Duration,
    ) -> Result<Option<u64>, Error> {
        let address = name.address(self.network());
        let section = match self.map().await?.section(&address) {
            Some(known) => known.clone(),
            None => self.locate(address).await?,
        };
        if section.protocol < AGES_FROM {
            return Ok(None);
        }
        let book = self.book().await?;
        let call = Call { known: section.tip(), request: Request::VersionAges(name.clone()) };
        let asks = section.authority.seats.iter();
        let asks = asks.map(|seat| self.call_peer(book.peer(seat.key), call.clone(), TIMEOUT));
        let (mut asks, mut said) = (FuturesUnordered::from_iter(asks), Vec::new());
        let newest = section.names.get(name).map_or(0, |head| head.number);
        while said.len() < section.authority.quorum()
            && vouched(&section.authority, &said) < newest
            && let Some(reply) = asks.next().await
        {
            // The elder has answered by now, so its age reaches back at least as far as it seems to.
            if let Ok(Response::VersionAges(ages)) = reply.map(|reply| reply.response) {
                said.push(VersionAge::newest_older_than(&ages, elapsed()));
            }
        }
        Ok(Some(vouched(&section.authority, &said)))
    }
}

/// The highest number that more elders have `said` than may lie.
fn vouched(authority: &Authority, said: &[u64]) -> u64 {
    let mut said = said.to_vec();
    said.sort_unstable();
    said.into_iter().rev().nth(authority.tolerated()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::history::Section;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn two_liars_among_seven_elders_can_neither_raise_nor_lower_the_number() {
        let mut authority =
            Authority::clone(&Section::genesis(&Cast::new(Params::default()).network).authority);
        authority.seats = std::iter::repeat_n(&authority.seats[0], 7).cloned().collect();
        assert_eq!(vouched(&authority, &[9, 9]), 0);
        assert_eq!(vouched(&authority, &[9, 4, 9, 4, 3]), 4);
        assert_eq!(vouched(&authority, &[0, 4, 0, 4, 4]), 4);
    }
}
