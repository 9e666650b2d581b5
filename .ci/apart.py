#!/usr/bin/env python3
"""apart.py PROGRAM [ARGUMENT...]: a runner for `cargo test` that gives each test a process and namespaces of its own.

It runs $RUST_TEST_THREADS of them at a time, the longest first, and prints each one's time. No test is ever run twice.
"""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
# These fetch packages, so they keep the machine's network. They choose their ports by their process ids, so they keep those too.
NEED_A_REGISTRY = ("finding::", "reading::", "readme::", "volumes::")
# Twice what the longest takes. A test that hangs would otherwise hide all other results.
LIMIT_SECONDS = 1800


@dataclass
class Result:
    name: str
    has_passed: bool
    output: str
    seconds: float
    processor_seconds: float


def listed(program: str, arguments: list[str]) -> list[str]:
    lines = subprocess.check_output([program, "--list", "--format=terse", *arguments], text=True).splitlines()
    return [line.removesuffix(": test") for line in lines if line.endswith(": test")]


def known_seconds() -> dict[str, int]:
    rows = (line.split() for line in (HERE / "longest").read_text().splitlines() if not line.startswith("#"))
    return {name: int(seconds) for seconds, name in rows}


def run(program: str, name: str) -> Result:
    isolation = [] if name.startswith(NEED_A_REGISTRY) else [str(HERE.parent / "testing/isolated")]
    limit = ["timeout", "--foreground", "--verbose", "--signal=KILL", str(LIMIT_SECONDS)]
    # A failure inside a test's own thread is captured otherwise, and would be lost if the test hung.
    test = [program, "--exact", name, "--include-ignored", "--nocapture"]
    start = time.monotonic()
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        child = subprocess.Popen([*limit, *isolation, *test], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        _, child.returncode, usage = os.wait4(child.pid, 0)
        log.seek(0)
        output = log.read()
    has_passed = child.returncode == 0 and "test result: ok. 1 passed" in output
    return Result(name, has_passed, output, time.monotonic() - start, usage.ru_utime + usage.ru_stime)


def main(program: str, arguments: list[str]) -> int:
    seconds = known_seconds()
    names = sorted(listed(program, arguments), key=lambda name: -seconds.get(name, 0))
    print(f"running {len(names)} tests", flush=True)
    failed: list[Result] = []
    with ThreadPoolExecutor(int(os.environ["RUST_TEST_THREADS"])) as pool:
        for ended in as_completed([pool.submit(run, program, name) for name in names]):
            result = ended.result()
            took = f"{result.seconds:.0f} s, {result.processor_seconds:.0f} s of the processor"
            print(f"test {result.name} ({took}) ... {'ok' if result.has_passed else 'FAILED'}", flush=True)
            if not result.has_passed:
                failed.append(result)
                print(result.output, flush=True)
    for result in failed:
        print(f"failed: {result.name}")
    print(f"{len(names) - len(failed)} passed, {len(failed)} failed")
    return 1 if failed or not names else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], sys.argv[2:]))
