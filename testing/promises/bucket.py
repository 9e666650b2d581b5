"""Clients of one S3 bucket, by boto3 and without its retries. They write down each call and its answer."""
import hashlib
import json
import random
from collections.abc import Callable
from typing import Any

from common import Event, content
from recorder import Network, Party, SetupFailed

NAME = 'bucket'
HOT = [f'hot/{k}' for k in (0, 0, 0, 1, 1, 2, 3)]  # Keys that all writers fight over.
PART = 5 << 20
Act = tuple[float, Callable[[], object]]


def md5(data: bytes) -> str:
    return hashlib.md5(data).hexdigest()


class Bucket:
    """Every write has bytes of its own, so their MD5, its `value`, tells which write a read has seen."""

    def __init__(self, net: Network, gateways: list[Party]) -> None:
        import boto3  # type: ignore[import-untyped]
        from botocore import config, exceptions  # type: ignore[import-untyped]
        net.grant(NAME, NAME)
        keys = dict(line.split('=', 1) for line in net.must('s3-keys', '--grant', net.grants[NAME], '-o', 's3-keys.json').split())
        settings = config.Config(retries={'total_max_attempts': 1}, read_timeout=100, max_pool_connections=30, s3={'addressing_style': 'path'})
        self.net, self.gateways, self.errors = net, gateways, exceptions
        self.lasting: list[Event] = []  # Acknowledged writes to keys that are never written again.
        self.clients = {g: boto3.client('s3', 'us-east-1', endpoint_url=g.url(), config=settings, aws_access_key_id=keys['AWS_ACCESS_KEY_ID'],
                                        aws_secret_access_key=keys['AWS_SECRET_ACCESS_KEY']) for g in gateways}
        for gateway in gateways:
            net.kill(gateway, kind='gateway restart')
            gateway.flags += ['--s3', 's3-keys.json']
            net.wake(gateway)
        if not net.wait(lambda: all(net.http(g, '/readyz')[0] == 200 for g in gateways), 30):
            raise SetupFailed('the gateways did not get ready')
        if (first := self.put_new())['status'] != 200:
            raise SetupFailed(first['said'])

    def call(self, gateway: Party | None, act: Callable[[Any], Any]) -> tuple[Event, Any]:
        """The status is 200 for any success, 0 for a broken connection, and -1 for no answer."""
        gateway, began, answer, status, said = gateway or random.choice(self.gateways), self.net.now(), None, 200, ''
        try:
            answer = act(self.clients[gateway])
        except self.errors.ClientError as error:
            status, said = error.response['ResponseMetadata']['HTTPStatusCode'], str(error.response['Error'])
        except self.errors.BotoCoreError as error:
            status, said = -isinstance(error, self.errors.ReadTimeoutError), repr(error)
        return {'by': gateway.name, 'a': began, 'b': self.net.now(), 'status': status, 'said': said[:200]}, answer

    def put(self, key: str, gateway: Party | None = None, **condition: str) -> Event:
        net = self.net
        data = content(*(file := net.new_file(random.randint(100, 3000))))
        result, _ = self.call(gateway, lambda s3: s3.put_object(Bucket=NAME, Key=key, Body=data, Metadata={'value': md5(data)}, **condition))
        if result['status'] == 200:
            chunks = net.addresses(file)
            net.objects.append(net.note('write', ok=True, grant=NAME, link=None, file=file, chunks=chunks, copies=net.on_disks(file, chunks), **result))
        return dict(net.note('s3 write', key=key, file=file, value=md5(data), etag=md5(data), condition=condition, **result))

    def keep(self, write: Event) -> Event:
        if write['status'] == 200:
            self.lasting.append(write)
        return write

    def new_key(self, folder: str) -> str:
        return f'{folder}/{next(self.net.count)}'

    def put_new(self, gateway: Party | None = None) -> Event:
        return self.keep(self.put(self.new_key(f'box{random.randrange(4)}'), gateway))

    def put_by_command(self) -> None:
        key, file = self.new_key('by-command'), self.net.new_file(900)
        put = self.net.put('clerk', {'': file}, f'{NAME}/{key}', NAME)
        self.keep(self.net.note('s3 write', by='clerk', a=put['a'], b=put['b'], status=200 * put['ok'], said=put['said'],
                                key=key, file=file, value=md5(content(*file)), etag=None))

    def put_in_parts(self, gateway: Party | None = None, between: Callable[[], object] = lambda: None, must: bool = False) -> None:
        gateway, key, file = gateway or random.choice(self.gateways), self.new_key('large'), self.net.new_file(PART + 70_000)
        data, where = content(*file), {'Bucket': NAME, 'Key': key}
        parts = data[:PART + 7], data[PART + 7:]

        def upload(s3: Any) -> None:
            where['UploadId'], sent = s3.create_multipart_upload(**where, Metadata={'value': md5(data)})['UploadId'], []
            for number, part in enumerate(parts, 1):
                sent.append({'PartNumber': number, 'ETag': s3.upload_part(**where, PartNumber=number, Body=part)['ETag']})
                between()
            s3.complete_multipart_upload(**where, MultipartUpload={'Parts': sent})
        etag = md5(bytes.fromhex(''.join(map(md5, parts)))) + '-2'
        self.keep(self.net.note('s3 write', key=key, file=file, value=md5(data), etag=etag, must=must, **self.call(gateway, upload)[0]))

    def copy(self) -> None:
        source, key = random.choice([w for w in self.lasting if w['etag'] == w['value']]), self.new_key('copies')
        result, _ = self.call(None, lambda s3: s3.copy_object(Bucket=NAME, Key=key, CopySource={'Bucket': NAME, 'Key': source['key']}))
        self.keep(self.net.note('s3 write', key=key, file=source['file'], value=source['value'], etag=source['etag'], **result))

    def copy_hot(self) -> None:
        """A copy reads its source as a `get` does."""
        source, key = random.choice(HOT), self.new_key('copies')
        result, answer = self.call(None, lambda s3: s3.copy_object(Bucket=NAME, Key=key, CopySource={'Bucket': NAME, 'Key': source}))
        if result['status'] != 200:
            self.net.note('s3 unknown', key=key)
            return
        value = answer['CopyObjectResult']['ETag'].strip('"')
        self.net.note('s3 copy', key=source, value=value, **result)
        self.net.note('s3 write', key=key, value=value, etag=value, **result)
        self.get(key)

    def fight(self) -> None:
        """Overwrites or deletes a hot key, or replaces what it has just read there."""
        key, draw = random.choice(HOT), random.random()
        if draw < 0.15:
            self.net.note('s3 write', key=key, value=None, etag=None, **self.call(None, lambda s3: s3.delete_object(Bucket=NAME, Key=key))[0])
        elif draw < 0.4:
            self.put(key)
        elif value := self.get(key).get('value'):
            self.put(key, IfMatch=f'"{value}"')

    def claim(self, gateway: Party) -> None:
        """All who come within the same three seconds want the same key."""
        self.get(self.keep(self.put(f'claims/{self.net.now() // 3:.0f}', gateway, IfNoneMatch='*'))['key'])

    def get(self, key: str, gateway: Party | None = None, must: bool = False) -> Event:
        def fetch(s3: Any) -> Event:
            answer = s3.get_object(Bucket=NAME, Key=key)
            return {'value': md5(answer['Body'].read()), 'etag': answer['ETag'].strip('"'), 'metadata': answer['Metadata'].get('value'),
                    'time': answer['LastModified'].timestamp()}
        result, found = self.call(gateway, fetch)
        return dict(self.net.note('s3 read', key=key, must=must, **result, **(found or {})))

    def get_in_public(self) -> None:
        """By the name's URL, which may lag by 5 s."""
        if old := [w for w in self.lasting if w['b'] < self.net.now() - 5][-10:]:
            write = random.choice(old)
            self.net.read(write, ranged=random.random() < 0.5, path=f"/c/{NAME}/{write['key']}")

    def listing(self, prefix: str, gateway: Party | None = None, must: bool = False) -> None:
        def pages(s3: Any) -> dict[str, str]:
            found = s3.get_paginator(random.choice(['list_objects', 'list_objects_v2'])).paginate(
                Bucket=NAME, Prefix=prefix, PaginationConfig={'PageSize': 50})
            return {item['Key']: item['ETag'].strip('"') for page in found for item in page.get('Contents', [])}
        result, etags = self.call(gateway, pages)
        self.net.note('s3 listing', prefix=prefix, etags=etags, must=must, **result)

    def acts(self) -> list[Act]:
        writers: list[Act] = [(1, lambda: self.get(self.put_new()['key'])), (0.5, self.fight)]
        readers: list[Act] = [(0.2, lambda: self.get(random.choice(HOT))), (0.4, lambda: self.get(random.choice(self.lasting)['key']))]
        return [*writers * 4, *readers * 2, (1, lambda: self.claim(self.gateways[0])), (1, lambda: self.claim(self.gateways[1])),
                (3, self.copy), (1, self.copy_hot), (5, self.put_by_command), (0.3, self.get_in_public),
                (1, lambda: self.listing(random.choice(['hot/', 'hot/', 'box0/'])))]

    def read_history(self) -> None:
        """What the hot keys hold in each version."""
        net, gateway = self.net, self.gateways[0]
        values: dict[str, list[str | None]] = {key: [] for key in HOT}
        for version in sorted(v['version'] for v in json.loads(net.must('log', NAME, '--json'))['versions']):
            for key, held in values.items():
                status, body, _, is_cut = net.http(gateway, f'/c/{NAME}@{version}/{key}')
                held.append(md5(body) if status == 200 and not is_cut else None)
        net.note('s3 history', values=values)

    def read_back(self) -> None:
        """With all faults over."""
        self.read_history()
        for gateway in self.gateways:
            self.net.note('trial write', ok=self.put_new(gateway)['status'] == 200)
            self.listing('', gateway, must=True)
        for key in {w['key'] for w in self.lasting} | set(HOT):
            self.get(key, must=True)
