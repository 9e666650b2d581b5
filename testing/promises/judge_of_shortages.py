"""Rules for who may be refused when something is short, and for sealed notices."""
from typing import TYPE_CHECKING

from common import WITHIN_SECONDS

if TYPE_CHECKING:
    from judge import Judge

AT_ONCE = 2
SERVED = {'cached': 'D170 what the cache has is always served', 'unhindered': 'D170 while nothing is short, nobody is refused'}


def refusals(judge: 'Judge') -> None:
    """A person's read is `due`, and so has a rule already."""
    reads = [r for r in judge.of['read'] if 'role' in r]
    for r in reads:
        if r['role'] in SERVED:
            judge.check(SERVED[r['role']], r['status'] == 200 and not r['is_cut'], r, f"{r['status']} {r['said']} ({judge.phase(r)})")
        if r['status'] in (429, 503):
            judge.check('D170 a refusal says when to try again', (r['retry_after'] or '').isdigit(), r, f"{r['status']} with {r['retry_after']}")
        if r['role'] == 'disguised':
            judge.check('D170 only heavy and bulk readers get 429', r['status'] != 429, r, r['said'])
    if waits := sorted(r['t'] - r['a'] for r in reads if r['status'] == 429):
        judge.check('D170 a refusal comes at once', waits[len(waits) // 2] <= AT_ONCE, reads[-1], f'half took {waits[len(waits) // 2]:.1f} s')
        judge.notes[f'{len(waits)} reads got 429, {sum(wait > AT_ONCE for wait in waits)} of them after over {AT_ONCE} s'] += 1
    for phase in dict.fromkeys(judge.phase(r) for r in reads if r['role'] == 'person'):
        times = sorted(r['t'] - r['a'] for r in reads if r['role'] == 'person' and judge.phase(r) == phase)
        judge.notes[f"{len(times)} people's reads ({phase}): half within {times[len(times) // 2]:.2f} s, the slowest {times[-1]:.2f} s"] += 1
    for e in judge.of['rest']:
        judge.check('D171 readers make no node rest', not e['has_rested'], e, 'it has rested, or begun to hand over')


def seals(judge: 'Judge') -> None:
    for act in [e for e in judge.acts if e.get('is_sealed') and not e.get('unconfirmed')]:
        for r in judge.of['read']:
            if r['file'] in act['files'] and r['a'] > act['t'] + WITHIN_SECONDS:
                judge.check('D165 no copy undoes a sealed withdrawal', r['status'] not in (200, 206), r, f"served {r['a'] - act['t']:.0f} s after it")
        for w in judge.of['write']:
            if w['grant'] == act['grant'] and w['a'] >= act['t']:
                judge.check('D165 D166 a revocation holds from its success on', not w['ok'], w, f"it wrote {w['a'] - act['t']:.1f} s after it")


RULES = [refusals, seals]
