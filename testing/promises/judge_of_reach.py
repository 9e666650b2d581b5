"""What a run must have seen. Without it, the rules for it would hold because they had nothing to judge."""
from collections.abc import Callable
from typing import TYPE_CHECKING

from common import Event

if TYPE_CHECKING:
    from judge import Judge

Sight = tuple[str, str, str, Callable[[Event], object]]  # The promise, what is needed, and the kind of event that shows it.


def of_upkeep(judge: 'Judge') -> list[Sight]:
    def is_purged(read: Event) -> bool:
        return any(act['kind'] == 'purge' and act['t'] < read['a'] and read['file'] in act['files'] for act in judge.acts)
    return [
        ('B3', 'a read that is served', 'read', lambda r: r['status'] == 200),
        ('D47', 'a refused read of what is withdrawn', 'read', lambda r: r['status'] == 451 and not is_purged(r)),
        ('D50', 'a refused read of what is purged', 'read', lambda r: r['status'] == 451 and is_purged(r)),
        ('D28', 'a paused node', 'traffic', lambda e: 'allowance' not in e),
        ('D20', 'a power cut of all', 'census', lambda c: c['why'] == 'after a power cut'),
        ('D1', 'an unplugged disk', 'disk', lambda e: e['kind'] == 'unplugged'),
        ('D51', 'a grant that is refused', 'write', lambda w: w['grant'] in ('doomed', 'forged') and 'revoked' in w['said']),
        ('D59', 'a get without a map', 'get', lambda g: g['by'].startswith('new') and g['code'] == 0),
    ]


def of_browsing(judge: 'Judge') -> list[Sight]:
    return [
        ('B3', 'a read that is served', 'read', lambda r: r['status'] == 200),
        ('D33', 'a range', 'read', lambda r: r['status'] == 206),
        ('D67', 'a slow read that is served', 'read', lambda r: r['status'] == 200 and r.get('is_slow')),
        ('D37', 'a denied read', 'read', lambda r: r['status'] == 451),
        ('D34', 'a read that is unavailable', 'read', lambda r: r['status'] == 503),
        ('D33', 'a path that is not there', 'not there', lambda e: e['status'] == 404),
        ('B3', 'a listing', 'listing', lambda e: e['status'] == 200),
        ('B3', 'a get', 'get', lambda g: g['code'] == 0),
        ('D25', 'a limited radius', 'section', lambda s: s['radii']),
    ]


def of_crawled(judge: 'Judge') -> list[Sight]:
    return [('D170', 'a crawler that is held back', 'read', lambda r: r['status'] == 429)]


def of_reserve(judge: 'Judge') -> list[Sight]:
    return [
        ('D171', 'a crawler that is held back', 'read', lambda r: r['status'] == 429),
        ('D171', 'a loan from the reserve', 'reserve', lambda e: e['percent'] is not None and e['percent'] < 100),
        ('D171', 'a node that has used most of its allowance', 'traffic', lambda e: e['bytes'] > 0.6 * e['allowance']),
        ('D172', 'a get that has waited', 'get', lambda g: g.get('due') and g['t'] - g['a'] > 20),
    ]


def of_sealed(judge: 'Judge') -> list[Sight]:
    return [
        ('D165', 'a command that has sealed its notice', 'steward', lambda e: e.get('is_sealed') and not e['code'] and not e.get('unconfirmed')),
        ('D165', 'a refused read', 'read', lambda r: r['status'] == 451),
        ('D166', 'a grant that writes until it is revoked', 'write', lambda w: w['grant'].startswith('fired') and w['ok']),
    ]


SIGHTS = {'upkeep': of_upkeep, 'browsing': of_browsing, 'crawled': of_crawled, 'reserve': of_reserve, 'sealed': of_sealed}


def sights(judge: 'Judge') -> None:
    for promise, what, kind, shows in SIGHTS[judge.meta['must_see']](judge) if 'must_see' in judge.meta else []:
        judge.check(f'{promise} the run has seen {what}', any(map(shows, judge.of[kind])), judge.meta, 'there is none')


RULES = [sights]
