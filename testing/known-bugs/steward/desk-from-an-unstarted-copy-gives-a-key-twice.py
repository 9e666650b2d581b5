#!/usr/bin/env python3
"""The desk gives no invite twice (E92). A volunteer enrols, and that node is off for the night. The desk's folder is then
replaced by a copy from before its first start, as `scp` leaves one with the steward. CONTROL=1: the copy is from after that start."""
from common import *


def case():
    started = []
    def start(*words):
        started.append(subprocess.Popen([PROGRAM, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        return started[-1]
    def answers():
        try:
            return urllib.request.urlopen(DESK, timeout=5).status
        except OSError:
            return None
    def open_desk():
        desk = start("desk", "--dir", "desk", "--listen", "127.0.0.1:18070")
        assert until(answers)
        return desk
    def join(folder, invite):
        node = start("node", "--dir", folder, "--no-page", "--listen", "127.0.0.1:0", "--invite", invite)
        (address,) = until(lambda: members() - first)
        return node, address
    try:
        first = members()
        steward_ok("desk", "desk", "--quota", 5)
        if not CONTROL:
            shutil.copytree("desk", "backup")
        desk = open_desk()
        if CONTROL:
            shutil.copytree("desk", "backup")
        node, one = join("one", post()[1]["invite"])
        for process in [node, desk]:
            process.kill()
            process.wait()
        assert until(lambda: members() == first)
        shutil.rmtree("desk")
        shutil.copytree("backup", "desk")
        open_desk()
        status, answer = post()
        if status != 200:
            return True, f"the restored desk answers {status}"
        _, two = join("two", answer["invite"])
        return one != two, f"two volunteers' nodes have joined, at {one[:12]} and at {two[:12]}"
    finally:
        for process in started:
            process.kill()

main(case, "--elders", 4)
