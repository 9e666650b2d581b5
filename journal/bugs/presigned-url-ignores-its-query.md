# A presigned URL's query was passed over

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** A presigned copy emptied its target. A wrong checksum, encryption and a legal hold got 200, and metadata was dropped.

**Cause.** SDKs move headers into the query, and only headers were read.

**Fix.** They are made headers again before the signature is checked. SigV4 signs the whole query, and SigV2 signs them as headers, so nobody can add one. That also mends boto3's SigV2 URLs with metadata.
Amazon's JavaScript SDK signs the checksum of an empty body into every presigned PUT. That one value is passed over.

**Test.** `presigned` in `s3_calls.py`.

**Cost.** A presigned URL cannot demand an empty body by its checksum.
