"""E53: "a failing cache disk costs only time", D40: "nothing hangs", and E50. The disk of `--map-dir`, where the cache lies by
default, hangs under a gateway that takes uploads. With the argument `readers`, nobody uploads. For 35 s the gateway must go on answering readers.
CONTROL=1: the same hang under a gateway without `--token`. Without it, an upload must get some answer within
70 s, and the control has no hang. It needs ntfs-3g, whose process is stopped to make the disk hang."""
from common import *

UPLOADS = sys.argv[1:] != ["readers"]


def case():
    link = ok("put", write("box", {"page": "scan"}))
    subprocess.run("mkdir disk && truncate -s 40M image && mkfs.ntfs -qQF image", shell=True, check=True, capture_output=True)
    disk = subprocess.Popen(["ntfs-3g", "-o", "no_detach", "image", "disk"])
    started.append(disk)
    assert until(lambda: os.path.ismount("disk"))
    try:
        gateway = Gateway(*([] if CONTROL and not UPLOADS else ["--token", TOKEN]), name="disk")
        assert gateway.get(f"/a/{link}/page")[2] == b"scan"
        if not (CONTROL and UPLOADS):
            disk.send_signal(signal.SIGSTOP)
        began = time.time()
        if UPLOADS:
            status = gateway.get("/upload", {"Authorization": f"Bearer {TOKEN}"}, "POST", b"letter", timeout=70)[0]
            return status != 0, f"after {time.time() - began:.0f} s the upload has got {status or 'no answer'}"
        if not until(lambda: gateway.get("/healthz", timeout=5)[0] != 200, 35):
            return True, "the gateway goes on answering"
        late = time.time() - began - 5
        status = gateway.get(f"/a/{link}/page", timeout=25)[0]
        print("its main thread waits in", Path(f"/proc/{gateway.process.pid}/wchan").read_text())
        return status != 0, f"{late:.0f} s into the hang /healthz falls silent, and a cached file gets {status or 'no answer in 25 s'}"
    finally:
        disk.send_signal(signal.SIGCONT)
        subprocess.run(["umount", "-l", "disk"])


main(case)
