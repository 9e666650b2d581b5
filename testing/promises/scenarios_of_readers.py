"""What readers get in blackouts, from listings and slow downloads, and from searches and ZIPs of what has been taken down."""
import contextlib
import http.client
import io
import json
import os
import random
import time
import zipfile
from functools import partial
from pathlib import Path

from bucket import NAME, Act, Bucket
from common import Event, content, digest, owner, tree_of
from recorder import Network, Party
from scenarios import rage, scenario
from scenarios_of_ingest import restart
from scenarios_of_use import surely, unrest


def blackout(net: Network, percent: int, params: str, seconds_to_return: float) -> None:
    def place(node: Party) -> None:
        k = len(net.nodes)
        node.zone = ['--zone', f"{'home' if k * percent % 100 < percent else 'mirror'}-{k % 13}"]

    def short_abroad() -> int:
        there = {node: set(node.chunks()) for node in net.nodes if node not in home}
        return sum(sum(c in chunks for chunks in there.values()) < min(4, sum(n.address in owner(net.sections, c)['adults'] for n in there))
                   for c in net.wanted())
    net.prepare = place
    net.found(80, params)
    home = [node for node in net.nodes if node.zone[1].startswith('home')]
    net.must('steward', 'home', '--abroad', 'mirror-*')
    net.grant('alpha0', 'alpha')
    named = surely(lambda: net.put('alpha0', {f'{k}': net.new_file(2000) for k in range(40)}, 'alpha/box', 'alpha0'))
    records = [w for w in net.fill(600) if w['ok']]
    net.wait(lambda: not short_abroad(), 180)
    net.note('copies abroad', short=short_abroad())
    net.refresh_ticket()

    def reads(gateway: Party | None) -> list[Act]:
        return [(0.3, lambda: net.read(named, gateway, path='/c/alpha')), (0.1, lambda: net.read(random.choice(records), gateway))]
    net.load(writes=1, reads=12, folders=False, audits=False)
    with net.meanwhile(*reads(None)):
        with net.meanwhile((3, lambda: net.put('alpha0', {'': net.new_file(2000)}, 'alpha/news', 'alpha0'))):
            time.sleep(30)
        net.phase(f'{len(home)} of {len(net.nodes)} go dark')
        began = net.now()
        net.kill(*home, kind='blackout')
        time.sleep(15)
        late = net.add_gateway(0)
        net.wait(lambda: net.http(late, '/readyz')[0] == 200, 20)
        with net.meanwhile(*reads(late)):
            time.sleep(60)
            net.phase('they return')
            for node in net.random.sample(home, len(home)):
                net.wake(node)
                time.sleep(seconds_to_return / len(home))
            returned = net.now()
            net.settle('the blackout', at_least=20)
            net.wait(lambda: all(net.upload()['ok'] for _ in range(12)), 120)
            net.note('blackout', a=began, returned=returned, percent=percent)
    net.finish()


def blackout_55(net: Network) -> None:
    """The home region, with 55% of the nodes of several sections, is dark for 80 s and returns at once. A gateway starts in the dark."""
    blackout(net, 55, '--elders 19 --split-at 24 --merge-at 20', 0)


def blackout_80(net: Network) -> None:
    """The same with 80% and the default parameters. The nodes return bit by bit."""
    blackout(net, 80, '', 40)


def read_slowly(net: Network, film: Event) -> None:
    gateway, began, status, body, is_cut = random.choice(net.gateways), net.now(), 0, b'', True
    with contextlib.closing(http.client.HTTPConnection(gateway.ip, 8080, 120)) as connection, contextlib.suppress(OSError, http.client.HTTPException):
        connection.request('GET', f"/a/{film['link']}/film")
        reply = connection.getresponse()
        status = reply.status
        while piece := reply.read1(16 << 10):
            body += piece
            time.sleep(0.1)
        is_cut = bool(reply.length)
    net.note('read', by=gateway.name, a=began, file=film['files']['film'], span=None, status=status, is_cut=is_cut, length=len(body),
             digest=digest(body), must=False, is_slow=True)


def browse(net: Network) -> None:
    """Reads a file of a folder, lists the folder, and asks for a path and a range that are not there."""
    folder, gateway = random.choice(net.folders[1:]), random.choice(net.gateways)
    path, (_, size) = random.choice(list(folder['files'].items()))
    net.read(folder, gateway, random.random() < 0.6, inner=path)
    url = f"/a/{folder['link']}/"
    net.note('not there', by=gateway.name, due=404, status=net.fetch(gateway, url + path + '.no')[0])
    if size:
        net.note('not there', by=gateway.name, due=416, status=net.fetch(gateway, url + path, {'Range': f'bytes={size}-'})[0])
    status, body, _, is_cut = net.fetch(gateway, url, {'Accept': 'application/json'})
    entries = [[entry['name'], entry['bytes']] for entry in json.loads(body)['entries']] if status == 200 and not is_cut else None
    net.note('listing', by=gateway.name, status=status, entries=entries, files=folder['files'])


def used(node: Party) -> int:
    """Lists first and measures afterwards, so all that it counts was there at one moment."""
    total = 0
    for chunk in node.chunks():
        with contextlib.suppress(FileNotFoundError):
            total += os.stat(node.path(chunk)).st_blocks * 512
    return total


def browsing(net: Network) -> None:
    """Listings, ranges, slow downloads and a deny list that keeps changing, on small disks that are measured all through a storm."""
    capacities = {k: 2_000_000 if k < 13 else 12_000_000 for k in range(10, 16)}
    net.flags = lambda k: ['--capacity', capacities[k]] if k in capacities else []
    net.found(16, '--elders 7', kib=64, must_see='browsing')
    shared, deny_list = net.new_file(55), Path(net.work, 'denied')
    files = {f'bag-{k}/{name}': file for k in (1, 2, 3) for name, file in (('bagit.txt', shared), ('scan', net.new_file(3 << 16)))}
    bags = surely(lambda: net.put('archivist', {'film': net.new_file(3 << 20), **files}))
    scan = surely(lambda: net.put('archivist', {'': files['bag-1/scan']}))
    net.folders.remove(scan)

    deny_list.touch()
    lists = []
    for bag in ('bag-1', 'bag-2'):
        net.deny(deny_list, f"{bags['link']}/{bag}")
        lists.append(deny_list.read_text())

    def change_the_list() -> None:
        Path(net.work, 'draft').write_text(random.choice(lists))
        Path(net.work, 'draft').rename(deny_list)

    def put() -> None:
        sizes = [0, 1, 1 << 16, (1 << 16) + 1, random.randrange(5 << 16), random.randrange(5 << 16)]
        net.put('archivist', {f'{k}.bin': net.new_file(size) for k, size in enumerate(sizes)})

    def read_denied() -> None:
        for written, inner in ((bags, 'bag-1/scan'), (scan, ''), (bags, 'bag-3/bagit.txt')):
            net.read(written, strict, random.random() < 0.5, inner=inner)

    def measure() -> None:
        net.note('capacity', used={f'n{k}': used(net.nodes[k]) for k in capacities}, limit={f'n{k}': most for k, most in capacities.items()})
    change_the_list()
    strict = net.add_gateway(4, 'main', '--collection', bags['link'], '--deny-list', deny_list)
    net.note('deny', by=strict.name, a=0, files=[files['bag-1/scan']])
    net.fill(20)
    put()
    net.back_up(*net.up())
    net.load(writes=0, reads=10, folders=False)
    with net.meanwhile((2, put), (0.3, read_denied), (0.3, measure), (5, change_the_list),
                       *[(0.2, partial(browse, net))] * 3, *[(1, partial(read_slowly, net, bags))] * 8):
        net.phase('storm')
        rage(net, 80, ['kill', 'pause', 'wipe', 'old disk'], (4, 10))
        surely(lambda: net.command('owner', 'node', 'capacity', 5_000_000, '--dir', net.nodes[0].dir)[0])
        net.phase("all but two small disks are down for longer than a gateway's patience")
        net.kill(*(dark := net.nodes[:10] + net.nodes[12:]))
        time.sleep(30)
        net.wake(*dark)
        end = time.time() + 180
        net.settle('the storm')
    net.wait(lambda: used(net.nodes[0]) <= 5_000_000, end - time.time())
    capacities[0] = 5_000_000
    measure()
    net.finish()


def show(net: Network, bucket: Bucket, originals: dict[str, str], must: bool = False) -> None:
    """Asks each gateway for the same files in four ways, and writes down which of them it gives or quotes."""
    def note(way: str, began: float, status: int, paths: object, **facts: object) -> None:
        net.note('shown', way=way, by=gateway.name, a=began, status=status, paths=paths, originals=originals, must=must, **facts)
    for gateway in bucket.gateways:
        began = net.now()
        status, body, _, is_cut = net.fetch(gateway, f'/c/{NAME}/?search=harbour&json')
        found = json.loads(body) if status == 200 and not is_cut else {}
        quoted = [path for path in originals if Path(path).stem in json.dumps(found)]
        note('search', began, status, quoted if found else None, is_whole=found.get('complete'))
        began = net.now()
        status, body, _, is_cut = net.fetch(gateway, f'/c/{NAME}/letters/?zip')
        files = None
        if status == 200 and (not is_cut or zipfile.is_zipfile(io.BytesIO(body))):
            with zipfile.ZipFile(io.BytesIO(body)) as archive:
                files = {name.removeprefix('letters/'): archive.read(name) for name in archive.namelist() if not name.endswith('/')}
        left_out = (files or {}).pop('LEFT OUT.txt', b'').decode()
        note('zip', began, status, files and {path: digest(data) for path, data in files.items()}, is_whole=True, left_out=left_out)
        result, answer = bucket.call(gateway, lambda s3: s3.list_objects_v2(Bucket=NAME, Prefix='letters/'))
        note('S3 listing', result['a'], result['status'], answer and [item['Key'][8:] for item in answer.get('Contents', [])], is_whole=True)
        path = random.choice(list(originals))
        result, data = bucket.call(gateway, partial(lambda key, s3: s3.get_object(Bucket=NAME, Key=key)['Body'].read(), 'letters/' + path))
        note('S3 read', result['a'], result['status'], {path: digest(data)} if data else {}, is_whole=False)


def searched(net: Network) -> None:
    """Letters are withdrawn, denied, purged and given back, while readers search them, take them as a ZIP, and ask S3 for them."""
    net.found(20, '--elders 10')
    net.fill(40)
    deny_list, folder = Path(net.work, 'denied'), Path(net.work, 'letters')
    deny_list.touch()
    for gateway in net.gateways[1:]:
        gateway.flags += ['--deny-list', deny_list]
    net.gateways[2].flags += ['--collection', NAME]
    bucket = Bucket(net, net.gateways[1:])
    paths = [f'box{k // 3}/{digest(content(*net.new_file(9)))}.txt' for k in range(15)]
    for path in paths:
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_text(f'At the harbour I met {Path(path).stem}.\n')
    net.must('put', folder, '--into', NAME + '/letters', '--grant', net.grants[NAME])
    ask = partial(show, net, bucket, tree_of(str(folder)))

    def change(paths: list[str], is_down: bool, *words: object) -> None:
        began = net.now()
        if words:
            surely(lambda: net.steward('notice', *words))
        else:
            began = net.deny(deny_list, f'{NAME}/letters/{paths[0]}')
        net.note('takedown', a=began, paths=paths, is_down=is_down)
    with unrest(net), net.meanwhile((0.3, ask), (12, lambda: restart(net, random.choice(bucket.gateways)))):
        time.sleep(12)
        net.phase('takedowns')
        change(paths[:1], True, 'withdraw', f'{NAME}/letters/{paths[0]}')
        change(paths[3:6], True, 'withdraw', f'{NAME}/letters/box1')
        change(paths[6:7], True)
        time.sleep(36)
        bucket.put_new()
        surely(lambda: net.steward('notice', 'purge', 2))
        change(paths[:1], False, 'withdraw', '--undo', 1)
        time.sleep(30)
    net.settle('the unrest', at_least=15)
    ask(must=True)
    net.finish()


for play in (blackout_55, blackout_80, browsing, searched):
    scenario(play)
