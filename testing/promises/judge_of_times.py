"""Rules for how long a call may take, how soon a command may give up, and what may still fail in a calm."""
from typing import TYPE_CHECKING

from common import NEVER, WITHIN_SECONDS, Event

if TYPE_CHECKING:
    from judge import Judge

ARRIVAL = 5  # For an answer to reach a recorder that shares its cores with the nodes.
READ, WRITE = 20, 60
READS_RESUME, WRITES_RESUME = 60, 120
FAILURES = (0, -1, 429, 503)


def reads(judge: 'Judge') -> list[Event]:
    return [r for r in judge.of['read'] + judge.of['name read'] + judge.of['s3 read'] if not r.get('is_slow')]


def uploads(judge: 'Judge') -> list[Event]:
    """Those of one request to a gateway."""
    return [w for w in judge.of['write'] + judge.of['s3 write'] if 'status' in w and judge.lives[w['by']] and '-' not in (w.get('etag') or '')]


def kept_running(judge: 'Judge', who: str, a: float, b: float) -> bool:
    life = judge.lives[who]
    return [state for t, state in life if t <= a][-1:] == ['up'] and not any(a < t <= b for t, _ in life)


def deadlines(judge: 'Judge') -> None:
    """They hold for a gateway that is cut off, too."""
    for calls, limit, promise in ((reads(judge), READ, 'D40 a read ends within 20 s'), (uploads(judge), WRITE, 'D40 a write ends within a minute')):
        for call in calls:
            took = call.get('b', call['t']) - call['a']
            if kept_running(judge, call['by'], call['a'], call['t']):
                judge.check(promise, took <= limit + ARRIVAL, call, f"{call['status']} after {took:.0f} s")


def is_calm(judge: 'Judge', call: Event, seconds: float) -> bool:
    """Whether all faults had ended so long before the call, and every section could have a quorum."""
    calm = max((c['t'] for c in judge.of['calm'] if c['t'] <= call['a']), default=NEVER)
    if call['a'] < calm + seconds or any(calm < f['t'] <= call['t'] for f in judge.of['fault'] if f['kind'] != 'left'):
        return False
    maps = [c['map'] for c in judge.of['census'] if c['t'] <= call['a']]
    has_quorums = all(judge.could_meet(judge.state[tuple(key)], call['a'], call['a']) for key in (maps or [[]])[-1])
    return has_quorums and bool(judge.was_sound(call['by'], call['a'] - WITHIN_SECONDS, call['t']))


def calms(judge: 'Judge') -> None:
    for r in [] if judge.meta.get('destroys') else reads(judge):
        if is_calm(judge, r, READS_RESUME) and (r.get('role'), r['status']) != ('crawler', 429):
            judge.check('D5 no read fails after a calm minute', r['status'] not in FAILURES and not r.get('is_cut'), r, f"{r['status']} {r.get('said')}")
    for w in uploads(judge):
        if is_calm(judge, w, WRITES_RESUME):
            judge.check('D2 D149 no write fails after two calm minutes', w['status'] not in FAILURES, w, f"{w['status']} {w.get('said')}")


def patience(judge: 'Judge') -> None:
    for put in judge.of['write']:
        if 'patience' in put and put['code'] == 1 and 'try again' in put['said']:
            took = put['b'] - put['a']
            judge.check('E19 put outlasts a fault for its patience', took >= put['patience'], put, f"after {took:.0f} s: {put['said']}")


RULES = [deadlines, calms, patience]
