#!/usr/bin/env python3
"""Checks what staff and volunteers do to a running archive, while its nodes fail under load.

    upkeep.py run BINARY OUT SEED [STORM_S]    makes OUT/record, and judges it
    upkeep.py judge OUT/record                 judges it again
    upkeep.py doctor OUT/record                spoils a good record once for each check, which must then fail

Versions are published and read while the steward withdraws, purges, revokes and replaces keys, and nodes
drop their history. Volunteers pause, run out of traffic, and lose their disks and their power. It uses only
the commands and HTTP, and needs root, nft and loop devices. See docs/checker.md.

Each node has an ext4 file system of its own. Shutting that down without a flush fails all further calls and
drops whatever was not synced, which stands for an unplugged disk, and with a kill for a power cut.
"""

import collections, contextlib, fcntl, http.client, itertools, json, os, random, re, shutil, signal
import struct, subprocess, sys, tempfile, threading, time
from pathlib import Path

from outside import CHUNK, REPAIR_S, chunk_files, content, digest, holders, now, tree

NODES, JOINERS, COPIES = 60, 8, 9
# The default elders and spares, in sections that are small enough to split and merge.
PARAMETERS = "--split-at 24 --merge-at 20 --chunk-kib 64".split()
KEEP_ENTRIES = 144
# Nodes with a part of their own. The others take the faults that could be confused with it.
SLEEPERS, CAPPED, NEARLY_OUT, REVOKED = (1, 2), (3, 4), (5, 6), 7
CAP, LARGE_CAP = 100_000_000, 10_000_000_000
# The documents' "within seconds", and a gateway's lag behind the newest version.
NOTICE_S, LAG_S = 20, 5
FAULTS = ["kill", "freeze", "pause", "unplug", "power cut", "lost quorum", "loss", "partition",
          "no chunks", "gateway", "join"]
GATEWAYS, UDP, GROUP = (8080, 8081), 20_000, 30_000
EXT4_IOC_SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)
SHARED = ("shared", 55)


def shell(*words, **options):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True, **options).stdout


class Node:
    def __init__(self, run, index):
        self.run, self.index, self.process, self.port = run, index, None, UDP + index
        self.disk, self.image = run.work / f"disk{index}", run.work / f"image{index}"
        self.dir = self.disk / "node"
        self.disk.mkdir()
        shell("mkfs.ext4", "-q", "-b", 4096, self.image, "600M")
        self.plug()

    def plug(self):
        # A new device, as the old one stays with the dead file system until its last file is closed.
        device = shell("losetup", "--find", "--show", self.image).strip()
        shell("mount", "-o", "commit=600", device, self.disk)
        shell("losetup", "--detach", device)

    def fail_disk(self):
        root = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, NO_FLUSH)
        os.close(root)

    def unplug(self):
        shell("umount", "--lazy", self.disk)

    def start(self, *flags):
        flags += ("--stable-contact",) * (self.index == 0)
        self.process = self.run.spawn(
            f"node{self.index}", "node", "--dir", self.dir, "--listen", f"127.0.0.1:{self.port}", "--no-page",
            "--keep-entries", KEEP_ENTRIES, *flags, group=GROUP + self.index)

    def kill(self):
        self.run.end(self.process)

    def order(self, *words):
        self.run.command("node", *words, "--dir", self.dir, check=True)

    def status(self):
        try:
            return json.loads((self.dir / "status.json").read_text())
        except (OSError, ValueError):
            return {}


class Run:
    def __init__(self, binary, out, seed, work):
        self.binary, self.out, self.seed, self.work = binary, out, seed, work
        self.record = open(out / "record", "x", buffering=1)
        self.lock, self.calm = threading.RLock(), threading.Event()
        self.nodes, self.busy, self.children, self.gateways, self.rules = [], set(), {}, {}, {}
        # Each version's name, number, folder, and the name and length of the content at each path.
        self.saved, self.cases, self.ids = [], [], itertools.count()

    def note(self, kind, start, **fields):
        with self.lock:
            print(json.dumps(dict(kind=kind, start=start, end=now(), **fields)), file=self.record)

    def spawn(self, name, *words, **options):
        log = open(self.out / f"{name}.log", "a")
        child = subprocess.Popen([self.binary, *map(str, words)], cwd=self.work, stdout=log, stderr=log, **options)
        self.children[child] = name
        return child

    def end(self, child):
        name = self.children.pop(child, None)
        if name and child.poll() is not None:
            self.note("ended", now(), name=name, code=child.returncode)
        child.kill()
        child.wait()

    def command(self, *words, map_dir="map", check=False):
        env = dict(os.environ, SECTIONSTORE_MAP_DIR=map_dir)
        if words[0] != "node" and words[1] not in ("init", "invite", "grant"):
            env["SECTIONSTORE_TICKET"] = "ticket"
        done = subprocess.run([self.binary, *map(str, words)], cwd=self.work, env=env, capture_output=True, text=True)
        assert not (check and done.returncode), (words, done.stderr)
        return done

    def steward(self, *words, folder="steward"):
        """Repeats a command until it succeeds, as the staff would. Gives its output."""
        deadline = now() + REPAIR_S
        while True:
            start, done = now(), self.command("steward", *words, "--dir", folder, "--yes", "--json", map_dir="staff")
            self.note("steward", start, words=words, code=done.returncode, said=done.stderr[-300:])
            if not done.returncode:
                return json.loads(done.stdout)
            assert now() < deadline, (words, done.stderr)
            time.sleep(1)

    def grant(self, file, *flags, folder="steward"):
        (self.work / file).write_text(self.command("steward", "grant", "--dir", folder, *flags, check=True).stdout)

    def traffic(self):
        """The bytes that the kernel has seen each node send, and be sent."""
        counters = json.loads(shell("nft", "-j", "list", "counters", "table", "inet", "count"))["nftables"]
        return {c["counter"]["name"]: c["counter"]["bytes"] for c in counters if "counter" in c}

    # What clients do.

    def put(self, files, grant, *flags, **fields):
        with tempfile.TemporaryDirectory(dir=self.work) as folder:
            for path, file in files.items():
                Path(folder, path).write_bytes(content(*file))
            start = now()
            done = self.command("put", folder, "--grant", grant, "--patience", 20, "--json", *flags)
        result = json.loads(done.stdout) if done.returncode == 0 else {}
        self.note("put", start, grant=grant, files=files, link=result.get("link"), version=result.get("version"),
                  said=done.stderr[-200:], **fields)
        return result

    def publish(self, rng, name=None, due=False):
        name, folder = name or rng.choice(["maps", "letters"]), f"f{next(self.ids)}"
        files = {"a": (rng.random(), rng.randrange(32, 2 * CHUNK)), "bagit.txt": SHARED}
        result = self.put(files, name, "--into", f"{name}/{folder}", name=name, folder=folder, due=due)
        if result:
            self.saved.append((name, result["version"], folder, files))
        time.sleep(0.5)

    def fetch(self, port, url):
        connection, reply = http.client.HTTPConnection("127.0.0.1", port, 60), None
        try:
            connection.request("GET", url)
            reply = connection.getresponse()
            return reply.status, reply.headers, reply.read(), False
        except http.client.IncompleteRead as error:
            return reply.status, reply.headers, error.partial, True
        except (OSError, http.client.HTTPException):
            return None, {}, b"", True
        finally:
            connection.close()

    def read(self, port, url, file, **fields):
        start, gateway = now(), self.gateways[port].pid
        status, headers, body, cut = self.fetch(port, url)
        version = re.search(r"@(\d+)", headers.get("Content-Location") or headers.get("Location") or "")
        self.note("read", start, port=port, gateway=gateway, url=url, file=file, status=status, length=len(body),
                  hash=digest(body), cut=cut, version=version and int(version[1]), **fields)

    def read_some(self, rng):
        name, version, folder, files = rng.choice(self.saved[-6:] if rng.random() < 0.5 else self.saved)
        path, pinned = rng.choice(["a", "a", "bagit.txt"]), rng.random() < 0.3
        self.read(rng.choice(GATEWAYS), f"/c/{name}{f'@{version}' * pinned}/{folder}/{path}", files[path],
                  name=name, since=version, pinned=pinned)
        time.sleep(0.03)

    def get(self, what, map_dir="map", **fields):
        with tempfile.TemporaryDirectory(dir=self.work) as folder:
            start = now()
            done = self.command("get", what, "-o", f"{folder}/got", "--json", map_dir=map_dir or f"{folder}/map")
            got = tree(f"{folder}/got") if done.returncode == 0 else None
        version = json.loads(done.stdout).get("version") if got is not None else None
        self.note("get", start, what=what, map=map_dir, got=got, version=version, said=done.stderr[-200:], **fields)

    def get_some(self, rng):
        name, _, folder, files = rng.choice(self.saved[-4:])
        self.get(f"{name}/{folder}", rng.choice(["map", None]), name=name, files=files)
        time.sleep(0.3)

    def read_case(self, rng, case=None, due=False):
        """A case is a folder that gets withdrawn at some time."""
        link, files = case or rng.choice(self.cases)
        for port in GATEWAYS:
            self.read(port, f"/a/{link}/a", files["a"], case=link, due=due)
        if due or rng.random() < 0.1:
            self.get(link, case=link, files=files, due=due)
        time.sleep(0.1)

    def try_grants(self, rng, due=False):
        for grant in "doomed", "forged":
            self.put({"a": (rng.random(), 100)}, grant, final=due)
        self.put({"a": (rng.random(), 100)}, "doomed", "--into", f"doomed/{next(self.ids)}", final=due)
        time.sleep(2)

    def status(self, map_dir="status", due=False):
        start, done = now(), self.command("status", "--json", map_dir=map_dir)
        sections = json.loads(done.stdout)["sections"] if done.returncode == 0 else []
        brief = [{key: s.get(key) for key in ("prefix", "generation", "hash", "confirmed", "from_checkpoint")}
                 | dict(elders=len(s["elders"])) for s in sections]
        self.note("status", start, map=map_dir, sections=brief, due=due, said=done.stderr[-200:])
        if sections:
            self.sections = sections
        return sections

    def watch(self, _):
        self.status()
        time.sleep(1)

    # What the staff do, one thing after another.

    def change(self, subject, state, *words, folder="steward"):
        start, result = now(), self.steward(*words, folder=folder)
        self.note("change", start, subject=subject, state=state)
        return result

    def serve_checkpoints(self):
        self.signers = [self.spawn(who, "checkpoint", "--ticket", "ticket", "--key", f"steward/{who}-key",
                                   "--every", every, "--map-dir", who)
                        for who, every in [("service", 10), ("second", 2)]]

    def staff(self, storm):
        links, numbers = [link for link, _ in self.cases], {}

        def withdraw(case):
            result = self.change(links[case], "refused", "withdraw", links[case])
            numbers[case] = max(withdrawal["number"] for withdrawal in result["withdrawals"])

        def steal():
            shutil.copytree(self.work / "steward", self.work / "thief", ignore=shutil.ignore_patterns("root-key"))
            self.change(links[4], "refused", "withdraw", links[4], folder="thief")

        def replace_steward():
            start = now()
            self.change("forged", "refused", "replace-key", "steward", "--lift")
            self.note("change", start, subject=links[4], state="served")

        def replace_service():
            for signer in self.signers:
                self.end(signer)
            self.steward("replace-key", "service")
            for who in ["service", "second"]:
                while self.command("checkpoint", "--once", "--trust-map", "--key", f"steward/{who}-key",
                                   map_dir=who).returncode:
                    assert not self.calm.wait(1), f"the new {who} key signs no checkpoint"
            self.serve_checkpoints()

        steps = [lambda: withdraw(0), lambda: withdraw(1), lambda: withdraw(2),
                 lambda: self.change("doomed", "refused", "revoke", "doomed"),
                 lambda: self.change("invite", "refused", "revoke", self.nodes[REVOKED].address),
                 lambda: self.change(links[1], "purged", "purge", numbers[1]),
                 lambda: self.change(links[0], "served", "withdraw", "--undo", numbers[0]),
                 replace_service, steal, lambda: None, replace_steward, lambda: withdraw(3),
                 lambda: self.change(links[3], "purged", "purge", numbers[3])]
        for step in steps:
            step()
            time.sleep(storm / (len(steps) + 4))

    # What goes wrong.

    @contextlib.contextmanager
    def rule(self, *lines):
        def load():
            chain = "\n".join(["type filter hook input priority 0", *sum(self.rules.values(), ())])
            table = "table inet faults"
            shell("nft", "-f", "-", input=f"{table}\ndelete {table}\n{table} {{\nchain input {{\n{chain}\n}}\n}}\n")

        with self.lock:
            self.rules[threading.get_ident()] = lines
            load()
        yield
        with self.lock:
            del self.rules[threading.get_ident()]
            load()

    def victims(self, kind, rng):
        with self.lock:
            free = [node for node in self.nodes if node.index not in self.busy]
            if kind in ("pause", "unplug", "no chunks"):
                free = [node for node in free if node.index > REVOKED]
            if kind == "lost quorum":
                elders = rng.choice(self.sections)["elders"]
                free = [node for node in free if node.address in elders]
            count = {"lost quorum": 7, "loss": 20, "partition": 12, "no chunks": 1, "gateway": 0, "join": 0,
                     "blackout": len(free)}.get(kind, 3)
            victims = rng.sample(free, min(count, len(free)))
            if kind not in ("loss", "partition"):
                self.busy.update(node.index for node in victims)
        return victims

    def fault(self, kind, rng):
        """Does one fault, and undoes it."""
        seconds, victims, start = rng.uniform(2, 25), self.victims(kind, rng), now()
        ports = "{ %s }" % ", ".join(["0"] + [str(node.port) for node in victims])

        def each(step, *words):
            for node in victims:
                step(node, *words)

        if kind in ("kill", "lost quorum"):
            each(Node.kill), time.sleep(seconds), each(Node.start)
        elif kind == "freeze":
            each(lambda node: node.process.send_signal(signal.SIGSTOP)), time.sleep(seconds)
            each(lambda node: node.process.send_signal(signal.SIGCONT))
        elif kind == "pause":
            each(Node.order, "pause"), time.sleep(10)
            before = self.traffic()
            # One must stay paused after a restart, and the others resume in the same process.
            for node in victims[:1]:
                node.kill(), node.start()
            time.sleep(seconds)
            after = self.traffic()
            self.note("paused", start, sent={n.index: after[f"s{n.index}"] - before[f"s{n.index}"] for n in victims})
            each(Node.order, "resume")
        elif kind == "unplug":
            each(Node.fail_disk), time.sleep(rng.uniform(0, 3)), each(Node.unplug), time.sleep(seconds), each(Node.plug)
        elif kind in ("power cut", "blackout"):
            each(lambda node: node.process.send_signal(signal.SIGSTOP))
            each(Node.fail_disk), each(Node.kill), each(Node.unplug), time.sleep(seconds / 3)
            each(Node.plug), each(Node.start)
        elif kind == "no chunks":
            each(lambda node: shutil.rmtree(node.dir / "chunks", ignore_errors=True)), time.sleep(seconds)
        elif kind == "loss":
            lose = f"{ports} numgen random mod 100 < {rng.randint(5, 30)} drop"
            with self.rule(f"udp sport {lose}", f"udp dport {lose}"):
                time.sleep(seconds)
        elif kind == "partition":
            with self.rule(f"udp sport {ports} udp dport != {ports} drop", f"udp dport {ports} udp sport != {ports} drop"):
                time.sleep(seconds)
        elif kind == "gateway":
            self.start_gateway(rng.choice(GATEWAYS))
        elif len(self.nodes) < NODES + JOINERS:
            self.join(), self.join()
        self.note("fault", start, what=kind, nodes=[node.index for node in victims])
        if kind not in ("loss", "partition"):
            # A node that has just been started may not have opened its folder yet.
            time.sleep(2)
            self.busy.difference_update(node.index for node in victims)

    def join(self):
        with self.lock:
            node = Node(self, len(self.nodes))
            # Sections of equal size, so that the root is sure to split.
            invite = self.command("steward", "invite", "--section", f"/{node.index % 2}", check=True).stdout.strip()
            flags = ["--monthly-traffic", CAP] * (node.index in CAPPED)
            node.start("--invite", invite, *flags)
            self.wait(lambda: node.status().get("address"), "a node does not start")
            node.address = node.status()["address"]
            self.nodes.append(node)

    def start_gateway(self, port):
        if port in self.gateways:
            self.end(self.gateways[port])
        self.gateways[port] = self.spawn(
            f"gateway{port}", "gateway", "--ticket", "ticket", "--listen", f"127.0.0.1:{port}",
            "--map-dir", f"gateway{port}", "--cache-mib", 16 * (port % 2), "--disk-cache-mib", 64 * (port % 2))

    def wait(self, condition, complaint):
        deadline = now() + REPAIR_S
        while not condition():
            assert now() < deadline, complaint
            time.sleep(0.05)

    def start(self):
        shell("ip", "link", "set", "lo", "up")
        all_ = range(NODES + JOINERS + 2)
        counters = "".join(f"counter s{i} {{\n}}\ncounter r{i} {{\n}}\n" for i in all_)
        rules = "".join(f"meta skgid {GROUP + i} counter name s{i}\nudp dport {UDP + i} counter name r{i}\n" for i in all_)
        chain = f"chain output {{\ntype filter hook output priority 0\n{rules}}}\n"
        shell("nft", "-f", "-", input=f"table inet count {{\n{counters}{chain}}}\n")
        founder = Node(self, 0)
        init = self.command("steward", "init", "--address", f"127.0.0.1:{UDP}", "--founder-dir", founder.dir,
                            "--contact", f"127.0.0.1:{UDP}", *PARAMETERS, check=True)
        # It is never renewed, so each reader without a map depends on the founder as its stable contact.
        (self.work / "ticket").write_text(init.stdout)
        founder.start()
        self.wait(lambda: founder.status().get("address"), "the founder does not start")
        founder.address = founder.status()["address"]
        self.nodes.append(founder)
        while len(self.nodes) < NODES:
            self.join()
        self.wait(lambda: all(n.status().get("standing") in ("Adult", "Elder") for n in self.nodes), "not all join")
        self.serve_checkpoints()
        rng = random.Random(self.seed)
        for name in "maps", "letters", "doomed":
            self.grant(name, "--name", name, "--label", name)
        # A grant of the steward's key that is not in the ledger.
        shutil.copytree(self.work / "steward", self.work / "forger")
        self.grant("forged", folder="forger")
        for name in "maps", "letters":
            self.publish(rng, name, due=True)
        for _ in range(5):
            files = {"a": (rng.random(), 6 * CHUNK), "bagit.txt": SHARED}
            self.cases.append((self.put(files, "maps", case=True, due=True)["link"], files))
        self.try_grants(rng)
        for port in GATEWAYS:
            self.start_gateway(port)
        self.status("old")
        self.status()
        self.busy.update(SLEEPERS)
        for index in SLEEPERS + NEARLY_OUT:
            self.nodes[index].kill()
        for node in (self.nodes[index] for index in NEARLY_OUT):
            month = {time.strftime("%Y-%m", time.gmtime()): dict(used=LARGE_CAP * 92 // 100 - 5_000_000, served=0)}
            (node.dir / "traffic.json").write_text(json.dumps(month))
            os.sync()
            node.start("--monthly-traffic", LARGE_CAP)

    def census(self):
        """For each piece of a saved file, how many of its holders have it, and how many nodes in all."""
        start, sections = now(), self.status()
        puts = [e for e in map(json.loads, open(self.out / "record")) if e["kind"] == "put" and e["link"]]
        pieces = {}
        for put in puts:
            data = content(*put["files"]["a"])
            for piece in (data[at:at + CHUNK] for at in range(0, len(data), CHUNK)):
                pieces[piece[:32]] = (piece, put["link"] if put.get("case") else put["grant"])
        pieces[content(*SHARED)[:32]] = (content(*SHARED), "shared")
        # A piece that is too short to tell from others is left to `audit`, as are the manifests.
        copies = {key: [0, 0] for key in pieces if len(key) == 32}
        for node in self.nodes if sections else []:
            for name, path in chunk_files(dict(dir=node.dir)).items():
                with contextlib.suppress(FileNotFoundError):
                    data = path.read_bytes()
                    if data[:32] in copies and data.startswith(pieces[data[:32]][0]):
                        copies[data[:32]][0] += node.address in holders(sections, name)
                        copies[data[:32]][1] += 1
        found = collections.defaultdict(collections.Counter)
        for key, (held, anywhere) in copies.items():
            found[pieces[key][1]][f"{held} {anywhere}"] += 1
        adults = {adult for section in sections for adult in section["adults"]}
        outside = [node.index for node in self.nodes if node.address not in adults]
        self.note("census", start, found=found, outside=outside)
        purged = {self.cases[1][0], self.cases[3][0]}
        return not misplaced(found, purged) and outside == [REVOKED]

    def guarded(self, step, *words):
        def work():
            try:
                step(*words)
            except Exception as error:
                self.note("broke", now(), error=repr(error) + str(getattr(error, "stderr", "")))
                raise

        thread = threading.Thread(target=work, daemon=True)
        thread.start()
        return thread

    def repeat(self, step, number):
        rng = random.Random(f"{self.seed} {number}")
        while not self.calm.is_set():
            step(rng)

    def run(self, storm):
        steps = [self.publish] * 3 + [self.read_some] * 6 + [self.get_some, self.read_case] * 2
        steps += [self.try_grants, self.watch]
        clients = [self.guarded(self.repeat, step, number) for number, step in enumerate(steps)]
        staff, faults = self.guarded(self.staff, storm), []
        rng, deck, end = random.Random(self.seed), [], now() + storm
        blackouts = [end - storm * 2 / 3, end - 10]
        while now() < end or staff.is_alive():
            if blackouts and now() > blackouts[0]:
                kind, _ = "blackout", blackouts.pop(0)
                for fault in faults:
                    fault.join()
            else:
                deck = deck or rng.sample(FAULTS, len(FAULTS))
                kind = deck.pop()
            faults.append(self.guarded(self.fault, kind, random.Random(rng.random())))
            time.sleep(rng.uniform(0, 8))
        for fault in faults:
            fault.join()
        start, counted = now(), self.traffic()
        for node in (self.nodes[index] for index in CAPPED + NEARLY_OUT):
            status = node.status()
            self.note("allowance", start, node=node.index, rest=status.get("rest"), standing=status.get("standing"),
                      sent=counted[f"s{node.index}"], received=counted[f"r{node.index}"], **status["traffic"])
            node.order("limit", "monthly-traffic", "unlimited")
        for index in SLEEPERS:
            self.nodes[index].start()
        self.note("fault", start, what="wake", nodes=SLEEPERS)
        self.calm.set()
        deadline = now() + REPAIR_S
        for client in clients:
            client.join(max(0, deadline - now()))
        while not self.census() and now() < deadline - 10:
            time.sleep(2)
        time.sleep(max(0, start + NOTICE_S - now()))
        self.read_back(rng)

    def read_back(self, rng):
        for name in "maps", "letters":
            self.publish(rng, name, due=True)
            for map_dir in "map", "old", None:
                self.get(name, map_dir, name=name, whole=True, due=True)
            start, done = now(), self.command("log", name, "-n", 100_000, "--json")
            versions = json.loads(done.stdout)["versions"] if done.returncode == 0 else []
            self.note("log", start, name=name, links={v["version"]: v["link"] for v in versions})
        time.sleep(LAG_S)
        for name, version, folder, files in self.saved:
            self.read(GATEWAYS[0], f"/c/{name}@{version}/{folder}/a", files["a"], name=name, since=version,
                      pinned=True, due=True)
        last = [self.guarded(self.read_case, rng, case, True) for case in self.cases]
        last.append(self.guarded(self.try_grants, rng, True))
        for thread in last:
            thread.join()
        self.status("old", due=True)
        for words in ["maps"], ["letters"], ["--nodes-keep", KEEP_ENTRIES]:
            start, done = now(), self.command("audit", *words, "--json")
            self.note("audit", start, words=words, code=done.returncode, said=done.stdout[:900] + done.stderr[-300:])

    def finish(self):
        self.calm.set()
        for child in list(self.children):
            self.end(child)
        accepted = collections.defaultdict(set)
        for log in self.out.glob("node*.log"):
            for prefix, generation, hash_ in re.findall(r'accepted prefix="(\d*)" generation=(\d+) hash=(\w+)', log.read_text()):
                accepted[f"/{prefix} {generation}"].add(hash_)
        self.note("accepted", now(), hashes={slot: sorted(hashes) for slot, hashes in accepted.items()})


def run(binary, out, seed, storm):
    out.mkdir()
    with tempfile.TemporaryDirectory() as work:
        shell("mount", "-t", "tmpfs", "work", work)
        this = Run(binary, out, seed, Path(work))
        try:
            this.start()
            this.run(storm)
        finally:
            this.finish()
            shell("umount", "--lazy", work)


def misplaced(found, purged):
    """Whose pieces are not on all five holders or, if they are purged, on any disk at all."""
    is_right = lambda whose, key: key == "0 0" if whose in purged else key.startswith("5 ")
    return {whose: keys for whose, keys in found.items() if not all(is_right(whose, key) for key in keys)}


def judge(events):
    """The figures, and the violations as pairs of a check and an event."""
    figures, broken, kinds = collections.Counter(), [], collections.defaultdict(list)
    for event in events:
        kinds[event["kind"]].append(event)
    check = lambda name, holds, event: holds or broken.append((name, event))

    def state(subject, event):
        """What the staff's commands make of `subject` for all of the event. None while one is spreading."""
        changes = [c for c in kinds["change"] if c["subject"] == subject and c["start"] < event["end"]]
        last = changes[-1] if changes else dict(state="served", end=-NOTICE_S)
        return last["state"] if last["end"] + NOTICE_S < event["start"] else None

    published = [put for put in kinds["put"] if put["version"] and put.get("name")]

    def newest(name, before):
        return max((put["version"] for put in published if put["name"] == name and put["end"] < before), default=0)

    for put in kinds["put"]:
        allowed = state(put["grant"], put)
        figures[f"put, with a grant that is {allowed or 'changing'}: {'saved' if put['link'] else 'failed'}"] += 1
        check("revoked grant", not (put["link"] and allowed == "refused"), put)
        check("writes again", put["link"] or not put.get("due"), put)
    logs = {log["name"]: log["links"] for log in kinds["log"]}
    for put in published:
        check("versions", logs.get(put["name"], {}).get(str(put["version"])) == put["link"], put)
        check("versions", put["version"] > newest(put["name"], put["start"]), put)

    shown = collections.defaultdict(list)
    for read in sorted(kinds["read"], key=lambda read: read["end"]):
        status, due = read["status"], read.get("due")
        allowed = state(read["case"], read) if "case" in read else "served"
        figures[f"read, {allowed or 'changing'}: {status}" + ", cut short" * (read["cut"] and bool(status))] += 1
        if status == 200:
            data = content(*read["file"])
            check("bytes", read["hash"] == digest(data[:read["length"]] if read["cut"] else data), read)
        if allowed in ("refused", "purged"):
            check("withdrawn", status == 451 or status in (None, 503) and not due, read)
        elif allowed:
            check("not withdrawn", status != 451, read)
            check("read back", status == 200 and not read["cut"] or not due, read)
            is_known = "case" in read or read["since"] <= newest(read["name"], read["start"] - LAG_S)
            check("denial", status in (None, 200, 307, 451, 503) or status == 404 and not is_known, read)
        if read["version"] and not read.get("pinned", True):
            check("lag", status != 200 or read["version"] >= newest(read["name"], read["start"] - LAG_S), read)
            # Each of these is a time, and the highest version that this process had shown by then.
            earlier = shown[read["gateway"], read["name"]]
            least = next((version for end, version in reversed(earlier) if end < read["start"]), 0)
            check("went back", read["version"] >= least, read)
            earlier.append((read["end"], max(read["version"], earlier[-1][1] if earlier else 0)))

    for get in kinds["get"]:
        allowed, got = state(get["case"], get) if "case" in get else "served", get["got"]
        figures[f"get, {allowed or 'changing'}, {'with' if get['map'] else 'without'} a map: {'done' if got else 'failed'}"] += 1
        if got is None:
            check("read back", not (get.get("due") and allowed == "served"), get)
            check("denial", allowed != "served" or not re.search("taken down|has no|no such", get["said"]), get)
            continue
        check("withdrawn", allowed not in ("refused", "purged"), get)
        check("newest", "name" not in get or get["version"] >= newest(get["name"], get["start"]), get)
        if get.get("whole"):
            # A put that has failed may have been applied, but only whole.
            puts = [put for put in kinds["put"] if put.get("name") == get["name"] and put["start"] < get["end"]]
            puts = [put for put in puts if put["link"] or f"{put['folder']}/a" in got]
            files = {f"{put['folder']}/{path}": file for put in puts for path, file in put["files"].items()}
        else:
            files = get["files"]
        check("bytes", got == {path: digest(content(*file)) for path, file in files.items()}, get | dict(got=len(got)))

    hashes = {slot: set(seen) for event in kinds["accepted"] for slot, seen in event["hashes"].items()}
    for status in kinds["status"]:
        figures["status: " + ("done" if status["sections"] else "failed")] += 1
        check("old map", not status["due"] or status["sections"] and all(s["confirmed"] for s in status["sections"]), status)
        check("fork", "FORK" not in status["said"], status)
        for section in status["sections"]:
            hashes.setdefault(f"/{section['prefix']} {section['generation']}", set()).add(section["hash"])
            figures["status: most elders"] = max(figures["status: most elders"], section["elders"])
            figures["status: sections that the old map took from a checkpoint"] += status["due"] and bool(section["from_checkpoint"])
    figures["generations"] = len(hashes)
    for slot, seen in hashes.items():
        check("fork", len(seen) == 1, slot)

    for paused in kinds["paused"]:
        figures["paused nodes"] += len(paused["sent"])
        check("pause", not any(paused["sent"].values()), paused)
    for used in kinds["allowance"]:
        figures[f"allowance of {used['limit']}: {used['level']}, resting for {used['rest']}"] += 1
        # What is sent to a node that rests is not its doing, but is counted here all the same.
        check("allowance", used["used"] <= used["limit"] and used["sent"] + used["received"] <= used["limit"], used)
        check("allowance", used["sent"] <= used["used"], used)

    # During a blackout, other faults find no victims.
    figures.update(f"faults: {f['what']}" for f in kinds["fault"] if f["nodes"] or f["what"] == "gateway")
    figures.update(f"steward: {'failed' if event['code'] else 'done'}" for event in kinds["steward"])
    calm, census = max(fault["end"] for fault in kinds["fault"]), kinds["census"][-1]
    purged = {change["subject"] for change in kinds["change"] if change["state"] == "purged"}
    wrong = misplaced(census["found"], purged)
    check("purge", not purged & set(wrong), wrong)
    check("five holders", not set(wrong) - purged and census["end"] <= calm + REPAIR_S, wrong)
    check("all are back", set(census["outside"]) <= {REVOKED}, census["outside"])
    check("revoked invite", REVOKED in census["outside"], census["outside"])
    for key, count in (item for keys in census["found"].values() for item in keys.items()):
        figures["census: chunks"] += count
        figures[f"census: chunks with under {COPIES} copies"] += count * (0 < int(key.split()[1]) < COPIES)
    figures["census: seconds of calm"] = round(census["end"] - calm)
    figures["seconds"] = round(events[-1]["end"] - events[0]["start"])
    for audit in kinds["audit"]:
        check("audit", audit["code"] == 0, audit)
    for ended in kinds["ended"]:
        check("no process ends", False, ended)
    check("the run", not kinds["broke"] and len(kinds["audit"]) == 3 and len(purged) == 2, kinds["broke"])
    for need in ("read, served: 200", "read, refused: 451", "read, purged: 451", "paused nodes", "faults: blackout",
                 "faults: unplug", "put, with a grant that is refused: failed", "get, served, without a map: done"):
        check("the run", figures[need] > 0, f"there is no {need}")
    return figures, broken


# The check that must object, the last event with these fields, and what is changed in a copy of it.
DOCTORED = [
    ("revoked grant", dict(kind="put", grant="doomed"), dict(link="link")),
    ("revoked grant", dict(kind="put", grant="forged"), dict(link="link")),
    ("writes again", dict(kind="put", due=True), dict(link=None, version=None)),
    ("versions", dict(kind="put", due=True), dict(link="link")),
    ("bytes", dict(kind="read", status=200), dict(hash="")),
    ("bytes", dict(kind="get", whole=True), dict(got={"a": ""})),
    ("withdrawn", dict(kind="read", status=451), dict(status=200)),
    ("not withdrawn", dict(kind="read", status=200), dict(status=451)),
    ("read back", dict(kind="read", status=200), dict(status=503)),
    ("denial", dict(kind="read", pinned=True), dict(status=404)),
    ("lag", dict(kind="read", status=200, pinned=False), dict(version=1)),
    ("went back", dict(kind="read", status=200, pinned=False), dict(version=1, status=307)),
    ("newest", dict(kind="get", whole=True), dict(version=1)),
    ("old map", dict(kind="status", due=True), dict(sections=[])),
    ("fork", dict(kind="accepted"), dict(hashes={"/ 1": ["a", "b"]})),
    ("pause", dict(kind="paused"), dict(sent={0: 1})),
    ("allowance", dict(kind="allowance"), dict(sent=LARGE_CAP + 1)),
    ("five holders", dict(kind="census"), dict(found={"maps": {"4 9": 1}})),
    ("purge", dict(kind="change", state="served"), dict(state="purged")),
    ("all are back", dict(kind="census"), dict(outside=[1, REVOKED])),
    ("revoked invite", dict(kind="census"), dict(outside=[])),
    ("audit", dict(kind="audit"), dict(code=1)),
    ("no process ends", dict(kind="audit"), dict(kind="ended")),
]


def doctor(events):
    before = collections.Counter(name for name, _ in judge(events)[1])
    for name, which, change in DOCTORED:
        last = next(event for event in reversed(events) if which.items() <= event.items())
        after = collections.Counter(name for name, _ in judge(events + [last | change])[1])
        assert after[name] > before[name], f"{name} missed {change}"
    print(f"all {len(DOCTORED)} doctored records fail")


def main(verb, *words):
    record = Path(words[0])
    if verb == "run":
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, __file__, "inside", *words])
    if verb == "inside":
        run(record.resolve(), Path(words[1]).resolve(), int(words[2]), int(words[3]) if words[3:] else 240)
        record = Path(words[1], "record")
    events = [json.loads(line) for line in record.read_text().splitlines()]
    if verb == "doctor":
        return doctor(events)
    figures, broken = judge(events)
    for figure, number in sorted(figures.items()):
        print(f"{number:>8}  {figure}")
    for name, count in collections.Counter(name for name, _ in broken).items():
        print(f"VIOLATED {name}, {count} times:")
        for event in [event for check, event in broken if check == name][:4]:
            print(f"    {str(event)[:900]}")
    print(f"{len(broken):>8}  violations")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
