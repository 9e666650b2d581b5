"""An offline folder signs `require-protocol`. Its two files are carried to a machine with a network and announced, as commands.md
says. Later it signs new `contacts`, and its ticket is used. CONTROL=1 leaves `require-protocol` out."""
from common import *
import select, socket

def case() -> tuple[bool, str]:
    ByHand(5, "--elders", 4, "--split-at", 20, program=os.environ["BASE"])
    offline = {name: value for name, value in os.environ.items() if name != "SECTIONSTORE_TICKET"}
    print(ok("--version"), ok("--version", program=os.environ["BASE"]))
    if not CONTROL:
        show(run("steward", "require-protocol", 5, env=offline)).check_returncode()
        os.mkdir("stick")
        for file in Path("steward").glob("notice*"):
            shutil.copy(file, "stick")
        ok("steward", "announce", "stick/notice")
    contact = socket.create_server(("127.0.0.1", 8001))
    show(run("steward", "contacts", "127.0.0.1:8001", env=offline)).check_returncode()
    ok("status", "--ticket", "steward/ticket", "--map-dir", "new-map")
    is_asked = bool(select.select([contact], [], [], 20)[0])
    return is_asked, f"once the folder's ticket is used, somebody asks the new contact: {is_asked}"
main(case)
