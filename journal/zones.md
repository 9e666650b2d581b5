# Zones that cover a provider

The steward can publish a table from addresses to providers, and a provider's customers then share one zone. The elder that takes a join looks the address up, and the
zone travels in the join. When a provider with a fifth of all homes goes out, no section then loses its quorum, where 34 did.

## The problem

A zone was a /16, and may hold f seats. A large provider has hundreds of /16s, so the cap never applied to it, and they all go out together. These are the sections of 512,
with 49 adults each, that lose their quorum, by the real rule for seats (`cargo run --profile sim -p sectionstore-sim --example capture`):

| the provider's share of homes | elders | 5% | 10% | 20% | 35% |
|---|---|---|---|---|---|
| a zone is a /16 | 13 | 0.14 | 3.3 | 51 | 256 |
| | 19 | 0.02 | 0.86 | 34 | 266 |
| a zone is the provider | 13 or 19 | 0.00 | 0.00 | 0.00 | 0.00 |

More elders do not cure it. Nor does the table save any *chunk*: holders are still the closest adults, whatever their zones.

## Choices

- **In the notice, and not in the state.** Were an entry's validity to depend on the table, every reader of a proof would need it. As it is, elders that differ
  about the table only differ about a joiner's zone, as they always could, and the joiner takes what most of them say.
- **A missing piece means the /16.** Waiting for it would let a table that never comes stop every admission.
- **Members keep their zones** until they are next admitted. With homes that come and go that is days, and a machine that never stops keeps its /16.
- **Text files, and not MMDB.** Three public sources share the form, it needs no library, and the staff can cut it down with `grep`.
- **Large providers only.** A public table of June 2026 had 515,158 rows. Those with 262,144 addresses or more are 932 providers in 95,923 ranges, or 3 MB; with four times
  that they are 361 in 55,013. We took the first, as a regional provider can matter to a regional archive. Seven nodes had that table within 5 s, and each received 6 to 9 MB.
- **Clients do not fetch it.** They fetch the notice's other lists, and at first would have fetched this one for every `get`.

## Limits

The cap helps liars who are alone in their zones, once a provider has over a third of the honest homes: see [the odds](nineteen-elders.md#the-odds). A thief of the steward's key can
publish a table that favours its nodes, but could as well label their invites. A relayed joiner's address is the relay's word. The parser has read one real table, of ranges in CSV;
its other two forms are tested on rows that we wrote.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

`steward zones` makes one zone of each provider. It reads iptoasn.com's TSV file and the CSV files of GeoLite2 ASN and DB-IP ASN Lite: any whose rows begin
with two addresses, or a network, and then an AS number, with tabs, commas or semicolons between. Lines above the first row that have no address are headings, and any other line stops the command. Give IPv4 and IPv6 together, as each run replaces the whole table. `--none` removes it.

- Only providers with 262,144 IPv4 addresses or more are kept (`--least-addresses`). For the whole world that is 3 MB on each node, and 1,400 more characters in a ticket.
  If your volunteers live in one country, give only its rows.
