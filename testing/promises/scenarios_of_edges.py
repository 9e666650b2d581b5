"""More scenarios: clients on links that crawl or die, and cases that were built for one line of the list each."""
import os, shutil, time

from common import content
from recorder import SetupFailed
from scenarios import at_once, scenario
from scenarios_of_mishaps import ALL
from scenarios_of_use import holding, small, surely


def grow(net, generation):
    """Each version is an entry. Ten publishers take turns, as a command waits some seconds before it ends."""
    def publish(name):
        while net.sections[0]['generation'] < generation and time.time() < end:
            net.put(name, small(net, ''), name + '/page', name)
    names, end = [f'name{k}' for k in range(10)], time.time() + 240
    for name in set(names) - set(net.grants):
        net.grant(name, name)
    at_once(*[lambda k=k: (time.sleep(k / 2), publish(names[k])) for k in range(10)])
    if net.sections[0]['generation'] < generation:
        raise SetupFailed('the history is still short')


@scenario
def slow_audit(net):
    """`audit` on links of 1,000 to 4,000 B/s, and on links that slow down or go silent midway. The nodes have dropped no entry."""
    net.flags = lambda i: ['--keep-entries', '180']
    net.found(20, '--elders 19')
    net.fill(20)
    grow(net, 165)  # An audit takes those that lie 90 back for old. A page has about 47.
    net.settle('the versions', at_least=5)

    def audit(who, timeout=100):
        result, report, _ = net.command(who, 'audit', '--json', '--histories-only', '--nodes-keep', 180, timeout=timeout)
        return {**result, 'seconds': round(net.now() - result['a']), 'histories': (report or {}).get('histories')}

    def on_link(who, rate, after):
        net.status(who)
        link = net.shape(net.user(who), rate, after)
        first = audit(who, 200)
        link.mend()
        return dict(by=who, rate=rate, after=after, first=first, next=audit(who))

    net.status('fast')
    link = net.shape(net.user('fast'))
    surely(lambda: audit('fast'))
    whole = link.received()
    net.phase(f'an audit takes {whole} bytes, and now the links are bad')
    links = [(rate, 0) for rate in (1000, 2000, 4000)] + [(rate, whole * part // 100) for rate in (0, 1000, 4000) for part in (50, 70, 80, 90, 95)]
    audits = at_once(*[lambda k=k: on_link(f'auditor{k}', *links[k]) for k in range(len(links))])
    control = surely(lambda: audit('last of all'))
    if control['histories']['gaps']:
        raise SetupFailed('the nodes have really dropped entries')
    for each in audits:
        net.note('slow audit', control=control, **each)
    net.finish()


@scenario
def blind(net):
    """Publishers, an auditor and a new gateway need a long list of takedowns, on links that take 25 s for it, or die half way."""
    net.found(12, '--elders 4 --spares 0', kib=1)
    net.fill(50, 900)
    with open(net.work + '/large', 'wb') as file:
        file.write(os.urandom(8000 * 1024))
    large, list_bytes = net.must('put', 'large', '--grant', net.grants['main']), 8000 * 32
    hidden, kept = (surely(lambda: net.put('archivist', {'': net.new_file(900)})) for _ in range(2))
    for path, file in (('hidden', hidden['files']['']), ('fresh', net.new_file(900))):
        with open(f'{net.work}/{path}', 'wb') as out:
            out.write(content(*file))
    commands = ['put hidden', 'put fresh', 'put fresh --into NAME/new', f"cp {kept['link']} NAME/new", 'restore NAME@1', 'mv NAME/a NAME/new', 'rm NAME/a', f"audit {kept['link']}"]
    cases = {f'name{k}': case for k, case in enumerate((line, link) for line in commands for link in ((10_000, 0), (0, list_bytes // 2), (None, 0)))}
    for name in cases:
        net.grant(name, name)
    for path in 'ab':
        at_once(*[lambda name=name, file=net.new_file(500): net.folders.remove(surely(lambda: net.put('archivist', {'': file}, f'{name}/{path}', name)))
                  for name in cases])
    hidden['is_withdrawn'] = True
    surely(lambda: net.steward('withdraw', 'withdraw', large, hidden['link'], files=[hidden['files']['']]))
    time.sleep(21)

    def run(name, line, how):
        link, words = net.shape(net.user(name), *how), line.replace('NAME', name).split()
        more = [] if words[0] == 'audit' else ['--grant', net.grants[name], '--patience', 40]
        result = net.command(name, *words, *more, '--ticket', net.first_ticket, timeout=150)[0]
        net.note('without the lists', what=line[:25], link=how, list_bytes=list_bytes, received=link.received(), is_withdrawn=line == 'put hidden', **result)
        if how[0] is None and result['code'] and line != 'put hidden':
            raise SetupFailed(f"{line} fails on a good link too: {result['said']}")

    def upload():
        gateway = net.add_gateway(0)
        net.kill(gateway, kind='gateway restart')
        shutil.rmtree(gateway.dir, ignore_errors=True)
        link, end = net.shape(gateway, 10_000), time.time() + 50
        net.wake(gateway)
        while time.time() < end:
            for file in (hidden['files'][''], net.new_file(900)):
                status = net.http(gateway, '/upload', content(*file))[0]
                net.note('without the lists', by=gateway.name, what='an upload', link=[10_000, 0], list_bytes=list_bytes, received=link.received(),
                         is_withdrawn=file == hidden['files'][''], code=int(status != 201), said=status)
            time.sleep(1)
        link.mend()
    net.phase('the lists are slow to come')
    at_once(upload, *[lambda name=name: run(name, *cases[name]) for name in cases])
    net.finish()


@scenario
def held_up(net):
    """Writes wait for frozen elders. Meanwhile the copies for which their holders have given receipts are deleted, or rot."""
    net.found(20, '--elders 4 --spares 0 --merge-at 8')
    net.fill(100)
    net.load(writes=0, reads=5, folders=False, audits=False)
    for how, count, by in [(how, count, by) for how in ('deleted', 'rotten') for count in (2, 99) for by in ('gateway', 'put')]:
        net.phase(f'a write by {by} waits, and up to {count} copies are {how}')
        frozen = net.elders()[:2]
        file = next(f for f in iter(lambda: net.new_file(900), None) if not set(net.keepers(net.addresses(f)[0])) & set(frozen))
        chunk, = net.addresses(file)
        stored = lambda: [n for n in net.nodes if n.has(chunk, content(*file))]

        def spoil():
            if is_caught := net.wait(lambda: len(stored()) >= 5, 3):
                time.sleep(1.5)
                net.pause(*(holders := stored()))
                for node in holders[:count]:
                    net.damage(node, chunk, how)
                net.wake(*holders)
            spoilt = net.now()
            net.wake(*frozen)
            return is_caught and spoilt
        net.upload(net.gateways[0], net.new_file(900))
        net.pause(*frozen)
        written, spoilt = at_once(lambda: net.upload(net.gateways[0], file) if by == 'gateway' else net.put('archivist', {'': file}), spoil)
        if spoilt and written['ok']:
            net.note('held up', by=written['by'], spoilt=spoilt, b=written['b'], copies=written['copies'][chunk])
        else:
            net.say('the write was not caught waiting' if written['ok'] else 'the write failed: ' + written['said'])
        net.settle('the frozen elders', at_least=4)
    net.finish()


@scenario
def alone(net):
    """Nodes restart with their own disks while cut off with a reader, who was served by them a moment before."""
    net.found(16, '--elders 7')
    records = net.fill(100, 900)
    time.sleep(5)
    net.load(writes=2, reads=5, folders=False, audits=False)
    for k, node in enumerate([net.nodes[0], next(n for n in net.elders() if n.invite), next(n for n in net.up() if n.invite and n not in net.elders())]):
        net.phase(f'{node} restarts, and meets no member')
        written = next(w for w in records if net.keepers(w['chunks'][0])[0] is node)
        reader, looker, writer = (f'{who}{k}' for who in ('neighbour', 'looker', 'writer'))
        for who in (reader, looker, writer):
            net.status(who)
        cut = net.cut(node, *map(net.user, (reader, looker, writer)))
        ask = lambda: net.get(reader, written['link'], files={'': written['file']}, timeout=15)
        before, file = ask(), next(f for f in iter(lambda: net.new_file(900), None) if node in net.keepers(net.addresses(f)[0]))
        net.kill(node, kind='restart')
        net.wake(node)
        time.sleep(1)
        got, (_, shown), _ = at_once(ask, lambda: net.status(looker), lambda: net.put(writer, {'': file}, patience=10, timeout=15))
        net.note('met nobody', who=node.name, served_before=not before['code'],
                 gave=['a record'] * (not got['code']) + ['a map'] * bool(shown) + ['room for a write'] * node.has(net.addresses(file)[0]))
        net.heal(cut)
        net.settle('the restart', at_least=5)
    net.finish()


def await_write(net, promise, what, seconds):
    """A version needs an entry, and so a quorum."""
    began, net.grants['archive'] = net.now(), net.grants.get('archive') or net.must('steward', 'grant', '--name', 'archive')
    is_decided = net.wait(lambda: net.put('archive', small(net, ''), f'archive/{next(net.count)}', 'archive')['ok'], seconds)
    net.note('must decide', promise=promise, what=what, a=began, is_decided=is_decided)


@scenario
def false_alarms(net):
    """In a quiet section, the folders of up to four of seven elders become copies: of themselves, or old ones. Once an elder dies too."""
    net.found(18, '--elders 7 --merge-at 8')
    net.fill(100)
    for same, old, dead in ((4, 0, 0), (0, 4, 0), (1, 1, 1)):
        net.phase(what := f'{same} false alarms, {old} backups and {dead} dead')
        elders = net.random.sample(net.elders(), same + old + dead)
        net.back_up(*elders)
        await_write(net, 'D93', 'before ' + what, 30)
        time.sleep(3)
        net.kill(*elders)
        for node in elders[:same]:
            shutil.rmtree(node.dir + '.old')
            shutil.copytree(node.dir, node.dir + '.old')
        net.restore(*elders[:same + old])
        net.destroy(*elders[same + old:])
        net.wake(*elders[:same + old])
        await_write(net, 'D93', what, 300)
        net.settle(what, at_least=10)
    net.finish()


@scenario
def one_zone(net):
    """A zone with 16 of 44 adults is cut off, and at that moment one more elder dies."""
    net.prepare = lambda node: setattr(node, 'zone', ['--zone', 'large' if len(net.nodes) % 11 < 4 else f'z{len(net.nodes) % 11}'])
    net.found(44)
    net.fill(200)
    net.settle('the founding', at_least=15)
    net.load(writes=2, reads=8, folders=False, audits=False)
    zone = [n for n in net.up() if n.zone[1] == 'large']
    net.phase(what := f'the zone with {len(set(zone) & set(net.elders()))} seats is cut off, and another elder dies')
    net.kill(dead := next(n for n in net.elders() if n not in zone))
    cut = net.cut(*zone, kind='zone cut off')
    await_write(net, 'D112', what, 60)
    net.heal(cut)
    net.wake(dead)
    net.settle('the zone', at_least=10)
    net.finish()


@scenario
def lagging(net):
    """Every packet between two nodes takes one second, and then two, while versions are published."""
    net.found(14, '--elders 7 --merge-at 8')
    net.fill(50)
    net.load(writes=0, reads=2, folders=False, audits=False)
    for seconds in (1, 2):
        net.phase(what := f'packets take {seconds} s')
        net.delay_packets(seconds)
        time.sleep(20)
        for _ in range(3):
            await_write(net, 'D105', what, 120)
    net.delay_packets(0)
    net.settle('the delays', at_least=10)
    net.finish()


def fork(net, count):
    """Snapshots of all nodes are put back, and their owners vouch for them. That is outside the promises, and makes a second history."""
    net.restore(*net.nodes[:count])
    for node in net.nodes[:count]:
        net.command('owner', 'node', 'vouch', '--dir', node.dir)
    net.wake(*net.nodes[:count])
    shutil.rmtree(net.user('watcher').dir)


def look_at_rival(net, who, promise, is_due, *words):
    result, _, _ = net.command(who, 'status', *words, says_all=True, timeout=45)
    net.note('rival shown', promise=promise, is_due=is_due, **result)


@scenario
def far_fork(net):
    """All nodes go back to snapshots, and make a second history. Readers of the first are 50 entries behind it, or 50 ahead."""
    net.found(10, '--elders 4 --merge-at 5', caches=(), contact=(), forks=True)
    net.back_up(*net.up())
    start = net.sections[0]['generation']
    for who, length in (('behind', 5), ('ahead', 125)):
        grow(net, start + length)
        net.status(who)
    net.is_watching = False
    time.sleep(2)
    net.phase('the second history')
    fork(net, 10)
    for name in net.grants:
        shutil.rmtree(net.user(name).dir, ignore_errors=True)
    net.sections[0]['generation'], net.is_watching = start, True
    grow(net, start + 65)
    look_at_rival(net, 'new reader', 'D13', False)
    net.phase('readers of the first come back')
    at_once(*[lambda who=who: look_at_rival(net, who, 'D92', True) for who in ('behind', 'ahead')])


@scenario
def false_founder(net):
    """The founder's key begins a second history, after `clear-alarm`. It is shown to a reader who has that notice, and to one who has not."""
    start = net.start
    net.start = lambda party: (party.name == 'n0' and not party.process and shutil.copytree(party.dir, party.dir + '.old'), start(party))
    net.found(10, '--elders 4 --merge-at 5', caches=(), contact=(), forks=True)
    invites = [net.must('steward', 'invite', '--ticket', net.first_ticket) for _ in range(5)]
    net.status('untold')
    surely(lambda: net.command('steward', 'steward', 'clear-alarm', '--yes')[0])
    time.sleep(21)
    net.status('told')
    net.is_watching, true = False, net.nodes[1:]
    time.sleep(2)
    net.kill(*net.nodes)
    net.phase("the founder's second history")
    fork(net, 1)
    rivals = [net.new_node() for _ in invites]
    for node, invite in zip(rivals, invites):
        node.invite = invite
        net.start(node)
    seats = lambda: sum(len(s['elders']) for s in net.status('misled', '--ticket', net.first_ticket)[1])
    if not net.wait(lambda: seats() == 4, 90):
        raise SetupFailed('the second history has no handover')
    for who in ('untold', 'told'):  # In this order, as a reader passes its notices on.
        look_at_rival(net, who, 'D100', False if who == 'told' else None, '--ticket', net.first_ticket)
    net.destroy(net.nodes[0], *rivals)
    net.wake(*true)
    time.sleep(10)
    net.put('told', small(net, ''), due='D100')


@scenario
def two_owners(net):
    """Five members sleep through their section's merge, and are wrongly re-founded. Then the merged section comes back."""
    net.flags = lambda i: ['--refound-after', '5']
    net.found(8, '--elders 4 --split-at 9 --merge-at 7', caches=(), contact=('--contact', '127.1.9.1:4919'), forks=True)
    for prefix in '01':
        while sum(int(n.address[0], 16) // 8 == int(prefix) for n in net.nodes) < 10:
            node = net.new_node()
            node.invite = net.must('steward', 'invite', '--ticket', 'ticket', '--section', '/' + prefix)
            net.start(node)
            net.wait(lambda: node.address, 20)
    if not net.wait(lambda: len(net.sections) == 2 and net.are_adults(), 90):
        raise SetupFailed('there is no split')
    time.sleep(8)
    side = next(s for s in net.sections if s['prefix'] == '1')
    few = [n for n in net.at(side['adults']) if n not in net.elders(side) and n.invite][:5]
    net.status('rescuer')
    net.kill(*few)
    if not net.wait(lambda: len(net.sections) == 1, 90):
        raise SetupFailed('there is no merge')
    time.sleep(15)
    net.refresh_ticket()
    net.status('insider')
    net.is_watching, rest, merged = False, net.up(), net.elders()
    time.sleep(2)
    net.kill(*rest)
    few[0].ip, few[0].flags = '127.1.9.1', ['--stable-contact']  # So that the staff find them.
    net.wake(*few)
    net.phase('the side is re-founded')
    refound = lambda: net.command('rescuer', 'steward', 'refound', '/1', '--unmerged', '--yes', '--ticket', net.first_ticket)[0]
    if not net.wait(lambda: not refound()['code'] or time.sleep(4), 120):
        raise SetupFailed(refound()['said'])
    net.note('fault', kind='re-founding', who='')
    net.phase('the merged section is back')
    net.wake(*rest)
    began = net.now()
    net.wait(lambda: all(n.status().get('rivals') for n in merged), 120)
    alarmed, seconds = [bool(n.status().get('rivals')) for n in merged], net.now() - began
    # Publishers who know nothing of the order, and cannot hear of it from the re-founded side.
    files = [f for f in (net.new_file(900) for _ in range(30)) if int(net.addresses(f)[0][0], 16) < 8][:3]
    for k in range(3):
        shutil.copytree(net.user('insider').dir, net.user(f'insider{k}').dir)
    net.cut(*[net.user(f'insider{k}') for k in range(3)], kind='partial cut', only=few)
    writes = at_once(*[lambda k=k: net.put(f'insider{k}', {'': files[k]}, patience=15, timeout=80) for k in range(3)])
    net.note('bypassed', alarmed=alarmed, seconds=seconds, acknowledged=sum(w['ok'] for w in writes))


@scenario
def audit_liars(net):
    """`audit` meets a member that only pretends to have its chunks, corrupts them, or trickles."""
    net.found(16, '--elders 7 --merge-at 8')
    net.fill(100, 900)
    net.settle('filling', at_least=8)
    node = next(n for n in net.up() if n.invite and n not in net.elders())

    def audit(lie):
        was_adult = net.look() and node.address in net.sections[0]['adults']
        result, report, _ = net.command('auditor', 'audit', '--json', timeout=170)
        short = ((report or {}).get('copies') or {}).get('short', [])
        net.note('audit with a liar', lie=lie, is_adult=was_adult and net.look() and node.address in net.sections[0]['adults'], liar=node.address,
                 lacking=sorted({a for s in short for a in s['lacking']}), **result)
    for lie in ('pretender', 'corrupter', 'trickler'):
        net.phase('it lies as ' + lie)
        net.corrupt(node, lie)
        time.sleep(5)
        audit(lie)
    net.destroy(node)
    net.settle('the liar', at_least=10)
    net.finish()


@scenario
def besieged(net):
    """Nodes with 1 GB a month meet four addresses that read all they can, and twelve that only shake hands and send refused writes."""
    net.found(8, '--elders 4 --spares 0 --merge-at 5', kib=256)
    large = net.fill(40, 1 << 18)
    net.grant('fired')
    surely(lambda: net.steward('revoke', 'revoke', 'fired', grant='fired'))
    gluttons = [net.add_gateway(0) for _ in range(4)]
    net.kill(*gluttons, kind='gateway restart')
    for k, party in enumerate(gluttons + [net.user(f'stranger{k}') for k in range(12)] + [net.user('watcher')]):
        net.own_source(party, f'127.5.{k}.1')
    net.wake(*gluttons)
    with open(net.work + '/rubbish', 'wb') as file:
        file.write(os.urandom(4 << 20))
    for node in net.up():
        surely(lambda: net.command('owner', 'node', 'limit', 'monthly-traffic', '1GB', '--dir', node.dir)[0])
    net.is_watching, meters = False, {n: net.meter(n) for n in net.up()}
    time.sleep(6)
    net.note('fault', kind='siege', who='')
    end, rested = time.time() + 75, set()

    def repeat(act):
        while time.time() < end:
            act()
            time.sleep(0.05)
    at_once(*[lambda g=g: repeat(lambda: net.http(g, '/a/' + net.random.choice(large)['link'], timeout=10)) for g in gluttons * 6],
            *[lambda k=k: repeat(lambda: net.command(f'stranger{k}', 'put', 'rubbish', '--grant', net.grants['fired'], '--ticket', net.first_ticket, timeout=8))
              for k in range(12)],
            lambda: repeat(lambda: rested.update(n for n in meters if n.status().get('rest') or n.status().get('leaving'))))
    for node, meter in meters.items():
        net.note('besieged', who=node.name, bytes=sum(meter()), allowance=10 ** 9, stepped_aside=node in rested)
        net.command('owner', 'node', 'limit', 'monthly-traffic', 'unlimited', '--dir', node.dir)
    time.sleep(6)
    net.is_watching = True
    net.settle('the siege', at_least=8)
    net.finish()


@scenario
def starved(net):
    """In a network without spares, a holder loses its files, and may download only 2 KB/s."""
    net.found(12, '--elders 4 --spares 0 --merge-at 5', kib=256)
    net.fill(60, 1 << 18)
    net.settle('filling', at_least=8)
    node = max((n for n in net.up() if n not in net.elders()), key=lambda n: len(n.chunks()))
    surely(lambda: net.command('owner', 'node', 'limit', 'download-limit', '2KB', '--dir', node.dir)[0])
    time.sleep(6)
    chunks, began = node.chunks(), net.now()
    net.kill(node)
    for chunk in chunks:
        net.damage(node, chunk, 'deleted')
    net.wake(node)
    short = lambda: sum(len(holding(net, c)) < 5 for c in chunks)
    before = short()
    net.wait(lambda: not short(), 180)
    net.note('starved holder', who=node.name, a=began, before=before, short=short(), fetched=len(node.chunks()), is_adult=node.address in net.sections[0]['adults'])
    net.command('owner', 'node', 'limit', 'download-limit', 'unlimited', '--dir', node.dir)
    net.settle('the slow holder', at_least=8)
    net.finish()


@scenario
def outcast(net):
    """A record's last copy is on a node whose invite is revoked, as is its grant. Newcomers have displaced those who have lost it."""
    net.found(12, '--elders 4 --spares 0 --merge-at 5')
    net.fill(50)
    net.grant('fired')
    records = [surely(lambda: net.put('fired', small(net, ''), grant='fired')) for _ in range(20)]
    node = max((n for n in net.up() if n.invite and n not in net.elders()), key=lambda n: len(n.chunks()))
    time.sleep(4)
    chunks = [c for w in records for c in w['chunks'] if node.has(c)]
    net.kill(node)
    net.settle('its removal', at_least=10)
    net.note('fault', kind='revoked invite', who=node.name)
    surely(lambda: net.steward('revoke', 'revoke', node.invite, 'fired', grant='fired'))
    net.pause(*(others := net.up()))
    for other in others:
        for chunk in filter(other.has, chunks):
            net.damage(other, chunk, 'deleted')
    net.kill(*others, kind='restart')
    net.wake(*others)
    time.sleep(8)
    net.add(24)
    net.wait(net.are_adults, 120)
    net.phase('the revoked node comes back')
    node.is_leaving, began = True, net.now()  # It may end.
    net.wake(node)
    left = lambda: sum(holding(net, c) == [node] for c in chunks)
    net.wait(lambda: not left(), 180)
    net.note('outcast', who=node.name, a=began, chunks=len(chunks), left=left(), with_new_holders=sum(not set(net.keepers(c)) & set(others) for c in chunks))
    net.kill(node)
    net.settle('the hand-over', at_least=5)
    net.finish()


@scenario
def outage(net):
    """The disks are full only because a third of the nodes are away. A `put` begins, and they come back a minute later."""
    net.flags = lambda i: ['--capacity', '2MB']
    net.found(9, '--elders 4 --spares 0 --merge-at 5')
    net.fill(80, 16384)
    net.settle('filling', at_least=10)
    away = [n for n in net.up() if n.invite and n not in net.elders()][:3]
    net.kill(*away)
    net.settle('the outage', at_least=20)
    while all(w['ok'] for w in net.fill(3, 16384)):
        pass
    net.phase('a put meets full disks')
    written, returned = at_once(lambda: net.put('archivist', {f'{k}': net.new_file(16384) for k in range(12)}, patience=600, timeout=300),
                                lambda: (time.sleep(60), net.now(), net.wake(*away))[1])
    net.note('put in an outage', a=written['a'], b=written['b'], returned=returned, ok=written['ok'], said=written['said'])
    net.settle('the return', at_least=10)
    net.finish(can_write=False)
