//! A file, and how it is put to a client so that no browser runs it.

use std::fmt;

use axum::{
    body::Body,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use halyard_http::{ApiResult, Reply, sign_on::opened_lasting_seal};
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::files::Upload;
use http::header::{
    CACHE_CONTROL, CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_SECURITY_POLICY, CONTENT_TYPE,
    HeaderName, X_CONTENT_TYPE_OPTIONS,
};
use ruma::{
    UserId,
    http_headers::{ContentDisposition, ContentDispositionType},
};
use serde::{Deserialize, Serialize};

const LONGEST_TEXT_BYTES: usize = 255;
const RANDOM_DIGITS: usize = 20;
/// In an id that was given out before its file, this parts the random digits from the time of its lapse.
const RESERVED_UNTIL: char = 'u';
const PREVIEW: &str = "preview-";
const DAY_MS: u64 = 86_400_000;
const UNKNOWN_TYPE: &str = "application/octet-stream";
/// The spec's list of what is safe to show in place.
const INLINE_TYPES: &str = "text/css text/plain text/csv application/json application/ld+json \
    image/jpeg image/gif image/png image/apng image/webp image/avif video/mp4 video/webm video/ogg \
    video/quicktime audio/mp4 audio/webm audio/aac audio/mpeg audio/ogg audio/wave audio/wav \
    audio/x-wav audio/x-pn-wav audio/flac audio/x-flac";
const GUARDS: [(HeaderName, &str); 4] = [
    (
        CONTENT_SECURITY_POLICY,
        "sandbox; default-src 'none'; style-src 'unsafe-inline'; media-src 'self'",
    ),
    (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (HeaderName::from_static("cross-origin-resource-policy"), "cross-origin"),
    (CACHE_CONTROL, "private, max-age=86400, immutable"),
];

/// The last part of an `mxc://` address. It is safe in a path and in a URL.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MediaId(String);

impl MediaId {
    pub fn random() -> Self {
        Self(format!("{:032x}", rand::random::<u128>()))
    }

    /// Its end shows us, and nobody else, whose it is. A restore may lose every other record of that.
    pub fn new_for(user: &UserId) -> Self {
        Self::tagged(&Self::random().0[..RANDOM_DIGITS], user)
    }

    /// The same for a file that is to come by then. The id says so itself, and nothing is stored.
    pub fn reserved_for(user: &UserId, until_ms: u64) -> Self {
        let start = format!("{:.10}{RESERVED_UNTIL}{:09x}", Self::random().0, until_ms / 1000);
        Self::tagged(&start, user)
    }

    /// Whether it has the form of a reserved id that has not lapsed.
    pub fn is_reserved(&self) -> bool {
        let until = self.0.get(10..RANDOM_DIGITS).and_then(|it| it.strip_prefix(RESERVED_UNTIL));
        let until_s = until.and_then(|digits| u64::from_str_radix(digits, 16).ok());
        self.0.len() == 32 && until_s.is_some_and(|until_s| now_ms() / 1000 < until_s)
    }

    /// For the picture of a link's preview. It says on which day that was stored.
    pub fn of_preview() -> Self {
        Self(format!("{PREVIEW}{}-{}", now_ms() / DAY_MS, Self::random()))
    }

    /// `None` for any other file.
    pub fn days_since_preview(&self) -> Option<u64> {
        let day = self.0.strip_prefix(PREVIEW)?.split_once('-')?.0.parse().ok()?;
        Some((now_ms() / DAY_MS).saturating_sub(day))
    }

    pub fn was_made_for(&self, user: &UserId) -> bool {
        self.0.get(..RANDOM_DIGITS).is_some_and(|start| Self::tagged(start, user) == *self)
    }

    fn tagged(start: &str, user: &UserId) -> Self {
        let tag = opened_lasting_seal().digest(&format!("upload {start} of {user}"));
        Self(start.to_owned() + &format!("{tag:032x}")[RANDOM_DIGITS..])
    }

    pub fn parse(text: String) -> Result<Self> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_');
        if !(1..=LONGEST_TEXT_BYTES).contains(&text.len()) || !text.bytes().all(is_plain) {
            return Err(Error::invalid_param("A media id is up to 255 letters, digits, - and _"));
        }
        Ok(Self(text))
    }
}

impl fmt::Display for MediaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a file's sender said about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    content_type: String,
    name: Option<String>,
}

impl Label {
    /// Drops a type that does not fit in a header, and cuts a long name short.
    pub fn new(content_type: Option<&[u8]>, name: Option<&str>) -> Self {
        // Of several types between commas, a browser takes the last.
        let is_plain = |byte| matches!(byte, b' '..=b'~') && byte != b',';
        let content_type = (content_type.and_then(|text| str::from_utf8(text).ok()))
            .filter(|text| text.len() <= LONGEST_TEXT_BYTES)
            .filter(|text| text.contains('/') && text.bytes().all(is_plain));
        let name = name.map(|name| name[..name.floor_char_boundary(LONGEST_TEXT_BYTES)].to_owned());
        let name = name.filter(|name| !name.is_empty());
        Self { content_type: content_type.unwrap_or(UNKNOWN_TYPE).to_owned(), name }
    }

    pub fn renamed(self, name: &str) -> Self {
        Self::new(Some(self.content_type.as_bytes()), Some(name))
    }

    pub fn upload(&self, id: &MediaId, bytes: u64) -> Upload {
        let Self { content_type, name } = self.clone();
        Upload { id: id.to_string(), ts: now_ms(), bytes, content_type, name }
    }

    pub fn content_type(&self) -> &str {
        &self.content_type
    }

    pub fn disposition(&self) -> String {
        let essence = self.content_type.split(';').next().unwrap_or_default().trim();
        let kind = match INLINE_TYPES.split(' ').any(|safe| safe.eq_ignore_ascii_case(essence)) {
            true => ContentDispositionType::Inline,
            false => ContentDispositionType::Attachment,
        };
        ContentDisposition::new(kind).with_filename(self.name.clone()).to_string()
    }
}

pub struct File {
    pub label: Label,
    pub length: u64,
    pub pieces: BoxStream<'static, Result<Bytes>>,
    /// How much of it is in memory at any time.
    pub held_bytes: usize,
}

impl File {
    pub fn whole(label: Label, bytes: Bytes) -> Self {
        let (length, held_bytes) = (bytes.len() as u64, bytes.len());
        Self { label, length, pieces: futures::stream::iter([Ok(bytes)]).boxed(), held_bytes }
    }
}

impl Reply for File {
    fn into_reply(self) -> ApiResult<Response> {
        let headers = [
            (CONTENT_DISPOSITION, self.label.disposition()),
            (CONTENT_TYPE, self.label.content_type),
            (CONTENT_LENGTH, self.length.to_string()),
        ];
        Ok((GUARDS, headers, Body::from_stream(self.pieces)).into_response())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_cannot_run_is_shown_in_place() {
        for (given, served, disposition) in [
            ("image/png", "image/png", "inline"),
            ("Text/Plain; charset=utf-8", "Text/Plain; charset=utf-8", "inline"),
            ("text/html", "text/html", "attachment"),
            ("image/svg+xml", "image/svg+xml", "attachment"),
            ("application/pdf", "application/pdf", "attachment"),
            ("image/png;a=b,text/html", UNKNOWN_TYPE, "attachment"),
            ("image/png\r\nSet-Cookie: a", UNKNOWN_TYPE, "attachment"),
            ("", UNKNOWN_TYPE, "attachment"),
        ] {
            let label = Label::new(Some(given.as_bytes()), None);
            assert_eq!((label.content_type(), &*label.disposition()), (served, disposition));
        }
    }

    #[test]
    fn a_name_stays_text_within_its_header() {
        let disposition = |name: &str| Label::new(None, Some(name)).disposition();
        assert_eq!(disposition("a\"\r\nB: c"), r#"attachment; filename="a\"B: c""#);
        assert_eq!(disposition("é\r\n"), "attachment; filename*=utf-8''%C3%A9%0D%0A");
        assert_eq!(disposition(&"é".repeat(200)).matches("%C3%A9").count(), 127);
    }
}
