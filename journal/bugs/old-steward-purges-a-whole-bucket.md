# 0.3.0's purge destroyed a whole bucket

**Found** by an independent test of S3. Its `withdraw --written-by` and `purge` found nothing to spare in versions with attributes.

The fix, its test and its cost are in [old-steward-purges-a-buckets-record](old-steward-purges-a-buckets-record.md).
