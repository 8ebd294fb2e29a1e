//! Reads a request's line and headers, to learn who answers it and where it ends. No IO.

use std::mem::MaybeUninit;

use halyard_http::{Call, Plain, Shortcuts};
use halyard_model::{AccessToken, Error, Result};
use httparse::{Request, Status};

use crate::{sliding, sync::SyncRequest};

pub const LARGEST_HEAD_BYTES: usize = 64 << 10;
/// The same as `hyper`'s, which therefore never finds too many.
const MOST_HEADERS: usize = 100;

pub enum Head<'a> {
    /// With the length of its head.
    Sync(Box<SyncRequest>, usize),
    /// The connection's last sync again, with the length of its head.
    Repeat(usize),
    /// With the length of the whole request, all of which is here.
    Frequent(Box<Call<'a>>, usize),
    /// The whole request's length, if the head states it, and the length of its head.
    Other(Option<u64>, usize),
}

/// `None` if more must arrive. The first `seen` bytes were found too few before.
pub fn parse<'a>(
    received: &[u8],
    seen: usize,
    shortcuts: &'a Shortcuts,
) -> Result<Option<Head<'a>>> {
    let bytes = &received[..received.len().min(LARGEST_HEAD_BYTES)];
    // A head that comes a byte at a time must not be parsed again for each.
    if seen == 0 || has_blank_line(&bytes[seen.saturating_sub(2)..]) {
        let mut headers = [const { MaybeUninit::uninit() }; MOST_HEADERS];
        let mut request = Request::new(&mut []);
        match request.parse_with_uninit_headers(bytes, &mut headers) {
            Ok(Status::Complete(length)) => {
                let frequent = frequent(&request, bytes, length, shortcuts);
                return Ok(Some(frequent.unwrap_or_else(|| classify(&request, &bytes[..length]))));
            }
            Ok(Status::Partial) => {}
            Err(httparse::Error::TooManyHeaders) => {
                return Err(too_large(format!("A request may have {MOST_HEADERS} headers")));
            }
            Err(error) => {
                let message = format!("The request is not valid HTTP/1: {error}");
                return Err(Error::refused(400, "M_UNRECOGNIZED", message));
            }
        }
    }
    if bytes.len() == LARGEST_HEAD_BYTES {
        let message = format!("The request's line and headers are over {LARGEST_HEAD_BYTES} bytes");
        return Err(too_large(message));
    }
    Ok(None)
}

/// Each `X-Forwarded-For` of a head that has been parsed.
pub fn forwarded_for(received: &[u8]) -> Vec<&[u8]> {
    let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
    _ = Request::new(&mut headers).parse(received);
    let named = headers.into_iter().filter(|it| it.name.eq_ignore_ascii_case("x-forwarded-for"));
    named.map(|it| it.value).collect()
}

fn too_large(message: String) -> Error {
    Error::refused(431, "M_TOO_LARGE", message)
}

fn has_blank_line(bytes: &[u8]) -> bool {
    (0..bytes.len()).any(|at| matches!(bytes[at..], [b'\n', b'\n', ..] | [b'\n', b'\r', b'\n', ..]))
}

fn frequent<'a>(
    request: &Request,
    bytes: &[u8],
    head_length: usize,
    shortcuts: &'a Shortcuts,
) -> Option<Head<'a>> {
    let (method, headers) = (request.method.filter(|it| *it != "GET")?, Headers(request.headers));
    let body = bytes[head_length..].get(..headers.body_length()?.try_into().ok()?)?;
    let is_plain = request.version == Some(1)
        && !headers.lists("connection", "close")
        && headers.all("expect").next().is_none();
    let authorization = headers.all("authorization").next();
    let plain = is_plain.then_some(Plain { method, target: request.path?, authorization, body })?;
    Some(Head::Frequent(shortcuts.find(&plain)?, head_length + body.len()))
}

fn classify(request: &Request, head: &[u8]) -> Head<'static> {
    let (path, query) = split_target(request.path.unwrap_or_default());
    let (headers, is_sync) = (Headers(request.headers), SyncRequest::PATHS.contains(&path));
    let body_length = headers.body_length();
    let sliding_body = body_length
        .filter(|_| request.method == Some("POST"))
        .filter(|length| {
            *length <= sliding::LARGEST_USUAL_BODY && headers.all("expect").count() == 0
        })
        .and_then(|length| Some((sliding::dialect_at(path)?, length as u32)));
    let other =
        Head::Other(body_length.and_then(|body| body.checked_add(head.len() as u64)), head.len());
    if sliding_body.is_none() && (!is_sync || request.method != Some("GET")) {
        return other;
    }
    // The body of a `/sync` is never read, so nothing after it could be told from it.
    let closes = request.version != Some(1)
        || (sliding_body.is_none() && body_length != Some(0))
        || headers.lists("connection", "close");
    let request = SyncRequest::new(head, query, headers, closes, sliding_body);
    let may_be_a_bridge = request.asked.as_ref().is_err_and(|it| *it == AccessToken::foreign());
    if may_be_a_bridge { other } else { Head::Sync(Box::new(request), head.len()) }
}

/// The path and the query. A proxy may put a scheme and a host before them.
fn split_target(target: &str) -> (&str, &str) {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let after_scheme = path.strip_prefix("http://").or_else(|| path.strip_prefix("https://"));
    (after_scheme.and_then(|rest| Some(&rest[rest.find('/')?..])).unwrap_or(path), query)
}

#[derive(Clone, Copy)]
pub struct Headers<'a>(pub &'a [httparse::Header<'a>]);

impl<'a> Headers<'a> {
    pub fn all(self, name: &str) -> impl Iterator<Item = &'a [u8]> {
        self.0.iter().filter(|header| header.name.eq_ignore_ascii_case(name)).map(|one| one.value)
    }

    /// Whether a comma-separated header has this item.
    pub fn lists(self, name: &str, item: &str) -> bool {
        let mut items = self.all(name).flat_map(|list| list.split(|byte| *byte == b','));
        items.any(|listed| listed.trim_ascii().eq_ignore_ascii_case(item.as_bytes()))
    }

    /// `None` unless it is beyond doubt.
    pub fn body_length(self) -> Option<u64> {
        let mut stated = self.all("content-length");
        match (self.all("transfer-encoding").next(), stated.next(), stated.next()) {
            (None, None, _) => Some(0),
            (None, Some(digits), None) if digits.iter().all(u8::is_ascii_digit) => {
                str::from_utf8(digits).ok()?.parse().ok()
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::*;

    fn parse(received: &[u8], seen: usize) -> Result<Option<Head<'static>>> {
        static SHORTCUTS: LazyLock<Shortcuts> = LazyLock::new(|| crate::routes().shortcuts());
        super::parse(received, seen, &SHORTCUTS)
    }

    #[test]
    fn only_a_whole_and_plain_frequent_write_takes_the_shortcut() {
        let length = |request: &str| match parse(request.as_bytes(), 0) {
            Ok(Some(Head::Frequent(_, length))) => Some(length),
            _ => None,
        };
        let send =
            "PUT /_matrix/client/v3/rooms/!r/send/k/1 HTTP/1.1\r\ncontent-length: 2\r\n\r\n{}";
        assert_eq!(length(&format!("{send}GET")), Some(send.len()));
        for (usual, odd) in [
            ("{}", "{"),
            ("PUT", "POST"),
            ("/send/", "/state/"),
            ("/k/", "/%ff/"),
            ("1.1", "1.0"),
            ("content-", "connection: close\r\ncontent-"),
            ("content-", "expect: 100-continue\r\ncontent-"),
            ("content-", "transfer-encoding: chunked\r\ncontent-"),
        ] {
            assert_eq!(length(&send.replace(usual, odd)), None, "{odd}");
        }
    }

    #[test]
    fn a_request_has_a_length_only_if_its_head_leaves_no_doubt() {
        let body_length = |headers: &str| {
            let head = format!("PUT /a HTTP/1.1\r\n{headers}\r\n");
            let Ok(Some(Head::Other(length, _))) = parse(head.as_bytes(), 0) else {
                panic!("{head}")
            };
            length.map(|length| length - head.len() as u64)
        };
        assert_eq!(body_length(""), Some(0));
        assert_eq!(body_length("Content-Length: 12\r\n"), Some(12));
        for doubtful in [
            "transfer-encoding: chunked\r\n",
            "content-length: 1\r\nTransfer-Encoding: chunked\r\n",
            "content-length: 1\r\ncontent-length: 2\r\n",
            "content-length: 1, 1\r\n",
            "content-length: +1\r\n",
            "content-length: \r\n",
            "content-length: 18446744073709551615\r\n",
        ] {
            assert_eq!(body_length(doubtful), None, "{doubtful}");
        }
    }

    #[test]
    fn a_repeat_is_just_what_parsing_would_have_made_of_it() {
        let parsed = |head: &[u8]| match parse(head, 0) {
            Ok(Some(Head::Sync(request, length))) => Some((*request, length)),
            _ => None,
        };
        let told = |(request, length): (SyncRequest, usize)| {
            let asked = request.asked.map(|it| (it.timeout(), it.access.hash, it.params));
            format!("{asked:?} {} {:?} {length}", request.closes, request.sliding)
        };
        let rest = "HTTP/1.1\r\nauthorization: Bearer hly_0_0_QGE6Yg\r\n";
        for head in [
            format!("GET /_matrix/client/v3/sync?since=a&timeout=5&since=s1-_.z&filter=7 {rest}"),
            format!(
                "POST {}?since=a&pos=s1-_.z {rest}content-length: 2\r\n",
                sliding::path(sliding::DIALECTS[0])
            ),
        ] {
            let (head, mut repeats) = (format!("{head}\r\n").into_bytes(), 0);
            for (at, byte) in (0..head.len()).flat_map(|at| b"x0 &%+#\n\xff".map(|it| (at, it))) {
                let (before, after) = head.split_at(at);
                for next in [
                    [before, &[byte], after].concat(),
                    [before, &[byte], &after[1..]].concat(),
                    [before, &after[1..]].concat(),
                    before.to_vec(),
                ] {
                    let (mut last, _) = parsed(&head).unwrap();
                    if let Some(length) = last.repeat(&next) {
                        assert_eq!(Some(told((last, length))), parsed(&next).map(told));
                        repeats += 1;
                    }
                }
            }
            assert!(repeats > 50, "{repeats}");
        }
    }

    #[test]
    fn a_head_is_found_wherever_it_was_cut() {
        for head in [
            "GET /_matrix/client/v3/sync HTTP/1.1\r\nhost: h\r\n\r\n",
            "\r\nGET http://h/_matrix/client/r0/sync?since=/ HTTP/1.1\nhost: h\n\n",
        ] {
            for cut in 0..head.len() {
                assert!(matches!(parse(&head.as_bytes()[..cut], 0), Ok(None)));
                let whole = parse(head.as_bytes(), cut);
                assert!(matches!(whole, Ok(Some(Head::Sync(_, length))) if length == head.len()));
            }
        }
    }
}
