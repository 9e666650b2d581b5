"""Second copies of the steward's folder, against commands that have sealed their notices."""
import random
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from common import WITHIN_SECONDS, Event
from recorder import Network
from scenarios import SMALL_SECTIONS, at_once, scenario
from scenarios_of_use import small, surely, unrest


def sealed(net: Network) -> None:
    """Among kills, copies of the steward's folder sign offline, are killed, or hear one lagging node. Their notices come after a sealed command's."""
    net.found(44, SMALL_SECTIONS, must_see='sealed')
    records = [w for w in net.fill(120, 900) if w['ok']]
    hidden: list[Event] = []
    fired: list[str] = []

    def by_the_copy(folder: str, *words: str, **how: object) -> None:
        net.command(folder, 'steward', *words, '--dir', folder, '--yes', **how)

    def signs_offline(folder: str) -> Callable[[], object]:
        for k in range(3):
            by_the_copy(folder, 'revoke', f'{folder}-{k}', has_ticket=False)
        return lambda: None

    def is_killed(folder: str) -> Callable[[], object]:
        by_the_copy(folder, 'revoke', folder + '-0', timeout=net.random.uniform(0.3, 4))
        return lambda: None

    def hears_one_node(folder: str) -> Callable[[], object]:
        """That node has the copy's notice, and comes back with it."""
        node = net.random.choice([n for n in net.at(net.sections[0]['adults']) if n.state == 'up'])
        node.is_busy = True
        net.status(folder)
        cut = net.cut(node, net.user(folder))
        by_the_copy(folder, 'revoke', folder + '-0', timeout=25)

        def come_back() -> None:
            net.heal(cut)
            node.is_busy = False
        return come_back

    def seal(kind: str, what: str, **facts: object) -> None:
        """It stops for the copy's notice if the network has adopted that, and the staff then overrule."""
        if net.steward(kind, kind, what, is_sealed=True, **facts)['code']:
            surely(lambda: net.steward(kind, kind, what, '--overrule', is_sealed=True, **facts))

    def write(grant: str) -> None:
        net.put(grant, small(net, *'abcdef'), grant=grant, patience=3, after_old_copy=True)

    def probe() -> None:
        if hidden:
            net.read(random.choice(hidden))

    def write_again() -> None:
        if fired:
            write(random.choice(fired))

    with unrest(net), net.meanwhile((0.1, probe), (1, write_again)):
        for turn, disturb in enumerate([signs_offline, is_killed, hears_one_node, is_killed] * 2):
            net.phase(f"a copy {disturb.__name__.replace('_', ' ')}")
            folder, grant, record = f'copy{turn}', f'fired{turn}', records[-1 - turn]
            for label in (grant, *(f'{folder}-{k}' for k in range(3))):
                net.grant(label)
            write(grant)
            shutil.copytree(net.work + '/steward', f'{net.work}/{folder}')
            afterwards = disturb(folder)
            record['is_withdrawn'] = True
            seal('withdraw', record['link'], files=[record['file']])
            hidden.append(record)
            seal('revoke', grant, grant=grant)
            write(grant)
            fired.append(grant)
            afterwards()
            # Without its folder, so that nothing is signed anew.
            (carried := Path(net.work, f'carried{turn}')).mkdir()
            for notice in Path(net.work, folder).glob('notice*'):
                shutil.copy(notice, carried)
            net.note('fault', kind="a copy's notice", who=folder)
            at_once(partial(net.command, folder, 'steward', 'announce', carried / 'notice', '--lift', timeout=20),
                    partial(net.command, folder, 'status', '--ticket', folder + '/ticket'))
    net.settle('the copies')

    net.phase('a revocation while a section is cut off')
    net.grant('last')
    cut = net.cut(*net.at(net.sections[-1]['adults']), kind='section cut off')
    result = net.command('steward', 'steward', 'revoke', 'last', '--yes', timeout=120)[0]
    net.note('must refuse', promise='D166', what='a revocation', is_kept=True, **result)
    net.heal(cut)
    net.note('steward', **{**result, 'code': 0}, kind='revoke', grant='last', files=[], chunks=[], unconfirmed=True)
    time.sleep(WITHIN_SECONDS + 1)
    for grant in [*fired, 'last']:
        write(grant)
    for record in hidden:
        for gateway in net.gateways:
            net.read(record, gateway)
    net.settle('the cut')
    net.finish()


scenario(sealed)
