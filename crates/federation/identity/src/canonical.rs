//! JSON in the form that hashes and signatures cover. A request, or an event of an old room, may hold any number.
//!
//! The spec gives fractions no canonical form. Synapse parses a request, writes it again and checks
//! the signature against that, so ours is Python's.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    ops::Range,
};

use halyard_model::{Error, Json, Result};
use serde::Serialize;
use serde_json::{Serializer, Value, ser::Formatter, value::RawValue};

use halyard_model::untrusted::string_bytes;

/// What `serde_json` parses.
const MAX_DEPTH: usize = 127;

pub fn canonical(json: &[u8]) -> Result<Json> {
    let text = rewritten(json, MAX_DEPTH)?;
    Ok(serde_json::from_slice::<&RawValue>(&text).map_err(not_json)?.into())
}

/// For a signature's sake: nothing else may be able to parse it.
pub fn canonical_at_any_depth(json: &[u8]) -> Result<Vec<u8>> {
    rewritten(json, usize::MAX)
}

fn not_json(cause: impl ToString) -> Error {
    Error::refused(400, "M_NOT_JSON", cause.to_string())
}

/// Goes from text to text. A tree could take ninety times the memory, and recursion all of the stack.
fn rewritten(json: &[u8], max_depth: usize) -> Result<Vec<u8>> {
    let source = Source::new(json, max_depth)?;
    let mut text = Vec::with_capacity(json.len());
    let mut pending = Vec::from_iter(Some(0..json.len() as u32));
    while let Some(span) = pending.last_mut() {
        let Some(token) = source.next_token(span) else {
            pending.pop();
            text.push(b',');
            continue;
        };
        match token {
            b"{" => {
                let inside = source.skip_to_brace(span);
                pending.extend(source.fields(inside)?.into_values().rev());
                text.push(b'{');
            }
            b"}" => {
                text.pop_if(|last| *last == b',');
                text.push(b'}');
            }
            token => write_token(token, &mut text).map_err(not_json)?,
        }
    }
    text.pop();
    Ok(text)
}

fn write_token(token: &[u8], text: &mut Vec<u8>) -> serde_json::Result<()> {
    let is_fraction = || token.iter().any(|byte| b".eE".contains(byte));
    let mut writer = Serializer::with_formatter(&mut *text, LikePython);
    match token {
        [b'"', ..] if token.contains(&b'\\') => {
            serde_json::from_slice::<String>(token)?.serialize(&mut writer)?;
        }
        [b'-' | b'0'..=b'9', ..] if is_fraction() => {
            let float =
                String::from_utf8_lossy(token).parse().ok().filter(|it| f64::is_finite(*it));
            let too_large =
                || <serde_json::Error as serde::de::Error>::custom("number out of range");
            float.ok_or_else(too_large)?.serialize(&mut writer)?;
        }
        b"-0" => text.push(b'0'),
        _ => text.extend(token),
    }
    Ok(())
}

type Span = Range<u32>;

/// Well-formed JSON.
struct Source<'a> {
    json: &'a [u8],
    /// What lies between the braces of each object, in the order of the text.
    objects: Vec<Span>,
}

impl<'a> Source<'a> {
    fn new(json: &'a [u8], max_depth: usize) -> Result<Self> {
        serde_json::from_slice::<&RawValue>(json).map_err(not_json)?;
        let mut rest = 0..json.len().try_into().map_err(not_json)?;
        let (mut source, mut open, mut depth) = (Self { json, objects: Vec::new() }, Vec::new(), 0);
        while let Some(token) = source.next_token(&mut rest) {
            match token {
                b"[" | b"{" if depth == max_depth => return Err(not_json("it nests too deeply")),
                b"[" | b"{" => depth += 1,
                b"]" | b"}" => depth -= 1,
                _ => {}
            }
            if token == b"{" {
                open.push(source.objects.len());
                source.objects.push(rest.clone());
            } else if let Some(object) = open.pop_if(|_| token == b"}") {
                source.objects[object].end = rest.start - 1;
            }
        }
        Ok(source)
    }

    /// Takes it off the start of `span`.
    fn next_token(&self, span: &mut Span) -> Option<&'a [u8]> {
        let rest = self.json[span.start as usize..span.end as usize].trim_ascii_start();
        let ends_word = |byte: &u8| b"[]{},:".contains(byte) || byte.is_ascii_whitespace();
        let length = match rest.first()? {
            b'"' => string_bytes(rest).expect("the JSON is well formed"),
            _ => rest.iter().position(ends_word).unwrap_or(rest.len()).max(1),
        };
        span.start = span.end - (rest.len() - length) as u32;
        Some(&rest[..length])
    }

    /// For a span that starts just inside an object. Returns what it has skipped.
    fn skip_to_brace(&self, span: &mut Span) -> Span {
        let inside = &self.objects[self.objects.partition_point(|it| it.start < span.start)];
        span.start = inside.end;
        inside.clone()
    }

    /// Each from its name to the end of its value. Of two with one name, the last counts.
    fn fields(&self, mut inside: Span) -> Result<BTreeMap<String, Span>> {
        let mut fields = BTreeMap::new();
        while let (start, Some(name)) = (inside.start, self.next_token(&mut inside)) {
            let (mut end, mut open_lists) = (inside.start, 0);
            while let Some(token) = self.next_token(&mut inside) {
                match token {
                    b"," if open_lists == 0 => break,
                    b"[" => open_lists += 1,
                    b"]" => open_lists -= 1,
                    b"{" => _ = self.skip_to_brace(&mut inside),
                    _ => {}
                }
                end = inside.start;
            }
            fields.insert(serde_json::from_slice(name).map_err(not_json)?, start..end);
        }
        Ok(fields)
    }
}

struct LikePython;

impl Formatter for LikePython {
    fn write_f64<W: ?Sized + Write>(&mut self, writer: &mut W, value: f64) -> io::Result<()> {
        // `serde_json` picks the same digits. Rust's own formatting rounds a tie the other way.
        let usual = Value::from(value).to_string();
        let (sign, number) = usual.split_at(usize::from(value.is_sign_negative()));
        let (digits, exponent) = match (number.split_once('e'), number.strip_prefix("0.0000")) {
            (Some((digits, exponent)), _) => {
                (digits.replace('.', ""), exponent.parse().map_err(io::Error::other)?)
            }
            (None, Some(digits)) => (digits.to_owned(), -5),
            (None, None) => return writer.write_all(usual.as_bytes()),
        };
        let (first, rest) = digits.split_at(1);
        let point = if rest.is_empty() { "" } else { "." };
        write!(writer, "{sign}{first}{point}{rest}e{exponent:+03}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_can_be_checked_at_any_depth() {
        let nested = |open: &str, close: &str| open.repeat(100_000) + "{}" + &close.repeat(100_000);
        let json = nested(r#"{ "z": 1.50, "a": [ "]", "#, " ] }");
        let expected = nested(r#"{"a":["]","#, r#"],"z":1.5}"#);
        assert!(canonical_at_any_depth(json.as_bytes()).unwrap() == expected.as_bytes());
        assert!(canonical(json.as_bytes()).is_err());
    }

    #[test]
    fn keys_are_sorted_and_the_last_of_two_counts() {
        let json =
            r#"{"\u00e9": [1, -2, 0.00001, [], {}, ","], "z": 1, "z": {"b": null, "a": true}}"#;
        let expected = r#"{"z":{"a":true,"b":null},"é":[1,-2,1e-05,[],{},","]}"#;
        assert_eq!(canonical(json.as_bytes()).unwrap().as_str(), expected);
        assert!(canonical(b"{} {}").is_err() && canonical(&[b'['; 1000]).is_err());
    }
}
