#!/usr/bin/env python3
"""Times uncached reads from mixed homes, of any Sectionstore or of Kubo with IPFS Cluster.

    testing/lab/beside.py target/release/sectionstore
    testing/lab/beside.py kubo      # `ipfs` and `ipfs-cluster-service` must be in the PATH

Each store gets the same links, arrivals and faults, and `lab load` checks every byte. It needs Linux,
root and a release build of `lab`. journal/release-timings.md gives the reasons for Kubo's settings.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

WORK = Path("target/beside").resolve()  # becomes memory, in a mount namespace of our own
NET = WORK / "net"
GATEWAY = "http://127.0.0.1:9001"
# Node N of Kubo and of Cluster listens on each of these ports plus N.
SWARM, API, CLUSTER, REST = 20000, 21000, 22000, 23000
# What Sectionstore keeps: five holders and six spares.
COPIES = 11
FAULTS = 10
BEGAN = time.monotonic()


def run(line: str) -> str:
    done = subprocess.run(line.split(), capture_output=True, text=True, check=False)
    if done.returncode:
        sys.exit(f"{line[:60]}: {done.stdout[-300:]}{done.stderr[-300:]}")
    return done.stdout


def start(line: str, log: str) -> int:
    with (WORK / f"{log}.log").open("a") as file:
        return subprocess.Popen(line.split(), stdout=file, stderr=file).pid


def ask(port: int, path: str, body: bytes | None = None, kind: str = "text/plain") -> Any:
    request = Request(f"http://127.0.0.1:{port}/{path}", body, {"Content-Type": kind})
    with build_opener(ProxyHandler({})).open(request, timeout=60) as answer:
        return json.load(answer)


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + 150
    while time.monotonic() < deadline:
        with suppress(OSError):
            if is_so():
                print(f"{time.monotonic() - BEGAN:.0f} s: {what}", file=sys.stderr)
                return
        time.sleep(1)
    sys.exit(f"gave up waiting for {what}")


def configure(file: Path, settings: dict[str, object]) -> Any:
    config = json.loads(file.read_text())
    for path, value in settings.items():
        *parents, key = path.split(".")
        place = config
        for parent in parents:
            place = place.setdefault(parent, {})
        place[key] = value
    file.write_text(json.dumps(config))
    return config


def save(options: argparse.Namespace, target: str) -> None:
    run(
        f"{options.lab} load {target} --records {options.records} --same-size --writes 0 "
        f"--first-reads 0 --phases calm:0 --keep {WORK}/records"
    )


class Sectionstore:
    route = "/a/{link}"

    def __init__(self, options: argparse.Namespace) -> None:
        self.binary = options.store
        run(f"nice -n 19 {self.binary} dev --detach --dir {NET} --nodes {options.nodes} --cache-mib 0")
        dev = json.loads((NET / "dev.json").read_text())
        self.pids = [[node["pid"]] for node in dev["nodes"]]
        self.ticket = dev["ticket"]
        save(options, f"--dir {NET}")
        time.sleep(35)  # for the spares to get their copies

    def start_gateway(self) -> int:
        time.sleep(15)  # for the nodes to get used to their links
        flags = f"--ticket {self.ticket} --map-dir {WORK}/map --cache-mib 0 --listen 127.0.0.1:9001"
        return start(f"nice -n 5 {self.binary} gateway {flags}", "gateway")

    def empty_cache(self) -> None:
        """Its gateway has none."""


class Kubo:
    route = "/ipfs/{link}"

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.count = options, options.nodes
        nodes = range(self.count)
        with ThreadPoolExecutor(16) as pool:
            self.peers = list(pool.map(self.init_kubo, nodes))
            self.members = list(pool.map(self.init_cluster, nodes))
        go = "nice -n 19 env GOMAXPROCS=2"
        self.pids = [[start(f"{go} ipfs --repo-dir {NET}/{n} daemon", "kubo")] for n in nodes]
        wait_until("Kubo", lambda: all(ask(API + n, "api/v0/id", b"") for n in nodes))
        for n in nodes:
            # The first takes the uploads, so it must know all others.
            known = {0, *random.sample(nodes, 6)} if n else {*nodes}
            lines = [f"/ip4/127.0.0.1/tcp/{CLUSTER + k}/p2p/{self.members[k]}\n" for k in known - {n}]
            (NET / f"{n}/cluster/peerstore").write_text("".join(lines))
            self.pids[n].append(start(f"{go} ipfs-cluster-service -c {NET}/{n}/cluster daemon", "cluster"))
        wait_until("Cluster", lambda: len(ask(REST, "monitor/metrics/freespace")) == self.count)
        self.fill()
        # `lab homes` finds the homes' ports in the files of `sectionstore dev`.
        homes = [{"index": n, "pid": 0, "dir": f"{NET}/{n}", "address": "0" * 64, "state": ""} for n in nodes]
        dev = {"ticket": "", "grant": "", "token": "", "gateways": [], "nodes": homes}
        (NET / "dev.json").write_text(json.dumps(dev))
        for n in nodes:
            (NET / f"{n}/status.json").write_text(json.dumps({"sockets": [f"127.0.0.1:{SWARM + n}"]}))

    def init_kubo(self, n: int) -> dict[str, object]:
        (NET / str(n)).mkdir(parents=True)
        run(f"ipfs --repo-dir {NET}/{n} init --profile test,autoconf-off")
        transport = f"udp/{SWARM + n}/quic-v1" if self.options.quic else f"tcp/{SWARM + n}"
        addresses = [f"/ip4/127.0.0.1/{transport}"]
        settings: dict[str, object] = {
            "Addresses.Swarm": addresses,
            "Addresses.API": f"/ip4/127.0.0.1/tcp/{API + n}",
            "Addresses.Gateway": [],
            "Routing.Type": "none",
            "Provide.Enabled": False,
            "Swarm.ConnMgr.Type": "none",
            "Swarm.ResourceMgr.Enabled": False,
            "Internal.Bitswap.BroadcastControl.Enable": False,
            "Plugins.Plugins": {"telemetry": {"Config": {"Mode": "off"}}},
        }
        return {"ID": configure(NET / f"{n}/config", settings)["Identity"]["PeerID"], "Addrs": addresses}

    def init_cluster(self, n: int) -> str:
        folder = NET / f"{n}/cluster"
        run(f"ipfs-cluster-service -c {folder} init --consensus crdt")
        settings: dict[str, object] = {
            "cluster.secret": "1" * 64,
            "cluster.listen_multiaddress": [f"/ip4/127.0.0.1/tcp/{CLUSTER + n}"],
            "cluster.mdns_interval": "0s",
            "cluster.monitor_ping_interval": "1m",
            "consensus.crdt.batching": {"max_batch_size": 500, "max_batch_age": "5s"},
            "api": {"restapi": {"http_listen_multiaddress": f"/ip4/127.0.0.1/tcp/{REST + n}"}},
            "ipfs_connector.ipfshttp.node_multiaddress": f"/ip4/127.0.0.1/tcp/{API + n}",
            "ipfs_connector.ipfshttp.connect_swarms_delay": "0s",
            "allocator.balanced.allocate_by": ["freespace"],
            "informer": {"disk": {"metric_ttl": "40s", "metric_type": "freespace"}},
        }
        configure(folder / "service.json", settings)
        return str(json.loads((folder / "identity.json").read_text())["id"])

    def fill(self) -> None:
        """Names each record's peers at random, as Cluster would put a burst of uploads on the same few."""
        members = self.members
        add = (
            f"add?raw-leaves=true&cid-version=1&chunker=size-{self.options.block_kib << 10}"
            f"&replication-min={COPIES}&replication-max={COPIES}&stream-channels=false&user-allocations="
        )

        class Placer(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                path = add + ",".join(random.sample(members, COPIES))
                added = ask(REST, path, body, self.headers["Content-Type"])
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(json.dumps(added[-1]).encode())

        ThreadingHTTPServer.request_queue_size = 64
        Thread(target=ThreadingHTTPServer(("127.0.0.1", 9002), Placer).serve_forever, daemon=True).start()
        save(self.options, "--gateway http://127.0.0.1:9002 --multipart --link-pointer /cid")

        def pins(n: int) -> int:
            return len(ask(API + n, "api/v0/pin/ls?type=recursive", b"").get("Keys") or {})

        wait_until("all pins", lambda: sum(map(pins, range(self.count))) >= COPIES * self.options.records)

    def start_gateway(self) -> int:
        n = self.count
        # `lab homes` diverts only UDP. Cluster's own traffic stays unlimited.
        for end in "sport", "dport":
            run(f"ip rule add pref 1 iif lo ipproto tcp {end} {SWARM}-{SWARM + n} lookup 9")
        # Its QUIC dials from the emulator's own address, and the answers must pass the links too.
        run("ip route add 127.0.0.2 dev homes table 9")
        self.init_kubo(n)
        settings: dict[str, object] = {"Peering.Peers": self.peers, "Addresses.Gateway": "/ip4/127.0.0.1/tcp/9001"}
        configure(NET / f"{n}/config", settings)
        pid = start(f"nice -n 5 ipfs --repo-dir {NET}/{n} daemon", "gateway")
        wait_until("all connections", lambda: len(ask(API + n, "api/v0/swarm/peers", b"")["Peers"] or []) >= n)
        return pid

    def empty_cache(self) -> None:
        run(f"ipfs --repo-dir {NET}/{self.count} repo gc")


def ticks(gateway: int) -> tuple[int, int, int]:
    """The processor time so far of the gateway, of the idle cores, and of all cores."""
    own = Path(f"/proc/{gateway}/stat").read_text().split()
    cores = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return int(own[13]) + int(own[14]), cores[3] + cores[4], sum(cores)


def churn(pids: list[list[int]], seconds: float) -> None:
    """Kills and freezes nodes in turn, each with another of the ten kinds of uplink."""
    for turn in range(FAULTS):
        for pid in pids[turn * (len(pids) // 10) // FAULTS * 10 + (turn * 3 + 1) % 10]:
            os.kill(pid, signal.SIGSTOP if turn % 2 else signal.SIGKILL)
        time.sleep(seconds / FAULTS)


def measure(options: argparse.Namespace) -> None:
    store = Kubo(options) if options.store == "kubo" else Sectionstore(options)
    stored = int(run(f"du -sk --exclude cluster --exclude *.log {NET}").split()[0])
    print(f"{stored / 2048 / options.records:.1f} bytes on disk for each saved")
    homes = f"{options.lab} homes --dir {NET} --mixed -- cat"
    links = subprocess.Popen(homes.split(), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    wait_until("the links", lambda: not run("ip rule").startswith("0:"))
    gateway = store.start_gateway()
    time.sleep(5)
    print("row reads failed p50 p99 max gateway_s_a_GiB busy_%")
    served = 0
    for seed, row in enumerate(options.rows):
        reads = options.records // 2 if row == "warm-up" else options.records
        served += reads << 21
        store.empty_cache()
        if row == "churn":
            Thread(target=churn, args=(store.pids, reads / options.rate), daemon=True).start()
        before = ticks(gateway)
        table = run(
            f"{options.lab} load --gateway {GATEWAY} --read-route {store.route} --keep {WORK}/records --once "
            f"--take {reads} --rate {options.rate} --seed {seed} --timeout 30 --phases calm:900"
        )
        own, idle, whole = (now - then for now, then in zip(ticks(gateway), before, strict=True))
        _, _, count, failed, _, *times = table.splitlines()[1].split()
        cost = own / os.sysconf("SC_CLK_TCK") * 512 / reads
        print(row, count, failed, *times, f"{cost:.1f} {100 - 100 * idle / whole:.0f}", flush=True)
    carried = json.loads(links.communicate()[0])
    late = 100 * carried["packets_delivered_late"] / carried["packets"]
    print(f"{carried['bytes_to_clients'] / 1e6:.0f} MB from homes to gateways; {late:.2f}% of packets late")
    if late > 1:
        sys.exit("VOID: the machine was too busy")
    if carried["bytes_to_clients"] < served:
        sys.exit("VOID: the links carried fewer bytes than were asked for")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("store", help="a sectionstore binary, or `kubo`")
    parser.add_argument("--lab", default="target/release/lab")
    parser.add_argument("--nodes", type=int, default=200, choices=range(10, 1000), metavar="10..999")
    parser.add_argument("--records", type=int, default=600, choices=range(2, 1000), metavar="2..999")
    parser.add_argument("--rate", type=float, default=12, help="reads a second")
    rows = ["warm-up", "calm", "churn"]
    parser.add_argument("--rows", nargs="+", choices=rows, default=rows)
    parser.add_argument("--block-kib", type=int, default=64, help="the size of Kubo's blocks")
    parser.add_argument("--quic", action="store_true", help="give Kubo QUIC, in place of TCP with BBR")
    options = parser.parse_args()
    if os.getpid() != 1:
        # Every process and file ends with these namespaces.
        os.execvp("unshare", ["unshare", "-mnpf", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    WORK.mkdir(parents=True, exist_ok=True)
    run(f"mount -t tmpfs -o size=60% work {WORK}")
    run("ip link set lo up")
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("bbr")
    Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle").write_text("0")
    measure(options)


if __name__ == "__main__":
    main()
