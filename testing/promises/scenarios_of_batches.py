"""Many small writes at once, which nodes store in groups and gateways in shared versions, while power fails, nodes lie and a section splits."""
import random
import time
from functools import partial

from bucket import NAME, Act, Bucket, md5
from common import content, digest
from recorder import Network, Party, SetupFailed
from scenarios import EVERYTHING, SMALL_SECTIONS, at_once, rage, scenario
from scenarios_of_ingest import restart


def put_box(net: Network, who: str, count: int, via: Party | None = None) -> None:
    net.put(who, {f'{k % 7}/{k}': net.new_file(random.randint(60, 400)) for k in range(count)}, via=via)


def put_objects(bucket: Bucket, gateway: Party, count: int) -> None:
    at_once(*[partial(bucket.put_new, gateway)] * count)


def restart_soon(net: Network, gateway: Party) -> None:
    time.sleep(random.uniform(0, 0.08))
    restart(net, gateway)


def small_writers(net: Network, bucket: Bucket) -> list[Act]:
    """One gateway has a crowd of uploads, and the other a few, some of them to contested keys."""
    return [(2, partial(put_box, net, 'clerk', 100)), (3, partial(put_box, net, 'scanner', 60, net.gateways[1])),
            (1.5, partial(put_objects, bucket, bucket.gateways[0], 24)), (1, partial(bucket.put_new, bucket.gateways[1])),
            (1, bucket.fight), (1, bucket.fight), (0.5, lambda: bucket.get(bucket.lasting[-1]['key'])), (0.5, bucket.get_in_public),
            *[(2, partial(bucket.claim, gateway)) for gateway in bucket.gateways]]


def small_power(net: Network) -> None:
    """Boxes of small files and crowds of S3 objects are being saved. The power fails just after an acknowledgment, six times for all nodes."""
    net.prepare = lambda node: net.own_disk(node, 200)
    net.found(16, '--elders 7')
    net.add_name('alpha')
    net.fill(60)
    bucket = Bucket(net, net.gateways[1:3])
    net.load(writes=3, reads=8, folders=False)
    with net.meanwhile(*small_writers(net, bucket)):
        for turn, count in enumerate((16, 5, 16, 16, 9, 16, 16, 3, 16)):
            time.sleep(net.random.uniform(6, 10))
            nodes, acknowledged = net.random.sample(net.up(), count), net.objects if turn % 2 else net.folders
            net.phase(f'power cut of {count}')
            before, end = len(acknowledged), time.time() + 20
            while len(acknowledged) == before and time.time() < end:
                time.sleep(0.001)
            net.cut_power(*nodes)
            if count == len(net.nodes):
                net.note('census', **net.census('after a power cut', deep=True))
            net.wake(*nodes)
    net.settle('the power cuts', at_least=15)
    bucket.read_back()
    net.finish()


def small_storm(net: Network) -> None:
    """The same writers in a storm, in which small sections split, and disks come back old or empty."""
    net.found(24, SMALL_SECTIONS)
    net.add_name('alpha')
    net.fill(60)
    bucket = Bucket(net, net.gateways[1:3])
    net.back_up(*net.up())
    net.load(writes=2, reads=8, folders=False)
    net.phase('storm')
    with net.meanwhile(*small_writers(net, bucket)):
        rage(net, 100, EVERYTHING, (2, 5), fewest=22, most=36)
    net.settle('the storm')
    bucket.read_back()
    net.finish()


def small_liars(net: Network) -> None:
    """The same writers, while three of ten elders lie, among kills and joins. Spares fetch their bundles from the liars too."""
    net.found(22, '--elders 10')
    net.add_name('alpha')
    net.fill(60)
    bucket = Bucket(net, net.gateways[1:3])
    net.load(writes=2, reads=8, folders=False)
    three = net.random.sample([node for node in net.elders() if node.invite], 3)
    with net.meanwhile(*small_writers(net, bucket)):
        for lies in (['corrupter'] * 3, ['willing', 'forger', 'replayer'], ['pretender', 'refuser', 'equivocator']):
            net.phase('they lie as ' + ', '.join(lies))
            for node, lie in zip(three, lies):
                node.is_busy = True
                net.corrupt(node, lie)
            rage(net, 35, ['kill', 'pause', 'restart', 'join'], (3, 7), most=28)
    net.destroy(*three)
    net.settle('the end of the liars', at_least=15)
    bucket.read_back()
    net.finish()


def s3_flood(net: Network) -> None:
    """A gateway gets 300 uploads at once, and 60 more to one key, beside a second gateway's. Meanwhile elders die, and the quorum goes for 25 s."""
    net.found(16, '--elders 7')
    net.fill(60)
    bucket = Bucket(net, net.gateways[1:3])
    net.load(writes=1, reads=8, folders=False)
    flooded, other = bucket.gateways
    with net.meanwhile((8, partial(put_objects, bucket, flooded, 300)), (20, lambda: at_once(*[partial(bucket.put, 'hot/0', flooded)] * 60)),
                       (1, partial(bucket.put_new, other)), (1, bucket.fight), (0.3, lambda: bucket.get('hot/0')), (5, bucket.put_by_command)):
        for count in (2, 3, 2):
            time.sleep(12)
            net.phase(f'{count} elders die')
            net.kill(*(elders := net.random.sample([n for n in net.elders() if n.state == 'up'], count)))
            time.sleep(25 if count == 3 else 8)
            net.wake(*elders)
    net.settle('the flood')
    bucket.read_back()
    net.finish()


def corrected(net: Network) -> None:
    """In a storm, files are corrected through S3. Readers begin a download at one gateway, and ask another for the rest, with no validator."""
    net.found(24, SMALL_SECTIONS)
    net.fill(60)
    bucket = Bucket(net, net.gateways[1:3])
    net.back_up(*net.up())
    net.load(writes=1, reads=5, folders=False)
    keys = [bucket.lasting[0]['key']]

    def write_and_correct() -> None:
        keys.append(key := bucket.new_key('scans'))
        for pause in (6, 2):
            bucket.put(key)
            time.sleep(random.uniform(0, pause))

    def download() -> None:
        key = random.choice(keys[-4:])
        status, body, _, is_cut = net.fetch(random.choice(net.gateways), f'/c/{NAME}/{key}')
        if status == 200 and not is_cut:
            time.sleep(random.choice([0, 0, 0.2, 2]))
            gateway = random.choice(net.gateways)
            status, rest, _, is_cut = net.http(gateway, f'/c/{NAME}/{key}', headers={'Range': 'bytes=50-'})
            net.note('resumed', by=gateway.name, key=key, status=status, is_cut=is_cut, rest=digest(rest), due=digest(body[50:]))
    net.phase('storm')
    with net.meanwhile(*[(0.1, write_and_correct)] * 4, *[(0.05, download)] * 12):
        rage(net, 50, ['gateway', 'loss'], (6, 12))  # Few corrections get through the storm that follows.
        rage(net, 90, ['partition', 'partition', 'partial', 'gateway', 'kill', 'pause', 'restart', 'old disk'], (3, 8))
    net.settle('the storm')
    bucket.read_back()
    net.finish()


def lone_writer(net: Network) -> None:
    """One S3 call at a time, in long runs at one gateway, which may then trust what it last saw. Writes meet kills, and are followed by power cuts."""
    net.prepare = lambda node: net.own_disk(node, 200)
    net.found(12, '--elders 7')
    net.fill(60)
    bucket, unclear = Bucket(net, net.gateways[1:3]), list[str]()
    keys = [bucket.new_key('lone') for _ in range(4)]
    bodies = [content(*net.new_file(size)) for size in (200, 9000, 60_000)]

    def step(gateway: Party, key: str, op: str, must: bool = False) -> int:
        body, source = random.choice(bodies) if op != 'put new' else content(*net.new_file(30_000)), random.choice(keys)
        condition = random.choice([{}, {}, {'IfNoneMatch': '*'}, {'IfMatch': f'"{md5(random.choice(bodies))}"'}]) if op == 'put' else {}
        where = {'Bucket': NAME, 'Key': key}
        result, found = bucket.call(gateway, {
            'get': lambda s3: md5(s3.get_object(**where)['Body'].read()), 'delete': lambda s3: s3.delete_object(**where),
            'copy': lambda s3: s3.copy_object(**where, CopySource={'Bucket': NAME, 'Key': source}, MetadataDirective='REPLACE'),
        }.get(op, lambda s3: s3.put_object(**where, Body=body, **condition)))
        net.note('s3 step', op=op, key=key, source=source, value=found if op == 'get' else md5(body), condition=condition, must=must, **result)
        net.note('s3 unknown', key=key)  # To the rules for keys whose values never repeat.
        if op != 'get' and result['status'] not in (200, 404, 412):
            keys[keys.index(key)] = bucket.new_key('lone')
            unclear.append(key)
        return int(result['status'])

    for turn in range(60):
        gateway, other = random.sample(bucket.gateways, 2)
        for _ in range(random.randint(2, 4)):
            step(gateway, random.choice(keys), 'put new')
        step(other, key := random.choice(keys), random.choice(['put', 'put', 'delete']))
        step(gateway, key if key in keys else keys[0], random.choice(['put', 'put', 'put', 'delete', 'copy']))
        step(random.choice(bucket.gateways), key, 'get')
        if turn % 5 == 2:
            at_once(partial(step, gateway, random.choice(keys), 'put new'), partial(restart_soon, net, gateway))
        if turn % 12 == 9 and step(gateway, key := random.choice(keys), 'put new') == 200:
            net.cut_power(*net.nodes)
            net.wake(*net.nodes)
            restart(net, gateway, loses_disk=True)
            step(other, key, 'get')
    net.settle('the power cuts', at_least=15)
    for key in keys + unclear:
        step(bucket.gateways[0], key, 'get', must=True)
    net.finish()


def default_split(net: Network) -> None:
    """With the default parameters, a section of 43 elders grows until it splits, among kills, partitions and old disks, and under small writes."""
    net.found(115, '', kib=1024)
    net.add_name('alpha')
    net.fill(200)
    bucket = Bucket(net, net.gateways[1:3])
    net.back_up(*net.up())
    net.load(writes=2, reads=10, folders=False)
    net.phase('growing')
    with net.meanwhile(*[(4 * pause, act) for pause, act in small_writers(net, bucket)]):
        for _ in range(4):
            rage(net, 40, ['join'] * 5 + ['kill', 'pause', 'restart', 'partition', 'old disk'], (1, 4), most=165)
            if len(net.sections) > 1:
                break
    net.settle('growing')
    bucket.read_back()
    net.finish()
    if len(net.sections) == 1:
        raise SetupFailed('the section did not split')


for play in (small_power, small_storm, small_liars, s3_flood, corrected, lone_writer, default_split):
    scenario(play)
