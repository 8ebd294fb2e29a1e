//! The form in which homeservers give each other a file: a part of JSON, then the file's part.
//!
//! `ruma` has this too, but it copies the file, and panics on a part that is empty.

use bytes::Bytes;
use futures::{StreamExt, stream};
use memchr::memmem;
use ruma::http_headers::ContentDisposition;

use crate::file::{File, Label, MediaId};

const MOST_HEADERS: usize = 32;

#[derive(Debug, PartialEq, Eq)]
pub enum Part {
    File(Label, Bytes),
    /// The file is at this URL.
    Location(String),
}

pub fn wrap(File { label, length, pieces, held_bytes }: File) -> File {
    let boundary = MediaId::random();
    let (kind, disposition) = (label.content_type(), label.disposition());
    let before = format!(
        "--{boundary}\r\nContent-Type: application/json\r\n\r\n{{}}\r\n\
         --{boundary}\r\nContent-Type: {kind}\r\nContent-Disposition: {disposition}\r\n\r\n"
    );
    let after = format!("\r\n--{boundary}--\r\n");
    let length = length + (before.len() + after.len()) as u64;
    let [before, after] = [before, after].map(|text| stream::iter([Ok(text.into())]));
    let label = Label::new(Some(format!("multipart/mixed; boundary={boundary}").as_bytes()), None);
    File { label, length, pieces: before.chain(pieces).chain(after).boxed(), held_bytes }
}

pub fn unwrap(content_type: &str, body: &Bytes) -> Option<Part> {
    let mut parameters = content_type.split(';').filter_map(|it| it.trim().split_once('='));
    let (_, boundary) = parameters.find(|(name, _)| name.eq_ignore_ascii_case("boundary"))?;
    let delimiter = format!("\r\n--{}", boundary.trim_matches('"'));
    let mut delimiters = memmem::find_iter(body, &delimiter);
    if !body.starts_with(&delimiter.as_bytes()[2..]) {
        delimiters.next()?;
    }
    let (start, end) = (delimiters.next()? + delimiter.len(), delimiters.next()?);
    let start = start + memchr::memchr(b'\n', &body[start..])? + 1;

    let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
    // A part with no content may share its blank line with the next delimiter.
    let parsed = httparse::parse_headers(body.get(start..end + 2)?, &mut headers).ok()?;
    let httparse::Status::Complete((head_bytes, headers)) = parsed else { return None };
    let header = |name: &str| {
        headers.iter().find(|header| header.name.eq_ignore_ascii_case(name)).map(|it| it.value)
    };
    Some(match header("location") {
        Some(url) => Part::Location(str::from_utf8(url).ok()?.to_owned()),
        None => Part::File(label(header), body.slice(end.min(start + head_bytes)..end)),
    })
}

/// Takes only the name from another server's `Content-Disposition`.
pub fn label<'a>(header: impl Fn(&str) -> Option<&'a [u8]>) -> Label {
    let disposition =
        header("content-disposition").and_then(|it| ContentDisposition::try_from(it).ok());
    Label::new(header("content-type"), disposition.and_then(|it| it.filename).as_deref())
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use proptest::prelude::*;

    use super::*;

    fn parse(body: &str) -> Option<Part> {
        unwrap("multipart/mixed; boundary=\"b\"", &body.to_owned().into())
    }

    #[test]
    fn a_preamble_a_location_and_empty_parts_are_read() {
        let file = Part::File(Label::new(Some(b"a/b"), None), "text".into());
        assert_eq!(
            parse("hi\r\n--b\r\n\r\n{}\r\n--b \r\ncontent-type: a/b\r\n\r\ntext\r\n--b--"),
            Some(file)
        );
        let location = Part::Location("https://a.test/b".into());
        assert_eq!(
            parse("--b\r\n\r\n{}\r\n--b\r\nLocation: https://a.test/b\r\n\r\n--b--"),
            Some(location)
        );
        assert_eq!(parse("--b\r\n--b\r\n--b"), None);
    }

    proptest! {
        #[test]
        fn any_file_comes_back_as_it_was(bytes: Vec<u8>, name in "[a-zé\" ;]{1,9}") {
            let (label, bytes) = (Label::new(Some(b"a/b"), Some(&name)), Bytes::from(bytes));
            let wrapped = wrap(File::whole(label.clone(), bytes.clone()));
            let pieces: Vec<_> = futures::executor::block_on(wrapped.pieces.try_collect()).unwrap();
            let body = Bytes::from(pieces.concat());
            assert_eq!(body.len() as u64, wrapped.length);
            assert_eq!(unwrap(wrapped.label.content_type(), &body), Some(Part::File(label, bytes)));
        }

        #[test]
        fn a_file_is_found_only_between_delimiters(body in "(\r\n--b|--b|\r\n|\n|a: b|-){0,12}") {
            assert!(parse(&body).is_none() || body.matches("--b").count() >= 3);
        }
    }
}
