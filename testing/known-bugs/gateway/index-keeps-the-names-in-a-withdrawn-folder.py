"""A folder is withdrawn and removed, as takedowns.md says. The names of its files stay in the gateway's index on disk.
CONTROL=1: the same word is in a text, and is erased."""
from common import *
WORD = "Zbigniewa-Quarmby"

def case():
    files = {f"cards/{n}.txt": f"card {n}" for n in range(20)}
    files.update({"adoptions/1.txt": WORD} if CONTROL else {f"adoptions/{WORD}.tif": os.urandom(5000)})
    ok("put", write("v", files), "--into", "archive")
    gateway = Gateway("--index-dir", "index", "--collection", "archive")
    assert gateway.search("/c/archive", WORD)[0]
    on_disk = lambda: subprocess.run(["grep", "-rl", WORD, "index"], capture_output=True, text=True).stdout.split()
    assert on_disk()
    ok("steward", "withdraw", "archive/adoptions", "--yes", "--dir", "net/steward")
    assert until(lambda: gateway.get("/c/archive@1/adoptions/")[0] == 451)
    ok("rm", "archive/adoptions", "--yes")
    until(lambda: not on_disk(), 85, 2)
    return not on_disk(), f"the word is in {on_disk()}; a search gives {gateway.search('/c/archive', WORD)}"

main(case)
