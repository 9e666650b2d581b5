"""Rules for `rescue`, the desk, and a node's own count of its traffic."""
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from judge import Judge


def rescues(judge: 'Judge') -> None:
    for e in judge.of['rescue']:
        missing = [path for path in e['originals'] if path not in e['tree']]
        wrong = [path for path, found in e['tree'].items() if e['originals'].get(path, found) != found]
        judge.check('D137 rescue writes the right bytes, and changes no folder', not wrong and e['is_untouched'], e, wrong[:3])
        judge.check('D151 rescue writes all that is whole, or fails', not missing or e['code'] == 1 and not e['has_all'], e, f"exit {e['code']}, without {missing[:3]}")
        judge.check('D151 rescue leaves out what is withdrawn', e['withdrawn'] not in e['tree'].values(), e, 'it was written')
        judge.notes[f"rescue ended with {e['code']}, and lacked {len(missing)} of {len(e['originals'])} files"] += 1


def volunteers(judge: 'Judge') -> None:
    for e in judge.of['desk']:
        given = f"a desk gave {len(e['invites'])} invites of {e['quota']}, {len(set(e['invites']))} of them different"
        judge.check('D152 a desk gives each invite once', len(set(e['invites'])) == len(e['invites']) <= e['quota'], e, given)
        judge.check("D152 a desk's invite works on one machine", e['code'] == 1, e, f"the second ended with {e['code']}")
        judge.notes[f"{given}; a second machine was told: {e['said']}"] += 1
    for e in judge.of['own count']:
        judge.check('D28 a node counts all that it sends', e['sent'] <= e['used'] <= e['allowance'], e, f"it sent {e['sent']}, and counts {e['used']}")


RULES = [rescues, volunteers]
