"""What staff and volunteers do to a running archive, and to a dead one."""
import contextlib
import json
import os
import random
import shutil
import threading
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from http.client import HTTPException
from pathlib import Path

from common import Event, content, digest, tree_of
from recorder import Network, Party, SetupFailed
from scenarios import SMALL_SECTIONS, at_once, rage, scenario
from scenarios_of_ingest import restart
from scenarios_of_use import small, surely

Undo = Callable[[], object]
ALLOWANCE, LARGE_ALLOWANCE = 100_000_000, 10_000_000_000
TRIES = 40  # In a storm the staff repeat a command until it succeeds.


def order(net: Network, node: Party, *words: object) -> None:
    surely(lambda: net.command('owner', 'node', *words, '--dir', node.dir)[0])


def owner_pause(net: Network, nodes: list[Party]) -> Undo:
    """The kernel counts what they send from the tenth second on. One of them is then restarted."""
    meters, before, began = [net.meter(node) for node in nodes], list[int](), net.now()
    for node in nodes:
        net.note('fault', kind='owner pause', who=node.name)
        order(net, node, 'pause')

    def count() -> None:
        before.extend(meter()[0] for meter in meters)
        net.kill(*nodes[:1], kind='restart')
        net.wake(*nodes[:1])

    def resume() -> None:
        timer.join()
        for node, meter, sent in zip(nodes, meters, before, strict=True):
            net.note('traffic', who=node.name, a=began, bytes=meter()[0] - sent, what='while it is paused')
            order(net, node, 'resume')
    (timer := threading.Timer(10, count)).start()
    return resume


def unplug(net: Network, nodes: list[Party]) -> Undo:
    # A node that finds no disk at its start is meant to end.
    nodes = [node for node in nodes if node.status().get('pid') == node.process.pid]
    for node in nodes:
        net.unplug(node)
    return lambda: [net.plug(node) for node in nodes]


def power_cut(net: Network, nodes: list[Party]) -> Undo:
    net.cut_power(*nodes)
    return lambda: net.wake(*nodes)


def delete_chunks(net: Network, nodes: list[Party]) -> Undo:
    for node in nodes[:1]:
        net.note('fault', kind='chunks deleted', who=node.name)
        net.note('disk', who=node.name, kind='chunks deleted')
        shutil.rmtree(node.dir + '/chunks', ignore_errors=True)
    return lambda: None


def sign_checkpoints(net: Network) -> list[Party]:
    return [net.serve(who, 'checkpoint', '--ticket', 'ticket', '--key', f'steward/{who}-key', '--every', every, '--map-dir', who)
            for who, every in (('service', 10), ('second', 2))]


def staff(net: Network, cases: list[Event], revoked: Party, signers: list[Party]) -> None:
    def do(kind: str, *words: object, **facts: object) -> Event:
        time.sleep(10)
        return dict(surely(lambda: net.steward(kind, *words, **facts), TRIES))

    def withdraw(case: Event, *words: object, who: str = 'steward') -> object:
        case['is_withdrawn'] = True
        return do('withdraw', 'withdraw', case['link'], *words, files=[case['files']['a']], who=who)['number']

    def purge(case: Event, number: object) -> None:
        case['is_purged'] = True
        do('purge', 'purge', number, files=[case['files']['a']], keeps=net.addresses(case['files']['bagit.txt']))
    numbers = [withdraw(case) for case in cases[:3]]
    do('revoke', 'revoke', 'doomed', grant='doomed')
    net.note('fault', kind='revoked invite', who=revoked.name)
    revoked.is_leaving = True  # It may end once it has been removed.
    do('notice', 'revoke', revoked.invite)
    purge(cases[1], numbers[1])
    do('undo', 'withdraw', '--undo', numbers[0], files=[cases[0]['files']['a']])
    net.kill(*signers, kind='service stopped')
    net.with_checkpoint_keys(lambda *keys: do('notice', 'replace-key', 'service', *keys))
    for who in ('service', 'second'):
        words = 'checkpoint', '--once', '--trust-map', '--key', f'steward/{who}-key', '--map-dir', who
        surely(lambda words=words: net.command('steward', *words)[0], TRIES)
    sign_checkpoints(net)
    shutil.copytree(net.work + '/steward', net.work + '/thief', ignore=shutil.ignore_patterns('root-key'))
    withdraw(cases[4], '--dir', 'thief', who='thief')
    time.sleep(15)
    lifted = do('undo', 'replace-key', 'steward', '--lift', '--take-down', 'all', files=[cases[4]['files']['a']])
    net.note('steward', **{**lifted, 'kind': 'revoke', 'grant': 'forged', 'files': [], 'chunks': []})

    def listing() -> Event:
        result, found, _ = net.command('steward', 'steward', 'withdraw', '--list', '--json')
        return {**result, 'numbers': [it['number'] for it in (found or {}).get('withdrawals', [])]}
    # `--again` would hide it if `--lift` had ended this one too. The listing also fails if the notice lacks any of its chunks.
    assert numbers[2] in surely(listing, TRIES)['numbers'], '--lift has ended an honest withdrawal'
    do('notice', 'withdraw', '--again')  # After `--lift`, the folder purges nothing until then.
    purge(cases[3], withdraw(cases[3]))
    cases[0]['is_withdrawn'] = cases[4]['is_withdrawn'] = False


def ration(net: Network, nodes: list[Party]) -> Undo:
    """Two get a small allowance, and two have nearly used up a large one. Undoing that writes down what they and the kernel have counted."""
    net.kill(*nodes, kind='owner pause')
    meters, limits = [net.meter(node) for node in nodes], [ALLOWANCE] * 2 + [LARGE_ALLOWANCE] * 2
    for node in nodes[2:]:
        month = {time.strftime('%Y-%m', time.gmtime()): {'used': LARGE_ALLOWANCE * 92 // 100 - 5_000_000, 'served': 0}}
        with open(node.dir + '/traffic.json', 'w') as file:
            print(json.dumps(month), file=file, flush=True)
            os.fsync(file)
    for node, limit in zip(nodes, limits, strict=True):
        node.flags = [*node.flags, '--monthly-traffic', limit]
    net.wake(*nodes)

    def lift() -> None:
        for node, meter, limit in zip(nodes, meters, limits, strict=True):
            sent, received = meter()
            net.note('traffic', who=node.name, bytes=sent + received, allowance=limit)
            net.note('own count', who=node.name, sent=sent, used=node.status()['traffic']['used'], allowance=limit)
            order(net, node, 'limit', 'monthly-traffic', 'unlimited')
            node.flags = node.flags[:-2]
    return lift


def upkeep(net: Network) -> None:
    """In a storm the staff withdraw, purge, revoke and replace keys. Nodes drop their history, pause, run out of traffic, and lose disks and power."""
    net.prepare, net.flags = lambda node: net.own_disk(node, 160), lambda _: ['--keep-entries', 144]
    net.found(60, '--elders 19 --split-at 24 --merge-at 20', must_see='upkeep')
    signers = sign_checkpoints(net)
    for name in ('maps', 'letters'):
        net.add_name(name)
    net.grant('doomed', 'doomed')
    shutil.copytree(net.work + '/steward', net.work + '/forger')
    net.grants['forged'] = net.must('steward', 'grant', '--dir', 'forger')  # It is not in the ledger.
    net.fill(100)
    shared = net.new_file(55)
    surely(lambda: net.put('maps0', {'': shared}, 'maps/bagit.txt', 'maps0'))
    cases: list[Event] = []
    for k in range(5):
        files = {'a': net.new_file(3 << 14), 'bagit.txt': shared}
        (folder := Path(net.work, f'case{k}')).mkdir()
        for path, file in files.items():
            (folder / path).write_bytes(content(*file))
        cases.append({'link': net.must('put', folder, '--grant', net.grants['main']), 'files': files, 'into': None})
    sleepers, rationed, revoked = net.nodes[1:3], net.nodes[3:7], net.nodes[7]
    net.status('sleeper')
    net.kill(*sleepers)
    lift = ration(net, rationed)
    for node in [*rationed, revoked]:
        node.is_busy = True

    def read_case() -> None:
        # Gateway 1 may be cut off with some nodes, and no notice reaches that side.
        net.read(random.choice(cases), random.choice(net.gateways[::2]), inner='a', is_case=True)

    def try_grants() -> None:
        for grant, into in (('doomed', None), ('forged', None), ('doomed', f'doomed/{next(net.count)}')):
            net.put(grant, small(net, ''), into, grant, patience=5)

    def cut_all() -> None:
        net.phase('a power cut of all')
        power_on = power_cut(net, [node for node in net.up() if node is not revoked])
        net.note('census', **net.census('after a power cut', deep=True))
        power_on()

    def storm() -> None:
        kinds = ['kill', 'pause', 'loss', 'partition', 'join', owner_pause, unplug, power_cut, delete_chunks]
        rage(net, 80, kinds, (1, 7), most=64)
        cut_all()
        rage(net, 150, kinds, (1, 7), most=64)
    net.load(writes=2, reads=15)
    net.phase('storm')
    with net.meanwhile((0.1, read_case), (3, try_grants), (30, lambda: restart(net, net.gateways[2]))):
        at_once(storm, lambda: staff(net, cases, revoked, signers))
        lift()
        cut_all()
        net.wake(*sleepers)
        revoked.state = 'revoked'  # It runs on, but is not to become an adult again.
        net.settle('the storm', at_least=25)
    net.note('members', who=revoked.name, a=0, members=[a for s in net.sections for a in s['adults'] + s['newcomers']])
    for case in cases:
        for who in ('sleeper', 'new reader 1'):
            net.get(who, case['link'], '--ticket', net.first_ticket, files=case['files'], due=None if case['is_withdrawn'] else 'D59')
    net.status('sleeper')
    revoked.state = 'up'
    net.destroy(revoked)
    net.finish(audit=False)
    net.audit('at the end', '--nodes-keep', 144, who='last auditor')


def rescue(net: Network) -> None:
    """After a storm all nodes die at once, and copies rot. `rescue` gets a fifth of the folders, and then all."""
    net.found(30, SMALL_SECTIONS)
    net.add_name('alpha')
    hidden, *rotten = net.fill(100, 1500)[:11]
    surely(lambda: net.steward('withdraw', 'withdraw', hidden['link'], files=[hidden['file']]))
    net.load(reads=5)
    net.phase('storm')
    rage(net, 40, ['kill', 'pause', 'restart', 'wipe', 'join'], (2, 5), most=40)
    net.unload()
    net.settle('the storm')
    named = surely(lambda: net.get('reader', 'alpha'))['tree']
    net.is_watching = False
    net.kill(*net.nodes, *net.gateways)
    for written in rotten:
        for node in [n for n in net.nodes if n.has(written['chunks'][0])][:-1]:
            net.damage(node, written['chunks'][0], 'rotten')
    records = [w for w in net.saved + net.folders if w is not hidden and not w.get('into')]
    originals = {f'alpha/{path}': found for path, found in named.items()}
    for w in records:
        originals |= {f"{w['link']}/{path}".rstrip('/'): digest(content(*file)) for path, file in (w.get('files') or {'': w['file']}).items()}
    # A gateway lists its uploads every 30 s, and an unlisted file of a few chunks needs its link.
    Path(net.work, 'links').write_text(''.join(w['link'] + '\n' for w in net.saved if len(w['chunks']) > 1))
    for nodes in (net.nodes[::5], net.nodes):
        before = [tree_of(node.dir) for node in nodes]
        result, _, _ = net.command('heir', 'rescue', *[node.dir for node in nodes], '-o', 'rescued', '--links', 'links', has_ticket=False)
        net.note('rescue', has_all=nodes == net.nodes, tree=tree_of(net.work + '/rescued'), originals=originals,
                 withdrawn=digest(content(*hidden['file'])), is_untouched=before == [tree_of(node.dir) for node in nodes], **result)


def desk(net: Network) -> None:
    """Visitors empty a desk that keeps being killed. Their nodes join, and a second machine tries a used invite."""
    net.found(12, '--elders 7')
    net.fill(50)
    quota, invites = 60, list[str]()
    net.must('steward', 'desk', '--quota', quota)
    open_desk = partial(net.serve, 'desk', 'desk', '--ticket', 'ticket', '--per-address', 1000)

    def visit() -> None:
        request = urllib.request.Request('http://127.0.0.1:8070/', b'', {'Accept': 'application/json'})
        with contextlib.suppress(OSError, HTTPException), urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20) as reply:
            invites.append(json.load(reply)['invite'])
    net.load(writes=1, reads=5, folders=False)
    with net.meanwhile(*[(0.1, visit)] * 4):
        for _ in range(25):
            running = open_desk()
            time.sleep(net.random.uniform(0.05, 0.4))
            net.kill(running, kind='desk killed')
        open_desk()
        time.sleep(5)
    if len(invites) < 8:
        raise SetupFailed(f'the desk gave {len(invites)} invites')
    for invite in invites[:8]:
        node = net.new_node()
        node.invite = invite
        net.start(node)
    net.settle('the joins', at_least=10)
    again = net.command('twin', 'node', '--dir', 'twin', '--no-page', '--listen', '127.3.0.1:4919', '--invite', invites[0], timeout=20)[0]
    net.note('desk', quota=quota, invites=[digest(invite.encode()) for invite in invites], **again)
    net.finish()


for play in (upkeep, rescue, desk):
    scenario(play)
