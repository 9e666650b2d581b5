"""A box is put from a Mac, and later from Linux, which stores its accent otherwise. A file is corrected, and restored.
A search then lists it twice, once by a path that the version lacks. CONTROL=1: one spelling."""
import shutil
from common import *

def case():
    gateway, path = Gateway(), "Müller/a.txt"
    for n, files in enumerate([{path if CONTROL else "Mu\u0308ller/a.txt": "quay"}, {path: "key"}, {path: "quay"}]):
        shutil.rmtree("v", ignore_errors=True)
        ok("put", write("v", files), "--into", "archive")
        found = gateway.search(f"/c/archive@{n + 1}", "quay")
    return found == ([path], True), ascii(found)

main(case)
