#!/usr/bin/env python3
"""With a home region, `audit` counts the chunks that lack copies abroad (D147). The steward names one, and then
signs something else with the program of 0.3.0, which may refuse. CONTROL=1 signs that with this release."""
from common import *


def case():
    ByHand(1)
    ok("steward", "home", "--abroad", "far")
    def has_home():
        return json.loads(run("audit", "--json").stdout)["copies"]["none_abroad"] is not None
    until("the home region", has_home)
    done = subprocess.run([NEW if CONTROL else os.environ["OLD"], "steward", "relays", "--none"], check=False)
    is_gone = bool(within(5, lambda: not has_home(), 1))
    return not is_gone, f"`steward relays` exits {done.returncode}; the home region is gone: {is_gone}"

main(case)
