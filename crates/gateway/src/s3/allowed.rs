//! What each call may ask for. Anything else is refused, before it changes anything.
//!
//! `s3s` passes over what it does not know. So it takes a call that is newer than itself, such as RenameObject,
//! for a plain PUT or DELETE of the object.

use std::collections::HashSet;

use axum::http::{HeaderMap, Method, Uri};

use super::refusal::{Answer, refuse};
use super::screen::{OF_SIGNATURE, as_header, query};

// In these lists of headers, `*` stands for the rest of a name, and `=` gives the only value that is taken.

/// These sign a request, tell of its sender, or ask for what is so anyway. An ACL only ever grants, and all in a
/// bucket is public already.
const ANY_CALL: &str = "x-amz-date x-amz-content-sha256 x-amz-security-token x-amz-user-agent \
    x-amz-api-version x-amz-te x-amz-request-payer x-amz-sdk-checksum-algorithm x-amz-checksum-mode \
    x-amz-acl x-amz-storage-class=STANDARD x-amz-bypass-governance-retention \
    x-amz-server-side-encryption-bucket-key-enabled=false";
const BODY: &str = "x-amz-checksum-* x-amz-trailer x-amz-decoded-content-length";
/// No object has tags or annotations, so to copy them and to drop them is the same.
const METADATA: &str = "x-amz-meta-* x-amz-metadata-directive x-amz-tagging-directive x-amz-object-annotation-directive";
const WRITE: &str = "if-match if-none-match";
const READ: &str = "if-match if-none-match if-modified-since if-unmodified-since if-range";
const SOURCE: &str = "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match \
    x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since x-amz-metadata-directive";
const LISTING: &str = "x-amz-optional-object-attributes=RestoreStatus";

/// The names that a call's query may have, and its headers.
fn allowed(call: &str) -> Option<(&'static str, &'static [&'static str])> {
    Some(match call {
        "PutObject" => ("", &[BODY, METADATA, WRITE]),
        "CopyObject" => ("", &[SOURCE, METADATA, WRITE, "x-amz-checksum-algorithm"]),
        "DeleteObject" => ("versionId", &["if-match"]),
        "DeleteObjects" => ("delete", &["x-amz-checksum-*"]),
        "GetObject" | "HeadObject" => (
            "partNumber versionId response-cache-control response-content-disposition \
             response-content-encoding response-content-language response-content-type response-expires",
            &[READ],
        ),
        "GetObjectTagging" => ("tagging versionId", &[]),
        "ListObjects" => ("delimiter encoding-type marker max-keys prefix", &[LISTING]),
        // MinIO's programs add `metadata`, and go on without it as they do at Amazon.
        "ListObjectsV2" => (
            "list-type continuation-token delimiter encoding-type fetch-owner max-keys prefix start-after \
             metadata",
            &[LISTING],
        ),
        "CreateMultipartUpload" => {
            ("uploads", &[METADATA, "x-amz-checksum-algorithm x-amz-checksum-type"])
        }
        "UploadPart" => ("uploadId partNumber", &[BODY]),
        "UploadPartCopy" => ("uploadId partNumber", &[SOURCE, "x-amz-copy-source-range"]),
        "CompleteMultipartUpload" => {
            ("uploadId", &[WRITE, "x-amz-checksum-* x-amz-mp-object-size x-amz-meta-*"])
        }
        "AbortMultipartUpload" => ("uploadId", &[]),
        "ListParts" => ("uploadId max-parts part-number-marker", &[]),
        "ListMultipartUploads" => {
            ("uploads delimiter encoding-type key-marker max-uploads prefix upload-id-marker", &[])
        }
        "ListBuckets" => ("bucket-region continuation-token max-buckets prefix", &[]),
        "HeadBucket" => ("", &[]),
        "GetBucketLocation" => ("location", &[]),
        "GetBucketVersioning" => ("versioning", &[]),
        "CreateBucket" => ("", &["x-amz-object-ownership x-amz-bucket-object-lock-enabled=false"]),
        _ => return None,
    })
}

/// Fails unless the gateway does all that a request asks for, which `s3s` has taken for this `call`.
pub(super) fn ensure_allowed(
    call: &str,
    method: &Method,
    uri: &Uri,
    headers: &HeaderMap,
) -> Answer<()> {
    let (names, lists) =
        allowed(call).ok_or_else(|| refuse!(NotImplemented, "this gateway has no {call}"))?;
    let mut seen = HashSet::new();
    for (name, value) in query(uri)?.iter().filter(|(name, _)| as_header(name).is_none()) {
        let mut known = names.split_whitespace().chain(OF_SIGNATURE);
        if !seen.insert(name) {
            return Err(refuse!(InvalidArgument, "the query has {name:?} twice"));
        } else if known.any(|it| it == name) || name == "x-id" && value == call {
            continue;
        }
        return Err(match &**name {
            "uploadId" | "partNumber" => {
                refuse!(InvalidArgument, "a part is a PUT with both an uploadId and a partNumber")
            }
            _ => refuse!(
                NotImplemented,
                "this gateway cannot do what {name:?} in the query asks for"
            ),
        });
    }
    for (header, value) in headers {
        let name = header.as_str();
        let is_condition =
            name == "if" || name.starts_with("if-") || name.starts_with("x-amz-copy-source-if-");
        let asks = is_condition
            || name.starts_with("x-amz-") && !value.is_empty()
            || name == "content-range"
            || name == "range" && !method.is_safe();
        let allows = |rule: &str| match (rule.split_once('='), rule.strip_suffix('*')) {
            (Some((own, only)), _) => {
                own == name && only.as_bytes().eq_ignore_ascii_case(value.as_bytes())
            }
            (_, Some(start)) => name.starts_with(start),
            _ => rule == name,
        };
        // `s3s` would take a write's list for one ETag.
        let is_list =
            matches!(name, "if-match" | "if-none-match") && value.as_bytes().contains(&b',');
        let mut rules = lists.iter().chain([&ANY_CALL]).flat_map(|list| list.split_whitespace());
        if asks && !rules.any(allows) {
            return Err(refuse!(
                NotImplemented,
                "this gateway cannot do what {name} asks of {call}"
            ));
        } else if asks && headers.get_all(header).iter().any(|other| other != value)
            || is_condition && !method.is_safe() && (value.is_empty() || is_list)
        {
            return Err(refuse!(InvalidArgument, "{name} must have one value"));
        }
    }
    Ok(())
}
