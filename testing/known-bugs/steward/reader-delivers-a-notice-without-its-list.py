#!/usr/bin/env python3
"""B12, D47. The connection drops just as a withdrawal has signed, so it fails, and leaves its notice in the saved map.
Once the connection is back, the staff run a plain `ls`. Other records must then still be served, and `put` must work.
The argument `undo` has an --undo fail instead. CONTROL=1 gives the failing command a map of its own."""
from common import *

def link_is(state):
    subprocess.run(["ip", "link", "set", "lo", state], check=True)

def in_vain(*words):
    notice = Path("net/steward/notice")
    before = notice.stat().st_ino
    own = ["--map-dir", tempfile.mkdtemp(dir=".")] if CONTROL else []
    command = subprocess.Popen([PROGRAM, "steward", "withdraw", *words, "--yes", "--dir", "net/steward", *own])
    while notice.stat().st_ino == before and command.poll() is None:
        pass
    command.send_signal(signal.SIGSTOP)
    link_is("down")
    command.send_signal(signal.SIGCONT)
    code = command.wait(120)
    link_is("up")
    time.sleep(8)
    return code == 1

def case():
    write("other")
    write("first")
    other, undo = ok("put", "other"), "undo" in sys.argv
    steward_ok("withdraw", ok("put", "first"), "--yes")
    for number in range(2, 8):
        write("letter")
        link = ok("put", "letter")
        if undo:
            steward_ok("withdraw", link, "--yes")
        failed = in_vain(*(["--undo", str(number)] if undo else [link]))
        assert until(lambda: http(f"/a/{other}") == 200)
        if failed and http(f"/a/{link}") == (451 if undo else 200):
            break
    else:
        raise Exception("no command was cut off in time")
    run("ls")
    seen = []
    for _ in range(5):
        time.sleep(5)
        seen.append(http(f"/a/{other}"))
    write("new")
    put = run("put", "new", "--map-dir", "elsewhere", "--patience", 10)
    return seen[-1] == 200 and not put.returncode, (
        f"after `ls`, another record gives {seen}, the letter {http(f'/a/{link}')}, and a put exits {put.returncode}")

# It takes the loopback down, so it needs one of its own.
if "HAS_OWN_LOOPBACK" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_LOOPBACK": "1"})
link_is("up")
main(case)
