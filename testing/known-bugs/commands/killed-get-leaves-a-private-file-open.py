# A `get` replaces a file that only its owner can read, and is killed as it sets the mode (strace only picks the moment).
# After the next `get`, the file must still be private. CONTROL=1: it is not killed. Needs strace.
from common import *

network()
os.umask(0o022)
write("box/letter", "the new letter")
link = must("put", "box")
write("copy/letter", "the old one")
os.chmod("copy/letter", 0o600)
kill = [] if CONTROL else ["-e", "inject=fchmod:signal=KILL"]
subprocess.run(["strace", "-fy", "-e", "trace=fchmod", *kill, S, "get", link, "-o", "copy"], timeout=60)
must("get", link, "-o", "copy")
mode = os.stat("copy/letter").st_mode & 0o777
end(int(mode != 0o600), f"the file had mode 600, and has {mode:o}")
