//! JSON that travels as text, so that nodes which only pass it on never parse it.
//!
//! What we have accepted is never read by something stricter. `serde_json` refuses some valid JSON that
//! clients and other servers may send, and `json!` then panics. So stored JSON is read with
//! [`Json::get`] or [`Json::parse`], and embedded with [`object!`](crate::object).

mod part;
pub mod untrusted;

use std::collections::BTreeMap;

use bytestring::ByteString;
pub use part::Part;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// One valid JSON value. Clones share the text.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Json(ByteString);

impl Json {
    /// # Panics
    /// If `value` has no JSON form, as a map with non-string keys has none.
    pub fn of(value: &(impl Serialize + ?Sized)) -> Self {
        Self(serde_json::to_string(value).expect("the value has a JSON form").into())
    }

    pub fn empty_object() -> Self {
        Self(ByteString::from_static("{}"))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// If a name is there twice, the last counts.
    pub fn object(fields: impl IntoIterator<Item = (impl AsRef<str>, Self)>) -> Self {
        let fields = Vec::from_iter(fields);
        let sorted = BTreeMap::from_iter(fields.iter().map(|(name, it)| (name.as_ref(), it)));
        let fields = sorted.iter().map(|(name, it)| format!("{}:{}", Self::of(name).0, it.0));
        Self(format!("{{{}}}", Vec::from_iter(fields).join(",")).into())
    }

    pub fn array(items: impl IntoIterator<Item = Self>) -> Self {
        let items = Vec::from_iter(items);
        Self(format!("[{}]", Vec::from_iter(items.iter().map(Self::as_str)).join(",")).into())
    }

    /// The same object with one field set. Anything else counts as an empty object.
    pub fn with(&self, name: &str, value: Self) -> Self {
        let others = self.part().fields().map(|(name, value)| (name, value.into()));
        Self::object(others.chain([(name.into(), value)]))
    }

    pub fn part(&self) -> Part<'_> {
        Part(self.0.trim_ascii())
    }

    /// One field, without parsing the others.
    pub fn get(&self, name: &str) -> Part<'_> {
        self.part().get(name)
    }

    /// See [`Part::parse`].
    pub fn parse<'a, T: Deserialize<'a>>(&'a self) -> serde_json::Result<T> {
        self.part().parse()
    }

    /// For what is not accepted yet, or has its signature checked.
    pub fn parse_strictly<'a, T: Deserialize<'a>>(&'a self) -> serde_json::Result<T> {
        serde_json::from_str(&self.0)
    }

    /// For embedding in a larger JSON value, but never with `json!`.
    pub fn to_raw(&self) -> Box<RawValue> {
        self.parse().expect("a Json holds valid JSON")
    }
}

/// Writes an object as a [`Json`]. Unlike `json!`, it copies [raw](Json::to_raw) values without parsing them.
#[macro_export]
macro_rules! object {
    ($($name:literal: $value:expr),+ $(,)?) => {
        $crate::Json::object([$(($name, $crate::Json::of(&$value))),+])
    };
}

impl From<&RawValue> for Json {
    fn from(raw: &RawValue) -> Self {
        Self(raw.get().into())
    }
}

impl<T> From<&ruma::serde::Raw<T>> for Json {
    fn from(raw: &ruma::serde::Raw<T>) -> Self {
        raw.json().into()
    }
}

impl<T> From<&Json> for ruma::serde::Raw<T> {
    fn from(json: &Json) -> Self {
        Self::from_json(json.to_raw())
    }
}
