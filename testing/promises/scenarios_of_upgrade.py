"""The main job, across an upgrade. It needs the last release's program in $OLD, and `upgrade` a folder of real files in $SCANS."""
import concurrent.futures
import filecmp
import json
import os
import platform
import random
import re
import shutil
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import quote

from common import digest, tree_of
from recorder import BINARY, Network, Party, SetupFailed
from scenarios import scenario

KINDS = ('.tif', '.tiff', '.jpg', '.jpeg', '.pdf')
FEWEST_FILES = 24
READERS = 4  # For each gateway.
MOST_AWAY = 4  # Beside the node that is being upgraded and a leaver. So each chunk keeps a live copy, and 19 elders a quorum.


@dataclass
class Record:
    """`what` is a link or a name. `tree` has the digest of each original by its path, which is '' for a file alone."""
    what: str
    tree: dict[str, str]
    is_listed: bool = False

    def url(self, path: str) -> str:
        root = '/a/' if self.what.startswith('link1') else '/c/'
        return root + self.what + ('/' + quote(path) if path else '')


def real_files(net: Network) -> list[Path]:
    """No two are the same, so records share only what they are meant to."""
    paths = sorted(p for p in Path(os.environ['SCANS']).resolve().rglob('*') if p.suffix.lower() in KINDS)
    files = list({digest(p.read_bytes()): p for p in paths}.values())
    if len(files) < FEWEST_FILES:
        raise SetupFailed(f'$SCANS needs {FEWEST_FILES} different TIFF, JPEG or PDF files')
    net.random.shuffle(files)
    return files


def folder_of(net: Network, name: str, files: list[Path]) -> Path:
    """Adds the files to a folder of that name, sorted by kind."""
    folder = Path(net.work, name)
    for file in files:
        (folder / file.suffix[1:]).mkdir(parents=True, exist_ok=True)
        shutil.copy(file, folder / file.suffix[1:])
    return folder


def save(net: Network, source: Path, into: str = '') -> Record:
    words = ['--into', into, '--yes'] if into else []
    done = json.loads(net.must('put', source, '--json', '--grant', net.grants[into or 'main'], *words))
    return Record(f"{into}@{done['version']}" if into else done['link'], tree_of(str(source)), done.get('listed', False))


def on_disks(net: Network) -> set[str]:
    return {chunk for node in net.up() for chunk in node.chunks()}


def is_of_a_register(net: Network, chunk: str) -> bool:
    """Whether it is a register's list or version, as docs/rescue.md describes them. `put` adds these beside the record."""
    data = next(Path(node.path(chunk)).read_bytes() for node in net.keepers(chunk) if node.has(chunk))
    return data.startswith(b'sslist1\n') or re.match(rb'.register\.[0-9a-f]{30}', data) is not None


def fill(net: Network) -> tuple[list[Record], Record, set[str]]:
    """Gives the records that are to stay, one that shares two files with the first of them, and the chunks that only it has."""
    files = real_files(net)
    shared, doomed, twin, alone, rest = files[:2], files[2:5], files[5:8], files[8:14], files[14:]
    net.grant('archive', 'archive')
    kept = [save(net, folder_of(net, 'twin', shared + twin)), *(save(net, file) for file in alone),
            save(net, folder_of(net, 'box', rest[::3])),
            *(save(net, folder_of(net, 'archive', rest[k::3]), 'archive') for k in (1, 2))]
    kept.append(Record('archive', kept[-1].tree))
    before = on_disks(net)
    record = save(net, folder_of(net, 'doomed', shared + doomed))
    net.say(f'saved {len(files)} real files, {sum(f.stat().st_size for f in files) / 1e6:.0f} MB')
    added = on_disks(net) - before
    own = {chunk for chunk in added if not is_of_a_register(net, chunk)}
    net.say(f'the record to be purged has added {len(own)} chunks, and its register {len(added - own)}')
    return kept, record, own


def read(net: Network, gateway: Party, record: Record, path: str) -> None:
    began = net.now()
    status, body, _, is_cut = net.fetch(gateway, record.url(path))
    net.note('real read', by=gateway.name, a=began, b=net.now(), url=record.url(path), status=status, is_cut=is_cut, length=len(body),
             digest=digest(body), original=record.tree[path], said='' if status == 200 else body[:140].decode(errors='replace'))


def keep_reading(net: Network, gateway: Party, records: list[Record], is_over: threading.Event) -> None:
    while not is_over.wait(random.expovariate(4)):
        record = random.choice(records[:])
        read(net, gateway, record, random.choice(list(record.tree)))


def upgrade_under_churn(net: Network) -> None:
    """One node every three seconds. Beside each, others are killed or frozen for 5 to 20 s, or join or leave."""
    away: dict[Party, float] = {}
    leaver = None
    while old := [n for n in net.nodes if n.program != BINARY and n.state != 'gone' and not n.is_leaving]:
        node = net.random.choice(old)
        away.pop(node, None)
        net.kill(node, kind='upgrade')
        node.program = BINARY
        net.wake(node)
        kind = net.random.choice(['kill', 'kill', 'pause', 'pause', 'join', 'leave'])
        other = net.random.choice([n for n in net.up() if n is not node and n.address and not n.is_leaving])
        if kind == 'join':
            net.add(1)
        elif kind == 'leave' and not (leaver and leaver.is_alive()):
            leaver = net.leave(other)
        elif len(away) < MOST_AWAY:
            (net.pause if kind == 'pause' else net.kill)(other)
            away[other] = time.time() + net.random.uniform(5, 20)
        time.sleep(3)
        for due in [n for n in away if away[n] < time.time()]:
            del away[due]
            net.wake(due)
    net.wake(*away)
    if leaver:
        leaver.join()


def step(net: Network, *words: object) -> Any:
    """A command of the staff's, which must succeed at the first try."""
    result, done, _ = net.command('steward', *words, '--json', timeout=170)
    net.note('staff step', what=' '.join(map(str, words))[:60], **result)
    net.say(*words[:2], f"ended with {result['code']} after {net.now() - result['a']:.0f} s", result['said'])
    return done or {}


def purge(net: Network, doomed: Record, chunks: set[str], twin: Record) -> None:
    step(net, 'steward', 'withdraw', doomed.what, '--yes')
    step(net, 'steward', 'purge', 1, '--yes')
    net.wait(lambda: not chunks & on_disks(net), 20)
    own = [path for path, found in doomed.tree.items() if found not in twin.tree.values()]
    net.note('real purge', chunks=len(chunks), left=len(chunks & on_disks(net)),
             statuses=[net.http(gateway, doomed.url(path))[0] for gateway in net.gateways for path in own])


def read_all(net: Network, records: list[Record], old: str) -> None:
    """Each file through each gateway, and each record by both programs' `get`."""
    for record in records:
        for gateway in net.gateways:
            for path in record.tree:
                read(net, gateway, record, path)
        for who, program in (('old getter', old), ('getter', BINARY)):
            target = f'{net.work}/get-{next(net.count)}'
            result, _, _ = net.command(who, 'get', record.what, '-o', target, program=program)
            net.note('real get', what=record.what, tree=tree_of(target), original=record.tree, **result)


def upgrade(net: Network) -> None:
    """The last release fills 30 nodes with real files. They are upgraded under churn, and an old record is purged. No read may fail."""
    if not os.path.isfile(old := os.path.abspath(os.environ.get('OLD', ''))) or not os.path.isdir(os.environ.get('SCANS', '')):
        raise SetupFailed("this needs the last release's program in $OLD, and a folder of real files in $SCANS")
    net.program = old
    net.found(30, kib=1024, caches=(0, 0), upgrades=True)
    kept, doomed, chunks = fill(net)
    net.add_name('alpha')
    net.fill(60)
    for party in [*net.nodes, net.gateways[0], net.user('archivist'), net.user('alpha0')]:
        party.program = old
    net.program, net.prepare = BINARY, lambda node: setattr(node, 'program', BINARY)
    net.kill(net.gateways[1], kind='upgrade')
    net.wake(net.gateways[1])
    if not net.wait(lambda: net.http(net.gateways[1], '/readyz')[0] == 200, 30):
        raise SetupFailed('the new gateway did not get ready')
    records, is_over = [*kept, doomed], threading.Event()
    with concurrent.futures.ThreadPoolExecutor(2 * READERS) as pool:
        readers = [pool.submit(keep_reading, net, gateway, records, is_over) for gateway in net.gateways * READERS]
        try:
            net.load(writes=2, reads=5, audits=False)
            net.phase('the upgrade')
            upgrade_under_churn(net)
            net.unload()  # `adopt` is for a time when no `put` runs.
            net.settle('the upgrade')
            records.remove(doomed)
            net.phase("the staff's steps")
            newest = int(net.must('--version').split()[-1].rstrip(')'))
            net.note('rules', are_new=net.wait(lambda: all(s['protocol'] == newest for s in net.sections), 60))
            step(net, 'steward', 'clear-alarm', '--yes')
            listed = [r.what for r in [*kept, doomed] if r.is_listed]  # `adopt` names only the others.
            net.note('adopted', records=listed + step(net, 'steward', 'adopt', '--yes').get('records', []),
                     folders=[r.what for r in [*kept, doomed] if r.what.startswith('link1') and '' not in r.tree])
            purge(net, doomed, chunks, kept[0])
            read_all(net, kept, old)
            step(net, 'audit', '--from-start')
        finally:
            is_over.set()
        for reader in readers:
            reader.result()
    net.finish()


def runs(node: Party, program: str) -> bool:
    """Whether the process that has last written the node's status has the bytes of `program`."""
    try:
        return filecmp.cmp(os.readlink(f"/proc/{node.status().get('pid')}/exe"), program, shallow=False)
    except OSError:
        return False


def upgrade_signed(net: Network) -> None:
    """The last release's nodes update themselves to this program under load, but for two whose owners have not agreed. No read may fail."""
    if not os.path.isfile(old := os.path.abspath(os.environ.get('OLD', ''))):
        raise SetupFailed("this needs the last release's program in $OLD")
    net.program, net.flags = old, lambda i: ['--updates', 'on'] * (i not in (3, 4))
    # A section that must seat an old node keeps the old rules, so the 14 willing nodes can fill these seats.
    net.found(16, '--elders 13 --split-at 45', kib=1024, caches=(0, 0), upgrades=True)
    net.add_name('alpha')
    net.fill(60)
    for party in [*net.nodes, net.gateways[0]]:
        party.program = old
    net.program = BINARY
    net.kill(net.gateways[1], kind='upgrade')
    net.wake(net.gateways[1])
    if not net.wait(lambda: net.http(net.gateways[1], '/readyz')[0] == 200, 30):
        raise SetupFailed('the new gateway did not get ready')
    _, number, *_, protocol = net.must('--version').rstrip(')').split()
    Path(net.work, 'programs').mkdir()
    shutil.copy(BINARY, f'{net.work}/programs/linux-{platform.machine()}')

    def have_updated() -> bool:
        return all(runs(node, BINARY if node.flags else old) for node in net.nodes)

    net.load(writes=2, reads=10, audits=False)
    net.phase('the update')
    step(net, 'put', 'programs', '--grant', net.grants['main'])
    for node in net.nodes:
        net.note('fault', kind='update', who=node.name)
    step(net, 'steward', 'release', number, 'programs', '--spread-hours', 0, '--yes')
    net.note('rules', are_new=net.wait(lambda: all(s['protocol'] == int(protocol) for s in net.sections) and have_updated(), 400))
    net.phase('kills, after which the installed program must launch the new one')
    for node in net.random.sample(net.nodes, 4):
        net.kill(node)
        time.sleep(1)
        net.wake(node)
    net.settle('the update')
    net.note('rules', are_new=net.wait(have_updated, 20))
    net.finish()


for play in (upgrade, upgrade_signed):
    scenario(play)
