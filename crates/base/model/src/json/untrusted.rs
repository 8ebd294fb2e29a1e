//! Finds what must not reach a JSON parser from outside, in one pass and without parsing.
//!
//! `serde_json` keeps one object key for itself, and fails wherever an object starts with it. So
//! JSON that holds it elsewhere parses once, and never again after its keys have been sorted.
//! A number too large for a float passes as raw text, and then fails a client's whole answer.

use std::{borrow::Cow, ops::Range};

use ruma::Int;

/// Clients' parsers stop at 128 levels, and a sync response wraps content in a few more.
pub const MAX_NESTING: usize = 100;
/// `serde_json` stops at 128.
const READABLE_NESTING: usize = 120;

pub const RESERVED_KEY: &str = "$serde_json::private::RawValue";
const STAND_IN: &[u8] = br#""org.halyard.reserved""#;
/// `\u0024`
const LONGEST_ESCAPE: usize = 6;

enum Token {
    Open(usize),
    Close(usize),
    /// With its quotes.
    Key(Range<usize>),
    Text(Range<usize>),
    Number(Range<usize>),
}

/// Whether JSON has more than [`MAX_NESTING`] levels.
pub fn nests_too_deeply(json: &[u8]) -> bool {
    let mut depth = 0_usize;
    tokens(json).any(|token| {
        match token {
            Token::Open(_) => depth += 1,
            Token::Close(_) => depth = depth.saturating_sub(1),
            _ => {}
        }
        depth > MAX_NESTING
    })
}

/// Whether JSON has the reserved key, or a number too large for a float.
pub fn breaks_parsers(json: &[u8]) -> bool {
    hazards(json).next().is_some()
}

/// Renames each use of the reserved key, and makes each such number null. An event that had one then
/// fails its content hash and is kept redacted, and whatever came with it is unharmed.
pub fn defused(json: &[u8]) -> Cow<'_, [u8]> {
    replaced(json, hazards(json))
}

/// Whether JSON has a number that only the events of room versions 1 to 5 may have.
pub fn has_lax_numbers(json: &[u8]) -> bool {
    lax_numbers(json).next().is_some()
}

/// Whether JSON has an integer that does not fit 64 bits with a sign.
pub fn has_long_integers(json: &[u8]) -> bool {
    numbers(json).map(|number| &json[number]).any(|text| {
        text.iter().all(|it| it.is_ascii_digit() || *it == b'-')
            && std::str::from_utf8(text).is_ok_and(|it| it.parse::<i64>().is_err())
    })
}

/// Makes each such number null.
pub fn without_lax_numbers(json: &[u8]) -> Cow<'_, [u8]> {
    replaced(json, lax_numbers(json).map(|number| (number, &b"null"[..])))
}

fn lax_numbers(json: &[u8]) -> impl Iterator<Item = Range<usize>> {
    numbers(json).filter(|number| serde_json::from_slice::<Int>(&json[number.clone()]).is_err())
}

fn numbers(json: &[u8]) -> impl Iterator<Item = Range<usize>> {
    tokens(json).filter_map(|token| match token {
        Token::Number(number) => Some(number),
        _ => None,
    })
}

fn replaced(
    json: &[u8],
    parts: impl Iterator<Item = (Range<usize>, &'static [u8])>,
) -> Cow<'_, [u8]> {
    let (mut mended, mut copied) = (Vec::new(), 0);
    for (hazard, stand_in) in parts {
        mended.extend_from_slice(&json[copied..hazard.start]);
        mended.extend_from_slice(stand_in);
        copied = hazard.end;
    }
    if mended.is_empty() {
        return json.into();
    }
    mended.extend_from_slice(&json[copied..]);
    mended.into()
}

/// Each with what may stand in for it.
fn hazards(json: &[u8]) -> impl Iterator<Item = (Range<usize>, &'static [u8])> {
    tokens(json).filter_map(move |token| match token {
        Token::Key(key) => is_reserved(&json[key.clone()]).then_some((key, STAND_IN)),
        Token::Number(number) => {
            let value: f64 = str::from_utf8(&json[number.clone()]).ok()?.parse().ok()?;
            value.is_infinite().then_some((number, b"null"))
        }
        _ => None,
    })
}

fn is_reserved(key: &[u8]) -> bool {
    (RESERVED_KEY.len() + 2..=RESERVED_KEY.len() * LONGEST_ESCAPE + 2).contains(&key.len())
        && serde_json::from_slice::<String>(key).is_ok_and(|name| name == RESERVED_KEY)
}

/// The nearest thing to valid JSON that `serde_json` can parse whole. It is only for reading: what is
/// stored, signed or passed on stays as it was written.
pub(super) fn readable(json: &[u8]) -> Cow<'_, [u8]> {
    let (mut parts, mut depth, mut too_deep_from) = (Vec::<(_, &[u8])>::new(), 0_usize, 0);
    for token in tokens(json) {
        match token {
            Token::Open(at) => {
                depth += 1;
                if depth == READABLE_NESTING + 1 {
                    too_deep_from = at;
                }
            }
            Token::Close(at) => {
                depth = depth.saturating_sub(1);
                if depth == READABLE_NESTING {
                    parts.push((too_deep_from..at + 1, b"null"));
                }
            }
            _ if depth > READABLE_NESTING => {}
            Token::Key(key) if is_reserved(&json[key.clone()]) => parts.push((key, STAND_IN)),
            Token::Key(text) | Token::Text(text) => {
                parts.extend(lone_surrogates(json, text).map(|half| (half, &br"\ufffd"[..])));
            }
            Token::Number(number) => {
                if serde_json::from_slice::<f64>(&json[number.clone()]).is_err() {
                    let is_negative = json[number.start] == b'-';
                    parts.push((number, if is_negative { b"-1e308" } else { b"1e308" }));
                }
            }
        }
    }
    replaced(json, parts.into_iter())
}

/// The escapes in a string that are half of a surrogate pair. JavaScript writes one for an emoji that
/// was cut in two.
fn lone_surrogates(json: &[u8], text: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let unit = |at: usize| {
        let digits = json.get(at..at + LONGEST_ESCAPE)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let mut next = text.start;
    std::iter::from_fn(move || {
        loop {
            let at = next + memchr::memchr(b'\\', json.get(next..text.end)?)?;
            next = at + 2;
            match (unit(at), unit(at + LONGEST_ESCAPE)) {
                (Some(0xd800..=0xdbff), Some(0xdc00..=0xdfff)) => next += LONGEST_ESCAPE,
                (Some(0xd800..=0xdfff), _) => return Some(at..at + LONGEST_ESCAPE),
                _ => {}
            }
        }
    })
}

/// The length of the string that `json` starts with, with its quotes. `None` if it does not end.
pub fn string_bytes(json: &[u8]) -> Option<usize> {
    let mut at = 1;
    loop {
        at += memchr::memchr2(b'"', b'\\', json.get(at..)?)?;
        if json[at] == b'"' {
            return Some(at + 1);
        }
        at += 2;
    }
}

fn tokens(json: &[u8]) -> impl Iterator<Item = Token> {
    let mut next = 0;
    std::iter::from_fn(move || {
        loop {
            let start = next;
            next += 1;
            match json.get(start)? {
                b'{' | b'[' => return Some(Token::Open(start)),
                b'}' | b']' => return Some(Token::Close(start)),
                b'"' => {
                    next = start + string_bytes(&json[start..])?;
                    let is_key = json[next..].trim_ascii_start().starts_with(b":");
                    return Some(if is_key { Token::Key } else { Token::Text }(start..next));
                }
                b'-' | b'0'..=b'9' => {
                    let is_part = |byte: &&u8| byte.is_ascii_digit() || b"+-.eE".contains(byte);
                    next += json[next..].iter().take_while(is_part).count();
                    return Some(Token::Number(start..next));
                }
                _ => {}
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserved_key_is_renamed_however_it_is_spelled_and_only_as_a_key() {
        let json =
            br#"{"a\"":"$serde_json::private::RawValue","\u0024serde_json::private::RawValue" :1}"#;
        let renamed = br#"{"a\"":"$serde_json::private::RawValue","org.halyard.reserved" :1}"#;
        assert_eq!(*defused(json), *renamed);
        assert!(breaks_parsers(json) && !breaks_parsers(renamed));
    }

    #[test]
    fn only_a_number_beyond_every_float_becomes_null() {
        let long = "1".repeat(5000);
        let json = format!(r#"[{long},-1e999,"{long}",1e308,0.{long},true]"#);
        let mended = format!(r#"[null,null,"{long}",1e308,0.{long},true]"#);
        assert_eq!(*defused(json.as_bytes()), *mended.as_bytes());
    }

    #[test]
    fn only_brackets_outside_strings_are_levels() {
        let nested = |levels| "[".repeat(levels) + &"]".repeat(levels);
        assert!(nests_too_deeply(nested(MAX_NESTING + 1).as_bytes()));
        assert!(!nests_too_deeply(nested(MAX_NESTING).repeat(2).as_bytes()));
        assert!(!nests_too_deeply(format!(r#""\"{}""#, nested(500)).as_bytes()));
    }

    #[test]
    fn text_that_is_cut_short_is_left_to_the_parser() {
        let json = br#"{"a\\":["\"",{}]}"#;
        assert!((0..json.len()).all(|end| *defused(&json[..end]) == json[..end]));
    }
}
