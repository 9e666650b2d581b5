"""B14; s3.md: "An object's time is when its request began", "One key changes once a second at most". All clocks are right.
Two writers, each at its own gateway, write one key 15 times. `aws s3 sync` must then send a later correction.
CONTROL=1: both use the same gateway."""
from concurrent.futures import ThreadPoolExecutor
from common import *

urls = network()
clients, page = [client(urls[0]), client(urls[0 if CONTROL else 1])], Path("box/page")
page.parent.mkdir()


def work(who):
    for number in range(15):
        clients[who].put_object(**at("box/page"), Body=f"{who}{number:04}".encode())


list(ThreadPoolExecutor().map(work, [0, 1]))
ahead = clients[0].head_object(**at("box/page"))["LastModified"].timestamp() - time.time()
time.sleep(2)
page.write_text("fixed")
sent = aws(urls[0], "s3", "sync", "box", "s3://sample/box", "--no-progress")
verdict([f"the key was dated {ahead:.0f} s ahead, so the sync ended well and sent {sent or 'nothing'}"]
        * (read(clients[0], "box/page") != b"fixed"), "the sync sent the correction")
