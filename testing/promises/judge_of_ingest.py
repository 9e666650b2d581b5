"""Each key of a bucket must behave as one register, whichever gateway is asked. A write without a clear answer may take effect at any later time."""
from collections import defaultdict
from dataclasses import dataclass
from itertools import combinations
from typing import TYPE_CHECKING

from common import NEVER, Event

if TYPE_CHECKING:
    from judge import Judge

NEWEST = 'D139 S3 reads and lists the newest write'
CONDITIONS = 'D140 a condition is decided once, and rightly'
REFUSALS = (412, 404)  # S3 gives the second to If-Match for a key that is not there.


@dataclass
class Span:
    """A write had taken effect by `since`, and its value was the key's at some moment from `until` on."""
    write: Event
    since: float
    until: float


def sightings(judge: 'Judge', writes: dict[str, list[Event]]) -> dict[str, list[Event]]:
    """What each key was seen to hold. A listing reads every key under its prefix, and None is for a key that is not there."""
    seen = defaultdict(list)
    for read in judge.of['s3 read'] + judge.of['s3 copy'] + [w for w in judge.of['s3 write'] if w['status'] == 404]:
        if read['status'] in (200, 404):
            seen[read['key']].append({**read, 'value': read['value'] if read['status'] == 200 else None})
    for listing in judge.of['s3 listing']:
        etags = listing['etags']
        for key in {*writes, *etags} if listing['status'] == 200 else ():
            if key in etags:
                values = [w['value'] for w in writes.get(key, []) if w['value'] and (w['etag'] == etags[key] or not w['etag'])]
                seen[key].append({**listing, 'value': values[0] if values else 'the ETag ' + etags[key]})
            elif key.startswith(listing['prefix']):
                seen[key].append({**listing, 'value': None})
    return seen


def register(judge: 'Judge', key: str, writes: list[Event], reads: list[Event]) -> list[Span]:
    """Two values cannot each come before the other. Gives the writes that are known to have taken effect."""
    spans = {w['value']: Span(w, w['b'] if w['status'] == 200 else NEVER, w['a']) for w in writes if w['value']}
    for read in [r for r in reads if r['value']]:
        span = spans.get(read['value'])
        judge.check('B3 the right bytes', span and span.write['a'] <= read['b'], read, f"nobody had written {read['value']} to {key}")
        if span:
            span.since, span.until = min(span.since, read['b']), max(span.until, read['a'])
        if span and span.write['etag'] and 'etag' in read:
            judge.check('D141 an object keeps its ETag and metadata', (read['etag'], read['metadata']) == (span.write['etag'], read['value']), read, key)
    applied = [span for span in spans.values() if span.since < NEVER]
    for one, other in combinations(applied, 2):
        judge.check(NEWEST, not (one.since < other.until and other.since < one.until), other.write,
                    f'{key} had one value from {one.since} to {one.until} s, and another from {other.since} to {other.until} s')
    deletions = [(-NEVER, -NEVER)] + [(w['a'], w['b'] if w['status'] == 200 else NEVER) for w in writes if not w['value']]
    for read in [r for r in reads if not r['value']]:
        last_there = max((span.until for span in applied if span.since < read['a']), default=-NEVER)
        judge.check('B14 D138 an acknowledged object is there', any(a <= read['b'] and b >= last_there for a, b in deletions), read, f'{key} is missing')
    for a, b in deletions[1:] + [(r['a'], r['b']) for r in reads if not r['value']]:
        judge.check(NEWEST, not any(span.since < a and b < span.until for span in applied), {'t': a}, f'{key} was gone, and its old value came back')
    return applied


def conditions(judge: 'Judge', key: str, writes: list[Event], applied: list[Span]) -> None:
    """No value is written twice, and no key that is claimed with If-None-Match is deleted. So each condition can hold only once."""
    won = [str(span.write['condition']) for span in applied if span.write.get('condition')]
    for write in [w for w in writes if w.get('condition')]:
        is_applied = any(span.write is write for span in applied)
        matched = next((span for span in applied if f'"{span.write["value"]}"' == write['condition'].get('IfMatch')), None)
        if write['status'] in REFUSALS:
            rivals = [w for w in writes if w['status'] not in REFUSALS and w['a'] <= write['b']]
            if matched:
                rivals = [w for w in rivals if w is not matched.write and not (w['status'] == 200 and w['b'] < matched.until)]
            judge.check(CONDITIONS, rivals and not is_applied, write, f'{key}: refused, but it ' + ('was saved' if is_applied else 'had no rival'))
        elif is_applied:
            between = [w for w in writes if matched and w['status'] == 200 and matched.since < w['a'] and w['b'] < write['a']]
            could_hold = 'IfMatch' not in write['condition'] or matched and not between
            judge.check(CONDITIONS, could_hold and won.count(str(write['condition'])) == 1, write, f"{key}: {write['condition']} was false")


def buckets(judge: 'Judge') -> None:
    writes = defaultdict(list)
    for write in judge.of['s3 write']:
        writes[write['key']].append(write)
    seen = sightings(judge, writes)
    for key in sorted({*writes, *seen} - {e['key'] for e in judge.of['s3 unknown']}):
        conditions(judge, key, writes[key], register(judge, key, writes[key], seen[key]))
    for kind, answers in (('s3 write', (200,)), ('s3 read', (200, 404)), ('s3 listing', (200,))):
        for call in judge.of[kind]:
            status, what = call['status'], f"{kind} {call.get('key', '')}: {call['status']} {call['said']}"
            judge.notes[f'{kind}: {status}'] += 1
            judge.check('D142 S3 answers, or says to try again', status in (*answers, 503, 0, -1) or status in REFUSALS and call.get('condition'), call, what)
            if judge.was_sound(call['by'], call['a'], call['b']):
                judge.check('D40 nothing hangs', status != -1, call, what)
            if call.get('must'):
                judge.check('D141 parts outlast a restart' if kind == 's3 write' else 'B14 D5 readable once the faults allow', status in answers, call, what)


def versions(judge: 'Judge') -> None:
    for history in judge.of['s3 history']:
        for key, held in history['values'].items():
            writes = [w for w in judge.of['s3 write'] if w['key'] == key and w['status'] == 200 and w['value']]
            for write in writes:
                judge.check('E8 every acknowledged object is in a version', write['value'] in held, write, key)
            for one, other in combinations([w for w in writes if w['value'] in held], 2):
                if one['b'] < other['a']:
                    judge.check('E8 versions are in the order of the writes', held.index(one['value']) < held.index(other['value']), other, key)


def times(judge: 'Judge') -> None:
    last: dict[str, Event] = {}
    for read in [r for r in judge.of['s3 read'] if 'time' in r]:
        before = last.get(read['key'])
        if before and before['b'] < read['a'] and before['value'] != read['value']:
            judge.check('D141 changed bytes never get an older time', read['time'] >= before['time'], read, f"{read['key']}: {read['time']} after {before['time']}")
        last[read['key']] = read


def publishers(judge: 'Judge') -> None:
    """A `put --via` is otherwise judged as any write is."""
    for put in judge.of['write']:
        if put.get('via'):
            judge.notes['put --via: ' + ('failed' if not put['ok'] else 'saved, in part directly' if 'direct' in put['said'] else 'saved')] += 1
    for e in judge.of['sent once']:
        judge.check('D145 put --via sends each byte once', e['sent'] <= 1.15 * e['bytes'], e, f"{e['sent']} bytes for {e['bytes']}")
        judge.notes[f"put --via sent {e['sent'] / e['bytes']:.3f} bytes for each"] += 1
    for e in judge.of['rewritten file']:
        judge.check('D35 put refuses a file that changes', e['code'] == 1 or e['saved'] == e['listed'], e, f"it saved a file that was rewritten {e['how']}")
        judge.notes[f"a file was rewritten {e['how']}: {e['said'] or ('it had been read' if e['saved'] == e['listed'] else 'saved')}"] += 1


def resumptions(judge: 'Judge') -> None:
    for e in judge.of['resumed']:
        judge.notes[f"the rest of a download: {e['status']}"] += 1
        if e['status'] == 206 and not e['is_cut']:
            judge.check('B3 D169 no download joins two versions', e['rest'] == e['due'], e, e['key'])
        else:
            judge.check('D34 no false denial', e['status'] in (206, 307, 412, 429, 503, 0, -1), e, f"{e['key']}: {e['status']}")


def steps(judge: 'Judge') -> None:
    """Calls that were made one at a time must match a dictionary. A key is written no more after an unclear answer."""
    held: dict[str, str | None] = defaultdict(lambda: None)
    unclear: dict[str, str | None] = {}
    for e in judge.of['s3 step']:
        key, op, condition = e['key'], e['op'], e['condition']
        judge.notes[f"a lone {op}: {e['status']}"] += 1
        new = {'delete': None, 'copy': held[e['source']]}.get(op, e['value'])
        if e['status'] in (0, -1, 503):
            judge.check('B14 D5 readable once the faults allow', not e['must'], e, f"{key}: {e['said']}")
            if op != 'get':
                unclear[key] = new
        elif op == 'get':
            judge.check(NEWEST, e['status'] in (200, 404) and e['value'] in (held[key], unclear.get(key, held[key])), e, f"{key}: {e['status']} {e['value']}")
        else:
            is_false = held[key] and 'IfNoneMatch' in condition or condition.get('IfMatch', f'"{held[key]}"') != f'"{held[key]}"'
            due = REFUSALS if is_false else (404,) if op == 'copy' and not new else (200,)
            judge.check(CONDITIONS, e['status'] in due, e, f"{op} {key} {condition} gave {e['status']}, and it had {held[key]}")
            if e['status'] == 200:
                held[key] = new


RULES = [buckets, versions, times, publishers, resumptions, steps]
