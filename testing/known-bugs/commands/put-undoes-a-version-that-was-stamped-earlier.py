"""D61, B12: if someone has changed the same path since a command began, it publishes nothing.

All clocks are right. Ben's `put` is paused while it saves the pages of his version. Ada's begins, and her link is down
for its first seconds. Meanwhile Ben's goes on, and adds a page to the box. Hers must fail, or keep his page.
The box lies deep only to make the pause sure. CONTROL=1: Ben begins after Ada. Needs root and nft.
The argument `long` keeps Ada's link down for 8 s, and gives her no saved map.
"""
import subprocess
import sys
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from common import (
    CONTROL,
    chunks,
    end,
    grant,
    ls,
    must,
    network,
    start,
    until_sending,
    write,
)

LONG = sys.argv[1:] == ["long"]
BOX = "letters/" + "deep/" * 100 + "box"
node = network()["nodes"][0]
ada = ["--grant", grant("ada", "letters"), "--map-dir", "adas-map"]
ben = ["--grant", grant("ben", "letters"), "--map-dir", "bens-map"]
write("box/1", "one")
write("page", "a week of work")
must("put", "box", "--into", BOX, *(ben if LONG else ada))
write("box/2", "two")
rule = "table inet cut { chain out { type filter hook output priority 0; meta skgid 4242 drop; }; }"
subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
bens_command = ["put", "page", "--into", BOX + "/bens", *ben]
if not CONTROL:
    before = len(chunks(node))
    bens = start(*bens_command, log="bens")
    until_sending(bens, node, before, more=3)
    bens.send_signal(SIGSTOP)
assert "bens" not in ls(BOX)
adas = start("put", "box", "--into", BOX, *ada, log="adas", group=4242)
time.sleep(8 if LONG else 0.5)
assert "bens" not in ls(BOX)
if CONTROL:
    bens = start(*bens_command, log="bens")
bens.send_signal(SIGCONT)
while "bens" not in ls(BOX):
    assert bens.poll() is None
subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
codes = adas.wait(100), bens.wait(100)
assert codes[1] == 0
now = sorted(ls(BOX))
print(Path("adas").read_text(), must("log", "letters"))
end(int("bens" not in now), f"Ben's version came after Ada's start. Her `put` exits with {codes[0]}, and the box has {now}")
