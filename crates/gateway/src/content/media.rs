//! What kind of content a file is, for `Content-Type`.

/// Enough for the signatures of common formats, and the least that a holder can prove.
pub(crate) const SNIFF_BYTES: u64 = 1024;

const TEXT: &str = "text/plain; charset=utf-8";

/// The type that the extension of `path` stands for, if it is a known one.
pub(crate) fn by_name(path: &str) -> Option<&'static str> {
    mime_guess::from_path(path)
        .first_raw()
        .map(|mime| if mime == "text/plain" { TEXT } else { mime })
}

/// The type of a file that starts with `bytes`.
pub(crate) fn sniff(bytes: &[u8]) -> &'static str {
    let start = &bytes[..bytes.len().min(SNIFF_BYTES as usize)];
    match infer::get(start) {
        Some(kind) => kind.mime_type(),
        None if is_text(start) => TEXT,
        None => "application/octet-stream",
    }
}

fn is_text(start: &[u8]) -> bool {
    // The last character may have been cut in two.
    let utf8 = str::from_utf8(start).err().is_none_or(|error| error.error_len().is_none());
    let plain = |byte: &u8| !byte.is_ascii_control() || byte.is_ascii_whitespace();
    !start.is_empty() && utf8 && start.iter().all(plain)
}

/// Whether a browser must be kept from running this content as a page of the gateway. That is
/// everything but PDF, whose viewers isolate it themselves and refuse to start in a sandbox.
pub(crate) fn needs_sandbox(mime: Option<&str>) -> bool {
    mime != Some("application/pdf")
}
