"""E6, B3; s3.md "New bytes get a later time than the bytes that they replace". While a multipart upload is under way, its key
is written, read and removed. The upload's bytes must then be newer than the reader's. The argument says how:
  put      `put` writes it, in a name that S3 has not written to, and S3 deletes it
  restore  S3 writes and deletes it, and `restore` then brings back the version from before
  undo     S3 writes it, and `restore` removes it
CONTROL=1: S3 writes and deletes it, and no more."""
from common import *

s3, mode = client(network()[0]), "" if CONTROL else (sys.argv[1:] or ["restore"])[0]
if mode != "put":
    s3.put_object(**at("index"), Body=b"index")
good = newest()
upload = {**at("scan"), "UploadId": s3.create_multipart_upload(**at("scan"))["UploadId"]}
etag = s3.upload_part(**upload, PartNumber=1, Body=b"final")["ETag"]
time.sleep(2)
if mode == "put":
    Path("scan").write_text("draft")
    ss("put", "scan", "--into", "sample/scan")
else:
    s3.put_object(**at("scan"), Body=b"draft")
seen = s3.head_object(**at("scan"))["LastModified"]
if mode != "undo":
    s3.delete_object(**at("scan"))
if mode in ["restore", "undo"]:
    s3.delete_object(**at("index"))
    ss("restore", f"sample@{good}", "--no-wait", "--yes")
s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
assert read(s3, "scan") == b"final"
now = s3.head_object(**at("scan"))["LastModified"]
answer = outcome(s3.get_object, **at("scan"), IfModifiedSince=seen)
verdict([f"bytes of {seen:%T} are followed by bytes of {now:%T}: If-Modified-Since gets {answer}"] * (answer != "ok"),
        "the reader gets the new bytes")
