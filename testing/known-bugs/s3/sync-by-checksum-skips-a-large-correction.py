"""A file of over 256 MiB is saved with `put`, and corrected at the same length. `rclone move --checksum` must send
the correction, or fail and keep it. CONTROL=1 takes a file of 1 MiB."""

import os
from pathlib import Path

from common import CONTROL, DEV, MIB, at, client, network, run, ss, verdict

url: str = network(gateways=1)[0]
os.environ.update(RCLONE_S3_ENDPOINT=url, RCLONE_S3_PROVIDER="Other", RCLONE_S3_ACCESS_KEY_ID=DEV["s3"]["access_key"],
                  RCLONE_S3_SECRET_ACCESS_KEY=DEV["s3"]["secret_key"])
film: Path = Path("out/film")
film.parent.mkdir()


def write(start: bytes) -> None:
    film.write_bytes(start)
    os.truncate(film, (1 if CONTROL else 257) * MIB)


write(b"1884")
ss("put", "out", "--into", "sample/films", "--no-wait")
write(b"1885")
run("rclone", "move", "--checksum", "out", ":s3:sample/films", check=False)
saved: bytes = client(url).get_object(**at("films/film"), Range="bytes=0-3")["Body"].read()
verdict(["rclone deleted the correction unsent"] * (saved != b"1885" and not film.exists()), "the correction is kept")
