"""D69, D33. Four gateways stand behind one address, which gives each connection to the next. The name has had 66 versions
today. rclone must mirror a large scan that has never changed. No fault. The flag only scales rclone's 250 MB down.
CONTROL=1: ten versions."""

import asyncio
import contextlib
import itertools
import os
from pathlib import Path

from common import CONTROL, Gateway, main, ok, until, write


async def carry(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()


async def mirror(ports):
    async def balance(reader, writer):
        back_reader, back_writer = await asyncio.open_connection("127.0.0.1", next(ports))
        await asyncio.gather(carry(reader, back_writer), carry(back_reader, writer))

    server = await asyncio.start_server(balance, "127.0.0.1", 0)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/c/archive/"
    words = ["rclone", "copy", "--multi-thread-cutoff", "2M", "--http-url", url, ":http:", "mirror"]
    return await (await asyncio.create_subprocess_exec(*words)).wait()


def case():
    scan = os.urandom(12 << 20)
    ok("put", write("box", {"scan.tif": scan}), "--into", "archive", "--no-wait")
    for number in range(9 if CONTROL else 65):
        Path("note").write_text(str(number))
        ok("put", "note", "--into", "archive/note", "--no-wait")
    gateways = [Gateway(name=f"gateway{number}") for number in range(4)]
    assert until(lambda: all(it.get("/c/archive/")[0] == 200 for it in gateways))
    code = asyncio.run(mirror(itertools.cycle(it.port for it in gateways)))
    return code == 0 and Path("mirror/scan.tif").read_bytes() == scan, f"rclone exits with {code}"


main(case)
