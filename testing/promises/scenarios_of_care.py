"""More scenarios: edits, mirrors, secrets, the steward's old folder, greedy readers, and what becomes of liars."""
import asyncio, contextlib, functools, glob, http.client, http.server, os, re, resource, shutil, socket, subprocess, threading, time, urllib.parse

from common import content, digest, link_to, tree_of
from recorder import SetupFailed
from scenarios import ALL, at_once, scenario, slow_links
from scenarios_of_use import holding, small, surely, unrest


def versions(net, name):
    """The newest version's number. Without a quorum `log` only warns, so this asks until it is sure."""
    def ask():
        result, log, _ = net.command('librarian', 'log', name, '--json')
        return {**result, 'versions': (log or {}).get('versions')}
    return max(v['version'] for v in surely(ask)['versions'])


def under(tree, path):
    return {p[len(path):]: file for p, file in tree.items() if (p + '/').startswith(path + '/')}


def without(tree, path):
    return {p: file for p, file in tree.items() if not (p + '/').startswith(path + '/')}


def placed(part, path):
    return {path + p: file for p, file in part.items()}


@scenario
def edits(net):
    """A collection is edited, and compared with a `put` of the same files. Others try to change it, and a part is withdrawn."""
    net.found(20, '--elders 10')
    net.fill(100)
    for name in ('archive', 'other'):
        net.grant(name, name)
    tree = small(net, 'keep', 'a/keep', 'a/page', 'a/scan', 'b/keep', 'b/sub/keep', 'b/sub/page', *[f'many/{k}' for k in range(120)])
    trees, gateway = {}, net.gateways[0]

    def change(*words, grant='archive', is_wrong=False):
        return net.command(grant, *words, '--grant', net.grants[grant], '--json', '--patience', 30, is_wrong=is_wrong)

    def folder(files):
        path = f'{net.work}/folder-{next(net.count)}'
        for inner, file in files.items():
            os.makedirs(os.path.dirname(f'{path}/{inner}'), exist_ok=True)
            with open(f'{path}/{inner}', 'wb') as out:
                out.write(content(*file))
        return path

    def edit(after, *words):
        result, done, _ = change(*words, '--yes')
        if result['code']:
            raise SetupFailed(f"{words}: {result['said']}")
        net.note('edit', what=words, link=done['link'], by_put=surely(lambda: net.put('archivist', after))['link'])
        trees[done['version']] = after
        return after

    def attempt(kind, *words, grant='archive'):
        before, result = versions(net, 'archive'), change(*words, grant=grant, is_wrong=kind == 'forbidden edit')[0]
        net.note(kind, what=words, before=before, after=versions(net, 'archive'), **result)

    def headers(form, path, old=None):
        """`old` is an earlier answer for the same URL, which a cache now wants to use again."""
        status, body, given, _ = net.http(gateway, path, headers={'If-None-Match': old['tag']} if old and old['tag'] else {})
        return net.note('headers', form=form, path=path, status=status, control=given.get('Cache-Control', ''), tag=given.get('ETag'),
                        is_changed=old and old['file'] != tree['a/page'], file=tree['a/page'])

    with unrest(net):
        net.phase('edits')
        edit(tree, 'put', folder(tree), '--into', 'archive')
        first, cached = tree, headers('newest', '/c/archive/a/page')
        tree = edit({**without(tree, 'a/scan'), 'b/scan': tree['a/scan']}, 'mv', 'archive/a/scan', 'archive/b')
        headers('newest', '/c/archive/a/page', cached)
        tree = edit({**without(tree, 'b/sub'), **placed(under(tree, 'b/sub'), 'c/deep')}, 'mv', 'archive/b/sub', 'archive/c/deep')
        tree = edit({**tree, **placed(under(first, 'a'), 'copy')}, 'cp', 'archive@1/a', 'archive/copy')
        corrected = small(net, 'page')
        tree = edit({**tree, 'a/page': corrected['page']}, 'put', folder(corrected) + '/page', '--into', 'archive/a/page')
        headers('newest', '/c/archive/a/page', cached)
        headers('numbered', '/c/archive@1/a/page')
        headers('link', f"/a/{net.saved[0]['link']}")
        headers('absent', '/c/archive/a/none')
        page = net.http(gateway, '/c/archive@1/a/page?view')
        net.note('citation', status=page[0], cites=b'/c/archive@1/a/page' in page[1],
                 leads_on=bool(re.search(rb'href="[^"]*/c/archive(@5)?/a/page', page[1])))

        net.phase('large removals that nobody has confirmed')
        for words in (('rm', 'archive/many'), ('rm', *[f'archive/many/{k}' for k in range(20)]), ('put', folder(corrected), '--into', 'archive'),
                      ('cp', 'archive/a', 'archive/many')):
            attempt('unconfirmed removal', *words)
        tree = edit(without(tree, 'many'), 'rm', 'archive/many')
        tree = edit({**tree, **placed(under(first, 'many'), 'many')}, 'restore', 'archive@1/many')
        attempt('unconfirmed removal', 'restore', 'archive@6')

        net.phase('others try to move the name, and its own publisher to change an earlier version')
        for grant in ('other', 'main'):
            for words in (('rm', 'archive/a'), ('restore', 'archive@1'), ('put', folder(corrected), '--into', 'archive/a')):
                attempt('forbidden edit', *words, '--yes', grant=grant)
        for words in (('rm', 'archive@1/a'), ('put', folder(corrected), '--into', 'archive@1/a'), ('mv', 'archive@1/a', 'archive@1/z')):
            attempt('forbidden edit', *words, '--yes')
        tree = edit(corrected, 'put', folder(corrected), '--into', 'archive')
    net.settle('the edits')
    for version, files in trees.items():
        net.get('new reader', f'archive@{version}', files=files, due='D62')
    net.read(dict(link='', file=first['a/page']), gateway, path='/c/archive@1/a/page', due='D62')

    net.phase('a file and a folder within a folder are withdrawn')
    box = surely(lambda: net.put('archivist', small(net, 'a', 'letter', 'private/1', 'private/2', 'sub/b', 'z')))
    box['is_withdrawn'], gone = True, ['letter', 'private']
    hidden = [file for path in gone for file in under(box['files'], path).values()]
    surely(lambda: net.steward('withdraw', 'withdraw', *[f"{box['link']}/{path}" for path in gone], files=hidden))
    time.sleep(21)
    for who in ('new reader', 'archivist'):
        target = f'{net.work}/rest-{next(net.count)}'
        result = net.command(who, 'get', box['link'], '-o', target, says_all=True)[0]
        net.note('partial get', files=box['files'], gone=gone, tree=tree_of(target), **result)
    net.finish()

    net.phase("all copies of the newest version's only page are deleted")
    chunk, = net.addresses(corrected['page'])
    for node in holding(net, chunk):
        net.damage(node, chunk, 'deleted')
    net.audit('a page of the newest version is lost, and no link is given')


PAGES = {'page.html': '<!DOCTYPE html><p id="p">still</p><script>p.textContent = "has " + "run"</script>',
         'image.svg': '<svg xmlns="http://www.w3.org/2000/svg"><text id="p">still</text>'
                      '<script>document.getElementById("p").textContent = "has " + "run"</script></svg>'}


@scenario
def mirrored(net):
    """wget and rclone mirror a collection with awkward names, and a browser opens stored pages that have scripts."""
    net.found(20, '--elders 10')
    net.fill(100)
    net.grant('archive', 'archive')
    files = small(net, 'plain.tiff', 'a b/c d.txt', 'Zürich/größe 1.txt', '100%.txt', 'what?.txt', 'no#1', 'a&b=c+d', "it's \"so\"", '<i>',
                  'a:b', '.hidden', 'x/y/z/deep', *[f'many/{k}' for k in range(230)])
    files.update({'empty': ['', 0], 'large': net.new_file(200_000)})
    box = surely(lambda: net.put('archive', files, 'archive/box', 'archive'))
    # Apart, as wget has failed on these (W26), and a failure among faults is not judged.
    escapes = surely(lambda: net.put('archive', small(net, 'a%20b', 'a b/c', 'x%41', 'xA'), 'archive/escapes', 'archive'))
    net.folders.clear()
    access, secret = (line.split('=', 1)[1] for line in net.must('s3-keys', '--read-only', '-o', 's3-keys.json').split())
    for gateway in net.gateways:
        net.kill(gateway, kind='gateway restart')
        gateway.flags += ['--s3', 's3-keys.json']
        net.wake(gateway)
    if not net.wait(lambda: all(net.http(g, '/readyz')[0] == 200 for g in net.gateways), 30):
        raise SetupFailed('the gateways did not get ready')

    def mirror(gateway, start, must, written=box):
        url, files = f"http://{gateway.ip}:8080/{start}/{written['into'].split('/')[1]}/", written['files']
        for tool, command in (('wget', f"wget -q -r -l inf -np -nH --cut-dirs=3 --restrict-file-names=nocontrol --no-iri --content-disposition "
                                       f"-e robots=off -R 'index.html*' -P . {url}"),
                              ('rclone', f'rclone sync --config "" --s3-provider Other --s3-endpoint {gateway.url()} --s3-access-key-id {access} '
                                         f":s3:{written['into']} . --s3-secret-access-key {secret}")):
            os.makedirs(target := f'{net.work}/mirror-{next(net.count)}')
            code = subprocess.run(command, shell=True, cwd=target, capture_output=True, timeout=200, env={'PATH': os.environ['PATH'], 'LC_ALL': 'C.UTF-8'}).returncode
            net.note('mirror', by=tool, url=url, code=code, must=must, files=files, tree=tree_of(target))

    def has_run(url):
        shown = subprocess.run(['chromium', '--headless', '--no-sandbox', '--disable-gpu', '--no-proxy-server', f'--user-data-dir={net.work}/browser', '--dump-dom', url],
                               capture_output=True, text=True, timeout=90).stdout
        if '"run"' not in shown:
            raise SetupFailed(f'the browser has not shown {url}')
        return 'has run' in shown

    with unrest(net):
        for gateway, start in zip(net.gateways * 2, ['a/' + box['link'], 'c/archive', 'c/archive@1'] * 2):
            time.sleep(4)
            mirror(gateway, start, False)
    net.settle('the unrest')
    for written in (box, escapes):
        mirror(net.gateways[0], 'c/archive', True, written)

    net.phase('stored pages')
    os.makedirs(site := net.work + '/site')
    for name, text in PAGES.items():
        with open(f'{site}/{name}', 'w') as file:
            file.write(text)
    plain = http.server.ThreadingHTTPServer(('127.3.0.1', 80), functools.partial(http.server.SimpleHTTPRequestHandler, directory=site))
    threading.Thread(target=plain.serve_forever, daemon=True).start()
    link, base = net.must('put', site, '--into', 'archive/site', '--grant', net.grants['archive']), f'http://{net.gateways[0].ip}:8080'
    for name in PAGES:
        if not has_run('http://127.3.0.1/' + name):
            raise SetupFailed('the browser runs no scripts at all')
        for url in (f'{base}/a/{link}/site/{name}', f'{base}/c/archive/site/{name}'):
            net.note('stored page', url=url, has_run=has_run(url))
    net.finish()


@scenario
def private(net):
    """Another user and other sites go for keys and a node's page. Secrets are mistyped, and commands are aimed at the wrong folders."""
    net.found(16, '--elders 7')
    net.fill(100)
    node = next(n for n in net.up() if n.invite)
    node.is_busy = node.has_page = True
    net.kill(node, kind='restart')
    net.wake(node)
    time.sleep(4)

    def can_read(path):
        return not subprocess.run(['cat', path], user=65534, group=65534, extra_groups=[], capture_output=True).returncode

    def ask(url, method, action='', **headers):
        url = urllib.parse.urlsplit(url)
        with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=10)) as connection:
            connection.request(method, url.path + action, '' if method == 'POST' else None,
                               {'Origin': 'http://' + url.netloc, **{k.replace('_', '-'): v for k, v in headers.items()}})
            return connection.getresponse().status

    def keys():
        """A node's key is in its journal, which keeps changing. So its status stands for that."""
        paths = ['steward/key', 'steward/service-key', 'steward.root-key']
        return {node.dir + '/journal.redb': node.status()['key'], **{path: digest(open(f'{net.work}/{path}', 'rb').read()) for path in paths}}

    with unrest(net):
        net.phase("another user, and other sites, at a node's page")
        url = net.must('node', 'page', '--dir', node.dir)
        if ask(url, 'GET') != 200 or not can_read(net.work + '/ticket'):
            raise SetupFailed('the owner cannot open the page, or the other user can read nothing at all')
        secret, port = url.split('/')[3], urllib.parse.urlsplit(url).port
        for path in keys():
            net.note('secret', what=path, is_known=can_read(os.path.join(net.work, path)))
        words = {'the address of the page': secret, 'an invite': node.invite, 'a grant': net.grants['main']}
        files = [p for top in (node.dir, net.work + '/steward') for p in glob.glob(top + '/*') if os.path.isfile(p) and can_read(p)]
        for what, word in words.items():
            for path in files + [f'{net.out}/logs/{node.name}.log', f'{net.out}/logs/g0.log']:
                net.note('secret', what=f'{what}, in {path}', is_known=word.encode() in open(path, 'rb').read())
        for what, target, headers in (('no secret', url.replace(secret + '/', ''), {}), ('a wrong secret', url.replace(secret, '0' * len(secret)), {}),
                                      ('another site', url, dict(Origin='http://evil.example', Sec_Fetch_Site='cross-site')),
                                      ('a sandboxed page', url, dict(Origin='null')),
                                      ('a rebound name', url, dict(Host=f'evil.example:{port}', Origin=f'http://evil.example:{port}'))):
            statuses = [ask(target, 'GET', **headers), ask(target, 'POST', 'pause', **headers), ask(target, 'POST', 'leave', **headers)]
            time.sleep(3)
            net.note('page', what=what, statuses=statuses, is_moved=bool(node.status()['rest'] or node.status()['leaving']))

        net.phase('mistyped secrets, and secrets in the wrong place')
        grant, invite = net.grants['main'], net.must('steward', 'invite')
        for word, words in ((grant, ('put', 'ticket', '--grant', grant[:-1])), (invite, ('put', 'ticket', '--grant', invite)),
                            (invite, ('node', '--dir', 'unused', '--invite', invite[:-1])), (grant, ('node', '--dir', 'unused', '--invite', grant)),
                            (invite, ('status', '--ticket', invite)), (grant, ('steward', 'revoke', grant[:-1])),
                            (grant, ('gateway', '--grant', grant, '--token', grant[:-1] + '!'))):
            result, _, out = net.command('steward', *words, timeout=15, says_all=True, is_wrong=True)
            said = result['said'] + out
            net.note('error', what=[w[:8] for w in words], code=result['code'], repeats=any(word[k:k + 24] in said for k in range(8, len(word) - 24)))

        net.phase('the wrong folders')
        before = keys()
        for words in ((), ('--founder-dir', 'new-founder'), ('--dir', 'new-steward', '--founder-dir', node.dir),
                      ('--dir', 'new-steward-2', '--founder-dir', 'new-founder-2', '--root-key', 'steward.root-key')):
            result = net.command('steward', 'steward', 'init', '--address', '127.9.0.1:4919', *words)[0]
            net.note('second founding', what=words, before=before, after=keys(), **result)
        net.must('steward', 'init', '--dir', 'elsewhere', '--founder-dir', 'its-founder', '--address', '127.9.0.1:4919')
        foreign = net.must('steward', 'invite', '--dir', 'elsewhere')

        def start(what, *words):
            before = tree_of(node.dir + '/chunks'), keys()
            result = net.command('owner', 'node', '--dir', node.dir, '--no-page', *words, timeout=15)[0]
            net.note('wrong folder', what=what, is_kept=before[0].items() <= tree_of(node.dir + '/chunks').items() and before[1] == keys(), **result)
        start('in use')
        net.kill(node, kind='restart')
        start('foreign', '--invite', foreign)
        with open(node.dir + '/format', 'r+') as file:
            old = file.read()
            file.seek(0)
            file.write(old.replace('sectionstore ', 'sectionstore 1000'))
            file.flush()
            start('newer')
            file.seek(0)
            file.truncate(file.write(old))
        net.wake(node)
    net.settle('the unrest')
    net.finish()


@scenario
def old_steward(net):
    """A copy of the steward's folder from before a revocation and a withdrawal signs: at once, overruling, and offline."""
    net.found(20, '--elders 10')
    hidden, other = net.fill(100, 900)[:2]
    for label in ('fired', 'a'):
        net.grant(label)
    for copy in ('old', 'offline', 'overruling'):
        shutil.copytree(net.work + '/steward', f'{net.work}/{copy}')

    def try_them(turn):
        net.phase(turn)
        time.sleep(21)
        net.put('fired', small(net, ''), grant='fired', patience=5, after_old_copy=True)
        for gateway in net.gateways:
            net.read(hidden, gateway)

    with unrest(net):
        surely(lambda: net.steward('revoke', 'revoke', 'fired', grant='fired'))
        hidden['is_withdrawn'] = True
        surely(lambda: net.steward('withdraw', 'withdraw', hidden['link'], files=[hidden['file']]))
        time.sleep(6)
        for _ in range(8):  # So that its notice has a higher number than any that the network will have.
            surely(lambda: net.command('offline', 'steward', 'relays', '--none', '--dir', 'offline', has_ticket=False)[0])
        for words in (('revoke', 'a', '--dir', 'old', '--yes'), ('withdraw', other['link'], '--dir', 'old', '--yes'), ('relays', '--none', '--dir', 'old'),
                      ('contacts', '127.2.0.2:8080', '--dir', 'old', '--root-key', 'steward.root-key'), ('announce', 'offline/notice')):
            net.note('old copy', what=words[0], **net.command('backup', 'steward', *words)[0])
        try_them('after the old copies have been refused')
        surely(lambda: net.command('backup', 'steward', 'revoke', 'a', '--dir', 'overruling', '--yes', '--overrule')[0])
        try_them('after an old copy has overruled')
        net.status('offline', '--ticket', 'offline/ticket')
        try_them('after the ticket of a copy that has signed offline was used')
    net.settle('the unrest')
    net.finish()


@scenario
def undone(net, they_return=False):
    """The only nodes that know a name's last two versions are gone, but for their chunks. The rest are re-founded, and a stranger brings those back."""
    net.flags = lambda i: ['--refound-after', '10']
    net.found(20, '--elders 7 --spares 9 --split-at 40', refounds=True)
    net.add_name('alpha', 1)
    net.fill(100)
    time.sleep(5)
    net.look()
    # The founder must be one of them. The gateways' tickets name it, and nothing else leads anyone to nodes that the section has removed.
    asleep = [n for n in net.up() if n is net.nodes[0] or n not in net.elders()][:9]
    net.kill(*asleep)
    for k in (2, 3):
        surely(lambda: net.put('alpha0', small(net, ''), f'alpha/page-{k}', 'alpha0'))
    record = net.command('librarian', 'log', 'alpha', '--json')[1]['versions'][0]['record']
    time.sleep(5)
    net.phase('all who know of the versions are lost')
    lost = net.up()
    net.kill(*lost)
    for node in lost:
        for chunk in node.chunks():
            for heir in [n for n in asleep if not n.has(chunk)]:
                shutil.copy(node.path(chunk), heir.path(chunk))
    if not they_return:
        net.destroy(*lost)
    net.wake(*asleep)
    if not net.wait(lambda: not net.command('rescuer', 'steward', 'refound', '/', '--yes')[0]['code'] or time.sleep(4), 120):
        raise SetupFailed(net.command('rescuer', 'steward', 'refound', '/', '--yes')[0]['said'])
    net.note('fault', kind='re-founding', who='')
    net.settle('the re-founding', at_least=20)
    before = versions(net, 'alpha')
    if they_return:
        net.wake(*lost)
        net.settle('their return', at_least=10)
        net.wait(lambda: versions(net, 'alpha') == 3, 180)
        net.note('came back', before=before, after=versions(net, 'alpha'), newest=3)
    else:
        result = net.command('stranger', 'bring-back', record)[0]
        net.note('brought back', before=before, after=versions(net, 'alpha'), newest=3, **result)
    net.finish(audit=False)


@scenario
def came_back(net):
    """The same, but nobody brings the versions back: the nodes that know of them return after the re-founding."""
    undone(net, they_return=True)


@scenario
def cited(net):
    """A quorum of elders goes on behind a cut, before and after the rest are re-founded. Both sides publish to two names, and every number is read."""
    net.flags = lambda i: ['--refound-after', '10']
    net.found(20, '--elders 7 --spares 9 --split-at 40', refounds=True, forks=True)
    net.add_name('alpha')
    for k in range(2):
        net.grant(f'beta{k}', 'beta')  # The re-founded state will not have heard of this name.
    time.sleep(5)
    net.look()
    net.status('old')
    net.status('new')
    few = [n for n in net.up() if n is net.nodes[0] or n not in net.elders()][:9]
    net.kill(*few)
    for node in net.up():  # Whoever publishes among the few must be able to read alpha@1.
        for chunk in node.chunks():
            for heir in [n for n in few if not n.has(chunk)]:
                shutil.copy(node.path(chunk), heir.path(chunk))
    cut = net.cut(*few, net.user('new'))
    net.wake(*few)
    given = {'alpha@1'}

    def publish(who, k):
        for name in ('alpha', 'beta'):
            written = surely(lambda: net.put(who, small(net, ''), f'{name}/p0', f'{name}{k}'))
            given.add(f"{name}@{written['version']}")
            net.get(who, f"{name}@{written['version']}", must=True)

    def read_all():
        for what in sorted(given):
            at_once(*[lambda who=who: net.get(who, what, timeout=20) for who in ('old', 'new')], lambda: net.read_name(what, 'p0'))

    net.phase('the old elders go on unseen')
    publish('old', 0)
    net.note('fault', kind='re-founding', who='')  # Beforehand, as there are two histories before the command ends.
    refound = lambda: net.command('new', 'steward', 'refound', '/', '--yes', '--ticket', net.first_ticket)[0]  # It names the founder.
    if not net.wait(lambda: not refound()['code'] or time.sleep(4), 120):
        raise SetupFailed(refound()['said'])
    net.phase('both sides publish')
    for who, k in (('new', 1), ('old', 0), ('new', 1)):
        publish(who, k)
    read_all()
    net.heal(cut)
    net.phase('the old elders yield')
    net.wait(lambda: all(n.status().get('generation', 0) >= 10 ** 9 for n in net.up()), 90)
    publish('new', 1)
    read_all()
    for name in ('alpha', 'beta'):
        result, log, _ = net.command('new', 'log', name, '--json')
        net.note('log', name=name, versions=[[v['version'], v['link']] for v in (log or {}).get('versions', [])], **result)


@scenario
def unseated(net):
    """An elder votes both ways, two holders refuse all chunks, and one withholds them, in a network without spares."""
    net.found(26, '--elders 10 --spares 0 --merge-at 12')
    net.add_name('alpha')
    net.fill(300)
    net.load(writes=3, reads=8)

    def standing(kind, nodes, began):
        net.look()
        net.note(kind, a=began, who=[n.name for n in nodes], **{key: [a for s in net.sections for a in s[key]] for key in ('adults', 'newcomers')})

    def is_adult(node):
        return any(node.address in s['adults'] for s in net.sections)

    net.phase('an elder votes both ways')
    elder, began = next(n for n in net.elders() if n.invite), net.now()
    elder.is_busy = True
    net.corrupt(elder, 'equivocator')
    net.wait(lambda: not is_adult(elder), 180)
    net.kill(elder)
    net.phase('it comes back, honest, and with its invite')
    elder.lie = None
    net.wake(elder)
    time.sleep(25)
    standing('after two votes', [elder], began)
    net.destroy(elder)

    net.phase('two holders refuse')
    plain = lambda chunk: [n for n in net.keepers(chunk) if n not in net.elders() and n.invite]
    file = next(f for f in iter(lambda: net.new_file(900), None) if len(plain(net.addresses(f)[0])) > 1)
    refusers, began = plain(net.addresses(file)[0])[:2], net.now()
    for node in refusers:
        net.corrupt(node, 'refuser')
    net.put('archivist', {'': file}, patience=180, timeout=200, due='D64')
    standing('after refusals', refusers, began)
    net.destroy(*refusers)
    net.settle('the refusers', at_least=15)

    net.phase('a holder withholds everything')
    net.unload()
    holder = max((n for n in net.up() if n not in net.elders() and n.invite), key=lambda n: len(n.chunks()))
    chunks, began = set(holder.chunks()) & set(net.wanted()), net.now()
    honest = lambda: {c: sum(n.has(c) for n in net.up() if n is not holder) for c in chunks}
    short = [c for c, copies in honest().items() if copies < 5]
    if not short:
        raise SetupFailed('the others have five copies of all its chunks already')
    net.corrupt(holder, 'pretender')
    # Nobody reads or writes, so only a challenge can find it out. Its restart may set off a few copies, but not half of them.
    mended = lambda: sum(copies >= 5 for chunk, copies in honest().items() if chunk in short)
    net.wait(lambda: 2 * mended() >= len(short), 120)
    net.note('stood in for', who=holder.name, a=began, short=len(short), mended=mended())
    net.destroy(holder)
    net.settle('the liars')
    net.finish()


@scenario
def greedy(net):
    """One address reads all that it can, from nodes with limits and then with allowances. Others read and write, and a node is lost."""
    net.found(12, '--elders 4 --spares 0', kib=256)
    large, records = net.fill(60, 1 << 18), net.fill(60, 9000)
    glutton = net.add_gateway(0)
    net.kill(glutton, kind='gateway restart')
    net.own_source(glutton, '127.5.0.1')
    net.own_source(net.user('watcher'), '127.6.0.1')  # It makes new connections every second, and so uses up its own address's share.
    net.wake(glutton)

    @contextlib.contextmanager
    def greed():
        is_over, answers = threading.Event(), []

        def read():
            while not is_over.wait(0.05):
                answers.append(net.http(glutton, '/a/' + net.random.choice(large)['link'], timeout=30)[0])
        threads = [threading.Thread(target=read, daemon=True) for _ in range(48)]
        [thread.start() for thread in threads]
        net.note('fault', kind='greedy reader', who=glutton.name)
        yield answers
        is_over.set()
        net.say('the greedy one got', {status: answers.count(status) for status in set(answers)})

    def others():
        for turn in range(5):
            for written in net.random.sample(records, 4) + net.random.sample(large, 1):
                net.read(written, net.gateways[0], due='D65')
            net.put('archivist', small(net, ''), due='D65')

    net.phase('under limits')
    slow_links(net, '100KB')
    with greed():
        time.sleep(10)
        others()
        net.destroy(next(n for n in net.up() if n not in net.elders()))
        net.settle('a loss, while the greedy one reads on', at_least=15)
    net.phase('under allowances')
    for node in net.up():
        net.command('owner', 'node', 'limit', 'monthly-traffic', '20GB', '--dir', node.dir)
    slow_links(net, 'unlimited')
    with greed() as answers:
        if not net.wait(lambda: sum(status in (429, 503) for status in answers[-40:]) > 30, 90):
            raise SetupFailed('the greedy one has not used up its share')
        others()
    for node in net.up():
        net.command('owner', 'node', 'limit', 'monthly-traffic', 'unlimited', '--dir', node.dir)
    net.settle('the allowances', at_least=8)
    net.finish()


@scenario
def crowded(net):
    """A gateway gets 2,000 readers that stall, and then more first reads than the nodes can carry. Also counts what idling and a miss cost."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    net.found(12, '--elders 7 --spares 0', kib=256)
    records, large = net.fill(60, 9000), net.fill(700, 1 << 18)
    with open(net.work + '/film', 'wb') as file:
        file.write(os.urandom(24 << 20))
    film = net.must('put', 'film', '--grant', net.grants['main'])
    net.settle('filling', at_least=15)

    net.phase('nothing to decide')
    meters, began, generation = {n.name: net.meter(n) for n in net.up()}, net.now(), net.sections[0]['generation']
    net.is_watching = False
    time.sleep(30)
    sent, seconds = {who: meter()[0] for who, meter in meters.items()}, net.now() - began
    net.is_watching = True
    net.look()
    net.note('idle', seconds=seconds, sent=sent, entries=net.sections[0]['generation'] - generation)

    net.phase('chunks that were never saved')
    gateway = net.gateways[1]
    messages = lambda: net.metrics(gateway)['messages_total']
    messages()
    time.sleep(5)
    began, before = net.now(), messages()
    statuses = [net.http(gateway, '/a/' + link_to(os.urandom(32), records[0]['link']))[0] for _ in range(30)]
    time.sleep(4)  # The count is not kept quite current.
    seconds, after = net.now() - began, messages()
    time.sleep(seconds)
    net.note('misses', statuses=statuses, messages=after - before, when_idle=messages() - after)

    gateway = net.add_gateway(16, 'main', '--buffer-mib', 512)

    def memory(connections):
        status = open(f'/proc/{gateway.process.pid}/status').read()
        net.note('memory', by=gateway.name, mib=int(re.search(r'VmHWM:\s*(\d+)', status)[1]) >> 10, cache=16, buffer=512, connections=connections,
                 threads=int(re.search(r'Threads:\s*(\d+)', status)[1]))

    with unrest(net, reads=2):
        net.phase('2,000 readers stall')
        net.note('fault', kind='stalled readers', who=gateway.name)
        stalled = []
        for k in range(2000):
            stalled.append(out := socket.socket())
            out.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            out.bind((f'127.3.{k % 8}.{k // 8 + 1}', 0))
            out.connect((gateway.ip, 8080))
            out.sendall(f'GET /a/{film} HTTP/1.1\r\nHost: a\r\nRange: bytes={k * 9000}-\r\n\r\n'.encode())
            time.sleep(0.01)
        time.sleep(8)
        for written in records[:30]:
            net.read(written, gateway, due='D67')
            time.sleep(0.3)
        memory(len(stalled))
        [out.close() for out in stalled]
    net.settle('the stalled readers')
    net.unload()

    net.phase('more first reads than the nodes can carry')
    slow_links(net, '100KB')
    net.note('fault', kind='overload', who=gateway.name)

    # A gateway fetches 4 MiB at a time for each node. That is 192 of these 700, and the nodes send five a second.
    async def ask(k):
        await asyncio.sleep(k / 50)
        began, (reader, writer) = time.time(), await asyncio.open_connection(gateway.ip, 8080, local_addr=(f'127.3.9.{k % 200 + 1}', 0))
        writer.write(f"GET /a/{large[k]['link']} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
        try:
            return int((await asyncio.wait_for(reader.readline(), 60))[9:12] or 0), round(time.time() - began, 2)
        except TimeoutError:
            return -1, 60
        finally:
            writer.close()

    async def crowd():
        return await asyncio.gather(*map(ask, range(len(large))))
    net.note('overload', by=gateway.name, answers=asyncio.run(crowd()))
    memory(2000)
    slow_links(net, 'unlimited')
    time.sleep(15)
    for written in records[30:] + large[:10]:
        net.read(written, gateway, due='D67')
    net.finish()
