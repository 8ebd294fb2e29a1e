//! The mark that the simulator leaves in what it sends.
//!
//! It carries all that a device needs to time and count a delivery, so receiving takes no look-up
//! and works in another process than the sender's.

use serde_json::{Value, json, value::RawValue};

use crate::clock::Micros;

/// Sorts before the usual fields, so the search for it ends at once.
const FIELD: &str = "_sim";
const OPENING: &str = "\"_sim\":";

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Stamp {
    pub mark: Mark,
    pub scheduled: Micros,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Mark {
    /// Its place among the messages scheduled for one room, or for one account's devices.
    Number(u32),
    /// The event that sets off the group's bulk change of this index.
    Bulk(u32),
}

impl Stamp {
    pub fn onto(self, mut content: Value) -> Value {
        content[FIELD] = match self.mark {
            Mark::Number(number) => format!("n{number}@{}", self.scheduled).into(),
            Mark::Bulk(index) => format!("b{index}@{}", self.scheduled).into(),
        };
        content
    }

    /// A message's content, of about this size.
    pub fn message(self, bytes: usize) -> Value {
        const ENVELOPE_BYTES: usize = 64;
        let body = "x".repeat(bytes.saturating_sub(ENVELOPE_BYTES));
        self.onto(json!({"msgtype": "m.text", "body": body}))
    }

    pub fn find(content: &RawValue) -> Option<Self> {
        let text = content.get().split_once(OPENING)?.1.split('"').nth(1)?;
        let (mark, scheduled) = text.split_once('@')?;
        let mark = match mark.split_at_checked(1)? {
            ("n", number) => Mark::Number(number.parse().ok()?),
            (_, index) => Mark::Bulk(index.parse().ok()?),
        };
        Some(Self { mark, scheduled: scheduled.parse().ok()? })
    }
}
