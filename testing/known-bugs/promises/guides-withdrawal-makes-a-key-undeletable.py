"""After the guide's steps for a stolen grant, a public, honest file cannot be deleted: S3 gives 451, and `rm` fails.

It breaks the promises that S3 refuses only a key that is taken down, and that a withdrawal covers nothing that a
newest version uses.

It takes plain use, in the guide's order: revoke, restore, `withdraw --written-by`. That also withdraws the folders' pages in the
grant's earlier versions. To delete the file that came last makes such a page again, so the version is refused, at every try.

Cause: gateway/src/s3/commit.rs, `attempt`, and cli/src/collection/publishing.rs, `publish`, save an edit's pages with a publisher that
refuses all that is withdrawn. A page is its content, so there is no other way to write the same folder.

CONTROL=1 leaves the withdrawal out.
"""
from botocore.exceptions import ClientError

from common import CONTROL, Gateway, main, must, run, s3_keys, steward, until, up


def case() -> tuple[bool, str]:
    up("--nodes", 6, "--elders", 4, "--spares", 0)
    stolen, new = (steward("grant", "--name", "letters") for _ in range(2))
    old_keys, new_keys = s3_keys(stolen, "old.json"), s3_keys(new, "new.json")
    gateway = Gateway(1, "--s3", "old.json", "--s3", "new.json")
    for key in "1881/first.txt", "1881/second.txt", "junk":
        gateway.s3(old_keys).put_object(Bucket="letters", Key=key, Body=key.encode())
    steward("revoke", stolen, "--yes")
    must("restore", "letters@2", "--grant", new, "--yes")
    if not CONTROL:
        print(run("steward", "withdraw", "--written-by", stolen, "--yes", "--dir", "net/steward").stdout)
        assert until(lambda: gateway.ask("/c/letters@3/junk")[0] == 451, 120)
    assert gateway.ask("/c/letters/1881/second.txt")[0] == 200

    try:
        gateway.s3(new_keys).delete_object(Bucket="letters", Key="1881/second.txt")
        return True, "the key is deleted"
    except ClientError as error:
        done = run("rm", "letters/1881/second.txt", "--grant", new, "--no-wait")
        return False, f"S3 gives {error.response['ResponseMetadata']['HTTPStatusCode']}, and rm ends with {done.returncode}: {done.stderr.splitlines()[-1]}"


main(case)
