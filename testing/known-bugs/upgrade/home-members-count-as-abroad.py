#!/usr/bin/env python3
"""A member counts as abroad only if "its whole zone is in other countries" (E139); "whatever is unknown or mixed counts as home".
All nodes are in a small provider at home, whose block lies between two of a large foreign one. After `steward zones` and
`steward home`, `audit` must count every chunk as having no copy abroad (D147). CONTROL=1 leaves `steward zones` out.
With the argument `unknown`, the nodes are in a large provider whose country the table gives as ZZ, the code for unknown."""
from common import *


def case():
    rows = ["126.0.0.0 126.255.255.255 64500 FR Large", "127.0.0.0 127.0.127.255 64501 ES Small", "127.0.128.0 127.255.255.255 64500 FR Large"]
    if sys.argv[1:] == ["unknown"]:
        rows = ["125.0.0.0 125.255.255.255 64501 ES Home", rows[0], "127.0.0.0 127.255.255.255 64502 ZZ Unknown"]
    Path("table.tsv").write_text("".join(row.replace(" ", "\t") + "\n" for row in rows))
    net = ByHand(1)
    if not CONTROL:
        print(ok("steward", "zones", "table.tsv"))
    print(ok("steward", "home", "ES", "--table", "table.tsv"))
    for index in range(1, 6):
        net.start(index, NEW)
    net.await_adults(6)
    ok("put", write("deeds", {f"deed-{n}": os.urandom(500) for n in range(10)}), "--into", "archive")
    def count():
        copies = json.loads(ok("audit", "--json"))["copies"]
        return copies["missing_spares"] == 0 and copies["none_abroad"] is not None and copies
    copies = until("all copies", count)
    return copies["none_abroad"] == copies["chunks"], (
        f"no node is abroad by the table; of {copies['chunks']} chunks, `audit` says that {copies['short_abroad']} lack four copies abroad")

main(case)
