"""A file from `put` has "its version's time". If a thief's version is undone through S3 and then withdrawn, files that nobody
has touched get the time of that version. `aws s3 sync` then takes them for newer than a correction, and skips that.
CONTROL=1 undoes it by `rm`, which leaves a note."""
from common import *

url = network(gateways=1)[0]
s3 = client(url)
Path("scans").mkdir()
Path("scans/page.txt").write_text("born 1884")
ss("put", "scans", "--into", "sample/scans", "--no-wait")
while newest() < 3:
    Path("note").write_bytes(os.urandom(9))
    ss("put", "note", "--into", "sample/note", "--no-wait")
good, before = newest(), s3.head_object(**at("scans/page.txt"))["LastModified"]
time.sleep(1.1)
Path("scans/page.txt").write_text("born 1885")
time.sleep(1.1)
Path("stolen").write_text(ss("steward", "grant", "--dir", "dev/steward", "--name", "sample"))
Path("spam").write_text("buy now")
ss("put", "spam", "--into", "sample/spam", "--grant", "stolen", "--no-wait")
ss("steward", "revoke", "stolen", "--dir", "dev/steward", "--yes")
ss("rm", "sample/spam", "--yes", "--no-wait") if CONTROL else s3.delete_object(**at("spam"))
ss("steward", "withdraw", "--written-by", "stolen", "--dir", "dev/steward", "--yes")
until(lambda: http(f"{url}/c/sample@{good + 1}/spam")[0] == 451)
after = s3.head_object(**at("scans/page.txt"))["LastModified"]
aws(url, "s3", "sync", "scans", "s3://sample/scans")
wrong = [f"an untouched file's time moved from {before:%T} to {after:%T}"] * (after != before)
wrong += ["`aws s3 sync` exits with 0 and skips its correction"] * (read(s3, "scans/page.txt") != b"born 1885")
verdict(wrong, "the time stays, and the correction is sent")
