#!/usr/bin/env python3
"""Checks the promises that `lab run` does not, as a user would: with the commands and HTTP alone.

    outside.py run BINARY OUT SEED [STORM_S]    makes OUT/record, and judges it
    outside.py judge OUT/record                 judges it again
    outside.py doctor OUT/record                spoils a good record once for each check, which must then fail

Folders are put, and read by path, by range, slowly and with `get`, while nodes with unequal disks
are killed, paused, wiped and rolled back. It shares no code with the system. See docs/checker.md.
"""

import collections, functools, hashlib, http.client, json, os, random, shutil, signal, socket
import subprocess, sys, tempfile, threading, time
from pathlib import Path

CHUNK = 64 << 10
STORM_S, REPAIR_S = 100, 180
# Nodes, and their capacities. The smaller ones cannot keep their share of what is written.
DISKS = [(10, None), (3, 2_000_000), (3, 12_000_000)]
LOWERED = 5_000_000
# Of 7 elders, 2 may forget their votes. So one run wipes one node and rolls one back at a time.
FAULTS = ["kill", "pause", "wipe", "old disk", "blackout"]
now = time.monotonic


def digest(data):
    return hashlib.sha256(data).hexdigest()


@functools.cache
def content(name, length):
    return random.Random(name).randbytes(length)


def tree(folder):
    files = (path for path in Path(folder).rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): digest(path.read_bytes()) for path in files}


def chunk_files(node):
    walk = os.walk(Path(node["dir"], "chunks"))
    return {name: Path(top, name) for top, _, names in walk for name in names}


def used(node):
    """Lists first and measures afterwards, so all that it counts was there at one moment."""
    total = 0
    for path in chunk_files(node).values():
        try:
            total += path.stat().st_blocks * 512
        except FileNotFoundError:
            pass
    return total


def holders(sections, chunk):
    """The rule of docs/custody.md: adults whose radius covers it, closest first, then the rest."""
    section = next(s for s in sections if f"{int(chunk, 16):0256b}".startswith(s["prefix"]))

    def place(adult):
        distance = int(adult, 16) ^ int(chunk, 16)
        return distance >> 192 > int(section.get("radii", {}).get(adult, "f" * 16), 16), distance

    return sorted(section["adults"], key=place)[:5]


class Run:
    def __init__(self, binary, out, seed, work):
        self.binary, self.out, self.seed, self.work = binary, out, seed, work
        self.record = open(out / "record", "x", buffering=1)
        self.lock, self.calm = threading.Lock(), threading.Event()
        self.saved = []  # Each folder's link, and the name and length of the content at each path.
        self.capacities = {}

    def note(self, kind, start, **fields):
        with self.lock:
            print(json.dumps(dict(kind=kind, start=start, end=now(), **fields)), file=self.record)

    def command(self, *words, map_dir="map", check=False):
        net = str(self.work / "net/dev.json")
        env = dict(os.environ, SECTIONSTORE_MAP_DIR=str(self.work / map_dir))
        if words[0] not in ("dev", "node"):
            env.update(SECTIONSTORE_TICKET=net, SECTIONSTORE_GRANT=net)
        words = [self.binary, *map(str, words)]
        done = subprocess.run(words, env=env, capture_output=True, text=True)
        assert not (check and done.returncode), done.stderr
        return done

    def dev(self, *words):
        self.command("dev", *words, "--dir", self.work / "net", check=True)

    def state(self):
        return json.loads((self.work / "net/dev.json").read_text())

    def put(self, files):
        with tempfile.TemporaryDirectory(dir=self.work) as folder:
            for path, (name, length) in files.items():
                Path(folder, path).parent.mkdir(exist_ok=True)
                Path(folder, path).write_bytes(content(name, length))
            start, done = now(), self.command("put", folder)
        link = done.stdout.strip()
        self.note("put", start, code=done.returncode, link=link, files=files, said=done.stderr[-200:])
        if done.returncode == 0:
            self.saved.append((link, files))
        return link

    def put_some(self, rng):
        lengths = [0, 1, CHUNK, CHUNK + 1] + [rng.randrange(5 * CHUNK) for _ in range(3)]
        self.put({f"{i % 2}/{i}.bin": (rng.random(), n) for i, n in enumerate(lengths)})
        time.sleep(2)

    def get(self, link, due=False):
        with tempfile.TemporaryDirectory(dir=self.work) as folder:
            start, done = now(), self.command("get", link, "-o", f"{folder}/got")
            got = tree(f"{folder}/got") if done.returncode == 0 else None
        self.note("get", start, link=link, got=got, due=due, said=done.stderr[-200:])

    def fetch(self, port, url, headers={}, pause=0):
        """The status, the headers, the body, and whether the connection failed."""
        connection, body, reply = http.client.HTTPConnection("127.0.0.1", port, 120), b"", None
        try:
            connection.request("GET", url, headers=headers)
            reply = connection.getresponse()
            while piece := reply.read1(16 << 10):
                body += piece
                time.sleep(pause)
            return reply.status, reply.headers, body, bool(reply.length)
        except (OSError, http.client.HTTPException):
            return reply and reply.status, reply and reply.headers, body, True
        finally:
            connection.close()

    def read(self, port, url, file, part=None, pause=0, rule="saved"):
        start = now()
        status, headers, body, cut = self.fetch(port, url, {"Range": part} if part else {}, pause)
        self.note("read", start, url=url, file=file, part=part, rule=rule, slow=pause > 0, status=status,
                  said=headers and headers["Content-Range"], length=len(body), hash=digest(body), cut=cut)
        return status

    def read_some(self, rng):
        link, files = rng.choice(self.saved[1:][-3:] if rng.random() < 0.5 else self.saved[1:])
        port, (path, file) = rng.choice(self.ports), rng.choice(list(files.items()))
        first, last = sorted(rng.randrange(file[1] + 1) for _ in range(2))
        parts = [f"bytes={first}-{last}", f"bytes={first}-", f"bytes=-{last + 1}"]
        self.read(port, f"/a/{link}/{path}", file, rng.choice(parts + [None] * 2) if file[1] else None)
        if rng.random() < 0.1:
            self.read(port, f"/a/{link}/{path}.no", None, rule="no such path")
            start = now()
            status, _, body, cut = self.fetch(port, f"/a/{link}/0/", {"Accept": "application/json"})
            entries = json.loads(body)["entries"] if status == 200 and not cut else None
            self.note("listing", start, link=link, status=status, entries=entries)
        time.sleep(0.05)

    def read_slowly(self, rng):
        link, files = self.saved[0]
        self.read(rng.choice(self.ports), f"/a/{link}/film", files["film"], pause=0.1)

    def read_denied(self, _):
        (link, files), port = self.saved[0], self.ports[1]
        self.read(port, f"/a/{link}/bag-1/scan", None, rule="denied")
        self.read(port, f"/a/{self.denied}", None, "bytes=70000-", rule="denied")
        self.read(port, f"/a/{link}/bag-3/bagit.txt", files["bag-3/bagit.txt"])
        time.sleep(0.2)

    def status(self, _=None):
        start, done = now(), self.command("status", "--json", map_dir="status-map")
        sections = json.loads(done.stdout)["sections"] if done.returncode == 0 else []
        self.note("status", start, sections=sections)
        return sections

    def measure(self, _):
        start, nodes = now(), self.state()["nodes"]
        disks = {index: (used(nodes[index]), most) for index, most in self.capacities.items()}
        self.note("disks", start, disks=disks)
        time.sleep(0.3)

    def start(self):
        self.dev("--detach", "--nodes", DISKS[0][0], "--elders", 7, "--chunk-kib", 64, "--cache-mib", 0)
        for count, capacity in DISKS[1:]:
            first = len(self.state()["nodes"])
            self.dev("add", count, "--capacity", capacity, "--wait")
            self.capacities.update({index: capacity for index in range(first, first + count)})
        files = {"film": (self.seed, 3 << 20)}
        for bag in 1, 2, 3:
            files[f"bag-{bag}/bagit.txt"] = ("shared", 55)
            files[f"bag-{bag}/scan"] = (self.seed + bag, 3 * CHUNK)
        link = self.put(files)
        self.put_some(random.Random(self.seed))
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.ports = [int(self.state()["gateways"][0]["url"].split(":")[2]), free.getsockname()[1]]
        listing = self.fetch(self.ports[0], f"/a/{link}/bag-1/", {"Accept": "application/json"})[2]
        self.denied = next(e["link"] for e in json.loads(listing)["entries"] if e["name"] == "scan")
        (self.work / "deny").write_text(f"{link}/bag-1\n")
        self.gateway = subprocess.Popen(
            [self.binary, "gateway", "--ticket", self.work / "net/dev.json", "--cache-mib", "4",
             "--listen", f"127.0.0.1:{self.ports[1]}", "--map-dir", self.work / "gateway-map",
             "--collection", link, "--deny-list", self.work / "deny"],
            stdout=subprocess.DEVNULL, stderr=open(self.out / "gateway.log", "w"))
        deadline = now() + 60
        while self.fetch(self.ports[1], f"/a/{self.denied}")[0] != 451:
            assert now() < deadline, "the deny list is not in force"
            time.sleep(0.2)

    def fault(self, kind, rng):
        """Does one fault, and undoes it. The founder has no invite with which to return wiped."""
        count = {"kill": 3, "pause": 3, "blackout": 14}.get(kind, 1)
        victims, start = rng.sample(self.state()["nodes"][1:], count), now()

        def send(what):
            for victim in victims:
                os.kill(victim["pid"], what)

        if kind == "old disk":
            send(signal.SIGSTOP)
            time.sleep(0.1)
            subprocess.run(["cp", "-a", victims[0]["dir"], self.work / "backup"], check=True)
            send(signal.SIGCONT)
            self.fault("pause", rng)
        send(signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        # Each change of the list makes the gateway read the manifests again, now without these nodes.
        link = self.saved[0][0]
        (self.work / "deny").write_text(f"{link}/bag-1\n" + f"{link}/bag-2\n" * rng.randrange(2))
        # A blackout outlasts the gateway's 20 s, so that reads fail and are cut short.
        time.sleep(30 if kind == "blackout" else rng.uniform(2, 20))
        if kind == "old disk":
            shutil.rmtree(victims[0]["dir"])
            os.rename(self.work / "backup", victims[0]["dir"])
        if kind == "pause":
            send(signal.SIGCONT)
        else:
            self.dev("restart", *[v["index"] for v in victims], *["--wipe"] * (kind == "wipe"))
        self.note("fault", start, what=kind, nodes=[victim["index"] for victim in victims])

    def census(self):
        """For each saved chunk, how many of its five holders have a file that begins with its bytes."""
        start, sections, nodes = now(), self.status(), self.state()["nodes"]
        pieces = set()
        for _, files in list(self.saved):
            for data in (content(*file) for file in files.values()):
                pieces.update(data[at:at + CHUNK] for at in range(0, len(data), CHUNK))
        # A piece that is too short to tell from others is left to `audit`, as are the manifests.
        by_start = {piece[:32]: piece for piece in pieces if len(piece) >= 32}
        copies = dict.fromkeys(by_start, 0)
        for node in nodes if sections else []:
            for name, path in chunk_files(node).items():
                try:
                    data = path.read_bytes()
                except FileNotFoundError:
                    continue
                if data[:32] in by_start and data.startswith(by_start[data[:32]]):
                    copies[data[:32]] += node["address"] in holders(sections, name)
        adults = {adult for section in sections for adult in section["adults"]}
        outside = [node["index"] for node in nodes if node["address"] not in adults]
        failed = [node["index"] for node in nodes if node["state"] == "failed"]
        short, lowered = sum(n < 5 for n in copies.values()), used(nodes[0])
        self.note("census", start, chunks=len(copies), short=short, outside=outside, failed=failed,
                  lowered=lowered, radii=sum(len(section.get("radii", {})) for section in sections))
        return not short and not outside and lowered <= LOWERED

    def repeat(self, step, number):
        rng = random.Random(f"{self.seed} {number}")
        try:
            while not self.calm.is_set():
                step(rng)
        except Exception as error:
            self.note("broke", now(), error=repr(error))
            raise

    def run(self, storm):
        def get_some(rng):
            self.get(rng.choice(self.saved)[0])
            self.status()
            time.sleep(0.5)

        steps = [self.put_some] * 2 + [self.read_some] * 6 + [self.read_slowly] * 8
        steps += [get_some, self.read_denied, self.measure]
        threads = [threading.Thread(target=self.repeat, args=(s, i)) for i, s in enumerate(steps)]
        for thread in threads:
            thread.start()
        rng, end = random.Random(self.seed), now() + storm
        while now() < end:
            for kind in rng.sample(FAULTS, len(FAULTS)):
                self.fault(kind, rng)
            self.command("node", "capacity", LOWERED, "--dir", self.state()["nodes"][0]["dir"], check=True)
        self.calm.set()
        deadline = now() + REPAIR_S
        for thread in threads:
            thread.join(max(0, deadline - now()))
        while not self.census() and now() < deadline:
            self.measure(None)
        for link, _ in self.saved:
            self.get(link, due=True)
        start, done = now(), self.command("audit", self.saved[0][0])
        self.note("audit", start, code=done.returncode, said=done.stdout[-600:] + done.stderr[-300:])


def run(binary, out, seed, storm):
    out.mkdir()
    with tempfile.TemporaryDirectory() as work:
        this = Run(binary, out, seed, Path(work))
        try:
            this.start()
            this.run(storm)
        finally:
            this.calm.set()
            if hasattr(this, "gateway"):
                this.gateway.kill()
            this.dev("down")
            shutil.copytree(this.work / "net/logs", out / "logs")


def wrong_answer(read):
    """What is wrong with the gateway's answer, if anything is."""
    if read["status"] in (None, 503):
        return None
    if read["rule"] != "saved":
        return None if read["status"] == {"denied": 451, "no such path": 404}[read["rule"]] else "status"
    whole, status, said = content(*read["file"]), 200, None
    data = whole
    if read["part"]:
        first, last = read["part"].removeprefix("bytes=").split("-")
        span = slice(int(first), int(last) + 1 if last else None) if first else slice(-int(last), None)
        span, data = range(len(whole))[span], whole[span]
        if not span:
            return None if read["status"] == 416 else "status"
        status, said = 206, f"bytes {span[0]}-{span[-1]}/{len(whole)}"
    if (read["status"], read["said"]) != (status, said):
        return "status"
    return None if read["hash"] == digest(data[:read["length"]] if read["cut"] else data) else "bytes"


def judge(events):
    """The figures, and the violations as pairs of a check and an event."""
    figures, broken = collections.Counter(), []
    of = lambda kind: [event for event in events if event["kind"] == kind]
    check = lambda name, holds, event: holds or broken.append((name, event))
    saved = {put["link"]: put["files"] for put in of("put") if put["code"] == 0}
    for put in of("put"):
        figures["put: " + ("failed" if put["code"] else "saved")] += 1
        check("link", bool(put["link"]) == (put["code"] == 0), put)
    for read in of("read"):
        how = "slowly" if read["slow"] else read["rule"]
        figures[f"read {how}: {read['status']}" + ", cut short" * read["cut"]] += 1
        wrong = wrong_answer(read)
        check(wrong, not wrong, read)
    for listing in of("listing"):
        figures[f"listing: {listing['status']}"] += 1
        want = [(path[2:], n) for path, (_, n) in saved[listing["link"]].items() if path[0] == "0"]
        got = [(entry["name"], entry["bytes"]) for entry in listing["entries"] or []]
        check("listing", listing["status"] in (None, 200, 503), listing)
        check("listing", listing["entries"] is None or got == want, listing)
    for get in of("get"):
        figures["get: " + ("failed" if get["got"] is None else "done")] += 1
        want = {path: digest(content(*file)) for path, file in saved[get["link"]].items()}
        check("get", get["got"] == want or get["got"] is None and not get["due"], get)
    seen, latest = {}, {}
    for status in of("status"):
        figures["status: " + ("done" if status["sections"] else "failed")] += 1
        for section in status["sections"]:
            prefix, generation = section["prefix"], section["generation"]
            # Whether a quorum has answered just now is no part of the section's state.
            state = section | dict(confirmed=None)
            check("fork", seen.setdefault((prefix, generation), state) == state, status)
            check("went back", generation >= latest.get(prefix, 0), status)
            latest[prefix] = generation
    for sample in of("disks"):
        for taken, most in sample["disks"].values():
            check("capacity", taken <= most, sample)
            figures["disks: samples"] += 1
            figures["disks: fullest, %"] = max(figures["disks: fullest, %"], 100 * taken // most)
    figures.update(f"faults: {fault['what']}" for fault in of("fault"))
    calm, census = of("fault")[-1]["end"], of("census")[-1]
    figures.update({"census: chunks": census["chunks"], "census: limited radii": census["radii"]})
    figures["census: seconds of calm"] = round(census["end"] - calm)
    check("five holders", not census["short"] and census["end"] <= calm + REPAIR_S, census)
    check("all are back", not census["outside"] and not census["failed"], census)
    check("lowered capacity", census["lowered"] <= LOWERED, census)
    check("audit", [audit["code"] for audit in of("audit")] == [0], of("audit"))
    check("the run", not of("broke"), of("broke"))
    for need in ("read saved: 200", "read saved: 206", "read slowly: 200", "read denied: 451",
                 "read saved: 503", "read no such path: 404", "listing: 200", "get: done",
                 "census: limited radii"):
        check("the run", figures[need] > 0, f"there is no {need}")
    return figures, broken


# The check that must object, the last event with these fields, and what is changed in it.
DOCTORED = [
    ("link", dict(kind="put"), dict(code=1)),
    ("bytes", dict(kind="read", status=206), dict(hash="")),
    ("status", dict(kind="read", status=200), dict(status=404)),
    ("status", dict(kind="read", rule="denied"), dict(status=200)),
    ("listing", dict(kind="listing"), dict(entries=[])),
    ("get", dict(kind="get", due=True), dict(got=None)),
    ("went back", dict(kind="status"), dict(sections=[dict(prefix="", generation=0)])),
    ("fork", dict(kind="status"), dict(sections=[dict(prefix="", generation=0, hash=h) for h in "ab"])),
    ("capacity", dict(kind="disks"), dict(disks={0: (2, 1)})),
    ("five holders", dict(kind="census"), dict(short=1)),
    ("five holders", dict(kind="fault"), dict(end=-REPAIR_S)),
    ("all are back", dict(kind="census"), dict(failed=[1])),
    ("lowered capacity", dict(kind="census"), dict(lowered=LOWERED + 1)),
    ("audit", dict(kind="audit"), dict(code=1)),
]


def doctor(events):
    for name, which, change in DOCTORED:
        last = next(event for event in reversed(events) if which.items() <= event.items())
        spoilt = events + [last | change]
        assert name in (check for check, _ in judge(spoilt)[1]), f"{name} missed {change}"
    print(f"all {len(DOCTORED)} doctored records fail")


def main(verb, *words):
    record = Path(words[0])
    if verb == "run":
        run(record.resolve(), Path(words[1]), int(words[2]), int(words[3]) if words[3:] else STORM_S)
        record = Path(words[1], "record")
    events = [json.loads(line) for line in record.read_text().splitlines()]
    if verb == "doctor":
        return doctor(events)
    figures, broken = judge(events)
    for figure, number in sorted(figures.items()):
        print(f"{number:>8}  {figure}")
    for name, event in broken[:12]:
        print(f"VIOLATED {name}: {event}")
    print(f"{len(broken):>8}  violations")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
