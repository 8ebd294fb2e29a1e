//! JSON that travels as text, so that nodes which only pass it on never parse it.

use bytestring::ByteString;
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

    pub fn parse<'a, T: Deserialize<'a>>(&'a self) -> serde_json::Result<T> {
        serde_json::from_str(&self.0)
    }

    /// For embedding in a larger JSON value.
    pub fn to_raw(&self) -> Box<RawValue> {
        self.parse().expect("a Json holds valid JSON")
    }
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
