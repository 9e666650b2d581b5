"""A rebuilt steward's folder keeps the old key's grant for adopted records, as an ordinary one.
Modes: `withdraw` (default), `thief`. CONTROL=1 replaces the key in the folder itself, with no rebuild."""
from common import *

ROOT = ["--root-key", "steward.root-key"]

def case() -> tuple[bool, str]:
    net = ByHand(6, "--chunk-kib", "16", program=OLD)
    Path("scan").write_bytes(os.urandom(40000))  # Three chunks, as a scan of 3 MB has by default.
    link = ok("put", "scan", program=OLD)
    for index in range(6):
        net.start(index, NEW)
        time.sleep(2)
    net.await_adults(6)
    ok("steward", "require-protocol", "5", *ROOT)
    time.sleep(5)
    assert "3 loose" in ok("steward", "adopt", "--yes")
    shutil.copytree("steward", "stolen", symlinks=True)
    if not CONTROL:
        shutil.rmtree("steward")
    assert show(run("steward", "replace-key", "steward", "--overrule", "--yes", *ROOT)).returncode == 0
    time.sleep(3)
    if sys.argv[1:] == ["thief"]:
        Path("note").write_bytes(os.urandom(100))
        ok("put", "note", "--grant", ok("steward", "grant"), program=OLD)
        time.sleep(5)
        assert "1 loose" in run("steward", "adopt").stdout
        show(run("steward", "adopt", "--yes", "--dir", "stolen", "--map-dir", "thief"))
        has_written = "0 loose" in show(run("steward", "adopt")).stdout
        return not has_written, f"the replaced key has written a register's version: {has_written}"
    done = show(run("steward", "withdraw", link, "--yes"))
    time.sleep(3)
    is_read = run("get", link, "-o", "got").returncode == 0
    return not is_read, f"withdrawn by its own link (exit {done.returncode}); still readable: {is_read}"

main(case)
