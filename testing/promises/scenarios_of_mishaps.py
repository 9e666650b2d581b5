"""More scenarios: paths that fail, disks that go or fill up, records that are lost, and commands that must refuse."""
import glob, os, shutil, time

from common import owner
from recorder import SetupFailed, sh
from scenarios import ALL, SMALL_SECTIONS, at_once, get_record, scenario
from scenarios_of_care import versions
from scenarios_of_use import holding, small, surely, unrest


def two_sections(net, count, params=SMALL_SECTIONS):
    net.found(count, params)
    while len(net.sections) < 2:
        net.add(2)
        time.sleep(3)
    net.settle('the split', at_least=5)


@scenario
def detours(net):
    """Writes meet a hung holder, and holders and elders that their publisher cannot reach. A reader has one live contact."""
    two_sections(net, 36)
    net.fill(200)
    net.load(writes=2, reads=8)
    publisher = net.user('remote')
    for holders, elders in ((1, 0), (2, 0), (0, 3), (2, 3), (5, 0), (0, 7)):
        net.phase(f'a publisher cannot reach {holders} holders and {elders} elders')
        net.status('remote')
        chunk, = net.addresses(file := net.new_file(900))
        section = next(s for s in net.sections if net.keepers(chunk)[0].address in s['adults'])
        cut = net.cut(publisher, kind='partial cut', only=net.keepers(chunk, holders) + net.random.sample(net.elders(section), elders))
        net.put('remote', {'': file}, patience=60, due='D17')
        net.heal(cut)
    net.grant('archive', 'archive')
    for elders in (3, 7):
        net.phase(f"a version's publisher cannot reach {elders} elders of each section")
        cut = net.cut(publisher, kind='partial cut', only=[n for s in net.sections for n in net.random.sample(net.elders(s), elders)])
        net.put('remote', small(net, ''), f'archive/page-{elders}', 'archive', patience=60, timeout=200, due='D17')
        net.heal(cut)
    for _ in range(3):
        net.phase('a holder hangs')
        hung = net.random.choice(net.keepers(net.addresses(file := net.new_file(900))[0]))
        net.pause(hung)
        net.put('remote', {'': file}, due='D17')
        net.wake(hung)
        net.settle('the hung holder', at_least=5)

    net.phase('commands share the folder of their map while nodes join')
    end = time.time() + 15

    def look():
        while time.time() < end:
            net.status('sharer')
    at_once(look, look, look, lambda: [(net.add(2), time.sleep(3)) for _ in range(4)])
    net.unload()

    net.phase('of all that a ticket names, only the founder runs')
    net.kill(net.gateways[0], kind='gateway restart')
    for written in net.random.sample(net.saved, 20):
        shutil.rmtree(net.user('new reader').dir, ignore_errors=True)
        net.get('new reader', written['link'], '--ticket', net.first_ticket, files={'': written['file']}, due='D11')
    net.wake(net.gateways[0])
    net.settle('the detours', at_least=10)
    net.finish()


@scenario
def mishaps(net):
    """Copies rot unread, a disk is unplugged, a node starts without its disk, and last copies are on former members."""
    net.prepare = lambda node: len(net.nodes) == 12 and net.own_disk(node, 64)
    net.found(24, '--elders 7 --spares 2 --split-at 40')
    records = net.fill(200, 1500)
    time.sleep(8)

    net.phase('copies rot, and nobody reads')
    spoilt = [(node, written) for written in records[:10] for node in net.random.sample(net.keepers(written['chunks'][0]), 3)]
    for node, written in spoilt:
        net.damage(node, written['chunks'][0], 'rotten')
    left, began = lambda: sum(not node.has(w['chunks'][0], net.pieces(w['file'])[0]) for node, w in spoilt), net.now()
    net.wait(lambda: not left(), 180)
    net.note('rot', a=began, left=left())

    net.phase('a disk is unplugged')
    net.load(writes=2, reads=8, folders=False)
    node = net.nodes[12]
    home = os.path.dirname(node.dir)
    net.unplug(node)
    time.sleep(30)
    net.note('mount point', who=node.name, what='while it runs', code=1, files=os.listdir(home))
    net.plug(node)
    net.settle('the disk is back', at_least=10)

    net.phase('the node is started without its disk')
    net.kill(node)
    sh(f'umount {home}')
    for words in ((), ('--invite', node.invite)):
        result = net.command('owner', 'node', '--dir', node.dir, '--no-page', *words, timeout=10)[0]
        net.note('mount point', what=words[:1], files=os.listdir(home), **result)
    sh(f'mount -o loop {home}.img {home}')
    net.wake(node)
    net.settle('the start without a disk', at_least=5)
    net.unload()

    for written, do_restart in zip(records[10:], (False, True)):
        net.phase('the only copy is on a former member' + ', and the keepers have restarted' * do_restart)
        chunk, = written['chunks']
        former = next(n for n in net.keepers(chunk) if n.invite)
        net.kill(former)
        net.settle('its removal', at_least=10)
        net.add(4)
        net.settle('the joins', at_least=5)
        others = [n for n in holding(net, chunk) if n is not former]
        net.pause(*others)
        for other in others:
            net.damage(other, chunk, 'deleted')
        if do_restart:
            net.kill(*others, kind='restart')
        net.wake(*others)
        time.sleep(10)
        net.wake(former)
        net.settle('its return', at_least=5)
    net.finish()


@scenario
def no_room(net):
    """A third of the nodes get far less capacity, and must delete. Then the section is filled, and writes go on being sent."""
    net.flags = lambda i: ['--capacity', '4MB']
    net.found(18, '--elders 7 --split-at 40', kib=16)
    net.fill(200, 16384)
    net.settle('filling', at_least=15)
    chunks, shrunk = net.wanted(), net.random.sample(net.up(), 6)
    used = lambda: {n.name: sum(os.stat(n.path(c)).st_blocks * 512 for c in n.chunks() if n.has(c)) for n in shrunk}
    net.phase('capacities are lowered')
    net.load(writes=0, reads=8, folders=False)
    for node in shrunk:
        net.note('fault', kind='less capacity', who=node.name)
        surely(lambda: net.command('owner', 'node', 'capacity', '500KB', '--dir', node.dir)[0])

    def are_below():
        # Twice, as a copy that moves during one look can be missed.
        looks = [net.census('deleting')['copies'] for _ in range(2)]
        net.note('deletions', fewest_copies=min(max(len(look.get(c, ())) for look in looks) for c in chunks))
        try:
            return max(used().values()) <= 500_000
        except FileNotFoundError:
            return False
    net.wait(are_below, 180)
    net.settle('the lowered capacities', at_least=10)
    net.note('capacity', used=used(), limit={n.name: 500_000 for n in shrunk})

    net.phase('the section is filled')
    while sum(w['ok'] for w in net.fill(36, 16384)) > 3:
        time.sleep(1)
    net.settle('filling up', at_least=30)
    net.phase('one write at a time')
    for _ in range(12):
        written = net.upload(file=net.new_file(16384))
        time.sleep(1)
        if not written['ok']:
            net.note('no room', said=written['said'], copies=len(holding(net, net.addresses(written['file'])[0])))
    net.finish(can_write=False)


@scenario
def forgotten(net):
    """Records lose all their copies: one of an earlier version, and one under no name. `audit` gets no link, also after all have restarted."""
    net.found(20, '--elders 7', destroys=True)
    net.fill(100)
    net.grant('archive', 'archive')
    earlier = surely(lambda: net.put('archive', small(net, 'page', 'other'), 'archive/box', 'archive'))
    surely(lambda: net.put('archive', small(net, 'page'), 'archive/box', 'archive'))
    nameless, lost = net.fill(2, 1200)
    time.sleep(8)

    def lose(file, how):
        chunk, = net.addresses(file)
        nodes = holding(net, chunk)
        net.pause(*nodes)
        for node in nodes:
            net.damage(node, chunk, how)
        net.wake(*nodes)
        return chunk

    for what, file, how in (('of an earlier version', earlier['files']['page'], 'deleted'), ('under no name', nameless['file'], 'deleted'),
                            ('under no name', nameless['file'], 'rotten')):
        net.phase(f'all copies of a record {what} are {how}')
        lose(file, how)
        net.audit(f'a record {what} has just been {how}')
        time.sleep(25)
        net.kill(*(everyone := net.up()), kind='restart')
        net.wake(*everyone)
        time.sleep(10)
        net.audit(f'a record {what} is {how}, and all have restarted')
        surely(lambda: net.put('archivist', {'': file}, is_again=True))
        net.settle('the original was put again', at_least=25)
        net.audit('after the original was put again')

    net.phase('a lost record is given up, and a sound one is named with it')
    chunk, kept = lose(lost['file'], 'deleted'), net.saved[0]
    lost['is_purged'] = True  # The recorder need not read it back.
    time.sleep(25)
    number = surely(lambda: net.steward('withdraw', 'withdraw', '--chunks', chunk, kept['chunks'][0], files=[lost['file']]))['number']
    time.sleep(21)
    net.read(kept, net.gateways[0], due='D116')
    net.note('must refuse', promise='D116', what='a purge of chunks that were given up', is_kept=True,
             **net.command('steward', 'steward', 'purge', number, '--yes')[0])
    net.audit('after the lost record was given up', compare=False, is_calm=True)
    net.finish(audit=False)


@scenario
def refusals(net):
    """Edits meet a withdrawn record, a purge a lost quorum, and a re-founding a possible merge. A denied path gets new files."""
    net.flags = lambda i: ['--refound-after', '5']
    two_sections(net, 40)
    net.fill(100)
    for label, name in (('archive', 'archive'), ('letters', 'letters'), ('doomed', None)):
        net.grant(label, name)
    shutil.copytree(net.work + '/steward', net.work + '/backup')

    def publish(into, files):
        written = surely(lambda: net.put(name := into.split('/')[0], files, into, name))
        net.folders.remove(written)
        return written

    def edit(promise, *words):
        before, result = versions(net, 'archive'), net.command('archive', *words, '--yes', '--grant', net.grants['archive'])[0]
        net.note('must refuse', promise=promise, what=words, is_kept=versions(net, 'archive') == before, **result)

    with unrest(net):
        net.phase('edits of a folder with a withdrawn record')
        box = publish('archive/box', small(net, 'a', 'sub/letter'))
        letter = box['files']['sub/letter']
        number = surely(lambda: net.steward('withdraw', 'withdraw', 'archive/box/sub/letter', files=[letter]))['number']
        time.sleep(21)
        edit('D96', 'mv', 'archive/box', 'archive/moved')
        edit('D96', 'mv', 'archive/box/sub', 'archive/moved')
        surely(lambda: net.command('archive', 'rm', 'archive/box', '--yes', '--grant', net.grants['archive'])[0])
        edit('D115', 'restore', 'archive@1/box')

        net.phase('a denied path gets a new file in each version')
        publish('letters/private', small(net, ''))
        open(deny_list := net.work + '/denied', 'w').close()
        net.deny(deny_list, 'letters/private')
        gateway = net.add_gateway(64, 'main', '--deny-list', deny_list)
        for _ in range(4):
            own = surely(lambda: net.put('archivist', small(net, '')))
            written = publish('letters/private', own['files'])
            net.note('deny', by=gateway.name, a=net.deny(deny_list, 'letters/private'), files=list(own['files'].values()))
            time.sleep(2.1)
            net.read(own, gateway)
            net.read(written, gateway)

        net.phase('a get is killed, and a version without that folder is fetched in its place')
        film = surely(lambda: net.put('archivist', {'a': net.new_file(900), **{f'reels/{k}': net.new_file(200_000) for k in range(3)}}))
        later, target = surely(lambda: net.put('archivist', {'a': film['files']['a']})), net.work + '/resumed'
        halves = lambda: glob.glob(target + '/**/.sectionstore-*.part', recursive=True)
        net.status('reader')
        net.uplinks = {net.user('reader').gid: 8}
        net.apply_rules()
        net.command('reader', 'get', film['link'], '-o', target,
                    meanwhile=lambda process: (net.wait(lambda: any('reels' in p for p in halves()) or process.poll() is not None, 60), 'kill')[1])
        net.uplinks = {}
        net.apply_rules()
        if not halves():
            raise SetupFailed('the get has left no half file')
        surely(lambda: net.command('reader', 'get', later['link'], '-o', target)[0])
        net.note('half files', left=halves())
    net.settle('the unrest')

    net.phase('a purge, and a re-founding, while two siblings have no quorum')
    one, other = next((a, b) for a in net.sections for b in net.sections if a is not b and a['prefix'][:-1] == b['prefix'][:-1])
    one, other = sorted((one, other), key=lambda s: -len(s['adults']))
    dead = net.elders(one)[:5] + net.elders(other)[:3]
    net.kill(*dead)
    chunk, = net.addresses(letter)
    before, result = holding(net, chunk), net.command('steward', 'steward', 'purge', number, '--yes')[0]
    for _ in range(4):
        net.note('must refuse', promise='D90', what='a re-founding', is_kept=True,
                 **net.command('steward', 'steward', 'refound', '/' + one['prefix'], '--yes')[0])
        time.sleep(6)
    net.note('must refuse', promise='D83', what='a purge', is_kept=set(before) <= set(holding(net, chunk)), **result)
    net.wake(*dead)
    net.settle('the return of the quorums', at_least=10)

    net.phase('an old copy of the folder tries to lift a purge')
    box['is_purged'] = True
    surely(lambda: net.steward('purge', 'purge', number, files=[letter]))
    surely(lambda: net.command('backup', 'steward', 'relays', '--none', '--dir', 'backup', '--lift')[0])
    time.sleep(21)
    result = net.put('archivist', {'': letter}, patience=5)
    net.note('must refuse', promise='D87', what='a put of purged bytes', code=result['code'], said=result['said'], is_kept=not holding(net, chunk))

    net.phase('a revocation is signed offline, and not announced')
    surely(lambda: net.command('offline', 'steward', 'revoke', 'doomed', '--yes', has_ticket=False)[0])
    net.status('offline', '--ticket', 'steward/ticket')
    net.add(1)
    time.sleep(21)
    net.put('doomed', small(net, ''), grant='doomed', due='D98')
    net.finish(audit=False)


@scenario
def scattered(net):
    """Takedowns and a revocation must reach each of a dozen sections, one of which is cut off while a second round is signed."""
    net.found(130, '--elders 4 --split-at 7 --merge-at 6 --spares 1')
    while len(net.sections) < 10 and len(net.nodes) < 200:  # Addresses are drawn by lot, and may fall unevenly.
        net.add(10)
        time.sleep(5)
    net.grant('fired')
    records = net.fill(400, 900)
    net.settle('the splits', at_least=15)
    if len(net.sections) < 10:
        raise SetupFailed(f'there are only {len(net.sections)} sections')
    by_section = [[w for w in records if owner(net.sections, w['chunks'][0]) is s] for s in list(net.sections)]
    net.load(writes=1, reads=8, folders=False, audits=False)

    def withdraw(chosen, *words):
        for written in chosen:
            written['is_withdrawn'] = True
        return surely(lambda: net.steward('withdraw', 'withdraw', *[w['link'] for w in chosen], *words, files=[w['file'] for w in chosen]))['number']

    def ask(chosen):
        time.sleep(21)
        for written in chosen:
            shutil.rmtree(net.user('new reader').dir, ignore_errors=True)
            get_record(net, 'new reader', written)
            net.read(written, net.gateways[0])

    net.phase('a record of each section is withdrawn, and then purged')
    number = withdraw(chosen := [some[0] for some in by_section])
    surely(lambda: net.steward('revoke', 'revoke', 'fired', grant='fired'))
    ask(chosen)
    at_once(*[lambda k=k: net.put(f'fired{k}', small(net, ''), grant='fired', patience=5) for k in range(20)])
    for written in chosen:
        written['is_purged'] = True
    surely(lambda: net.steward('purge', 'purge', *range(number - len(chosen) + 1, number + 1), files=[w['file'] for w in chosen]))
    time.sleep(21)
    net.take_census('after the purge')

    net.phase('a section is cut off during a withdrawal')
    apart = owner(net.sections, by_section[0][1]['chunks'][0])
    cut = net.cut(*net.at(apart['adults']), kind='section cut off')
    withdraw(chosen := [some[1] for some in by_section], '--force')
    net.heal(cut)
    ask(chosen)
    net.settle('the cut')
    net.finish()


@scenario
def provinces(net):
    """A dozen sections, with names in most: a thief's key is replaced, checkpoints are signed, and one section is re-founded."""
    net.flags = lambda i: ['--refound-after', '10']
    net.found(130, '--elders 4 --split-at 7 --merge-at 6 --spares 1', refounds=True, strict_names=True)
    records = net.fill(300, 900)
    at_once(*[lambda k=k: net.add_name(f'name{k}') for k in range(6)])
    shutil.copytree(net.work + '/steward', net.work + '/thief', ignore=shutil.ignore_patterns('root-key'))
    net.serve('service', 'checkpoint', '--ticket', 'ticket', '--key', 'steward/service-key', '--every', 10, '--map-dir', 'service')
    net.serve('second', 'checkpoint', '--ticket', 'ticket', '--key', 'steward/second-key', '--every', 10, '--map-dir', 'second')
    hidden = list({owner(net.sections, w['chunks'][0])['prefix']: w for w in records}.values())
    files = [w['file'] for w in hidden]

    def puts(grant, **how):
        at_once(*[lambda k=k: net.put(f'writer{k}', small(net, ''), grant=grant, **how) for k in range(20)])

    def newly_read(due):
        for written in hidden:
            shutil.rmtree(net.user('new reader').dir, ignore_errors=True)
            net.get('new reader', written['link'], '--ticket', net.first_ticket, files={'': written['file']}, due=due)

    with unrest(net, audits=False):
        net.phase('a thief withdraws a record of each section, and writes')
        surely(lambda: net.steward('withdraw', 'withdraw', *[w['link'] for w in hidden], '--dir', 'thief', files=files, who='thief'))
        net.grants['thief'] = net.must('steward', 'grant', '--dir', 'thief')
        puts('thief', patience=5)
        time.sleep(10)
        net.phase('the root replaces the key')
        act = surely(lambda: net.steward('undo', 'replace-key', 'steward', '--lift', '--take-down', 'all', files=files))
        net.note('steward', **{**act, 'kind': 'revoke', 'grant': 'thief', 'files': [], 'chunks': []})
        time.sleep(21)
        newly_read('D52')
        puts('thief', patience=5)
        puts('main', due='D52')
        net.add(12)
    net.settle('the theft', at_least=10)

    net.phase('a section loses its quorum for good')
    section = max((s for s in net.sections if net.nodes[0].address not in s['adults']), key=lambda s: len(s['adults']))
    net.destroy(*net.elders(section)[:2])
    refound = lambda: net.command('steward', 'steward', 'refound', '--all', '--yes')[0]
    if not net.wait(lambda: not refound()['code'] or time.sleep(4), 150):
        raise SetupFailed(refound()['said'])
    net.note('fault', kind='re-founding', who='')
    net.settle('the re-founding', at_least=21)
    newly_read('D59')
    puts('thief', patience=5)
    net.finish()
