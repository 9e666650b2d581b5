#!/usr/bin/env python3
"""Once a network takes writes, its founder's key cannot have one acknowledged and lost (D127, E124).
The steward runs `clear-alarm` while SECTIONSTORE_TICKET still names a trial network, and then again with the right ticket.
Later the true nodes are off, and a copy of the founder's first folder runs with four unused invites. A new publisher with a
fresh ticket must not be told "saved" there. CONTROL=1 leaves out the run with the trial's ticket."""
from common import *


def case():
    dev("--nodes", 5)
    trial = info()["ticket"]
    Path("ticket").write_text(ok("steward", "init", "--address", "127.0.0.1:5000", "--founder-dir", "true0", "--trial=false"))
    os.environ.update(SECTIONSTORE_TICKET="ticket", SECTIONSTORE_GRANT=ok("steward", "grant"))
    shutil.copytree("true0", "copy0")
    invites = {side: ok("steward", "invite", "-n", 4).split() for side in ["true", "copy"]}
    def start(side):
        ok("node", "vouch", "--dir", f"{side}0")
        flags = [[]] + [["--invite", it] for it in invites[side]]
        nodes = [spawn("node", "--dir", f"{side}{n}", "--no-page", "--listen", f"127.0.0.1:{5000 + n}", *flags[n], log=f"{side}{n}.log")
                 for n in range(5)]
        look = lambda: json.loads(ok("status", "--json", "--map-dir", tempfile.mkdtemp(dir=".")))["sections"][0]
        until("five adults", lambda: len((it := look())["adults"]) == 5 and len(it["elders"]) >= 4 and it["confirmed"])
        return nodes
    nodes = start("true")
    if not CONTROL:
        show(run("steward", "clear-alarm", "--yes", env={**os.environ, "SECTIONSTORE_TICKET": trial}))
    run("dev", "down", "--dir", "net")
    assert show(run("steward", "clear-alarm", "--yes")).returncode == 0
    fresh = ok("status", "--fresh-ticket")
    ok("put", write("first", {"a": "the true network takes writes"}), "--ticket", fresh)
    for node in nodes:
        stop(node)
    nodes = start("copy")
    put = show(run("put", write("deeds", {"deed": os.urandom(5000)}), "--ticket", fresh, "--map-dir", "publisher", "--patience", 15))
    if put.returncode != 0:
        return True, "the founder's copy gets no write acknowledged"
    for node in nodes:
        stop(node)
    start("true")
    get = show(run("get", put.stdout.strip(), "-o", "out", "--ticket", fresh))
    return get.returncode == 0, f"`put` with a fresh ticket exits 0 at the founder's copy; `get` in the true network exits {get.returncode}"

main(case)
