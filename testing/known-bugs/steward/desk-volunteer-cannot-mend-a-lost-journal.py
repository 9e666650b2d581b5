#!/usr/bin/env python3
"""A node whose `journal.redb` is lost joins again with its invite (E131), as its own error advises.
Here the invite is from the desk. CONTROL=1: it is from the steward."""
from common import *


def case():
    started, first = [], members()
    def start(*words):
        started.append(subprocess.Popen([PROGRAM, *words], stderr=os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), stdout=subprocess.DEVNULL))
        return started[-1]
    try:
        steward_ok("desk", "desk", "--quota", 5)
        start("desk", "--dir", "desk", "--listen", "127.0.0.1:18070")
        time.sleep(2)
        invite = steward_ok("invite") if CONTROL else post()[1]["invite"]
        words = ["node", "--dir", "node", "--no-page", "--listen", "127.0.0.1:0"]
        node = start(*words, "--invite", invite)
        assert until(lambda: members() - first)
        node.kill()
        assert until(lambda: members() == first)
        os.unlink("node/journal.redb")
        run(*words)
        node = start(*words, "--invite", invite)
        until(lambda: node.poll() is not None or members() - first)
        is_back = bool(members() - first)
        return is_back, f"with its invite the node joins again: {is_back}; {Path('log').read_text().splitlines()[-1][:150]}"
    finally:
        for process in started:
            process.kill()

main(case)
