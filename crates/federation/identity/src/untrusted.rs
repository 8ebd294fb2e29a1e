//! Finds what must not reach a JSON parser from outside, in one pass and without parsing.
//!
//! `serde_json` keeps one object key for itself, and fails wherever an object starts with it. So
//! JSON that holds it elsewhere parses once, and never again after its keys have been sorted.
//! A number too large for a float passes as raw text, and then fails a client's whole answer.

use std::{borrow::Cow, ops::Range};

use ruma::Int;

/// Clients' parsers stop at 128 levels, and a sync response wraps content in a few more.
pub const MAX_NESTING: usize = 100;

pub const RESERVED_KEY: &str = "$serde_json::private::RawValue";
const STAND_IN: &[u8] = br#""org.halyard.reserved""#;
/// `\u0024`
const LONGEST_ESCAPE: usize = 6;

enum Token {
    Open,
    Close,
    /// With its quotes.
    Key(Range<usize>),
    Number(Range<usize>),
}

/// Whether JSON has more than [`MAX_NESTING`] levels.
pub fn nests_too_deeply(json: &[u8]) -> bool {
    let mut depth = 0_usize;
    tokens(json).any(|token| {
        match token {
            Token::Open => depth += 1,
            Token::Close => depth = depth.saturating_sub(1),
            Token::Key(_) | Token::Number(_) => {}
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
pub(crate) fn has_long_integers(json: &[u8]) -> bool {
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

pub(crate) fn numbers(json: &[u8]) -> impl Iterator<Item = Range<usize>> {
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
    let lengths = RESERVED_KEY.len() + 2..=RESERVED_KEY.len() * LONGEST_ESCAPE + 2;
    tokens(json).filter_map(move |token| match token {
        Token::Key(key) if lengths.contains(&key.len()) => {
            let name: String = serde_json::from_slice(&json[key.clone()]).ok()?;
            (name == RESERVED_KEY).then_some((key, STAND_IN))
        }
        Token::Number(number) => {
            let value: f64 = str::from_utf8(&json[number.clone()]).ok()?.parse().ok()?;
            value.is_infinite().then_some((number, b"null"))
        }
        _ => None,
    })
}

/// The length of the string that `json` starts with, with its quotes. `None` if it does not end.
pub(crate) fn string_bytes(json: &[u8]) -> Option<usize> {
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
                b'{' | b'[' => return Some(Token::Open),
                b'}' | b']' => return Some(Token::Close),
                b'"' => {
                    next = start + string_bytes(&json[start..])?;
                    if json[next..].trim_ascii_start().starts_with(b":") {
                        return Some(Token::Key(start..next));
                    }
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
