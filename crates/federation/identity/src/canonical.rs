//! JSON in the form that the signature of a request covers. Unlike an event, it may hold fractions.
//!
//! The spec gives fractions no canonical form. Synapse parses a request, writes it again and checks
//! the signature against that, so ours is Python's.

use std::io::{self, Write};

use halyard_model::{Error, Json, Result};
use ruma::exports::serde::Serialize;
use serde_json::{Serializer, Value, ser::Formatter, value::RawValue};

pub fn canonical(json: &[u8]) -> Result<Json> {
    let not_json = |error| Error::refused(400, "M_NOT_JSON", error);
    let mut value: Value = serde_json::from_slice(json).map_err(not_json)?;
    value.sort_all_objects();
    let mut text = Vec::with_capacity(json.len());
    value.serialize(&mut Serializer::with_formatter(&mut text, LikePython)).map_err(not_json)?;
    Ok(serde_json::from_slice::<&RawValue>(&text).map_err(not_json)?.into())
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
