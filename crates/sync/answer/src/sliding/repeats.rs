//! Takes the subscriptions out of a body without reading the same text thirty times.
//!
//! Even skipping JSON takes 3 ns a byte. But a value that begins with the whole of an object is that
//! object, so one that repeats its neighbour is passed over by comparing bytes.

use std::collections::BTreeMap;

use ruma::OwnedRoomId;
use serde::Deserialize;
use serde_json::{Deserializer, value::RawValue};

pub type Subscriptions<'a> = BTreeMap<OwnedRoomId, &'a RawValue>;

/// The body with no subscriptions, and those. `None` if it has none, or is faulty up to their end.
pub fn split(body: &[u8]) -> Option<(Vec<u8>, Subscriptions<'_>)> {
    let mut rest = Rest(body);
    rest.expect(b'{')?;
    while rest.key::<String>()? != "room_subscriptions" {
        rest.value::<&RawValue>()?;
        rest.expect(b',')?;
    }
    let before = &body[..body.len() - rest.0.len()];
    rest.expect(b'{')?;
    let (mut all, mut last) = (Subscriptions::new(), None::<&RawValue>);
    loop {
        let room = rest.key()?;
        let is_repeated =
            |it: &&RawValue| it.get().ends_with('}') && rest.skip(it.get().as_bytes());
        let text = last.filter(is_repeated).or_else(|| rest.value())?;
        all.insert(room, *last.insert(text));
        if !rest.skip(b",") {
            rest.expect(b'}')?;
            return Some(([before, b"{}", rest.0].concat(), all));
        }
    }
}

struct Rest<'a>(&'a [u8]);

impl<'a> Rest<'a> {
    /// Returns whether `text` came next, after any white space.
    fn skip(&mut self, text: &[u8]) -> bool {
        let spaces = self.0.iter().take_while(|byte| b" \t\r\n".contains(byte)).count();
        self.0[spaces..].strip_prefix(text).map(|rest| self.0 = rest).is_some()
    }

    fn expect(&mut self, byte: u8) -> Option<()> {
        self.skip(&[byte]).then_some(())
    }

    fn value<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let mut values = Deserializer::from_slice(self.0).into_iter();
        let value = values.next()?.ok()?;
        self.0 = &self.0[values.byte_offset()..];
        Some(value)
    }

    fn key<T: Deserialize<'a>>(&mut self) -> Option<T> {
        self.value().filter(|_| self.skip(b":"))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn whatever_is_done_to_a_body_its_parts_mean_what_the_whole_does() {
        let body = br#"{"a": ["room_subscriptions", 1], "room_subscriptions": {"!a:h": {"b": "}"},
            "!b:h":{"b": "}"} , "!c:h": 1, "!d:h": 12, "!a:h": {"b": "}"}, "!e:h": {}}, "c": 2}"#;
        let mut splits = 0;
        for (at, byte) in (0..body.len()).flat_map(|at| b"{}\",: 1\\\x0c".map(|it| (at, it))) {
            let (before, after) = body.split_at(at);
            for changed in [
                [before, &[byte], after].concat(),
                [before, &[byte], &after[1..]].concat(),
                [before, &after[1..]].concat(),
            ] {
                let Some((rest, subscriptions)) = split(&changed) else { continue };
                let joined = serde_json::from_slice(&rest).ok().map(|mut rest: Value| {
                    rest["room_subscriptions"] = serde_json::to_value(subscriptions).unwrap();
                    rest
                });
                assert_eq!(joined, serde_json::from_slice(&changed).ok());
                splits += 1;
            }
        }
        assert!(splits > 500, "{splits}");
    }
}
