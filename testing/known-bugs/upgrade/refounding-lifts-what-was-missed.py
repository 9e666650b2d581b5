#!/usr/bin/env python3
"""A re-founding lifts no revocation, change of key or halt that its nodes have missed (D73, D87, E91). It may ask for `announce`.
Five nodes are off while the steward acts. The others are then lost, the five return, and the newest folder re-founds the section.
Usage: refounding-lifts-what-was-missed.py [undo|service|halt]
  undo     a withdrawal is undone, a grant is revoked, and another is revoked offline and announced. CONTROL=1 signs that online.
  service  the service's key is replaced offline, and that is announced. CONTROL=1 signs it online.
  halt     a release is halted. CONTROL=1 revokes a grant afterwards."""
from common import *


def case():
    how = (sys.argv[1:] or ["undo"])[0]
    net = ByHand(11, "--elders", 4, "--split-at", 20)
    offline = {name: value for name, value in os.environ.items() if name != "SECTIONSTORE_TICKET"}
    first, second = ok("steward", "grant"), ok("steward", "grant")
    box = write("box", {name: os.urandom(5000) for name in ["letter", "deed"]})
    link, other = ok("put", Path(box, "letter")), ok("put", Path(box, "deed"))
    shutil.copy("steward/service-key", "stolen-key")
    if how == "undo":
        ok("steward", "withdraw", other, "--yes")
    if how == "halt":
        release("9.0.0")
        ok("steward", "release", "9.0.0", "9.0.0", "--yes")
    until("all copies", lambda: len({frozenset(chunks(f"n{n}")) for n in range(11)}) == 1)
    time.sleep(3)
    elders = net.sections()[0]["elders"]
    sleepers = [n for n in range(11) if status(f"n{n}")["address"] not in elders][:5]
    for index in sleepers:
        stop(net.nodes[index], signal.SIGKILL)
    net.await_adults(6)

    def carried(*words):
        ok("steward", *words, "--yes", env=None if CONTROL else offline)
        ok("steward", "announce", "steward/notice")

    if how == "undo":
        ok("steward", "withdraw", "--undo", 1, "--yes")
        ok("steward", "revoke", first, "--yes")
        carried("revoke", second)
    elif how == "service":
        carried("replace-key", "service")
    elif how == "halt":
        ok("steward", "release", "--halt", "--yes")
        if CONTROL:
            ok("steward", "revoke", first, "--yes")
    for index in set(range(11)) - set(sleepers):
        stop(net.nodes[index], signal.SIGKILL)
    for index in sleepers:
        net.start(index, NEW, "--refound-after", 2)
    time.sleep(5)

    def refound():
        done = show(run("steward", "refound", "/", "--yes"))
        return done if done.returncode == 0 or "steward announce" in done.stderr else None

    if until("the re-founding", refound).returncode:
        return True, "`refound` asks for the notice to be announced"
    time.sleep(12)

    def works(*words):
        try:
            return show(run(*words, "--map-dir", tempfile.mkdtemp(dir="."), timeout=20)).returncode == 0
        except subprocess.TimeoutExpired as error:
            print(words[0], "hangs:", error.stderr)
            return False

    if how == "service":
        signs = works("checkpoint", "--once", "--key", "stolen-key")
        return not signs, f"the replaced key signs a checkpoint: {signs}"
    if how == "halt":
        return all("halted" in news(f"n{n}") for n in sleepers), f"a node says: {news(f'n{sleepers[0]}')}"
    puts = [works("put", write("new", {"scan": os.urandom(99)}), "--grant", it) for it in [os.environ["SECTIONSTORE_GRANT"], first, second]]
    gets = [works("get", it, "-o", f"out{n}") for n, it in enumerate([other, link])]
    return puts == [True, False, False] and gets == [True, how == "undo"], f"puts with an honest grant and the two revoked ones: {puts}; gets: {gets}"


main(case)
