"""`steward adopt` runs while no `put` does, but a multipart upload is open. The finished object can then not be taken down by its path.
CONTROL=1: the upload is completed first."""
from common import *
import boto3, re
from botocore.config import Config

def case() -> tuple[bool, str]:
    dev("--nodes", 5, "--elders", 4)
    keys = info()["s3"]
    s3 = boto3.client("s3", endpoint_url=keys["url"], aws_access_key_id=keys["access_key"], aws_secret_access_key=keys["secret_key"],
                      region_name="us-east-1", config=Config(s3={"addressing_style": "path"}))
    at = {"Bucket": "sample", "Key": "film"}
    at["UploadId"] = s3.create_multipart_upload(**at)["UploadId"]
    part = lambda number, size: {"PartNumber": number, "ETag": s3.upload_part(**at, PartNumber=number, Body=os.urandom(size))["ETag"]}
    parts = [part(1, 8 << 20)]
    finish = lambda: s3.complete_multipart_upload(**at, MultipartUpload={"Parts": parts + [part(2, 100)]})
    if CONTROL: finish()
    time.sleep(3)
    print(steward("adopt", "--yes"))
    if not CONTROL: finish()
    said = steward("withdraw", "sample/film", "--yes")
    print(said)
    time.sleep(2)
    left = [it for it in set(re.findall(r"link1\w+", said)) if run("get", it, "-o", it).returncode == 0]
    return not left, f"{len(left)} of the withdrawn object's 8 MiB stay readable, as listed records"

main(case)
