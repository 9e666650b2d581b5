"""What staff have taken down, through an upgrade, and through a purge that is undone."""
import concurrent.futures
import contextlib
import glob
import http.client
import itertools
import json
import os
import random
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from pathlib import Path

from bucket import Bucket
from common import WITHIN_SECONDS, Event, content, digest, tree_of
from recorder import BINARY, Network, Party, SetupFailed
from scenarios import scenario
from scenarios_of_ingest import restart, via_acts
from scenarios_of_upgrade import on_disks, step, upgrade_under_churn
from scenarios_of_use import small, surely, unrest


def aside(net: Network, who: str, files: dict[str, object], into: str | None = None) -> Event:
    """A record that the load does not read."""
    written: Event = surely(lambda: net.put(who, files, into, into.split('/')[0] if into else 'main'))
    net.folders.remove(written)
    return written


def probe(net: Network, gateway: Party, url: str, must: bool = False) -> None:
    began = net.now()
    net.note('taken down', by=gateway.name, a=began, what=url, status=net.fetch(gateway, url)[0], must=must)


def probe_nodes(net: Network, link: str, program: str) -> None:
    result = net.command('prober ' + digest(program.encode()), 'get', link, '-o', f'probe-{next(net.count)}', program=program)[0]
    net.note('taken down', what=link, status=0 if result['code'] else 200, must=False, **result)


def take_invite() -> str:
    request = urllib.request.Request('http://127.0.0.1:8070/', b'', {'Accept': 'application/json'})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20) as reply:
        return str(json.load(reply)['invite'])


def enrol(net: Network, invite: str) -> None:
    node = net.new_node()
    node.invite = invite
    net.start(node)
    net.wait(lambda: node.address, 30)


def last_release() -> str:
    if not os.path.isfile(old := os.path.abspath(os.environ.get('OLD', ''))):
        raise SetupFailed("this needs the last release's program in $OLD")
    return old


def upgrade_staff(net: Network) -> None:
    """The last release has names, S3 uploads under way, takedowns, a deny list and a desk. It is upgraded by the changelog's steps, under churn."""
    net.program = old = last_release()
    net.found(30, kib=1024, upgrades=True)
    net.add_name('alpha')
    net.fill(100)
    net.grant('letters', 'letters')
    net.grant('thief')
    boxes = [aside(net, 'ada', small(net, 'a', 'b'), f'letters/box{k}') for k in range(3)]
    withdrawn, purged, denied = (aside(net, 'ada', small(net, '')) for _ in range(3))
    numbers = [surely(partial(net.steward, 'withdraw', 'withdraw', what, files=record['files'].values()))['number']
               for what, record in (('letters/box0', boxes[0]), (withdrawn['link'], withdrawn), (purged['link'], purged))]
    surely(lambda: net.steward('revoke', 'revoke', 'thief', grant='thief'))
    surely(lambda: net.steward('purge', 'purge', numbers[2], files=purged['files'].values()))
    Path(net.work, 'denied').write_text(f"{denied['link']}\nletters/box1\n")
    denier = net.add_gateway(64, 'main', '--deny-list', 'denied')
    everywhere = [f"/a/{withdrawn['link']}", f"/a/{purged['link']}", '/c/letters/box0/a', '/c/letters@1/box0/b']
    probes = [*itertools.product(net.gateways, everywhere), *((denier, url) for url in (f"/a/{denied['link']}", '/c/letters/box1/a', '/c/letters@2/box1/b'))]
    bucket = Bucket(net, [net.gateways[1], denier])
    net.must('steward', 'desk', '--quota', 10)
    open_desk = partial(net.serve, 'desk', 'desk', '--ticket', 'ticket', '--per-address', 1000)
    desk = open_desk()
    time.sleep(5)
    invites = [take_invite(), take_invite()]
    enrol(net, invites[0])

    def upgrade(gateway: Party) -> None:
        gateway.program = BINARY
        restart(net, gateway)

    def upgrade_servers() -> None:
        time.sleep(40)
        net.kill(denier, desk, kind='upgrade')
        step(net, 'deny', 'import', 'denied', '--deny-list', 'denied', '--map-dir', denier.dir)
        upgrade(denier)
        open_desk()

    is_upgraded = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        def wait_after(part: int, sent: 'itertools.count[int]') -> None:
            if next(sent) == part:
                is_upgraded.wait()
        uploads = [pool.submit(bucket.put_in_parts, gateway, partial(wait_after, part, itertools.count(1)), must=True)
                   for gateway in bucket.gateways for part in (1, 2)]
        try:
            time.sleep(15)
            for party in [*net.nodes, *net.gateways, net.user('archivist'), net.user('alpha0')]:
                party.program = old
            net.program, net.prepare = BINARY, lambda node: setattr(node, 'program', BINARY)
            upgrade(net.gateways[0])
            net.load(writes=2, reads=10, audits=False)
            net.phase('the upgrade')
            with net.meanwhile(*bucket.acts(), *via_acts(net, 1), (0.05, lambda: probe(net, *random.choice(probes))),
                               (2, lambda: probe_nodes(net, random.choice([withdrawn, purged])['link'], random.choice([old, BINARY])))):
                step(net, 'steward', 'withdraw', '--again', '--yes')
                servers = pool.submit(upgrade_servers)
                upgrade_under_churn(net)
                servers.result()
                invites.append(take_invite())
                for invite in invites[1:]:
                    enrol(net, invite)
                net.settle('the upgrade')
            net.unload()
            for gateway in net.gateways[1:3]:
                upgrade(gateway)
        finally:
            is_upgraded.set()
        for upload in uploads:
            upload.result()
    newest = int(net.must('--version').split()[-1].rstrip(')'))
    net.note('rules', are_new=net.wait(lambda: all(s['protocol'] == newest for s in net.sections), 60))
    for gateway, url in probes:
        probe(net, gateway, url, must=True)
    net.put('thief', small(net, ''), grant='thief')
    again = net.command('twin', 'node', '--dir', 'twin', '--no-page', '--listen', '127.3.0.1:4919', '--invite', invites[0], timeout=20)[0]
    net.note('desk', quota=10, invites=[digest(invite.encode()) for invite in invites], **again)
    surely(lambda: net.steward('undo', 'withdraw', '--undo', numbers[1], files=withdrawn['files'].values()))
    time.sleep(WITHIN_SECONDS)
    net.read(withdrawn, must=True)
    net.read(boxes[2], denier, must=True, path='/c/letters')
    bucket.read_back()
    net.finish()


def purge_and_give_back(net: Network, once_saved: Callable[[], None] = lambda: None, also: Callable[[], AbstractContextManager[object]] = nullcontext) -> None:
    """`also` goes on beside the kills."""
    net.fill(60)
    net.grant('letters', 'letters')
    shared = small(net, 'bagit.txt')
    own = {f'scan{k}': net.new_file(random.randint(300, 40_000 if k < 2 else 900)) for k in range(40)}
    kept = aside(net, 'ada', {**shared, **small(net, 'a')}, 'letters/kept')
    box = aside(net, 'ada', {**shared, **own}, 'letters/box')
    chunks = {chunk for file in own.values() for chunk in net.addresses(file)}
    originals = {f"{record['into'].split('/')[1]}/{path}": digest(content(*file)) for record in (kept, box) for path, file in record['files'].items()}
    hidden = [originals['box/' + path] for path in own]

    def mirror(is_down: bool) -> None:
        words = 'get', 'letters', '--mirror', 'mirror'
        net.command('mirror', *words, timeout=random.uniform(0.05, 0.5))
        result = net.command('mirror', *words)[0]
        sums = subprocess.run(['sha256sum', '--quiet', '-c', 'SHA256SUMS'], cwd=net.work + '/mirror', check=False).returncode
        net.note('own mirror', tree=tree_of(net.work + '/mirror/letters'), public=list(tree_of(net.work + '/mirror').values()), sums=sums, is_down=is_down,
                 moved_out=list(tree_of(net.work + '/mirror.withdrawn').values()), originals=originals, hidden=hidden, **result)

    def is_down() -> None:
        for gateway in net.gateways:
            probe(net, gateway, '/c/letters/box/' + random.choice(list(own)), must=True)
        net.read(kept, inner='bagit.txt', path='/c/letters', due='D48')
        mirror(is_down=True)

    def once_copying(process: 'subprocess.Popen[str]') -> str:
        while process.poll() is None and not glob.glob(net.work + '/steward.purged/**/' + '?' * 64, recursive=True):
            time.sleep(0.002)
        return 'kill'

    def count(when: str) -> None:
        copy = {os.path.basename(path) for path in tree_of(net.work + '/steward.purged')}
        net.note('purge copy', when=when, chunks=len(chunks), nowhere=len(chunks - on_disks(net) - copy), on_nodes=len(chunks & on_disks(net)))

    once_saved()
    with unrest(net), also():
        mirror(is_down=False)
        number = surely(lambda: net.steward('withdraw', 'withdraw', 'letters/box', files=own.values()))['number']
        time.sleep(WITHIN_SECONDS)
        is_down()
        net.command('steward', 'steward', 'purge', number, '--yes', meanwhile=once_copying)
        count('killed')
        surely(lambda: net.steward('withdraw', 'purge', number, files=own.values()))  # Not a purge to the judge, as it must lose nothing.
        net.wait(lambda: not chunks & on_disks(net), 40)
        count('purged')
        is_down()
        net.command('steward', 'steward', 'purge', '--undo', number, '--yes', timeout=random.uniform(0.3, 2))
        count('killed')
        surely(lambda: net.steward('withdraw', 'purge', '--undo', number, files=own.values()))
        count('undone')
        is_down()
        surely(lambda: net.steward('undo', 'withdraw', '--undo', number, files=own.values()))
        time.sleep(WITHIN_SECONDS)
        mirror(is_down=False)
    net.folders += [kept, box]
    net.settle('the purge')
    for path in own:
        net.read(box, inner=path, must=True)
    net.finish()


def denials(net: Network) -> None:
    """Among kills, a denied scan is copied, moved and corrected. A film is denied during its download, and the list gets damaged."""
    net.found(16, '--elders 7', kib=1024)
    net.fill(40)
    for name in ('letters', 'copies'):
        net.grant(name, name)
    (deny_list := Path(net.work, 'denied')).touch()
    gateway = net.add_gateway(64, 'main', '--deny-list', deny_list)
    scan, film = net.new_file(900), net.new_file(40 << 20)
    Path(net.work, 'film').write_bytes(content(*film))
    film_link = net.must('put', 'film', '--grant', net.grants['main'])

    def ask(written: Event, inner: str, **facts: object) -> None:
        for path in (None, *['/c/' + into.split('/')[0] for into in [written['into']] if into]):
            for is_ranged in (False, True):
                net.read(written, gateway, is_ranged and not path, inner=inner, path=path, **facts)

    def download() -> None:
        """The reader takes 64 KiB, and the rest only once the film has been denied."""
        with contextlib.closing(http.client.HTTPConnection(gateway.ip, 8080, 60)) as connection:
            connection.request('GET', '/a/' + film_link)
            reply = connection.getresponse()
            length = len(reply.read(1 << 16))
            net.deny(deny_list, film_link)
            time.sleep(2)
            with contextlib.suppress(OSError, http.client.HTTPException):
                while piece := reply.read(1 << 16):
                    length += len(piece)
        net.note('denied download', status=reply.status, length=length, size=film[1])

    with unrest(net):
        box = aside(net, 'ada', {'scan': scan, **small(net, 'other')}, 'letters/box')
        ask(box, 'scan', due='D164')
        net.note('deny', by=gateway.name, a=net.deny(deny_list, 'letters/box/scan'), files=[scan])
        download()
        denied = [(box, 'scan'), (aside(net, 'ada', {'': scan}), ''), (aside(net, 'ada', {'twin': scan}, 'copies/box'), 'twin')]
        for written, inner in denied:
            ask(written, inner)
        net.phase('the folder changes, and the path gets new bytes')
        corrected = aside(net, 'ada', {'old/scan': scan, **small(net, 'scan', 'new')}, 'letters/box')
        denied[0] = corrected, 'old/scan'
        sound = deny_list.read_text()
        for damaged in (sound, sound[:len(sound) // 2], sound + film_link + '\n', '', None):
            net.phase('the list is sound' if damaged == sound else 'the list is damaged')
            deny_list.unlink() if damaged is None else deny_list.write_text(damaged)
            time.sleep(2.1)
            for written, inner in denied:
                ask(written, inner)
            ask(corrected, 'scan', due='D164')
            if damaged not in (sound, ''):
                result = net.command('operator', 'gateway', '--listen', '127.2.0.99:8080', '--deny-list', deny_list, timeout=20)[0]
                net.note('must refuse', promise='D130', what='a start', is_kept=True, **result)
        deny_list.write_text(sound)
        net.note('must refuse', promise='D130', what='a mistyped path', **net.command('steward', 'deny', 'add', 'letters/box/scam', '--deny-list', deny_list)[0],
                 is_kept=deny_list.read_text() == sound)
    net.settle('the unrest')
    net.finish()


def purge_undone(net: Network) -> None:
    """Among kills, a box is withdrawn, purged and given back. The purge and its undoing are killed at first, and a mirror follows each step."""
    net.found(20, '--elders 10')
    purge_and_give_back(net)


def upgrade_undone(net: Network) -> None:
    """As `purge-undone`, with a box that the last release has saved. The network is upgraded first, nodes join throughout, and no read may fail."""
    net.program = last_release()
    net.found(30, upgrades=True)

    def upgrade() -> None:
        for party in net.nodes:
            party.program = net.program
        net.program, net.prepare = BINARY, lambda node: setattr(node, 'program', BINARY)
        for gateway in net.gateways:
            restart(net, gateway)
        upgrade_under_churn(net)
        net.settle('the upgrade')

    purge_and_give_back(net, upgrade, lambda: net.meanwhile((10, lambda: net.add(1))))


for play in (upgrade_staff, purge_undone, upgrade_undone, denials):
    scenario(play)
