"""Rules for `rescue`, the desk, a purge's copy, a mirror, and a node's own count of its traffic."""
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


def takedowns(judge: 'Judge') -> None:
    for e in judge.of['taken down']:
        judge.check('D159 no takedown is lifted', e['status'] == 451 or e['status'] in (0, -1, 429, 503) and not e['must'], e, f"{e['what']}: {e['status']}")
        judge.notes[f"a record that is taken down gave {e['status'] or 'no answer, or an error of `get`'}"] += 1
    for e in judge.of['denied download']:
        # The rest is what the sockets' buffers had.
        judge.check('D164 a denial ends a download under way', e['status'] == 200 and e['length'] < e['size'] / 4, e, f"{e['status']}, {e['length']} bytes")
    for e in judge.of['purge copy']:
        judge.check('D160 a purge is a copy first', not e['nowhere'], e, f"{e['when']}: {e['nowhere']} chunks are neither on a node nor in the copy")
        if e['when'] != 'killed':
            promise, due = ('D50 a purge deletes every copy', 0) if e['when'] == 'purged' else ('D161 an undone purge is back on the nodes', e['chunks'])
            judge.check(promise, e['on_nodes'] == due, e, f"{e['on_nodes']} of {e['chunks']} are on nodes")


def mirrors(judge: 'Judge') -> None:
    for e in judge.of['own mirror']:
        due = {path: found for path, found in e['originals'].items() if not (e['is_down'] and path.startswith('box/'))}
        is_equal = due.items() <= e['tree'].items() <= e['originals'].items()
        judge.check('M1 a mirror has the newest version', not e['code'] and is_equal and not e['sums'], e, f"exit {e['code']}: {e['said']}")
        if e['is_down']:
            judge.check('M2 a mirror moves out what is withdrawn', not set(e['hidden']) & set(e['public']), e, 'it is still there')
            judge.check('M2 a mirror deletes nothing unasked', set(e['hidden']) <= set(e['moved_out']), e, 'a withdrawn file is gone')


RULES = [rescues, volunteers, takedowns, mirrors]
