# No "not found", and handing extra copies over

The network no longer says that a chunk does not exist: a reader that finds no copy is told "unavailable". In its place, a node that has a
copy which the holders lack hands it to them, wherever it is and whether or not it is a member. That removed vacancies, heirs, novices,
blind spots, witnesses and strays, and six open bugs.

## The problem

0.2.0 proved "not found" ([not-found.md](not-found.md)). A link exists only after a save, so the answer was only ever given for a made-up
link, or wrongly. And the machinery did not do the one useful thing: in a trial, twenty records were "unavailable" while 3 to 7 running
nodes had them, as those were no longer members.

## How a reader looks

It asks the keepers, refreshes its map, and asks the next four members. Then it asks up to five *former holders*: members that are older
than all but one of those ahead of them. If all say "not here", that is the end, after at most 20 calls. If a member is silent, it walks the
whole section, as before.

| option | why not |
|---|---|
| The next eight members by distance | Three waves of seven newcomers hid a chunk (`s25`). |
| The whole section | 50 to 130 calls for each made-up link. |
| Every member that was ever a holder | About nine more in a section of 49, and over 20 calls in all for many addresses. |

A node that is full or leaving answers that it takes no copies, and the reader then looks one place farther, where its stand-in is.

## How a node watches its extra copies

A node with 100 GB has some 70,000 extra copies. Proofs for each, at each entry, would be gigabytes.

It asks the five holders whether they have a page of addresses. A chunk that three say they have is *confirmed* three times over, and each
change among its holders takes one confirmation off. So it is asked about again just when none of those who said yes need be left.
Everything is asked about at a start, and a slow round covers the rest in 17 hours.

The design also had holders survey their former keepers after a gain, as pushing alone was thought too slow. We left that out. The
adults that a loss brings into a chunk's first places are neighbours, and are surveyed anyway, so pushing matters only when three of five
holders lack a chunk and a far node has it.

A split no longer waits for chunks to cross. A chunk that it strands is unreadable for the few seconds until its old holders have looked
the other half up.

## Wrong guesses

- `s26` began to fail: a quarter of what a survivor sent were not its last copies. We blamed the source's estimate of its own link, and
  charged lesser copies more, which passed the test narrowly and explained nothing. The cause was older: a puller that was turned away
  for a minute took its source for a liar, filed those chunks as having no copies, and so pleaded the greatest need of all.
- We had one that returns wait 20 s before it fetched. Those that return together are admitted over several entries, and none had
  all that it would hold without the others, so all waited and then all fetched. It now counts the other newcomers as adults for that time.
- A holder that sent wrong bytes only every other time was cleared by each right answer, and nobody stood in for it (seed 20000167 at
  `d8d2519`). Wrong bytes now count against a node for three minutes.
