"""boto3's part of s3.rs. Each argument names a function, which is run against the network in $DEV."""

import base64
import hashlib
import json
import os
import subprocess
import sys
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import boto3  # type: ignore[import-untyped]
from botocore import UNSIGNED  # type: ignore[import-untyped]
from botocore.auth import S3SigV4QueryAuth  # type: ignore[import-untyped]
from botocore.awsrequest import AWSRequest  # type: ignore[import-untyped]
from botocore.config import Config  # type: ignore[import-untyped]
from botocore.credentials import Credentials  # type: ignore[import-untyped]
from botocore.exceptions import ClientError  # type: ignore[import-untyped]

MIB = 1 << 20
DEV = json.loads((Path(os.environ["DEV"]) / "dev.json").read_text())
URLS = [gateway["url"] for gateway in DEV["gateways"]]


def client(url: str, signature: object = "s3v4", **keys: str) -> Any:
    config = Config(signature_version=signature, max_pool_connections=40)
    return boto3.client("s3", endpoint_url=url, config=config, **keys)


ONE, TWO = (client(url) for url in URLS)


def at(key: str) -> dict[str, str]:
    return {"Bucket": "sample", "Key": key}


def shell(line: str) -> str:
    return subprocess.check_output(["bash", "-euc", line], text=True).strip()


def status(url: str) -> str:
    return shell(f"curl -so /dev/null -w '%{{http_code}}' {url}")


def outcome(call: Callable[..., Any], **arguments: object) -> str:
    try:
        call(**arguments)
    except ClientError as error:
        return f"{error.response['ResponseMetadata']['HTTPStatusCode']} {error.response['Error']['Code']}"
    return "ok"


def same(found: object, expected: object) -> None:
    assert found == expected, f"{found!r:.500} is not {expected!r:.500}"


def until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def decided(ask: Callable[[], str]) -> str:
    """The first answer that is not "try again"."""
    deadline = time.monotonic() + 300
    while (answer := ask()).startswith("503") and time.monotonic() < deadline:
        time.sleep(0.2)
    return answer


def read(key: str, **more: str) -> bytes:
    return bytes(TWO.get_object(**at(key), **more)["Body"].read())


def ask(method: str, target: str, body: bytes = b"", headers: dict[str, str] | None = None) -> tuple[int, Any, bytes]:
    """The status, headers and body that a presigned URL gives for a key and any query."""
    request = AWSRequest(method, f"{URLS[0]}/sample/{target}", headers=headers)
    S3SigV4QueryAuth(Credentials(DEV["s3"]["access_key"], DEV["s3"]["secret_key"]), "s3", "any").add_auth(request)
    try:
        answer = build_opener(ProxyHandler({})).open(Request(request.url, body, headers or {}, method=method))
    except HTTPError as error:
        answer = error
    return answer.status, answer.headers, answer.read()


def etag(body: bytes) -> str:
    return f'"{hashlib.md5(body).hexdigest()}"'


def listed(prefix: str, delimiter: str = "", size: int = 1000, call: str = "list_objects_v2", s3: Any = TWO) -> list[str]:
    keys: list[str] = []
    pages = s3.get_paginator(call)
    for page in pages.paginate(Bucket="sample", Prefix=prefix, Delimiter=delimiter, PaginationConfig={"PageSize": size}):
        groups = [group["Prefix"] for group in page.get("CommonPrefixes", [])]
        keys += sorted([row["Key"] for row in page.get("Contents", [])] + groups)
    return keys


@contextmanager
def gateway(*flags: str) -> Iterator[str]:
    """A further gateway, which is killed at the end."""
    command = ["sectionstore", "gateway", "--listen", "127.0.0.1:0", "--map-dir", "own", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            url = process.stdout.readline().strip()
            assert url
            until(lambda: status(f"{url}/readyz") == "200")
            yield url
        finally:
            process.kill()


def archivematica() -> None:
    shell("mkdir -p bag/sub; head -c 9000000 /dev/urandom > bag/scan; echo a > bag/sub/é; bagit.py --quiet bag")
    ONE.get_bucket_location(Bucket="sample")
    ONE.create_bucket(Bucket="sample")
    writing, reading = (boto3.resource("s3", endpoint_url=url).Bucket("sample") for url in URLS)
    for path in filter(Path.is_file, Path("bag").rglob("*")):
        with path.open("rb") as file:
            writing.upload_fileobj(file, f"aips/{path}")
    for summary in reading.objects.filter(Prefix="aips/bag"):
        Path(summary.key).parent.mkdir(parents=True, exist_ok=True)
        reading.download_file(summary.key, summary.key)
        summary.delete()
    shell("bagit.py --quiet --validate aips/bag; diff -r bag aips/bag")
    same(listed("aips", "/"), [])


def objects() -> None:
    body, key = b"0123456789", at("objects/a")
    kept = {"ContentType": "text/x-deed", "Metadata": {"mtime": "1.5"}, "CacheControl": "no-cache"}
    same(ONE.put_object(**key, Body=body, ChecksumAlgorithm="SHA256", **kept)["ETag"], etag(body))
    same(shell(f"curl -fsSL {URLS[0]}/c/sample/objects/a"), body.decode())
    ONE.copy_object(**at("objects/b"), CopySource=key)
    head = TWO.head_object(**at("objects/b"), ChecksumMode="ENABLED")
    same(({name: head[name] for name in kept}, head["ETag"]), (kept, etag(body)))
    same(base64.b64decode(head["ChecksumSHA256"]), hashlib.sha256(body).digest())
    same([read("objects/a", Range=f"bytes={part}") for part in ["2-3", "-2", "9-99"]], [b"23", b"89", b"9"])
    same(TWO.get_object(**key, ResponseContentType="a/b")["ContentType"], "a/b")
    same(outcome(TWO.get_object, **key, Range="bytes=10-"), "416 InvalidRange")
    same(outcome(TWO.get_object, **key, IfMatch=etag(b"")), "412 PreconditionFailed")
    same(outcome(TWO.get_object, **key, IfNoneMatch=etag(body)), "304 304")
    same(outcome(TWO.get_object, **key, IfModifiedSince=head["LastModified"]), "304 304")
    same(outcome(TWO.put_object, **key, IfMatch=etag(b"")), "412 PreconditionFailed")
    same(outcome(TWO.get_object, **at("objects")), "404 NoSuchKey")
    url = ONE.generate_presigned_url("put_object", Params=key)
    assert "AccessDenied" in shell(f"curl -s -X PUT -H 'x-amz-copy-source: sample/objects/b' '{url}'")
    assert "connection: close" in shell(f"touch empty; curl -fsSi -T empty -H 'Expect: 100-continue' '{url}'")
    shell(f"echo new > new; curl -fsS -T new '{url}'")
    same((read("objects/a"), TWO.head_object(**key)["Metadata"]), (b"new\n", {}))

    # Over HTTPS, boto3 sends the checksum in a trailer.
    def in_trailer(params: dict[str, Any], **_: object) -> None:
        params["context"]["checksum"]["request_algorithm"]["in"] = "trailer"

    trailing = client(URLS[0])
    trailing.meta.events.register("before-call.s3.PutObject", in_trailer)
    trailing.put_object(**key, Body=body)
    same((read("objects/a"), TWO.head_object(**key).get("ContentEncoding")), (body, None))


def listings() -> None:
    names = ["a/b/c", "a/b.d/e", "a/b.txt", "a-1", "a.b/", "a.b/c", "a0", "a b/x", "b-1-2", "b-2/3", "e/", "é+%"]
    keys = sorted(f"l/{name}" for name in names)
    list(ThreadPoolExecutor(16).map(lambda key: ONE.put_object(**at(key)), keys))
    for prefix in ["l", "l/", "l/a", "l/a/b", "l/a.b/", "l//", "l/z"]:
        for cut in ["", "/", "-"]:
            rests = [key.removeprefix(prefix) for key in keys if key.startswith(prefix)]
            expected = sorted({prefix + ("".join(rest.partition(cut)[:2]) if cut else rest) for rest in rests})
            for size, call in [(1, "list_objects"), (2, "list_objects_v2"), (1000, "list_objects_v2")]:
                same((prefix, cut, listed(prefix, cut, size, call)), (prefix, cut, expected))
    ONE.delete_objects(Bucket="sample", Delete={"Objects": [{"Key": key} for key in keys if key != "l/a.b/"]})
    same(listed("l/"), ["l/a.b/"])
    batch = ONE.delete_objects(Bucket="sample", Delete={"Objects": [{"Key": "l/a.b/", "Size": 0}]})
    same([row["Code"] for row in batch["Errors"]], ["NotImplemented"])


def refusals() -> None:
    ONE.put_object(**at("r/é"), Body=b"kept")
    for key in ["r//a", "/r", "r/../a", "r/" + "x" * 256, "r/é/a", "r", "r/b/", "r/e\u0301"]:
        same((key, outcome(ONE.put_object, **at(key), Body=b"x")), (key, "400 InvalidArgument"))
    refused = shell(f"curl -si -X PUT -H 'Expect: 100-continue' -d x {URLS[0]}/sample/r")
    assert "connection: close" in refused, refused
    write = {**at("r/é"), "Body": b"lost"}
    once = boto3.client("s3", endpoint_url=URLS[0], config=Config(retries={"total_max_attempts": 1}))
    same(outcome(once.put_object, **write, ContentMD5="A" * 22 + "=="), "400 BadDigest")
    same(outcome(once.put_object, **write, ChecksumCRC32="AAAAAA=="), "400 BadDigest")
    same(outcome(ONE.put_object, **write, ServerSideEncryption="AES256"), "501 NotImplemented")
    same(outcome(client(URLS[0], UNSIGNED).put_object, **write), "403 AccessDenied")
    wrong = client(URLS[0], aws_access_key_id=DEV["s3"]["access_key"], aws_secret_access_key="wrong")
    same(outcome(wrong.put_object, **write), "403 SignatureDoesNotMatch")
    same(outcome(ONE.create_bucket, Bucket="other"), "403 AccessDenied")
    same(outcome(ONE.get_bucket_location, Bucket="other"), "404 NoSuchBucket")
    shell("sectionstore steward grant --name letters --dir $DEV/steward > g; touch a")
    shell("sectionstore put a --into letters/a --grant g --no-wait")
    until(lambda: outcome(client(URLS[0], UNSIGNED).get_object, Bucket="letters", Key="a") == "403 AccessDenied")
    same(outcome(ONE.get_bucket_policy, Bucket="sample"), "501 NotImplemented")
    same((listed("r/"), read("r/é")), (["r/é"], b"kept"))


def unknown() -> None:
    ONE.put_object(**at("u"), Body=b"kept", ACL="private", StorageClass="STANDARD")
    queries = ["renameObject", "annotation", "x-id=Other", "x-amz-object-lock-legal-hold=ON"]
    past = "Sat, 01 Jan 2000 00:00:00 GMT"
    headers = {"Content-Range": "bytes 4-7/8", "If-Unmodified-Since": past, "x-amz-new": "1", "x-amz-storage-class": "GLACIER"}
    for method in ["PUT", "DELETE"]:
        same([ask(method, f"u?{query}")[0] for query in queries], [501] * len(queries))
        same([ask(method, "u", b"", {name: value})[0] for name, value in headers.items()], [501] * len(headers))
        same([ask(method, "u?partNumber=2")[0], ask(method, "u", b"", {"If-Match": ""})[0]], [400] * 2)
    same([ask("PUT", "u?uploadId=1")[0], ask("DELETE", "u", b"", {"If-None-Match": "*"})[0]], [400, 501])
    same(outcome(ONE.put_object, **at("u"), IfNoneMatch=f'"0", {etag(b"kept")}'), "400 InvalidArgument")
    same(outcome(ONE.copy_object, **at("v"), CopySource=at("u"), ChecksumAlgorithm="SHA1"), "501 NotImplemented")
    same((read("u"), outcome(ONE.get_object_acl, **at("u"))), (b"kept", "501 NotImplemented"))
    old = f"curl -s -X PUT -H 'Authorization: AWS {DEV['s3']['access_key']}:x' -H 'Date: {past}' {URLS[0]}/sample/u"
    assert "RequestTimeTooSkewed" in shell(old)
    same(listed("u", s3=client(URLS[0], "s3"), call="list_objects"), ["u"])
    ONE.create_multipart_upload(**at("page.mht"), ContentType="multipart/related")
    ONE.put_object(**at("many"), Metadata={f"k{number}": "v" for number in range(400)})
    for region in ["US", "RegionOne"]:
        client(URLS[0], region_name=region).put_object(**at("region"), Body=region.encode())
        same(client(URLS[0], region_name=region).head_object(**at("region"))["ETag"], etag(region.encode()))


def odd_headers() -> None:
    shell("sectionstore steward grant --name ab --dir $DEV/steward > short; echo scan > scan")
    shell("sectionstore put scan --into 'ab/Öl 1' --grant short --no-wait")
    source, named = {"Bucket": "ab", "Key": "Öl 1"}, {"ContentDisposition": "inline; filename=Müller"}

    def has(key: str, body: bytes) -> None:
        got = TWO.get_object(**at(key))
        same((got["Body"].read(), got["ContentDisposition"].encode("latin-1").decode()), (body, *named.values()))

    for s3 in [ONE, client(URLS[0], "s3")]:
        s3.put_object(**at("odd/put"), Body=b"put", **named)
        has("odd/put", b"put")
        s3.copy_object(**at("odd/copy"), CopySource=source, MetadataDirective="REPLACE", **named)
        has("odd/copy", b"scan\n")
        upload = {**at("odd/parts"), "UploadId": s3.create_multipart_upload(**at("odd/parts"), **named)["UploadId"]}
        part = s3.upload_part_copy(**upload, PartNumber=1, CopySource=source)["CopyPartResult"]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]})
        has("odd/parts", b"scan\n")
    same(ask("PUT", "odd/url?content-disposition=inline%3B%20filename%3DM%C3%BCller", b"url")[0], 200)
    has("odd/url", b"url")
    same(ask("PUT", "odd/url?content-disposition=a%0Ab")[0], 400)
    asked = TWO.get_object(**at("odd/url"), ResponseContentDisposition="inline; filename=ü")
    same(asked["ContentDisposition"].encode("latin-1").decode(), "inline; filename=ü")
    for word in ["=?=", "=?ISO-8859-1?Q?M=FCller?="]:
        same(ask("PUT", "odd/words", b"", {"x-amz-meta-author": word, "Expires": "0"})[0], 200)
        same([ask("GET", "odd/words")[1][name] for name in ["x-amz-meta-author", "Expires"]], [word, "0"])

    # They pass every check that other writes do.
    key = DEV["s3"]["access_key"]
    thief = client(URLS[0], aws_access_key_id=key, aws_secret_access_key="wrong")
    for s3, refusal in [(thief, "403 SignatureDoesNotMatch"), (client(URLS[0], UNSIGNED), "403 AccessDenied")]:
        same(outcome(s3.put_object, **at("odd/put"), **named), refusal)
        same(outcome(s3.copy_object, **at("odd/put"), CopySource=source), refusal)
    same(outcome(ONE.put_object, **source, **named), "403 AccessDenied")
    same(outcome(ONE.put_object, **at("odd/put"), **named, IfNoneMatch="*"), "412 PreconditionFailed")
    same(outcome(ONE.put_object, **at("odd/put"), **named, Tagging="a=b"), "501 NotImplemented")
    same(ask("PUT", "odd/put?content-disposition=%C3%BC&x-amz-checksum-crc32=AAAAAQ%3D%3D", b"lost")[0], 400)
    has("odd/put", b"put")


def presigned() -> None:
    # Amazon's JavaScript SDK adds the checksum of no bytes.
    same(ask("PUT", "q?x-id=PutObject&x-amz-meta-box=7&x-amz-checksum-crc32=AAAAAA%3D%3D", b"kept")[0], 200)
    same(ask("PUT", "q?x-amz-checksum-crc32=AAAAAQ%3D%3D", b"lost")[0], 400)
    same((read("q"), TWO.head_object(**at("q"))["Metadata"]), (b"kept", {"box": "7"}))
    same((ask("PUT", "q2?x-amz-copy-source=sample/q")[0], read("q2")), (200, b"kept"))
    url = client(URLS[0], "s3").generate_presigned_url("put_object", Params={**at("q2"), "Metadata": {"box": "8"}})
    assert "SignatureDoesNotMatch" in shell(f"curl -s -X PUT '{url}&x-amz-copy-source=sample/q'")
    shell(f"echo new > new; curl -fsS -T new '{url}'")
    same(TWO.head_object(**at("q2"))["Metadata"], {"box": "8"})
    # Only the second key has been replaced.
    same([ask("GET", key, b"", {"Range": "bytes=2-"})[0] for key in ["q", "q2"]], [206, 412])
    same(read("q2", Range="bytes=2-"), b"w\n")


def xml() -> None:
    for key in ["x/a", "x/Icon\r"]:
        ONE.put_object(**at(key))
    for query in ["?prefix=x/", "?list-type=2&metadata=true&prefix=x/"]:
        assert b"<Key>x/Icon&#13;</Key>" in ask("GET", query)[2]
    body = b"<Delete><Object><Key>x/a</Key></Object></Delete>"
    for wrong in [{"Content-MD5": "A" * 22 + "=="}, {"x-amz-checksum-crc32": "AAAAAA=="}]:
        assert b"BadDigest" in ask("POST", "?delete", body, wrong)[2]
    same(ask("POST", "?delete", body.replace(b"x/a", b"x/a<![CDATA[ & b]]>"))[0], 501)
    same(listed("x/"), ["x/Icon\r", "x/a"])


def browsers() -> None:
    ONE.put_object(**at("b"), Body=b"1884", ContentType="application/pdf;a=b, text/html")
    old = ask("GET", "b")[1]
    same(old["Content-Security-Policy"], "sandbox")
    resumed = [{"Range": "bytes=2-", "If-Range": old[name]} for name in ["ETag", "Last-Modified"]]
    same([ask("GET", "b", b"", headers)[::2] for headers in resumed], [(206, b"84")] * 2)
    ONE.put_object(**at("b"), Body=b"1995")
    for headers in [*resumed, {"If-Modified-Since": old["Last-Modified"]}]:
        same(ask("GET", "b", b"", headers)[::2], (200, b"1995"))


def resumes() -> None:
    for number in range(5):
        url = f"{URLS[1]}/c/sample/resumed/{number}"
        TWO.put_object(**at(f"resumed/{number}"), Body=b"1884")
        same(shell(f"curl -s -r 2- {url}"), "84")
        ONE.put_object(**at(f"resumed/{number}"), Body=b"1905")
        same(status(f"-r 2- {url}"), "412")


def standards() -> None:
    ONE.put_object(**at("h.pdf"), Body=b"0123456789", CacheControl="max-age=9")
    tag, old = etag(b"0123456789"), "Sunday, 06-Nov-94 08:49:37 GMT"
    for name, value, expected in [
        *[("Range", odd, 200) for odd in ["bytes=0-1,5-6", "bytes=5-4", "pages=1"]],
        *[("If-Modified-Since", "0", 200), ("If-Modified-Since", old, 200), ("If-Unmodified-Since", old, 412)],
        *[("If-Match", f'"other", {tag}', 200), ("If-Match", f"W/{tag}", 412), ("If-None-Match", f"W/{tag}", 304)],
    ]:
        same((name, value, ask("GET", "h.pdf", b"", {name: value})[0]), (name, value, expected))
    same([ask(method, "h.pdf", b"", {"If-Match": f"W/{tag}"})[0] for method in ["PUT", "DELETE"]], [412, 412])
    copy = {"x-amz-copy-source": "sample/h.pdf", "x-amz-copy-source-if-modified-since": old}
    same(ask("PUT", "h-copy", b"", copy)[0], 200)

    kept = ask("GET", "h.pdf", b"", {"If-None-Match": tag})[1]
    same([kept[name] for name in ["ETag", "Cache-Control", "Content-Security-Policy"]], [tag, "max-age=9", None])
    assert kept["Content-Length"] in [None, "10"], kept
    code, beyond, body = ask("GET", "h.pdf", b"", {"Range": "bytes=10-"})
    same((code, beyond["Content-Range"], beyond["Content-Type"]), (416, "bytes */10", "application/xml"))
    assert b"InvalidRange" in body
    same(ask("GET", "h-absent")[1]["Cache-Control"], "no-store")
    ONE.put_object(**at("h/\x01"))
    assert b"<Key>h/&#1;</Key>" in ask("GET", "?prefix=h/")[2]

    same(outcome(TWO.get_object, **at("long/" * 205 + "a")), "400 KeyTooLongError")
    capitals = client(URLS[0], region_name="US").generate_presigned_url("get_object", Params=at("h.pdf"))
    assert "invalid credential region" in shell(f"curl -s '{capitals}'")

    site = {"Origin": "https://viewer.example"}
    for method, key in [("GET", "h.pdf"), ("GET", "h-absent"), ("PUT", "h-new")]:
        code, allowed, _ = ask("OPTIONS", key, b"", {**site, "Access-Control-Request-Method": method})
        assert code == 200 and method in allowed["Access-Control-Allow-Methods"]
        same(ask(method, key, b"", site)[1].get_all("Access-Control-Allow-Origin"), ["*"])


def checksums_of_put() -> None:
    write = "printf $year | tee out/a > out/film; truncate -s 257M out/film"
    shell(f"mkdir out; year=1884; {write}; sectionstore put out --into sample/sums --no-wait")
    shell(f"year=1885; {write}; rclone move --checksum out :s3:sample/sums --include a")
    same(read("sums/a"), b"1885")
    same(shell("rclone move --checksum --dry-run out :s3:sample/sums 2>&1 | grep -o 'film: Skipped [a-z]*'"), "film: Skipped move")


def one_part(s3: Any, key: str, body: bytes) -> tuple[dict[str, str], dict[str, Any]]:
    """An upload of one part, and its completion."""
    upload = {**at(key), "UploadId": s3.create_multipart_upload(**at(key))["UploadId"]}
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}
    return upload, {**upload, "MultipartUpload": {"Parts": [part]}}


def damage() -> None:
    body, dev = os.urandom(1000), Path(os.environ["DEV"])
    with gateway("--s3", str(dev / "dev.json")) as url:
        s3 = client(url)
        upload, completion = one_part(s3, "d/film", body)
        [part] = Path("own").rglob(f"{upload['UploadId']}/1")
        part.write_bytes(part.read_bytes().replace(body, body[::-1]))
        same(outcome(s3.complete_multipart_upload, **completion), "400 InvalidPart")
        s3.upload_part(**upload, PartNumber=1, Body=body)
        s3.complete_multipart_upload(**completion)
        completion["MultipartUpload"]["Parts"].append({"PartNumber": 2, "ETag": etag(b"")})
        same(outcome(s3.complete_multipart_upload, **completion), "404 NoSuchUpload")

    def copies() -> list[Path]:
        return [it for it in dev.glob("nodes/*/chunks/**/*") if it.is_file() and body in it.read_bytes()]

    # A copy gets receipts of its own. Here only the second gateway's cache still has the bytes.
    until(lambda: len(copies()) == 5)
    same(read("d/film"), body)
    for copy in copies():
        copy.unlink()
    TWO.copy_object(**at("d/copy"), CopySource=at("d/film"))
    assert len(copies()) >= 4


def revoked() -> None:
    shell("sectionstore steward grant --name sample --dir $DEV/steward > grant")
    made = json.loads(shell("sectionstore s3-keys --grant grant -o stolen --json"))
    keys = {"aws_access_key_id": made["access_key"], "aws_secret_access_key": made["secret_key"]}
    with gateway("--s3", "stolen", "--s3", f"{os.environ['DEV']}/dev.json") as url:
        s3, thief, refused = client(url), client(url, **keys), "403 AccessDenied"
        upload, completion = one_part(s3, "kept", b"kept")
        shell("sectionstore steward revoke grant --yes --dir $DEV/steward")
        until(lambda: outcome(thief.create_multipart_upload, **at("junk")) == refused)
        same(outcome(thief.upload_part, **upload, PartNumber=1, Body=b"junk"), refused)
        same(outcome(thief.abort_multipart_upload, **upload), refused)
        s3.complete_multipart_upload(**completion)
    same(read("kept"), b"kept")
    with gateway() as url:
        same(outcome(client(url).get_object, **at("kept")), "403 InvalidAccessKeyId")


def races() -> None:
    def write(number: int) -> str:
        s3, body = [ONE, TWO][number % 2], str(number).encode()
        s3.put_object(**at(f"race/{number:02}"), Body=body)
        return outcome(s3.put_object, **at("lock"), Body=body, IfNoneMatch="*")

    outcomes = list(ThreadPoolExecutor(40).map(write, range(40)))
    same(sorted(outcomes), ["412 PreconditionFailed"] * 39 + ["ok"])
    same(int(read("lock")), outcomes.index("ok"))
    same([int(read(key)) for key in listed("race/")], list(range(40)))
    bodies = {f"transcript {number}" for number in range(4)}
    list(ThreadPoolExecutor(4).map(lambda body: ONE.put_object(**at("busy"), Body=body), bodies))
    newest = json.loads(shell("touch end; sectionstore put end --into sample/end --no-wait --json"))["version"]
    same({shell(f"curl -fsS {URLS[0]}/c/sample@{newest - back}/busy") for back in range(1, 5)}, bodies)


def beside_put() -> None:
    kept = {"ContentType": "text/x-deed", "ContentEncoding": "identity", "Metadata": {"by": "s3"}}
    for name in "ab":
        ONE.put_object(**at(f"p/{name}"), Body=b"1884", **kept)
    version = json.loads(shell("printf 1885 > a; sectionstore put a --into sample/p --no-wait --json"))["version"]
    changed = TWO.head_object(**at("p/a"))
    same((read("p/a"), changed["ETag"][-3:], changed["Metadata"]), (b"1885", '-1"', {}))
    same(TWO.head_object(**at("p/b"))["ETag"], etag(b"1884"))
    until(lambda: time.time() > changed["LastModified"].timestamp() + 1)
    ONE.delete_object(**at("p/b"))
    same(TWO.head_object(**at("p/a"))["LastModified"], changed["LastModified"])
    ONE.put_object(**at("p/a"), Body=b"1885", Metadata={"by": "mistake"})
    shell(f"sectionstore restore sample@{version}/p --no-wait --yes")
    same([TWO.head_object(**at(f"p/{name}"))["Metadata"] for name in "ab"], [{}, {"by": "s3"}])
    head = TWO.head_object(**at("p/b"))
    same((head["ETag"], {name: head[name] for name in kept}), (etag(b"1884"), kept))
    ONE.delete_object(**at("p/b"))
    shell(f"sectionstore restore sample@{version - 1} --no-wait --yes")
    same([TWO.head_object(**at(f"p/{name}"))["Metadata"] for name in "ab"], [{"by": "s3"}] * 2)
    shell("sectionstore rm sample/p --no-wait --yes; mkdir p; printf 1884 > p/b")
    shell("sectionstore put p --into sample/p --no-wait")
    head = TWO.head_object(**at("p/b"))
    same((head["ETag"][-3:], head["Metadata"]), ('-1"', {}))
    ONE.put_object(**at("p/b"), Body=b"1884", **kept)
    shell("sectionstore put p --into sample/p --no-wait; cp a p; sectionstore put p --into sample/p --no-wait")
    same(TWO.head_object(**at("p/b"))["Metadata"], {"by": "s3"})


def restart() -> None:
    made = json.loads(shell("sectionstore s3-keys -o keys --json"))
    keys = {"aws_access_key_id": made["access_key"], "aws_secret_access_key": made["secret_key"]}
    # The third part is whole chunks, which the second shifts.
    bodies = [os.urandom(size) for size in [5 * MIB, 5 * MIB + 1, 5 * MIB, 3]]

    def send(s3: Any, number: int) -> dict[str, object]:
        return {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=bodies[number - 1])["ETag"]}

    with gateway("--s3", "keys") as url:
        s3 = client(url, **keys)
        begun = s3.create_multipart_upload(**at("m/film"), ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")
        upload = {**at("m/film"), "UploadId": begun["UploadId"]}
        parts = [send(s3, number) for number in [3, 2, 1]][::-1]
    with gateway("--s3", "keys") as url:
        s3, whole = client(url, **keys), b"".join(bodies)
        [under_way] = s3.list_multipart_uploads(Bucket="sample")["Uploads"]
        same(under_way["UploadId"], upload["UploadId"])
        same([part["ETag"] for part in s3.list_parts(**upload)["Parts"]], [etag(body) for body in bodies[:3]])
        upload["MultipartUpload"] = {"Parts": [*parts, send(s3, 4)]}
        crc = base64.b64encode(zlib.crc32(whole).to_bytes(4, "big")).decode()
        tag = etag(b"".join(hashlib.md5(body).digest() for body in bodies))[:-1] + '-4"'
        new = {**upload, "ChecksumCRC32": crc, "IfNoneMatch": "*"}
        same(list(ThreadPoolExecutor(4).map(lambda _: s3.complete_multipart_upload(**new)["ETag"], range(4))), [tag] * 4)
        same([s3.complete_multipart_upload(**upload, ChecksumCRC32=crc)["ETag"] for _ in range(2)], [tag] * 2)
    same(read("m/film"), whole)
    same(TWO.list_objects_v2(Bucket="sample", Prefix="m/")["Contents"][0]["LastModified"], under_way["Initiated"])
    Path("film").write_bytes(whole)
    assert shell("sectionstore put film") in shell("sectionstore ls sample/m --json")


def attributes() -> None:
    before = shell("sectionstore rescue $DEV/nodes/* -o before >&2; ls before")
    ONE.put_object(**at("only"), Body=b"only", Metadata={"long": "x" * 7000})
    same(shell("sectionstore rescue $DEV/nodes/* -o rescued >&2; ls rescued"), before)
    same(Path("rescued/sample/only").read_bytes(), b"only")


def takedowns() -> None:
    bodies = {name: os.urandom(1000) for name in ["t/withdrawn/a", "t/denied/a", "t/kept"]}
    for name, body in bodies.items():
        ONE.put_object(**at(name), Body=body)

    def holds(s3: Any, folder: str) -> None:
        key, refused = f"{folder}/a", "451 AccessDenied"
        same(decided(lambda: outcome(s3.get_object, **at(key))), refused)
        until(lambda: outcome(s3.head_object, **at("t/kept")) == "ok")
        same(outcome(s3.copy_object, **at("t/new"), CopySource=at(key)), refused)
        same(decided(lambda: outcome(s3.put_object, **at("t/new"), Body=bodies[key])), refused)
        same(outcome(s3.put_object, **at(f"{folder}/b")), refused)
        part = {**at("t/new"), "UploadId": s3.create_multipart_upload(**at("t/new"))["UploadId"], "PartNumber": 1}
        same(outcome(s3.upload_part_copy, **part, CopySource=at(key)), refused)
        assert key not in listed("t/", s3=s3)
        same(s3.head_object(**at("t/kept"))["ETag"], etag(bodies["t/kept"]))

    shell("sectionstore steward withdraw sample/t/withdrawn --yes --dir $DEV/steward")
    until(lambda: outcome(ONE.get_object, **at("t/withdrawn/a")) == "451 AccessDenied")
    holds(ONE, "t/withdrawn")
    denied = shell("sectionstore ls sample/t/denied --json | grep -o 'link1[0-9a-z]*' | tail -1")
    shell("sectionstore deny add sample/t/denied --deny-list denied")
    with gateway("--s3", f"{os.environ['DEV']}/dev.json", "--deny-list", "denied", "--collection", "sample") as url:
        same(status(f"{url}/a/{denied}"), "451")
        same(decided(lambda: status(f"{url}/c/sample/t/denied/a")), "451")
        holds(client(url), "t/denied")
        same(listed("t/", s3=client(url)), ["t/kept"])


def denied_pages() -> None:
    shell("mkdir large; cd large; for number in $(seq -w 1500); do echo $number > page-$number.txt; done")
    version = json.loads(shell("sectionstore put large --into sample/d/large --no-wait --json"))["version"]
    kept = ["d/large/page-0001.txt", "d/public"]
    for key in kept:
        ONE.put_object(**at(key), Body=b"corrected")
    shell(f"sectionstore deny add sample@{version}/d/large --deny-list denied")
    with gateway("--s3", f"{os.environ['DEV']}/dev.json", "--deny-list", "denied", "--collection", "sample") as url:
        s3 = client(url)
        until(lambda: outcome(s3.get_object, **at("d/large/page-1500.txt")) == "451 AccessDenied")
        until(lambda: outcome(s3.get_object, **at(kept[0])) == "ok")
        same(decided(lambda: outcome(s3.list_objects_v2, Bucket="sample", StartAfter="d/large/page-1400.txt")), "ok")
        same(decided(lambda: outcome(listed, prefix="d/", s3=s3)), "ok")
        same(listed("d/", s3=s3), kept)


def purges() -> None:
    """What docs/s3.md says to do about a folder that has filled over several versions."""
    keys = [f"gone/{number}" for number in range(3)]
    for key in keys:
        ONE.put_object(**at(key), Body=os.urandom(1000))

    def steward(line: str) -> Any:
        # As if the withdrawals were a minute old, so that the purge does not wait for gateways' notes.
        shell("""sed -i 's/"signed_at/"was_signed_at/g' $DEV/steward/withdrawals.json""")
        rows = json.loads(shell(f"sectionstore steward {line} --json --dir $DEV/steward"))["withdrawals"]
        return [row for row in rows if "/gone" in row["what"]]

    numbers = [str(row["number"]) for row in steward(f"withdraw sample/gone sample/{' sample/'.join(keys)} --yes")]
    steward(f"purge {' '.join(numbers)} --yes")
    same([(len(row["withdrawn"]), len(row["purged"])) for row in steward("withdraw --list")], [(0, 4)] + [(0, 1)] * 3)
    until(lambda: outcome(TWO.get_object, **at(keys[0])) == "451 AccessDenied")
    ONE.put_object(**at("after"), Body=b"after")
    same(read("after"), b"after")


if __name__ == "__main__":
    for function in sys.argv[1:]:
        globals()[function]()
    print("passed:", *sys.argv[1:])
