"""D69, B3, B12. rclone mirrors /c/NAME/. A scan is corrected, and the gateway is killed and started again, during its
download. Like wget, rclone resumes by itself with no validator, but it is not sent to the numbered URL. The file must be one
of the two versions, or rclone must fail. CONTROL=1: the same restart with no correction."""
from common import *

MIB = 1 << 20


def case():
    old, new = os.urandom(60 * MIB), os.urandom(60 * MIB)
    ok("put", write("box", {"scan.tif": old}), "--into", "archive")
    gateway = Gateway()
    assert until(lambda: gateway.get("/c/archive/")[0] == 200)
    rclone = subprocess.Popen(["rclone", "copy", "--bwlimit", "20M", "--http-url", f"{gateway.url}/c/archive/", ":http:", "mirror"])
    started.append(rclone)
    assert until(lambda: any(it.stat().st_size for it in Path("mirror").glob("*")), 30, 0.01)
    rclone.send_signal(signal.SIGSTOP)  # Only to fix the order of events.
    if not CONTROL:
        ok("put", write("box", {"scan.tif": new}), "--into", "archive")
    gateway.process.kill(), gateway.process.wait()
    gateway = Gateway(port=gateway.port)
    assert until(lambda: gateway.get("/c/archive/")[0] == 200)
    rclone.send_signal(signal.SIGCONT)
    if code := rclone.wait(120):
        return True, f"rclone fails with {code}"
    got = Path("mirror/scan.tif").read_bytes()
    count = lambda whole: sum(got[at:at + MIB] == whole[at:at + MIB] for at in range(0, len(old), MIB))
    return got in (old, new), f"rclone exits with 0, and the scan has {count(old)} MiB of one version and {count(new)} of the other"


main(case)
