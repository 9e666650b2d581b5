# D30, D35: nothing writes to the home folder but the `put` that saves it. A large file sorts before `.cache`, so the map is
# saved anew between its listing and its reading. The argument `first` is instead a user's first command, with no `.cache` yet.
# CONTROL=1: the map is kept elsewhere.
import signal
from common import *

net = network()
colleague = grant("colleague", "archive")
write("home/.audio/big", os.urandom(12 << 20))
os.truncate("home/.audio/big", 3 << 30)  # The rest is a hole, and costs only the time to read it.
write("page", "a page")
user = {**os.environ, "XDG_CACHE_HOME": T + ("/elsewhere" if CONTROL else "/home/.cache")}
if "first" not in sys.argv:
    must("ls", env=user)
before = len(chunks(net["nodes"][0]))
put = start("put", "home", log="put", env=user)
until_sending(put, net["nodes"][0], before, 1)
put.send_signal(signal.SIGSTOP)  # This only stands for a transfer that takes longer.
must("put", "page", "--into", "archive/page", "--grant", colleague, "--map-dir", "colleagues-map")
time.sleep(8)
put.send_signal(signal.SIGCONT)
code = put.wait(200)
end(int(bool(code)), f"`put` exits with {code}: {last(open('put').read())}")
