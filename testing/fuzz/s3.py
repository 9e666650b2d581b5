"""Sends damaged S3 requests to a network of its own: s3.py BINARY SECONDS [SEED].

Most are rightly signed after the damage. In the others, the signature's own fields are damaged.
No answer may be a 500, nothing may panic, and a listing must be what the whole list of keys implies.
"""

import hashlib
import hmac
import json
import random
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import quote, unquote, urlencode, urlsplit

Fields = dict[str, str]
# A method, a key, a query, headers and a body.
Call = tuple[str, str, Fields, Fields, str]

WORDS = [
    *map(str, [0, 1, -1, 10001, 2**31 - 1, 2**63 - 1, 2**64 - 1]),
    *["%", "%00", "%ff", "..", "&#0;", "]]>"],
    *["=?=", "=?", "?=", "=?UTF-8?Q?=", "W/", "&#x110000;", "&a;", "<a>", "</", "<?", "<!--", "<!DOCTYPE", "\r\n"],
    *"/\\\"'<>&?=,;:*+-. \0üİ语\u0308\u212a\U0010ffff",
]
ETAG = '"900150983cd24fb0d6963f7d28e17f72"'
CRC = "NSRBwg=="
DATE = "Fri, 08 Jan 2027 19:30:00 GMT"


def send(s3: Fields, call: Call) -> tuple[int, str]:
    method, key, query, given, body = call
    host, now = urlsplit(s3["url"]).netloc, time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"x-amz-content-sha256": hashlib.sha256(body.encode()).hexdigest()} | given
    headers = {name: " ".join(value.replace("\0", "").split()) for name, value in headers.items()}
    headers, digest = dict(sorted((headers | {"host": host, "x-amz-date": now}).items())), headers["x-amz-content-sha256"]
    path = quote(f"/sample/{key}")
    asked = "&".join(f"{name}={quote(value, safe='')}" for name, value in sorted(query.items()))
    names, scope = ";".join(headers), f"{now[:8]}/any/s3/aws4_request"
    lines = [method, path, asked, *(f"{name}:{value}" for name, value in headers.items()), "", names, digest]
    summary = hashlib.sha256("\n".join(lines).encode()).hexdigest()
    signature = f"AWS4{s3['secret_key']}".encode()
    for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{summary}"]:
        signature = hmac.digest(signature, text.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={s3['access_key']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
    )
    return exchange(s3, method, f"{path}?{asked}", headers, body)


def exchange(s3: Fields, method: str, target: str, headers: Fields, body: str = "") -> tuple[int, str]:
    with closing(HTTPConnection(urlsplit(s3["url"]).netloc, timeout=120)) as connection:
        sent = {name: re.sub("[\0\r\n]", "", value).encode() for name, value in headers.items()}
        connection.request(method, target, body.encode(), sent)
        response = connection.getresponse()
        return response.status, response.read().decode(errors="replace")


def samples(key: str, upload: str) -> list[Call]:
    part, crc = {"uploadId": upload, "partNumber": "1"}, {"x-amz-checksum-crc32": CRC}
    source = {"x-amz-copy-source": f"/sample/{key}", "x-amz-copy-source-if-match": ETAG}
    parts = f"<Part><PartNumber>1</PartNumber><ETag>{ETAG}</ETag><ChecksumCRC32>{CRC}</ChecksumCRC32></Part>"
    markers = {"key-marker": key, "upload-id-marker": upload, "max-uploads": "2", "delimiter": "/", "prefix": ""}
    chunked = {"x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "x-amz-decoded-content-length": "3"}
    chunked |= {"x-amz-trailer": "x-amz-checksum-crc32", "content-encoding": "aws-chunked"}
    dated = {f"x-amz-copy-source-if-{name}-since": DATE for name in ["modified", "unmodified"]}
    gone = f"<Key>{key}.copy</Key><ETag>{ETAG}</ETag><LastModifiedTime>{DATE}</LastModifiedTime><Size>3</Size>"
    return [
        ("PUT", key, {}, chunked, f"3\r\nabc\r\n0\r\nx-amz-checksum-crc32:{CRC}\r\n\r\n"),
        ("PUT", key, {}, {"x-amz-meta-a": "=?UTF-8?Q?M=C3=BC?= =?UTF-8?B?YQ==?=", "if-match": ETAG}, "abc"),
        ("PUT", f"{key}.copy", {}, source | dated | {"x-amz-copy-source-if-none-match": '"a"'}, ""),
        ("POST", "", {"delete": ""}, {}, f"<Delete><Object>{gone}</Object><Quiet>true</Quiet></Delete>"),
        ("PUT", "", {}, {}, "<CreateBucketConfiguration><LocationConstraint>a</LocationConstraint></CreateBucketConfiguration>"),
        ("PUT", key, {}, crc | {"content-md5": "kAFQmDzST7DWlj99KOF/cg==", "x-amz-meta-a": "b"}, "abc"),
        ("PUT", key, {}, {"content-type": "text/plain", "expires": DATE, "content-encoding": "gzip"}, "abc"),
        ("PUT", f"{key}.copy", {}, source | {"x-amz-metadata-directive": "REPLACE"}, ""),
        ("GET", key, {"response-content-type": "a/b"}, {"range": "bytes=1-2", "if-match": ETAG}, ""),
        ("GET", key, {"response-expires": DATE}, {"range": "bytes=-1", "if-range": ETAG}, ""),
        ("HEAD", key, {}, {"x-amz-checksum-mode": "ENABLED", "if-modified-since": DATE}, ""),
        ("GET", "", {"list-type": "2", "continuation-token": "YS9i", "max-keys": "3", "delimiter": "/"}, {}, ""),
        ("GET", "", {"marker": key, "prefix": key[:2], "max-keys": "3", "encoding-type": "url"}, {}, ""),
        ("PUT", key, part, source | {"x-amz-copy-source-range": "bytes=0-2"}, ""),
        ("PUT", key, part, crc, "abc"),
        ("GET", key, {"uploadId": upload, "max-parts": "1", "part-number-marker": "0"}, {}, ""),
        ("GET", "", {"uploads": ""} | markers, {}, ""),
        ("POST", key, {"uploadId": upload}, {}, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"),
        ("POST", key, {"uploads": ""}, {"x-amz-checksum-algorithm": "CRC32", "x-amz-checksum-type": "FULL_OBJECT"}, ""),
        ("POST", "", {"delete": ""}, {}, f"<Delete><Object><Key>{key}.copy</Key></Object></Delete>"),
    ]


def damage(rng: random.Random, text: str) -> str:
    while rng.random() < 0.25:
        at = rng.randint(0, len(text))
        text = text[:at] + rng.choice(WORDS) * rng.choice([0, 1, 1, 1, 1, 70]) + text[at + rng.choice([0, 1, 1, 2, 99]) :]
    return text


def unsigned(s3: Fields) -> list[tuple[Fields, Fields]]:
    """The query and headers of each kind of signature, with a wrong one."""
    now, key, wrong = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), s3["access_key"], "0" * 64
    scope, v4 = f"{key}/{now[:8]}/any/s3/aws4_request", "AWS4-HMAC-SHA256"
    signed = f"{v4} Credential={scope}, SignedHeaders=host;x-amz-content-sha256;x-amz-date, Signature={wrong}"
    url = {"Algorithm": v4, "Credential": scope, "Date": now, "Expires": "60", "SignedHeaders": "host", "Signature": wrong}
    return [
        ({}, {"authorization": signed, "x-amz-date": now, "x-amz-content-sha256": wrong}),
        ({f"X-Amz-{name}": value for name, value in url.items()}, {"content-type": "a/b; c=d"}),
        ({}, {"authorization": f"AWS {key}:YQ==", "date": time.strftime("%a, %d %b %Y %T GMT", time.gmtime())}),
        ({"AWSAccessKeyId": key, "Expires": "4000000000", "Signature": "YQ=="}, {"x-amz-decoded-content-length": "1"}),
    ]


def storm(s3: Fields, seed: int, end: float) -> Counter[int]:
    rng, statuses, key = random.Random(seed), Counter[int](), f"a/{seed}"
    while time.time() < end:
        begun = send(s3, ("POST", key, {"uploads": ""}, {"x-amz-checksum-algorithm": "CRC32"}, ""))[1]
        calls = samples(key, re.findall("<UploadId>(.*?)<", begun)[0])
        for call in [] if statuses else calls:
            status, answer = send(s3, call)
            assert status < 400, (call, answer)
        for method, path, query, headers, body in rng.choices(calls, k=40):
            query, headers = ({name: damage(rng, value) for name, value in it.items()} for it in (query, headers))
            call = (method, path and damage(rng, path), query, headers, damage(rng, body))
            try:
                status, answer = send(s3, call)
                assert status != 500, answer
            except Exception:
                print(call)
                raise
            statuses[status] += 1
        for query, headers in rng.choices(unsigned(s3), k=200):
            query, headers = ({name: damage(rng, value) for name, value in it.items()} for it in (query, headers))
            status, answer = exchange(s3, "GET", f"/sample/{key}?{urlencode(query)}", headers)
            assert 400 <= status != 500, (query, headers, answer)
            statuses[status] += 1
    return statuses


def listing(s3: Fields, query: Fields) -> list[str]:
    found: list[str] = []
    while True:
        status, page = send(s3, ("GET", "", query | {"list-type": "2", "encoding-type": "url"}, {}, ""))
        assert status == 200, (query, page)
        found += sorted(map(unquote, re.findall("(?:<Key>|<CommonPrefixes><Prefix>)(.*?)<", page)))
        if not (tokens := re.findall("<NextContinuationToken>(.*?)<", page)):
            return found
        query = query | {"continuation-token": tokens[0]}


def check_listings(s3: Fields, rng: random.Random, end: float) -> None:
    keys, count = listing(s3, {}), 0
    while time.time() < end:
        prefix, after = (damage(rng, key[: rng.randint(0, 9)]) for key in rng.choices(keys, k=2))
        delimiter, rows = rng.choice(["", "/", rng.choice(WORDS)]), set()
        for key in keys:
            at = key.find(delimiter, len(prefix)) if delimiter else -1
            rows.add(key if at < 0 else key[: at + len(delimiter)])
        query = {"prefix": prefix, "start-after": after, "delimiter": delimiter, "max-keys": str(rng.randint(1, 99))}
        found, expected = listing(s3, query), sorted(it for it in rows if it.startswith(prefix) and it > after)
        assert found == expected, (query, set(found) ^ set(expected))
        count += 1
    print(f"{count} listings of {len(keys)} keys were right")


def main(binary: str, seconds: str, seed: str = "0") -> None:
    with tempfile.TemporaryDirectory() as folder:
        dev = subprocess.Popen([binary, "dev", "--dir", f"{folder}/dev", "--nodes", "5", "--elders", "4"])
        try:
            while not (file := Path(folder, "dev/dev.json")).exists() or '"s3"' not in file.read_text():
                assert dev.poll() is None
                time.sleep(0.5)
            s3, end = json.loads(file.read_text())["s3"], time.time() + 0.8 * int(seconds)
            with ThreadPoolExecutor(16) as pool:
                storms = [pool.submit(storm, s3, 16 * int(seed) + nth, end) for nth in range(16)]
                print("statuses:", dict(sum((it.result() for it in storms), Counter[int]())))
            check_listings(s3, random.Random(seed), time.time() + 0.2 * int(seconds))
            assert "\nsectionstore_panics_total 0\n" in exchange(s3, "GET", "/metrics", {})[1]
        finally:
            dev.terminate()
            dev.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
