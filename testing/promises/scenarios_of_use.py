"""More scenarios: what staff, publishers, volunteers and strangers do, while nodes fail under load."""
import contextlib, glob, os, shutil, signal, socket, threading, time

from common import content, digest
from recorder import SetupFailed
from scenarios import ALL, at_once, scenario


@contextlib.contextmanager
def unrest(net, **load):
    """Load, and all the while two nodes at a time are killed or frozen. So quorums remain, and commands can succeed."""
    is_over = threading.Event()

    def disturb():
        while not is_over.wait(3):
            nodes = net.random.sample([n for n in net.up() if n.invite and not n.is_busy], 2)
            net.random.choice([net.kill, net.pause])(*nodes)
            is_over.wait(net.random.uniform(1, 14))
            net.wake(*nodes)
    net.load(**{'writes': 2, 'reads': 8, 'folders': False, **load})
    thread = threading.Thread(target=disturb, daemon=True)
    thread.start()
    yield
    is_over.set()
    thread.join()


def surely(act, tries=4):
    """For steps that only set a case up. Under faults a command may be refused, and its user then runs it again."""
    for _ in range(tries):
        if not (event := act())['code']:
            return event
        time.sleep(4)
    raise SetupFailed(event['said'])


def small(net, *paths):
    return {path: net.new_file(1200) for path in paths}


def holding(net, chunk):
    return [n for n in net.nodes if n.has(chunk)]


@scenario
def spared(net):
    """Purges of paths that share files with another box, another name, an earlier version, and an earlier withdrawal."""
    net.found(20, '--elders 10')
    net.fill(100)
    for name in ('archive', 'drafts', 'later'):
        net.grant(name, name)

    def publish(into, files, **how):
        name = into.split('/')[0]
        written = surely(lambda: net.put(name, files, into, name, **how))
        net.folders.remove(written)  # Only this scenario knows when it may be read.
        return written

    def change(*words):
        surely(lambda: net.command('archive', *words, '--yes', '--grant', net.grants['archive'])[0])

    def withdraw(path, files):
        return surely(lambda: net.steward('withdraw', 'withdraw', path, files=files))['number']

    def purge(number, files, keeps):
        """A purge may refuse. Either way, what is left of the withdrawal is undone."""
        net.steward('purge', 'purge', number, files=files, keeps=[c for file in keeps for c in net.addresses(file)])
        net.steward('undo', 'withdraw', '--undo', number, files=[])
        time.sleep(6)

    def read(written, inner):
        net.read(written, net.gateways[0], inner=inner, due='D48')
        net.get('reader', f"{written['into'].replace('/', '@%d/' % written['version'], 1)}/{inner}", files={'': written['files'][inner]}, due='D48')

    with unrest(net):
        net.phase('another box has the same bagit.txt')
        box = small(net, 'bagit.txt', 'scan')
        publish('archive/box-17', box)
        other = publish('archive/box-18', {**box, **small(net, 'scan')})
        number = withdraw('archive/box-17', [box['scan']])
        time.sleep(6)
        read(other, 'bagit.txt')
        purge(number, [box['scan']], [box['bagit.txt']])
        read(other, 'bagit.txt')
        change('rm', 'archive/box-17')

        net.phase('only an earlier version has the same page')
        old = publish('archive/1911', small(net, 'page'))
        publish('archive/1911', small(net, 'page'))
        junk = {**old['files'], **small(net, 'junk')}
        publish('drafts/junk', junk)
        purge(withdraw('drafts/junk', [junk['junk']]), [junk['junk']], [junk['page']])
        time.sleep(15)
        read(old, 'page')

        net.phase('another name has the same folder at the same path')
        ours = publish('archive/1912', small(net, 'page-1', 'page-2'))
        publish('drafts/1912', ours['files'])
        result = net.steward('withdraw', 'withdraw', 'drafts/1912', files=[])
        time.sleep(6)
        read(ours, 'page-1')
        if not result['code']:
            purge(result['number'], [], ours['files'].values())
        read(ours, 'page-2')

        net.phase('what a withdrawal has spared leaves the newest version, and another withdrawal follows')
        box = small(net, 'shared', 'scan')
        publish('archive/box-a', box)
        cited = publish('archive/box-b', {**box, **small(net, 'scan')})
        number = withdraw('archive/box-a', [box['scan']])
        change('rm', 'archive/box-b')
        unrelated = publish('archive/box-c', small(net, 'scan'))
        withdraw('archive/box-c', [unrelated['files']['scan']])
        purge(number, [box['scan']], [box['shared']])
        time.sleep(15)
        read(cited, 'shared')

        net.phase('a withdrawn box has an empty folder')
        box = small(net, 'scan')
        publish('archive/box-e', box, empty=['empty'])
        purge(withdraw('archive/box-e', [box['scan']]), [box['scan']], [])
    net.settle('the purges')
    net.put('later', small(net, 'page'), 'later/first', 'later', patience=10, empty=['empty'], due='D48')
    net.finish()


@scenario
def second_put(net):
    """A folder is put again after copies have rotted or gone, and another is copied by its link. The fixity report sees both."""
    net.found(20, '--elders 10', destroys=True)
    net.fill(100)
    net.grant('archive', 'archive')
    scans = {f'scan-{k}': net.new_file(16000) for k in range(150)}
    files = {**scans, **{f'empty/{k}': ['', 0] for k in range(1000)}}
    sent = net.meter(net.user('archivist'))

    def put(files, **how):
        written = surely(lambda: net.put('archivist', files, source='scans', **how))
        net.folders.remove(written)
        return written

    def spoil(file, how):
        chunk = net.addresses(file)[0]
        for node in holding(net, chunk):
            net.damage(node, chunk, how)

    def fixity(written):
        _, report, _ = net.command('auditor', 'audit', written['link'], '--json', '--sha256', 'sums')
        with contextlib.suppress(FileNotFoundError), open(net.work + '/sums') as file:
            lines = [line.rstrip('\n').split(maxsplit=1) for line in file]
            os.unlink(file.name)
            return note_fixity(written, report, {path.lstrip('*./'): sum for sum, path in lines})
        note_fixity(written, report, {})

    def note_fixity(written, report, sums):
        copies = {path: min(map(len, net.on_disks(file, net.addresses(file)).values())) for path, file in written['files'].items()}
        named = [f['path'].lstrip('./') for f in (report or {}).get('files') or [] if f['state'] != 'sound']
        net.note('fixity', files=written['files'], sound_copies=copies, named=named, sums=sums)

    put(files)
    first = sent()[0]
    time.sleep(5)
    files['new'] = net.new_file(900)
    put(files, is_again=True)
    net.note('sent again', first=first, sent=sent()[0] - first)
    box = net.put('boxer', {f'page-{k}': net.new_file(3000) for k in range(200)})
    net.folders.remove(box)
    time.sleep(5)
    fixity(box)
    with unrest(net):
        for k, how in enumerate(('deleted', 'rotten')):
            net.phase(f'all copies of one scan are {how}')
            spoil(scans[f'scan-{k}'], how)
            time.sleep(2)
            again = put(files, is_again=True)
            net.read(again, net.gateways[0], inner=f'scan-{k}')
        net.phase('a folder that has lost two pages is copied into a collection')
        spoil(box['files']['page-7'], 'deleted')
        spoil(box['files']['page-8'], 'rotten')
        result = net.command('boxer', 'cp', box['link'], 'archive/box', '--grant', net.grants['archive'])[0]
        net.note('copied', fewest_copies=len(holding(net, net.addresses(box['files']['page-7'])[0])), **result)
    net.settle('the unrest')
    fixity(box)
    net.finish(audit=False)


@scenario
def meddled(net):
    """Commands are disturbed: by another publisher at the same path, by a file that changes, by a kill, and by a planted link."""
    net.found(20, '--elders 10', kib=256)
    net.fill(100)
    for who in ('ada', 'ben'):
        net.grant(who, 'archive')

    def once_it_sends(act, has_sent):
        """The command's uplink is slow until some of its chunks are stored. It then stands still during `act`."""
        def meanwhile(process):
            if not net.wait(has_sent, 60) or process.poll() is not None:
                raise SetupFailed('the command was not caught sending')
            process.send_signal(signal.SIGSTOP)
            net.uplinks = {}
            net.apply_rules()
            outcome = act()
            process.send_signal(signal.SIGCONT)
            return outcome
        net.uplinks = {net.user('ada').gid: 1500}
        net.apply_rules()
        return meanwhile

    def has_stored(file):
        chunks = net.addresses(file)
        return lambda: any(holding(net, chunk) for chunk in chunks)

    def large_files():
        return sum(os.path.getsize(p) > 250_000 for n in net.nodes for c in n.chunks() if os.path.exists(p := n.path(c)))

    with unrest(net):
        surely(lambda: net.put('ada', small(net, 'page-1'), 'archive/1912', 'ada'))
        for into, files in (('archive/1912/page-3', small(net, '')), ('archive/1912', small(net, 'page-4'))):
            net.phase(f'Ben publishes {into} while Ada is sending archive/1912')
            ours, quick = {'page-2': net.new_file(2 << 20)}, []
            slow = net.put('ada', ours, 'archive/1912', 'ada',
                           meanwhile=once_it_sends(lambda: quick.append(net.put('ben', files, into, 'ben')), has_stored(ours['page-2'])))
            net.note('overlap', slow=slow['t'], slow_by='ada', quick=quick[0]['t'], quick_by='ben')

        net.phase('a put is killed, and run again')
        files = {'film': net.new_file(2 << 20), **small(net, 'a', 'sub/b')}
        net.put('ada', files, source='film', meanwhile=once_it_sends(lambda: 'kill', has_stored(files['film'])))
        film = net.put('ada', files, source='film', due='D31')

        for how in ('it is overwritten', 'it is overwritten, and gets its old time back'):
            net.phase('a file changes under put: ' + how)
            path, (old, new) = net.work + '/scan', (content(*net.new_file(48 << 20)) for _ in range(2))
            with open(path, 'wb') as file:
                file.write(old)
            stat, before = os.stat(path), large_files()

            def overwrite():
                with open(path, 'r+b') as file:
                    file.write(new)
                if 'old time' in how:
                    os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
            result, _, link = net.command('ada', 'put', path, '--grant', net.grants['main'],
                                          meanwhile=once_it_sends(overwrite, lambda: large_files() > before + 3))
            saved = None if result['code'] else surely(lambda: net.get('reader', link))['tree']['']
            net.note('changed file', how=how, contents=[digest(old), digest(new)], saved=saved, **result)

        if film['ok']:
            net.phase('a get is killed, and run again')
            target = net.work + '/resumed'
            net.uplinks = {net.user('reader').gid: 8}
            net.apply_rules()
            net.command('reader', 'get', film['link'], '-o', target,
                        meanwhile=lambda process: (net.wait(lambda: glob.glob(target + '/*') or process.poll() is not None, 30), 'kill')[1])
            net.uplinks = {}
            net.apply_rules()
            net.get('reader', film['link'], files=film['files'], target=target, due='D31')

            net.phase("links in get's target lead out of it")
            outside, target = net.work + '/outside', net.work + '/planted'
            os.makedirs(outside)
            for name, leads_to in (('sub', outside), ('a', outside + '/a')):
                os.makedirs(target)
                os.symlink(leads_to, f'{target}/{name}')
                net.command('reader', 'get', film['link'], '-o', target)
                net.note('beside the target', before=[], after=os.listdir(outside))
                shutil.rmtree(target)
    net.settle('the unrest')
    net.finish()


@scenario
def denied(net):
    """A gateway's deny list gains records while it runs, is off and is cut off. Its cache on disk meets a crash and rot."""
    net.found(20, '--elders 10', destroys=True)
    net.fill(100)
    deny_list = net.work + '/denied'
    open(deny_list, 'w').close()
    gateway = net.add_gateway(64, 'main', '--deny-list', deny_list)

    def deny(line, *files, flags=()):
        net.note('deny', by=gateway.name, a=net.deny(deny_list, line, *flags), files=files)

    def boxed():
        """A folder, and its letter's own link. The gateway has served both."""
        folder = surely(lambda: net.put('archivist', small(net, 'letter', 'other')))
        letter = surely(lambda: net.put('archivist', {'': folder['files']['letter']}))
        for _ in range(3):
            ask(folder, letter)
        return folder, letter

    def ask(*records):
        for written in records:
            for ranged in (False, True):
                net.read(written, gateway, ranged, inner=next(iter(written['files'])))

    def restart(meanwhile=lambda: None):
        net.kill(gateway, kind='gateway restart')
        meanwhile()
        net.wake(gateway)
        net.wait(lambda: net.http(gateway, '/healthz')[0] == 200, 20)

    def cached(record):
        return [p for p in glob.glob(gateway.dir + '/gateway-cache/**', recursive=True)
                if os.path.isfile(p) and content(*record['file']) in open(p, 'rb').read()]

    with unrest(net):
        for headers in ({'Authorization': ''}, {'Authorization': 'Bearer ' + 'b' * 32}):
            file = net.new_file(900)
            status = net.http(gateway, '/upload', content(*file), headers)[0]
            time.sleep(1.5)
            net.note('tokenless', status=status, copies=len(holding(net, net.addresses(file)[0])))
        for line in ('its own link', 'its path', 'its folder'):
            net.phase('a letter is denied by ' + line)
            folder, letter = boxed()
            deny({'its own link': letter['link'], 'its path': folder['link'] + '/letter', 'its folder': folder['link']}[line],
                 *(folder['files'].values() if line == 'its folder' else letter['files'].values()))
            time.sleep(2.1)
            ask(folder, letter)
            restart()
            ask(letter, folder)

        net.phase('a folder is denied while the gateway is off, and it starts cut off')
        folder, letter = boxed()
        time.sleep(2)
        cut = net.cut(gateway, kind='gateway cut off')
        restart(lambda: (shutil.rmtree(gateway.dir + '/gateway-cache/cached-manifests', ignore_errors=True),
                         deny(folder['link'], *folder['files'].values()), time.sleep(2.1)))
        at_once(lambda: ask(letter), lambda: (time.sleep(8), net.heal(cut)))

        net.phase('a folder is denied while it is withdrawn, and the withdrawal is undone')
        folder, letter = boxed()
        files = list(folder['files'].values())
        number = surely(lambda: net.steward('withdraw', 'withdraw', folder['link'], files=files))['number']
        time.sleep(6)
        deny(folder['link'], *files, flags=('--steward', 'steward'))
        time.sleep(3)
        surely(lambda: net.steward('undo', 'withdraw', '--undo', number, files=files))
        for _ in range(5):
            time.sleep(2)
            ask(letter, folder)
    net.settle('the unrest', at_least=10)
    net.unload()

    net.phase('the gateway crashes, one cached record is then on no node, and another rots in the cache')
    lost, rotten = net.fill(2, 9000)
    for record in (lost, rotten) * 3:
        net.read(record, gateway)
    if not net.wait(lambda: cached(lost) and cached(rotten), 20):
        raise SetupFailed('the records are not in the cache on disk')
    time.sleep(5)

    def harm():
        lost['is_purged'] = True  # The recorder need not read it back.
        for node in holding(net, lost['chunks'][0]):
            net.damage(node, lost['chunks'][0], 'deleted')
        for path in cached(rotten):
            with open(path, 'r+b') as file:
                file.seek(file.read().index(content(*rotten['file'])) + 100)
                file.write(b'rot')
    restart(harm)
    time.sleep(6)
    for record in (lost, rotten):
        net.read(record, gateway, due='D36')
    net.finish(audit=False)


@scenario
def stolen(net):
    """An invite is revoked, an old copy of the steward's folder signs, a thief has its key, and strangers try to join and write."""
    net.found(26, '--elders 10 --merge-at 12')
    records = net.fill(100, 900)
    for label in ('fired', 'other'):
        net.grant(label)
    shutil.copytree(net.work + '/steward', net.work + '/backup')
    shutil.copytree(net.work + '/steward', net.work + '/thief', ignore=shutil.ignore_patterns('root-key'))
    net.must('steward', 'init', '--dir', 'elsewhere', '--founder-dir', 'unused', '--address', net.nodes[0].ip + ':4919')
    net.grants['foreign'] = net.must('steward', 'grant', '--dir', 'elsewhere')
    with unrest(net):
        net.phase("another network's invite and grant")
        stranger = net.new_node()
        stranger.invite, stranger.is_leaving = net.must('steward', 'invite', '--dir', 'elsewhere'), True
        net.note('uninvited', who=stranger.name)
        stranger.is_busy = True
        net.start(stranger)
        net.put('stranger', small(net, ''), grant='foreign', patience=5)
        time.sleep(8)
        net.destroy(stranger)

        net.phase('an invite and a grant are revoked')
        node = next(n for n in net.up() if n.invite and n not in net.elders())
        node.is_busy = True
        net.note('fault', kind='revoked invite', who=node.name)
        node.is_leaving = True  # It may end once it has been removed.
        began = surely(lambda: net.steward('revoke', 'revoke', node.invite, 'fired', grant='fired'))['t']

        def members():
            return [a for s in net.sections for a in s['adults'] + s['newcomers']]
        net.wait(lambda: node.address not in members(), 660)  # "One in ten minutes"
        time.sleep(12)
        net.note('members', who=node.name, a=began, members=members())
        net.destroy(node)

        net.phase("an old copy of the steward's folder revokes another grant")
        net.steward('revoke', 'revoke', 'other', '--dir', 'backup', grant='other', who='backup')
        time.sleep(21)
        net.put('fired', small(net, ''), grant='fired', patience=5)

        net.phase('a thief withdraws a record, and writes')
        hidden = records[0]
        surely(lambda: net.steward('withdraw', 'withdraw', hidden['link'], '--dir', 'thief', '--overrule', files=[hidden['file']], who='thief'))
        net.grants['thief'] = net.must('steward', 'grant', '--dir', 'thief')
        net.put('thief', small(net, ''), grant='thief', patience=5)
        time.sleep(5)
        net.phase('the root replaces the key')
        flag = '--lift' if '--lift' in net.must('steward', 'replace-key', '--help') else '--overrule'  # 9196d54 has no --lift.
        act = surely(lambda: net.steward('undo', 'replace-key', 'steward', flag, files=[hidden['file']]))
        net.note('steward', **{**act, 'kind': 'revoke', 'grant': 'thief', 'files': [], 'chunks': []})
        time.sleep(21)
        for gateway in net.gateways:
            net.read(hidden, gateway, due='D52')
        for grant in ('thief', 'fired'):
            net.put(grant, small(net, ''), grant=grant, patience=5)
        net.put('archivist', small(net, ''), due='D52')
        net.add(2)
    net.settle('the theft')
    net.finish()


@scenario
def limits(net):
    """The kernel counts the packets of nodes with limits on speed, a monthly allowance, or a pause, also through crashes."""
    net.found(9, '--elders 4 --spares 4', kib=256)
    net.fill(40, 1 << 18)
    allowance, others = 100_000_000, [n for n in net.up() if n not in net.elders()]
    net.load(writes=1, reads=40, folders=False)

    def order(node, *words):
        surely(lambda: net.command('owner', 'node', *words, '--dir', node.dir)[0])

    def measure(node, meter, direction, seconds, what, **limit):
        began, before = net.now(), meter()[direction]
        time.sleep(seconds)
        net.note('traffic', who=node.name, a=began, bytes=meter()[direction] - before, what=what, **limit)

    def restart(node):
        net.kill(node, kind='restart')
        net.wake(node)

    def rationed():
        """The meter runs from before its first packet."""
        net.prepare = lambda node: setattr(node, 'meter', net.meter(node))
        net.flags = lambda i: ['--monthly-traffic', allowance]
        node, = net.add(1)
        net.flags = lambda i: []
        net.note('fault', kind='owner pause', who=node.name)  # It rests once it has run low.
        for turn in range(12):
            net.fill(40, 1 << 18)
            time.sleep(5)
            if turn > 9:  # A node counts ahead, so a crash ends so small an allowance.
                restart(node)
        time.sleep(10)
        net.note('traffic', who=node.name, bytes=sum(node.meter()), allowance=allowance)
        order(node, 'limit', 'monthly-traffic', 'unlimited')
        node.flags = []

    def slowed(node, meter):
        order(node, 'limit', 'upload-limit', '100KB')
        time.sleep(6)
        measure(node, meter, 0, 20, 'its upload', rate=100_000)
        restart(node)
        measure(node, meter, 0, 20, 'its upload after a crash', rate=100_000)
        order(node, 'limit', 'upload-limit', 'unlimited')
        order(node, 'limit', 'download-limit', '100KB')
        time.sleep(6)
        measure(node, meter, 1, 20, 'its download', rate=100_000)
        order(node, 'limit', 'download-limit', 'unlimited')

    def paused(node, meter):
        net.note('fault', kind='owner pause', who=node.name)
        order(node, 'pause')
        time.sleep(5)
        measure(node, meter, 0, 15, 'while it is paused')
        net.kill(node, kind='restart')
        at_once(lambda: measure(node, meter, 0, 15, 'after a restart'), lambda: (time.sleep(0.5), net.wake(node)))
        order(node, 'resume')
    at_once(rationed, lambda: slowed(others[0], net.meter(others[0])), lambda: paused(others[1], net.meter(others[1])))
    net.settle('the limits', at_least=15)
    net.finish()


@scenario
def flood(net):
    """A stranger sends rubbish to every node and gateway, as fast as one process can, while saved records are read."""
    net.found(16, '--elders 7')
    net.fill(100)
    net.load(writes=2, reads=8)
    end = time.time() + 45

    def datagrams():
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            out.bind(('127.3.0.1', 0))
            while time.time() < end:
                # Half of them begin as QUIC's first packet does.
                start = net.random.choice([b'', b'\xc3\0\0\0\1\x08' + os.urandom(8) + b'\0\0\x44\x9e'])
                packet = start + os.urandom(1200 - len(start) if start else net.random.randrange(1400))
                for node in net.nodes:
                    out.sendto(packet, (node.ip, 4919))

    def requests():
        while time.time() < end:
            link = net.random.choice(net.saved)['link'].encode()
            request = bytearray(b'GET /a/%s/x?q=%%ff HTTP/1.1\r\nHost: a\r\nRange: bytes=0-18446744073709551615\r\n\r\n' % link)
            for _ in range(net.random.randrange(4)):
                request[net.random.randrange(len(request))] = net.random.randrange(256)
            with contextlib.suppress(OSError), socket.create_connection((net.random.choice(net.gateways).ip, 8080), 0.05, ('127.3.0.1', 0)) as out:
                out.sendall(request)
                out.recv(100)

    def reads():
        while time.time() < end:
            net.read(net.random.choice(net.saved), due='D29')
            time.sleep(0.1)
    net.note('fault', kind='flood', who='')
    at_once(datagrams, requests, reads)
    net.settle('the flood')
    net.finish()


@scenario
def relayed(net):
    """Eight nodes and a gateway have no direct path to the others, and only two relays, which are killed in turn."""
    net.found(8, '--elders 7')

    def relay(k):
        return net.serve(f'relay{k}', 'relay', '--ticket', 'ticket', '--dir', f'relay{k}', '--address', f'127.4.0.{k + 1}:4920', '--listen', f'127.4.0.{k + 1}')
    relays = [relay(0), relay(1)]
    time.sleep(2)
    words = [next(word for word in open(f'{net.out}/logs/{r.name}.log').read().split() if word.startswith('relay1') and len(word) > 40) for r in relays]
    net.set_ticket(net.must('steward', 'relays', *words, '--ticket', 'ticket'))
    net.status('watcher')
    homes = net.add(8)
    net.settle('the relays', at_least=10)
    net.fill(200)
    net.load(writes=2, reads=8)
    gateway = net.gateways[1]
    cut = net.cut(*homes, gateway, kind='no direct path', only=[n for n in net.nodes if n not in homes])
    for k in (None, 0, 1):
        net.phase('both relays run' if k is None else f'relay {k} is killed')
        if k is not None:
            net.kill(relays[k], kind='relay killed')
        time.sleep(35)
        if k is None and not all(home.status()['net']['relayed'] for home in homes):
            raise SetupFailed(f"not all of the eight use a relay: {[(home, home.status()['net']) for home in homes]}")
        for written in net.random.sample(net.saved, 30):
            net.read(written, gateway, due='D58')
        net.put('archivist', small(net, ''), due='D58')
        if k is not None:
            relays[k] = relay(k)
            time.sleep(10)
    net.settle('the relays, still without a direct path')
    net.heal(cut)
    net.finish()


@scenario
def checkpoints(net):
    """Nodes keep a short history. New readers, an old map and a sleeper need the checkpoint, also after its key is replaced."""
    net.flags = lambda i: ['--keep-entries', '144']
    net.found(20, '--elders 7 --split-at 30')
    net.add_name('alpha')
    net.fill(100)
    record = net.put('archivist', small(net, 'page'))
    net.status('sleeper')
    sleeper = next(n for n in net.up() if n.invite and n not in net.elders())
    net.kill(sleeper)

    def service():
        return [net.serve(who, 'checkpoint', '--ticket', 'ticket', '--key', f'steward/{who}-key', '--every', every, '--map-dir', who)
                for who, every in [('service', 10), ('second', 1)]]

    def read(who):
        net.get(who, record['link'], '--ticket', net.first_ticket, files=record['files'], due='D59')
        net.status(who, '--ticket', net.first_ticket)
    running = service()
    with unrest(net, audits=False):
        net.phase('the history grows')
        # Each version is an entry. Several publishers take turns, as a command may wait some seconds before it ends.
        def publish(name):
            net.grant(name, name)
            while net.sections[0]['generation'] < 250 and time.time() < end:
                net.put(name, small(net, ''), name + '/page', name)
        end = time.time() + 240
        at_once(*[lambda k=k: (time.sleep(k / 2), publish(f'name{k}')) for k in range(10)])
        if net.sections[0]['generation'] < 250:
            raise SetupFailed('the history is still short')
        time.sleep(12)
        net.phase('from the checkpoint')
        read('new reader 1')
        read('sleeper')
        net.wake(sleeper)
        net.add(2)
        net.phase("the service's key is replaced")
        for signer in running:
            net.kill(signer, kind='service stopped')
        net.with_checkpoint_keys(lambda *keys: surely(lambda: net.steward('service', 'replace-key', 'service', *keys)))
        for who in ['service', 'second']:
            surely(lambda: net.command('steward', 'checkpoint', '--once', '--trust-map', '--key', f'steward/{who}-key', '--map-dir', who)[0])
        service()
        time.sleep(21)
        read('new reader 2')
        net.add(2)
    net.settle('the checkpoints')
    net.finish(audit=False)
