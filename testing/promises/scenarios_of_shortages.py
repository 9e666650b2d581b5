"""Who is served when the nodes' links or their allowances run short."""
import calendar
import contextlib
import http.client
import itertools
import random
import threading
import time
from collections.abc import Iterator
from functools import partial

from common import Event, digest
from recorder import Network, Party, SetupFailed
from scenarios import at_once, scenario, slow_links
from scenarios_of_use import surely, unrest

BULK = {'Sectionstore-Class': 'bulk'}
HOUR = 3600
ARRIVALS = itertools.count()


def newcomer() -> str:
    """An address that has asked for nothing yet."""
    k = next(ARRIVALS)
    return f'127.{20 + k // 62500}.{k // 250 % 250}.{k % 250 + 1}'


def ask(net: Network, gateway: Party, written: Event, role: str, source: str | None = None, is_marked: bool = False, **facts: object) -> Event:
    """Reads an upload from the address `source`, or from a new one. `is_marked` is what a proxy does to a robot that it knows."""
    began, status, body, is_cut, wait = net.now(), 0, b'', False, None
    with contextlib.closing(http.client.HTTPConnection(str(gateway.ip), 8080, 60, (source or newcomer(), 0))) as connection:
        try:
            connection.request('GET', '/a/' + written['link'], headers=BULK if is_marked else {})
            reply = connection.getresponse()
            status, wait = reply.status, reply.headers.get('Retry-After')
            body = reply.read()
        except http.client.IncompleteRead as cut:
            body, is_cut = cut.partial, True
        except TimeoutError:
            status = -1
        except (OSError, http.client.HTTPException):
            status = 0
    said = '' if status == 200 else body[:140].decode(errors='replace').strip()
    event: Event = net.note('read', by=gateway.name, a=began, file=written['file'], span=None, status=status, is_cut=is_cut, length=len(body),
                            digest=digest(body), must=False, said=said, role=role, retry_after=wait, **facts)
    return event


@contextlib.contextmanager
def crawl(net: Network, gateway: Party, records: list[Event], sources: list[str | None], is_marked: bool = False) -> Iterator[list[int]]:
    """One connection for each of the `sources`, which never heeds `Retry-After`. Gives the statuses so far."""
    is_over, statuses = threading.Event(), []

    def read(source: str | None) -> None:
        while not is_over.is_set():
            statuses.append(status := ask(net, gateway, random.choice(records), 'crawler' if source else 'disguised', source, is_marked)['status'])
            is_over.wait(0 if status == 200 else 0.5)
    threads = [threading.Thread(target=read, args=[source], daemon=True) for source in sources]
    net.note('fault', kind='crawl', who=gateway.name)
    for thread in threads:
        thread.start()
    try:
        yield statuses
    finally:
        is_over.set()
        for thread in threads:
            thread.join()
        net.say(f'a crawl at {gateway} got', {status: statuses.count(status) for status in set(statuses)})


def crawled(net: Network, params: str = '--elders 7 --spares 0') -> None:
    """Crawlers ask for many times what the nodes' uplinks carry, while nodes die. People read beside them, and a crawler reads what is cached."""
    net.found(18, params, kib=256, must_see='crawled')
    records, (favourite,) = net.fill(700, 1 << 18), net.fill(1, 20_000)
    gateway = net.add_gateway(16)
    net.settle('filling', at_least=5)
    slow_links(net, '400KB')
    crawlers: list[str | None] = [f'127.4.0.{k + 1}' for k in range(4)]

    def person() -> None:
        ask(net, gateway, random.choice(records), 'person', due='D170')

    def cached() -> None:
        ask(net, gateway, favourite, 'cached', crawlers[0])

    def nothing_is_short() -> None:
        for source in crawlers * 3:
            ask(net, gateway, random.choice(records), 'unhindered', source, source == crawlers[-1])
    with net.meanwhile(*[(3, person)] * 8):
        net.phase('nothing is short')
        time.sleep(15)
        nothing_is_short()
        for _ in range(5):
            cached()
        net.phase('a crawl, among kills')
        with net.meanwhile((0.1, cached)), crawl(net, gateway, records, crawlers[:3] * 40), crawl(net, gateway, records, crawlers[3:] * 40, True):
            with unrest(net, writes=1, reads=1, audits=False):
                time.sleep(70)
            net.destroy(*net.random.sample([node for node in net.up() if node.invite], 2))
            net.settle('two losses, while the crawl goes on', at_least=20)
            net.note('fault', kind='crawl', who=gateway.name)
        time.sleep(15)
        net.phase('the crawl is over')
        nothing_is_short()
    slow_links(net, 'unlimited')
    net.settle('the crawl', at_least=8)
    net.finish()


def crawled_spares(net: Network) -> None:
    """The same with the default spares, so that each chunk has eleven sources."""
    crawled(net, '--elders 7')


def reserve(net: Network) -> None:
    """A month's last four hours, on 1 GB. Crawlers take each hour, and nodes fail. People borrow, until a crawl that passes for them drains the reserve."""
    allowance, meters = 10 ** 9, {}
    today = time.gmtime()
    month_ends = calendar.timegm((today.tm_year + today.tm_mon // 12, today.tm_mon % 12 + 1, 1, 0, 0, 0))
    offset = int(month_ends - 4 * HOUR - time.time())

    def prepare(node: Party) -> None:
        net.set_clock(node, offset)
        meters[node] = net.meter(node)

    def set_clocks(seconds_left: int) -> None:
        for node in net.up():
            net.set_clock(node, int(month_ends - seconds_left - time.time()))

    def gateway_with(*flags: str) -> Party:
        gateway: Party = net.add_gateway(0)
        net.kill(gateway, kind='gateway restart')
        net.own_source(gateway, f'127.5.0.{len(net.gateways)}')
        gateway.flags, gateway.takes_uploads = ['--cache-mib', 0, '--disk-cache-mib', 0, *flags], False
        net.wake(gateway)
        net.wait(lambda: net.http(gateway, '/readyz')[0] == 200, 20)
        return gateway

    def use_up(gateway: Party, is_bulk: bool) -> None:
        with crawl(net, gateway, large, ['127.4.0.1' if is_bulk else None] * 6, is_bulk) as statuses:
            if not net.wait(lambda: len(statuses) > 24 and 200 not in statuses[-24:], 150):
                raise SetupFailed(f'a crawl at {gateway} was never refused')

    def person(gateway: Party, records: list[Event]) -> None:
        ask(net, gateway, random.choice(records), 'person', due='D171')

    def look_for_rests() -> None:
        rested.update(node for node in net.up() if node.status().get('rest') or node.status().get('leaving'))

    net.prepare = prepare
    net.own_source(net.user('watcher'), '127.6.0.1')
    net.found(8, '--elders 4 --spares 0 --merge-at 5', kib=1024, must_see='reserve')
    large, light = net.fill(48, 1 << 20), net.fill(48, 9000)
    film = surely(lambda: net.put('archivist', {'': net.new_file(3 << 20)}))
    granted, revoked = (gateway_with('--grant', net.must('steward', 'grant', '--read-only', '--label', label)) for label in ('readers', 'stolen'))
    plain = gateway_with()
    surely(lambda: net.steward('revoke', 'revoke', 'stolen', grant='stolen'))
    for node in net.up():
        surely(partial(lambda folder: net.command('owner', 'node', 'limit', 'monthly-traffic', allowance, '--dir', folder)[0], node.dir))
    net.is_watching, rested = False, set[Party]()
    time.sleep(6)
    with net.meanwhile((0.3, look_for_rests)):
        net.phase('crawlers take the hour')
        with net.meanwhile((0.3, partial(person, granted, light))):
            with net.meanwhile((0.3, partial(person, plain, light))):
                at_once(partial(use_up, granted, True), partial(use_up, plain, True))
            at_once(partial(use_up, plain, False), partial(use_up, revoked, False))
        net.phase('people borrow, while nodes fail')
        with net.meanwhile(*[(0.5, partial(person, granted, large))] * 4), crawl(net, granted, large, ['127.4.0.1'] * 6, True):
            frozen, crashed, lost = net.random.sample([node for node in net.up() if node not in net.elders()], 3)
            for node, fault in ((frozen, net.pause), (crashed, net.kill)):
                fault(node)
                time.sleep(4)
                net.wake(node)
                time.sleep(8)
            net.destroy(lost)
            time.sleep(40)
        net.note('reserve', percent=net.metrics(granted).get('reserve_left_percent'))
        net.phase('get waits for the next hour')
        net.own_source(net.user('patient reader'), f'127.5.0.{len(net.gateways)}')
        use_up(plain, False)
        set_clocks(3 * HOUR + 30)
        net.get('patient reader', film['link'], files=film['files'], due='D172', timeout=200)
        for hours_left in (3, 2, 1):
            net.phase(f'crawlers that pass for people, {hours_left} hours before the month ends')
            set_clocks(hours_left * HOUR - 240)
            time.sleep(62)  # So long a gateway may leave a node alone that has refused it.
            at_once(*[partial(use_up, gateway, False) for gateway in (granted, plain, revoked)])
        time.sleep(12)
    for node in net.up():
        net.note('traffic', who=node.name, bytes=sum(meters[node]()), allowance=allowance)
        net.note('rest', who=node.name, has_rested=node in rested)
        net.command('owner', 'node', 'limit', 'monthly-traffic', 'unlimited', '--dir', node.dir)
    time.sleep(6)
    net.is_watching = True
    net.settle('the month', at_least=8)
    net.finish()


for play in (crawled, crawled_spares, reserve):
    scenario(play)
