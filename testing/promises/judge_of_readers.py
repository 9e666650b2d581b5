"""Rules for blackouts, listings, ranges, and what searches, ZIPs and S3 show."""
from typing import TYPE_CHECKING

from common import NEVER, WITHIN_SECONDS

if TYPE_CHECKING:
    from judge import Judge

FRESH = 30  # A record that was saved so shortly before a blackout may have no copy abroad yet.
WRITES_RESUME = 120


def blackouts(judge: 'Judge') -> None:
    for e in judge.of['copies abroad']:
        judge.check('D147 every chunk has four copies abroad', not e['short'], e, f"{e['short']} lack them")
    for e in judge.of['blackout']:
        ages = {w['file'][0]: e['a'] - w['b'] for w in judge.saved if 'file' in w}
        reads = [r for r in judge.of['read'] if e['a'] <= r['t'] and r['a'] <= e['t']]
        failed = [r for r in reads if r['status'] not in (200, 206) or r['is_cut']]
        fresh = [r for r in failed if -1 < ages.get(r['file'][0], NEVER) < FRESH]
        others = [r for r in failed if r not in fresh]
        judge.check('D148 reads go on in a blackout', not others or e['percent'] > 55 and len(others) < len(reads) / 1000, e,
                    f"{len(others)} of {len(reads)} failed: {[(r['a'], r['by'], r['status'], r.get('said')) for r in others[:3]]}")
        # A write that waits is as late as its answer.
        late = [w['b'] - e['returned'] for w in judge.of['write'] if e['a'] < w['b'] and w['a'] < e['t'] and (not w['ok'] or w['b'] - w['a'] > 5)]
        judge.check('D149 writes resume after a blackout', max(late, default=0) <= WRITES_RESUME, e, f'not for {max(late, default=0):.0f} s')
        times = sorted(r['t'] - r['a'] for r in reads if r not in failed) or [0]
        judge.notes[f"{e['percent']}% dark: {len(failed)} of {len(reads)} reads failed, and the others' p99 was {1000 * times[len(times) * 99 // 100]:.0f} ms; "
                    f'writes waited until {max(late, default=0):.0f} s after the return'] += 1
        judge.check('D148 so do those of what was saved just before', not fresh or e['percent'] > 55 and len(failed) < len(reads) / 1000, e,
                    f"{len(fresh)} failed, of records saved up to {max((ages[r['file'][0]] for r in fresh), default=0):.1f} s before it")


def listings(judge: 'Judge') -> None:
    for e in judge.of['listing']:
        right = sorted([path, size] for path, (_, size) in e['files'].items())
        judge.check('B3 D34 a listing is right', e['status'] in (0, 200, 429, 503) and e['entries'] in (None, right), e, f"{e['status']} {e['entries']}")
    for e in judge.of['not there']:
        judge.check('D33 a path or a range that is not there is called so', e['status'] in (0, 429, 503, e['due']), e, f"{e['status']} for {e['due']}")
    for r in judge.of['read']:
        if r['span'] and r['status'] in (200, 206) and 'range' in r:
            (first, last), size = r['span'].split('-'), r['file'][1]
            span = range(size)[int(first):int(last or size) + 1] if first else range(size)[-int(last):]
            judge.check('D33 a range says which it is', (r['status'], r['range']) == (206, f'bytes {span[0]}-{span[-1]}/{size}'), r, f"{r['range']} for {r['span']}")


def takedowns(judge: 'Judge') -> None:
    """A path is `down` or `up` only once the last change to it has had its time."""
    for e in judge.of['shown']:
        what = f"{e['way']} ({e['status']})"
        judge.notes['shown by ' + what] += 1
        if e['must'] and e['way'] != 'S3 read':
            judge.check('B14 D5 readable once the faults allow', e['paths'] and e['is_whole'], e, what)
        if e['paths'] is None:
            continue
        last = {path: change for change in judge.of['takedown'] if change['a'] <= e['t'] for path in change['paths']}
        settled = {path: change['is_down'] for path, change in last.items() if change['t'] + WITHIN_SECONDS <= e['a']}
        down = {path for path in settled if settled[path]}
        up = set(e['originals']) - set(last) | set(settled) - down
        promise = 'D143' if e['way'].startswith('S3') else 'D156' if e['way'] == 'search' else 'D157'
        if down:
            judge.check(f'{promise} nothing that is taken down is shown', not down & set(e['paths']), e, f"{what}: {down & set(e['paths'])}")
        if e['is_whole']:
            judge.check(f'{promise} all the rest is shown', up <= set(e['paths']), e, f"{what} lacks {len(up - set(e['paths']))}: {up - set(e['paths'])}")
        if isinstance(e['paths'], dict):
            judge.check('B3 the right bytes', e['paths'].items() <= e['originals'].items(), e, what)
        if 'left_out' in e:
            named = [word.strip('/:').removeprefix('letters/') for word in e['left_out'].split()]
            unnamed = [path for path in e['originals'] if path not in e['paths'] and path not in named and path.split('/')[0] not in named]
            judge.check('D157 a ZIP names what it leaves out', not unnamed, e, f"{unnamed}: {e['left_out']}")
    for r in judge.of['read']:
        if r.get('is_case') and (act := judge.takedown(r['file'], r['t'])) and act['kind'] == 'undo' and not act['code']:
            judge.check('D49 an undone withdrawal ends', r['status'] != 451 or r['a'] < act['t'] + WITHIN_SECONDS, r, r['file'])


RULES = [blackouts, listings, takedowns]
