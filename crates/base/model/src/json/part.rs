//! Reads one piece of stored JSON, and passes over the rest.
//!
//! A [`serde_json::Value`] takes up to 90 times the memory of its text. A [`Part`] takes none.

use std::borrow::Cow;

use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Deserializer, value::RawValue};

use super::{Json, untrusted::readable};

/// One valid JSON value, inside a larger one. A field that is missing reads as null.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part<'a>(pub(super) &'a str);

impl<'a> Part<'a> {
    pub const NULL: Self = Self("null");
    pub const TRUE: Self = Self("true");

    pub fn as_str(self) -> &'a str {
        self.0
    }

    /// Fails only if it has another shape than `T`. What `serde_json` cannot take, such as half of a
    /// surrogate pair, reads as the nearest thing that it can.
    pub fn parse<T: Deserialize<'a>>(self) -> serde_json::Result<T> {
        serde_json::from_str(self.0).or_else(|error| match readable(self.0.as_bytes()) {
            Cow::Owned(mended) => T::deserialize(&mut Deserializer::from_reader(&*mended)),
            Cow::Borrowed(_) => Err(error),
        })
    }

    /// If the name is there twice, the last counts, as it does for clients.
    pub fn get(self, name: &str) -> Self {
        let named = self.fields().filter(|(found, _)| found == name);
        named.last().map_or(Self::NULL, |(_, value)| value)
    }

    /// None unless it is an object.
    pub fn fields(self) -> impl Iterator<Item = (Cow<'a, str>, Self)> {
        let mut inside = self.inside('{');
        std::iter::from_fn(move || Some((inside.next()?.text()?, inside.next()?)))
    }

    /// None unless it is an array.
    pub fn items(self) -> impl Iterator<Item = Self> {
        self.inside('[')
    }

    /// `None` unless it is a string.
    pub fn text(self) -> Option<Cow<'a, str>> {
        let inside = self.0.strip_prefix('"')?.strip_suffix('"')?;
        if inside.contains('\\') { self.parse().ok().map(Cow::Owned) } else { Some(inside.into()) }
    }

    pub fn is_text(self, text: &str) -> bool {
        self.text().is_some_and(|it| it == text)
    }

    pub fn is_true(self) -> bool {
        self == Self::TRUE
    }

    pub fn is_null(self) -> bool {
        self == Self::NULL
    }

    pub fn is_object(self) -> bool {
        self.0.starts_with('{')
    }

    /// An array's items, or an object's names and values in turn.
    fn inside(self, opening: char) -> impl Iterator<Item = Self> {
        let mut rest = self.0.strip_prefix(opening).unwrap_or_default();
        std::iter::from_fn(move || {
            rest = rest.trim_start_matches([',', ':', ' ', '\t', '\n', '\r']);
            if rest.starts_with([']', '}']) {
                return None;
            }
            let mut values = Deserializer::from_str(rest).into_iter::<IgnoredAny>();
            values.next()?.ok()?;
            let next;
            (next, rest) = rest.split_at(values.byte_offset());
            Some(Self(next))
        })
    }
}

impl<'a> From<&'a RawValue> for Part<'a> {
    fn from(raw: &'a RawValue) -> Self {
        Self(raw.get())
    }
}

impl From<Part<'_>> for Json {
    fn from(part: Part) -> Self {
        Self(part.0.into())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_field_is_found_however_its_object_is_written() {
        let part = Part("{ \"a\" : [1 ,-2e3,\n{\"b\":\"]}\"},null] ,\"c\":1, \"\\u0063\":\"\\n\"}");
        let items = Vec::from_iter(part.get("a").items());
        assert_eq!(items, ["1", "-2e3", r#"{"b":"]}"}"#, "null"].map(Part));
        assert!(items[2].get("b").is_text("]}") && part.get("c").is_text("\n"));
        assert!(part.get("b").is_null() && part.get("a").get("b").is_null());
        assert_eq!(part.items().count() + Part("[ ]").items().count(), 0);
    }

    #[test]
    fn what_serde_json_refuses_spoils_no_other_field() {
        let deep = "[".repeat(300) + &"]".repeat(300);
        let long = format!("17976931348623158{}", "0".repeat(292));
        let reserved = r#"{"$serde_json::private::RawValue":1}"#;
        for odd in [r#""\ud83d""#, r#"{"\udc00":1}"#, &long, "-1e999", &deep, reserved] {
            let text = format!(r#"{{"odd":{odd},"plain":"yes"}}"#);
            assert!(serde_json::from_str::<Value>(&text).is_err(), "{odd}");
            assert_eq!(Part(&text).parse::<Value>().unwrap()["plain"], "yes", "{odd}");
            assert!(Part(&text).get("plain").is_text("yes"), "{odd}");
            let object = Json::from(Part(&text)).with("plain", Json::of("still"));
            assert_eq!(object.get("odd").as_str(), odd);
            assert!(object.to_raw().get().contains("still"));
        }
    }

    #[test]
    fn only_the_half_of_a_pair_that_stands_alone_is_replaced() {
        let part = Part(r#"["\ud83d\uD83D\uDE00\ude00 \\ud83d \ud83d\n", -1e999]"#);
        let expected = json!(["\u{fffd}😀\u{fffd} \\ud83d \u{fffd}\n", -1e308]);
        assert_eq!(part.parse::<Value>().unwrap(), expected);
    }
}
