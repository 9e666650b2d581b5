# The network's page, and taking records down

The network's page learns of missing copies by asking members for their counters, at most 50 a second whatever the network's size. It asks
only while someone has the page open or reads the metrics. Those figures are each member's own word, and only the sections and their
histories are verified.

## Who knows that chunks are short of copies?

The map says who is a member, but nothing about copies. Only a node knows what it lacks. These were weighed on paper, and only
the last was built:

| | cost at 25,000 nodes | why not |
|---|---|---|
| count as `audit` does | every member's whole list: 400 million addresses | too dear to repeat |
| members report to their elders, and the gateway asks one elder | nothing when calm | in a storm it opens connections to elders just when they are needed, and puts state for a picture into the protocol |
| **the gateway asks members for their counters** | 50 calls a second, whatever the size | a round takes over eight minutes |

Eight minutes is too long for a lost quorum, which needs no round: if 5 of 13 elders are gone, calling one in turn every 15 s
meets a silent one within nine turns, and then all are called. A gateway that is itself cut off finds every section without a
quorum, so the alert rules take the least over all gateways. A fork is proved, and so needs only one.

A small network would be asked many times a second at that rate, and its elders have little idle processor time to spare. So
a section is counted once a minute at most, unless someone has the page open.

The figures are the members' own word. One liar can raise a false "short of copies", and cannot hide another's.

## Drawing 400 sections

A bar of 400 parts gives each under a pixel on a phone. Halving across and down in turn gives rectangles, in which a split is
seen as a cut. The first screenshot at 360 pixels showed tiles of 10 by 30, as the ninth bit cut them lengthwise. Swapping the
turn there made them 20 by 15. The test of the page's width also caught a table of four columns that did not fit.

The page is HTML from the server, and its script only fetches it again. That leaves one place where names are escaped. The
policy names the script by its hash: `'self'` would have let in every stored file.

## A deny list by content

The first sketch compared links. But a file in a denied folder has a link of its own, which the listing has given out, and
every chunk of a large file is a small file. So a line is followed down to its chunks, and whatever starts with one of them is
refused. Refusing the chunks themselves, wherever they are read, was rejected: a scan with one blank megabyte in common with a
denied one would be cut off in the middle, with no status to say why. That proved wrong in both directions:
[takedowns.md](takedowns.md) has what replaced it.

## Asking only while someone looks

Among 12,300 nodes an idle gateway took 0.7 cores. It asked 50 members a second, and each connection then sent keep-alives for five minutes.
Stopping when nobody looks is not enough, as a real gateway is always scraped. So the metrics get 20 members a second, and a connection that
was only used for such a question or a lookup is closed after 4 s, before its first keep-alive. Sections are looked up in one place, and the
picture is drawn again only after a look, or every 15 s for the fork alarm.

Three gateways side by side among 400 local nodes in 18 sections, for 90 s, with test builds, before and after a21da10:

| | % of a core | MiB resident |
|---|---|---|
| before | 2.6 | 81 |
| now, scraped every 15 s | 1.8 | 63 |
| now, with nobody looking | 0.4 | 43 |

The gain should grow with the network, as connections no longer do. The price is that the page no longer warms connections for readers, and
that its first look says "not yet asked". A small network that is scraped pays a handshake for each member each minute, in place of keep-alives.

## The exact rules and bounds

These hold in 0.4.0. [docs/http.md](../docs/http.md) has what users need of them.

Sections, members and histories are verified. Copies and repair are each member's own word, and "silent" means that it did
not answer this gateway within 4 s. The gateway asks only while a page is open, or `/metrics` has been read in the last
five minutes, so the first look shows "no answer yet". It then calls one elder of each section every 15 s, and all of them if one is
silent. It also goes through the members, troubled sections first: 50 a second for a page, and 20 for the metrics. So with 25,000 nodes a
lost quorum shows within a minute or two, and other figures may be ten or twenty minutes old. `sectionstore audit` takes nobody's word.

The page says how many members have answered, and how long ago. A sum that lacks some member's word is "at least" so much, or "unknown", and never zero.
Nodes that have gone, and the last sight of a lost quorum or of missing copies, stay on the page for a day, or until the gateway restarts.
A section is *sound* only if all its members have answered and lack nothing, and none has gone in the last 25 s, during which spares wait before they fetch.
With a home region, *Short abroad* counts the chunks that lack their copies outside it. Every 5 s the gateway has one section list up to 8,192 copies, so in a large network the figure is "about" so many.
