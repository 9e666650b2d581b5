"""More of boto3's part of s3.rs: races, times and outages. It is run as s3_calls.py is."""

import os
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit
from xml.etree import ElementTree

import boto3  # type: ignore[import-untyped]
from botocore.config import Config  # type: ignore[import-untyped]
from s3_calls import (
    DEV,
    MIB,
    ONE,
    TWO,
    URLS,
    ask,
    at,
    gateway,
    listed,
    one_part,
    outcome,
    read,
    same,
    shell,
    status,
    until,
)


def once(url: str) -> Any:
    return boto3.client("s3", endpoint_url=url, config=Config(retries={"total_max_attempts": 1}, read_timeout=300))


def newest() -> str:
    return shell("sectionstore log sample --json | grep -oP '\"version\": *\\K[0-9]+' | sort -n | tail -1")


def two_gateways() -> None:
    def write(who: int) -> None:
        for number in range(5):
            [ONE, TWO][who].put_object(**at("page"), Body=f"{who}{number}".encode())
            assert ONE.head_object(**at("page"))["LastModified"].timestamp() <= time.time()

    list(ThreadPoolExecutor().map(write, [0, 1]))


def rivals() -> None:
    bulk, single = once(URLS[0]), once(URLS[1])

    def write(writer: int) -> list[str]:
        keys = [f"rivals/{writer}-{number}" for number in range(6)]
        for key in keys:
            bulk.put_object(**at(key), Body=key.encode(), IfNoneMatch="*")
        return keys

    crowd, saved = ThreadPoolExecutor(60), list[str]()
    writes = [crowd.submit(write, writer) for writer in range(60)]
    while not all(it.done() for it in writes):
        saved.append(f"rivals/single-{len(saved)}")
        single.put_object(**at(saved[-1]), Body=saved[-1].encode(), IfNoneMatch="*")
    saved += [key for it in writes for key in it.result()]
    same(listed("rivals/"), sorted(saved))
    same([body.decode() for body in ThreadPoolExecutor(8).map(read, saved)], saved)


def overload() -> None:
    def first_answer() -> bytes:
        """To a request that waits to be asked for its body."""
        url = urlsplit(ONE.generate_presigned_url("put_object", at("unsent")))
        with socket.create_connection((url.hostname, url.port)) as connection:
            head = f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
            connection.sendall(f"{head}Content-Length: 9\r\nExpect: 100-continue\r\n\r\n".encode())
            return connection.makefile("rb").readline().split()[1]

    body, pool, single = os.urandom(3 * MIB), ThreadPoolExecutor(20), once(URLS[0])
    Path("scan").write_bytes(body)
    patient = boto3.client("s3", endpoint_url=URLS[0], config=Config(retries={"total_max_attempts": 30}))
    same(first_answer(), b"100")
    try:
        for node in DEV["nodes"]:
            os.kill(node["pid"], signal.SIGSTOP)
        for number in range(12):
            pool.submit(outcome, single.put_object, **at(f"late/{number}"), Body=b"late")
        until(lambda: first_answer() == b"503")
        by_boto3 = pool.submit(patient.put_object, **at("boto3"), Body=body)
        by_aws = pool.submit(shell, "AWS_MAX_ATTEMPTS=30 aws s3 cp scan s3://sample/aws")
        flags = "--s3-no-check-bucket --no-check-dest --low-level-retries 30"
        by_rclone = pool.submit(shell, f"rclone copyto scan :s3:sample/rclone {flags}")
        # Each takes as long as a try of theirs.
        first_answer()
        first_answer()
    finally:
        for node in DEV["nodes"]:
            os.kill(node["pid"], signal.SIGCONT)
    for program in (by_boto3, by_aws, by_rclone):
        program.result()
    same([read(key) == body for key in ("boto3", "aws", "rclone")], [True] * 3)


def theft() -> None:
    def put(name: str, text: str, flags: str = "") -> None:
        shell(f"printf {text} > {name}; sectionstore put {name} --into sample/scans/{name} --no-wait {flags}")

    steward, keys = "--dir $DEV/steward", ["scans/page", "scans/forged"]
    for name in ["page", "forged"]:
        put(name, "1884")
    good = newest()
    shell(f"mkdir scans; printf 1885 > scans/page; sectionstore steward grant {steward} --name sample > stolen")
    put("forged", "1905", "--grant stolen")
    before = [ONE.head_object(**at(key))["LastModified"] for key in keys]
    shell(f"sectionstore steward revoke stolen {steward} --yes; sectionstore restore sample@{good} --yes --no-wait")
    shell(f"sectionstore steward withdraw --written-by stolen {steward} --yes")
    until(lambda: status(f"{URLS[1]}/c/sample@{int(good) + 1}/") == "451")
    # This gateway has compared no version yet.
    after = [TWO.head_object(**at(key))["LastModified"] for key in keys]
    assert after[0] == before[0] and after[1] > before[1], (before, after)
    shell(f"aws --endpoint-url {URLS[1]} s3 sync scans s3://sample/scans")
    same(read("scans/page"), b"1885")


def cures() -> None:
    def put(name: str, text: str, flags: str = "") -> None:
        shell(f"printf {text} > file; sectionstore put file --into sample/{name} --no-wait {flags}")

    def undo(box: int, cure: str) -> None:
        steward = "--dir $DEV/steward"
        # The grant has made honest versions before it is stolen.
        shell(f"sectionstore steward grant {steward} --name sample > stolen{box}")
        for name in ["page", "forged"]:
            put(f"{box}/{name}", f"{box}884", f"--grant stolen{box}")
        good, before = newest(), ONE.head_object(**at(f"{box}/page"))["LastModified"]
        until(lambda: time.time() > before.timestamp() + 1)
        shell(f"mkdir {box}; printf {box}885 > {box}/page")
        put(f"{box}/forged", f"{box}905", f"--grant stolen{box}")
        shell(f"printf {box}884 > file; sectionstore steward revoke stolen{box} {steward} --yes")
        shell(f"sectionstore {cure.format(good)} --yes --no-wait")
        shell(f"sectionstore steward withdraw --written-by stolen{box} {steward} --yes")
        until(lambda: status(f"{URLS[1]}/c/sample@{int(good) + 1}/") == "451")
        # This gateway has not compared those versions yet.
        same(TWO.head_object(**at(f"{box}/page"))["LastModified"], before)
        shell(f"aws --endpoint-url {URLS[1]} s3 sync {box} s3://sample/{box}")
        same(read(f"{box}/page"), f"{box}885".encode())

    for box, cure in enumerate(["rm sample/0/forged", "put file --into sample/1/forged", "restore sample@{}/2"]):
        undo(box, cure)


def mistakes() -> None:
    def put(name: str, text: str, flags: str = "") -> str:
        shell(f"printf {text} > file; sectionstore put file --into sample/{name} --no-wait {flags}")
        return newest()

    def steward(command: str) -> None:
        shell(f"sectionstore steward {command} --dir $DEV/steward --yes")

    def check_at_a_new_gateway(hidden: str) -> None:
        until(lambda: status(f"{URLS[1]}/c/sample@{hidden}/") == "451")
        with gateway("--s3", f"{os.environ['DEV']}/dev.json") as url:
            same([once(url).head_object(**at(key))["LastModified"] for key in keys], before)

    keys = ["scans/page", "scans/mended"]
    put("scans/page", "1884")
    first = ONE.head_object(**at("scans/page"))["LastModified"]
    until(lambda: time.time() > first.timestamp() + 1)
    shell("mkdir scans; printf 1885 > scans/page; sectionstore steward grant --dir $DEV/steward --name sample > stolen")
    mistake = put("scans/mended", "1905")
    put("scans/mended", "1906")
    theft = put("spam", "spam", "--grant stolen")
    before = [ONE.head_object(**at(key))["LastModified"] for key in keys]
    # Staff withdraw a version of their own, and undo a theft through S3.
    steward("revoke stolen")
    steward(f"withdraw sample@{mistake}")
    ONE.delete_object(**at("spam"))
    steward("withdraw --written-by stolen")
    check_at_a_new_gateway(theft)
    # The version with the note's paths is withdrawn too, when the first can be compared no more.
    steward("purge 1")
    noted = newest()
    put("scans/later", "1907")
    steward(f"withdraw sample@{noted}")
    steward("replace-key steward")
    check_at_a_new_gateway(noted)
    with gateway("--s3", f"{os.environ['DEV']}/dev.json") as url:
        shell(f"aws --endpoint-url {url} s3 sync scans s3://sample/scans")
    same(read("scans/page"), b"1885")


def times() -> None:
    def put(text: str) -> None:
        shell(f"printf {text} > a; sectionstore put a --into sample/times --no-wait")

    def is_news_after(key: str, change: Any) -> None:
        seen = TWO.head_object(**at(key))["LastModified"]
        change()
        same(outcome(TWO.get_object, **at(key), IfModifiedSince=seen), "ok")
        same(outcome(TWO.get_object, **at(key), IfUnmodifiedSince=seen), "412 PreconditionFailed")

    ONE.put_object(**at("times/a"), Body=b"1884")
    restore = f"sectionstore restore sample@{newest()} --no-wait --yes"
    for text in ["1885", "1884", "1885"]:
        is_news_after("times/a", lambda text=text: put(text))
    is_news_after("times/a", lambda: shell(restore))
    completion = one_part(ONE, "scan", b"final")[1]
    ONE.put_object(**at("scan"), Body=b"draft")

    def overtake() -> None:
        for key in ["scan", "times/a"]:
            ONE.delete_object(**at(key))
        shell(restore)
        ONE.complete_multipart_upload(**completion)

    is_news_after("scan", overtake)


def touches() -> None:
    for number in range(8):
        key = at(f"touched/{number}")
        ONE.put_object(**key, Body=b"old")
        write = ThreadPoolExecutor().submit(ONE.put_object, **key, Body=b"new")
        time.sleep(0.004 * number)
        TWO.copy_object(**key, CopySource=key, MetadataDirective="REPLACE")
        write.result()
        same(read(key["Key"]), b"new")


def empty_folder() -> None:
    shell("mkdir -p bag/data; sectionstore put bag --into sample/bag --no-wait")
    ONE.put_object(**at("bag/data/probe"))
    ONE.delete_object(**at("bag/data/probe"))
    same(listed("bag/"), ["bag/data/"])


def rotten_note() -> None:
    with gateway("--s3", f"{os.environ['DEV']}/dev.json") as url:
        upload, completion = one_part(once(url), "film", os.urandom(8 * MIB))
        [note] = Path("own").rglob(f"{upload['UploadId']}/1")
        held = bytearray(note.read_bytes())
        assert len(held) < MIB
        held[len(held) // 2] ^= 1
        note.write_bytes(held)
        same(outcome(once(url).complete_multipart_upload, **completion), "400 InvalidPart")


def lose(body: bytes) -> None:
    def copies() -> list[Path]:
        return [it for it in Path(os.environ["DEV"]).glob("nodes/*/chunks/**/*") if it.is_file() and body in it.read_bytes()]

    until(lambda: len(copies()) == 5)
    for copy in copies():
        copy.unlink()


def lost_times() -> None:
    def steward(command: str) -> None:
        said = shell(f"sectionstore steward {command} --dir $DEV/steward --yes 2>&1")
        assert "is not noted" not in said, said

    def check_at_a_new_gateway() -> None:
        with gateway("--s3", f"{os.environ['DEV']}/dev.json") as url:
            until(lambda: once(url).head_object(**at("page"))["LastModified"] == before)

    shell("printf 1884 > file; sectionstore put file --into sample/page --no-wait")
    before = ONE.head_object(**at("page"))["LastModified"]
    until(lambda: time.time() > before.timestamp() + 1)
    for text in ["1905", "1906"]:
        shell(f"printf {text} > file; sectionstore put file --into sample/mended --no-wait")
    steward(f"withdraw sample@{int(newest()) - 1}")
    lose(b"sstimes1")
    steward("withdraw --again")
    check_at_a_new_gateway()
    # A large note passes for a record, so staff may withdraw it.
    chunks = Path(os.environ["DEV"]).glob("nodes/*/chunks/**/*")
    Path("note").write_bytes(next(filter(lambda it: b"sstimes1" in it, map(Path.read_bytes, filter(Path.is_file, chunks)))))
    steward(f"withdraw {shell('sectionstore put note')}")
    steward("withdraw --again")
    check_at_a_new_gateway()


def lost_file() -> None:
    # No search would read a scan into a gateway's cache.
    body = os.urandom(1000)
    Path("scan.tif").write_bytes(body)
    shell("sectionstore put scan.tif --into sample/box/ --no-wait; mkdir mine; touch mine/notes")
    lose(body)
    for call in ["copy :s3:sample/box/scan.tif out", "cat :s3:sample/box/scan.tif", "sync :s3:sample/box/scan.tif mine"]:
        said = shell(f"rclone {call} --low-level-retries 1 --retries 1 2>&1 || echo failed")
        assert said.endswith("failed") and "is a file, and no folder" in said, said
    same((os.listdir("mine"), listed("box/scan.tif/"), shell("rclone lsf :s3:sample/box/none")), (["notes"], [], ""))


def lost_source() -> None:
    body = os.urandom(1000)
    ONE.put_object(**at("lost"), Body=body)
    ONE.put_object(**at("target"), Body=b"kept")
    lose(body)
    assert outcome(once(URLS[1]).copy_object, **at("target"), CopySource=at("lost")).startswith("5")
    same(read("target"), b"kept")


def outage() -> None:
    upload, completion = one_part(ONE, "late", b"a short film")
    tag = completion["MultipartUpload"]["Parts"][0]["ETag"]
    parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part></CompleteMultipartUpload>"

    def waited(target: str) -> tuple[int, bool]:
        began = time.monotonic()
        return ask("GET", target)[0], time.monotonic() - began < 25

    for node in DEV["nodes"]:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        reads = ThreadPoolExecutor().map(waited, ["late", "late?tagging", "?list-type=2"])
        keys = {"Bucket": "sample", "Delete": {"Objects": [{"Key": "target"}]}}
        batch = ThreadPoolExecutor().submit(outcome, once(URLS[1]).delete_objects, **keys)
        said = ask("POST", f"late?uploadId={upload['UploadId']}", parts.encode(), {"Content-Type": "text/xml"})[2]
        same((ElementTree.fromstring(said).tag, list(reads)), ("Error", [(503, True)] * 3))
        same(batch.result()[:3], "503")
    finally:
        for node in DEV["nodes"]:
            os.kill(node["pid"], signal.SIGCONT)


for function in sys.argv[1:]:
    globals()[function]()
print("passed:", *sys.argv[1:])
