"""Getting an archive in, through S3 and `put --via`, while nodes and gateways fail."""
import os
import random
import shutil
import signal
import time
from functools import partial
from pathlib import Path
from typing import Any

from bucket import Act, Bucket
from common import content, digest
from recorder import BINARY, Network, Party, SetupFailed
from scenarios import EVERYTHING, SMALL_SECTIONS, rage, scenario, with_images
from scenarios_of_upgrade import upgrade_under_churn
from scenarios_of_use import surely

OF_NODES = [kind for kind in EVERYTHING if kind != 'gateway']


def restart(net: Network, gateway: Party, loses_disk: bool = False) -> None:
    net.kill(gateway, kind='gateway loses its disk' if loses_disk else 'gateway restart')
    if loses_disk:
        shutil.rmtree(gateway.dir, ignore_errors=True)
    net.wake(gateway)
    net.wait(lambda: net.http(gateway, '/readyz')[0] == 200, 20)


def harm(net: Network, gateway: Party) -> None:
    draw = random.random()
    if draw < 0.6:
        restart(net, gateway, loses_disk=draw < 0.3)
    elif draw < 0.8:
        net.pause(gateway)
        time.sleep(random.uniform(2, 12))
        net.wake(gateway)
    else:
        cut = net.cut(gateway, kind='gateway cut off', only=net.nodes[:])
        time.sleep(random.uniform(2, 25))
        net.heal(cut)


def put_via(net: Network, who: str) -> None:
    files = {f'{k % 2}/{k}': net.new_file(random.randint(100, 3000)) for k in range(random.randint(1, 8))}
    if (put := net.put(who, files, via=random.choice(net.gateways[1:3])))['ok']:
        net.get('reader', put['link'], files=files)


def put_large_via(net: Network, who: str, size: int) -> bool:
    """Too large for the check's own BLAKE3, so only the last reads and the audit look for its chunks."""
    files = {'': net.new_file(size)}
    Path(net.work, who).write_bytes(content(*files['']))
    result, _, link = net.command(who, 'put', who, '--grant', net.grants['main'], '--via', net.gateways[2].url(), '--patience', 30, says_all=True)
    put = net.note('write', b=net.now(), ok=not result['code'], files=files, into=None, grant='main', via='g2', link=link,
                   own_hash=[], chunks=[], copies={}, **result)
    net.folders += [put] * put['ok']
    return bool(put['ok'])


def via_acts(net: Network, publishers: int) -> list[Act]:
    return [(1.5, partial(put_via, net, f'scanner{k}')) for k in range(publishers)]


def s3(net: Network) -> None:
    """Two gateways and `put` write to one bucket in a storm. One gateway is killed, frozen and cut off, and loses its disk just after a 200."""
    net.found(30, SMALL_SECTIONS, kib=1024)
    net.fill(60)
    net.back_up(*net.up())
    bucket, doomed = Bucket(net, net.gateways[1:3]), net.gateways[2]
    net.phase('a gateway restarts after each part')
    bucket.put_in_parts(doomed, lambda: restart(net, doomed), must=True)
    net.load(writes=1, reads=5, folders=False)

    def harm_after_a_write() -> None:
        key = bucket.put_new(doomed)['key']
        harm(net, doomed)
        bucket.get(key, net.gateways[1])
    net.phase('storm')
    with net.meanwhile(*bucket.acts(), (25, bucket.put_in_parts)):
        with net.meanwhile((8, harm_after_a_write)):
            rage(net, 150, OF_NODES, (3, 8), fewest=24, most=45)
        net.settle('the storm')
    bucket.read_back()
    net.finish()


def via(net: Network) -> None:
    """Publishers send through two gateways in a storm. One gateway is killed, frozen, and cut off from the nodes but not from them."""
    net.found(30, SMALL_SECTIONS, kib=1024)
    net.fill(60)
    net.back_up(*net.up())
    meter, size = net.meter(net.user('metered')), 12 << 20
    net.note('trial write', ok=put_large_via(net, 'metered', size))
    net.note('sent once', bytes=size, sent=meter()[0])
    net.load(writes=1, reads=10, folders=False)
    net.phase('storm')
    with net.meanwhile(*via_acts(net, 6), (15, lambda: put_large_via(net, 'filmer', 3_000_000))):
        with net.meanwhile((8, lambda: harm(net, net.gateways[2]))):
            rage(net, 130, OF_NODES, (2, 6), fewest=24, most=45)
        net.settle('the storm')
    net.finish()


def images(net: Network) -> None:
    """In a storm, and beside S3 and `put --via`, nodes keep coming back from images of their disks: one by one, and three elders at once."""
    with_images(net, 128)
    net.found(30)
    net.add_name('alpha')
    net.fill(100)
    bucket = Bucket(net, net.gateways[1:3])
    net.back_up(*net.up())
    net.load(writes=2, reads=10, folders=False)
    with net.meanwhile(*bucket.acts(), *via_acts(net, 2)):
        for turn in range(3):
            net.phase(f'storm {turn}')
            rage(net, 30, ['old disk'] * 4 + ['back up', 'kill', 'pause', 'restart', 'partition'], (1, 4))
            time.sleep(10)
            net.restore(*(elders := net.random.sample(net.elders(), 3)))
            net.wake(*elders)
            time.sleep(10)
        net.settle('the storms')
    bucket.read_back()
    net.finish()


def upgrade_ingest(net: Network) -> None:
    """The gateways are upgraded first. S3 and `put --via` then write while the last release's nodes are upgraded under churn."""
    if not os.path.isfile(old := os.path.abspath(os.environ.get('OLD', ''))):
        raise SetupFailed("this needs the last release's program in $OLD")
    net.program = old
    net.found(30, kib=1024, upgrades=True)
    net.add_name('alpha')
    net.fill(100)
    for node in net.nodes:
        node.program = old
    net.program, net.prepare = BINARY, lambda node: setattr(node, 'program', BINARY)
    restart(net, net.gateways[0])
    bucket = Bucket(net, net.gateways[1:3])
    net.load(writes=2, reads=10, audits=False)
    net.phase('the upgrade')
    with net.meanwhile(*bucket.acts(), *via_acts(net, 2)):
        upgrade_under_churn(net)
        net.settle('the upgrade')
    bucket.read_back()
    net.finish()


def rewritten(net: Network) -> None:
    """`put` has listed a folder and is sending its first file. The last is rewritten with its old time, and once also gets another mode."""
    net.found(10, '--elders 4', kib=256)
    net.fill(10)

    def rewrite(path: Path, new: bytes, mode: int | None, before: int, process: Any) -> None:
        if not net.wait(lambda: len(net.nodes[0].chunks()) > before + 1, 60) or process.poll() is not None:
            raise SetupFailed('the command was not caught sending')
        process.send_signal(signal.SIGSTOP)
        stat = path.stat()
        path.write_bytes(new)
        os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
        if mode:
            path.chmod(mode)
        net.uplinks = {}
        net.apply_rules()
        process.send_signal(signal.SIGCONT)
    for how, mode in (('with its old time', None), ('with its old time and another mode', 0o600)):
        net.phase('a file is rewritten ' + how)
        (folder := Path(net.work, f'box{mode}')).mkdir()
        for k in range(8):
            (folder / f'film{k}').write_bytes(content(*net.new_file(16 << 20)))
        old, new = (content(*net.new_file(16 << 20)) for _ in range(2))
        (folder / 'last').write_bytes(old)
        net.uplinks = {net.user('ada').gid: 1500}
        net.apply_rules()
        result, _, link = net.command('ada', 'put', folder, '--grant', net.grants['main'],
                                      meanwhile=partial(rewrite, folder / 'last', new, mode, len(net.nodes[0].chunks())))
        saved = None if result['code'] else surely(partial(net.get, 'reader', link))['tree']['last']
        net.note('rewritten file', how=how, listed=digest(old), saved=saved, **result)
        time.sleep(15)
    net.finish(audit=False)


for play in (s3, via, images, upgrade_ingest, rewritten):
    scenario(play)
