//! New contacts and relays in a ticket that may not carry the folder's own notices.
//!
//! A ticket gets no long step before that is delivered, as it could undo another copy's. But its holder needs the
//! ways in. So those are signed once more, by a minor step on what the ticket has. That is below the folder's own
//! notice, and nodes which have had the long step ignore it.

use sectionstore_protocol::notice::{BadNotice, Step};
use sectionstore_protocol::{Network, Notices};

use crate::seals::Keys;

/// The `ticket`'s notices with the contacts and relays that a command has changed from `before` to `own`, as far as it
/// has their `keys`. None if that adds nothing, or would outrank `own`.
pub fn with_ways_in(
    network: &Network,
    ticket: &Notices,
    [before, own]: [&Notices; 2],
    keys: &Keys,
) -> Result<Option<Notices>, BadNotice> {
    let (mut next, contacts, relays) =
        (ticket.clone(), &own.root().contacts, &own.steward().relays);
    if let Some(key) = &keys.root
        && *contacts != before.root().contacts
        // What follows a purge that was never delivered is dropped with it.
        && own.root().purged == ticket.root().purged
    {
        next.amend_root(network, key, |it| it.contacts = contacts.clone())?;
    }
    if let Some(key) = &keys.steward
        && key.public() == ticket.steward_key(network).key
        && *relays != before.steward().relays
    {
        next.amend_steward_by(network, key, Step::Minor, |it| it.name_relays(relays.clone()))?;
    }
    Ok((next != *ticket && !next.versions().is_ahead_of(own.versions())).then(|| next.brief()))
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::notice::List;
    use sectionstore_protocol::relays::Relay;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn a_ticket_gets_new_ways_in_by_minor_steps_and_nothing_else_that_is_undelivered() {
        let cast = Cast::new(<_>::default());
        let (network, root, steward) = (&cast.network, cast.root(), &cast.steward().secret);
        let (ticket, mut before) = (Notices::default(), Notices::default());
        before.amend_root_by(network, root, 1000, |it| it.least_protocol = 4).unwrap();
        before.amend_steward(network, steward, |it| it.revoked = List::new([[1; 32]]).0).unwrap();
        let relay = Relay { socket: "127.0.0.1:9".parse().unwrap(), key: root.public() };
        let (mut own, relays) = (before.clone(), vec![relay]);
        own.amend_root(network, root, |it| it.contacts = vec!["a:1".into()]).unwrap();
        own.amend_steward_by(network, steward, Step::Minor, |it| it.name_relays(relays)).unwrap();

        let keys = Keys { root: Some(root.clone()), steward: Some(steward.clone()) };
        assert_eq!(with_ways_in(network, &ticket, [&own, &own], &keys), Ok(None));
        let next = with_ways_in(network, &ticket, [&before, &own], &keys).unwrap().unwrap();
        assert_eq!(next.root().contacts, own.root().contacts);
        assert_eq!(next.steward().relays, own.steward().relays);
        assert_eq!((next.root().least_protocol, &next.steward().revoked), (0, &List::default()));
        assert!(next.differs_slightly(&ticket) && !next.versions().is_ahead_of(before.versions()));
    }
}
