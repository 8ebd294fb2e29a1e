//! How long messages are kept. Without this section, they are kept whatever a room asks for.

use halyard_protocol::purging::Policy;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Lifetimes")]
pub struct Retention(Lifetimes);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Lifetimes {
    default_days: Option<f64>,
    min_days: f64,
    max_days: Option<f64>,
}

impl Default for Lifetimes {
    fn default() -> Self {
        Self { default_days: None, min_days: 1.0, max_days: None }
    }
}

impl TryFrom<Lifetimes> for Retention {
    type Error = &'static str;

    fn try_from(set: Lifetimes) -> Result<Self, Self::Error> {
        let days = [Some(set.min_days), set.default_days, set.max_days].into_iter().flatten();
        if !days.clone().all(|days| days > 0.0 && days.is_finite()) {
            Err("a number of days must be above 0. For no limit, leave the key out")
        } else if !days.is_sorted() {
            Err("`min_days` (1 unless set), `default_days` and `max_days` must rise in this order")
        } else {
            Ok(Self(set))
        }
    }
}

impl Retention {
    pub fn policy(self) -> Policy {
        let Lifetimes { default_days, min_days, max_days } = self.0;
        let ms = |days: f64| (days * 86_400_000.0) as u64;
        Policy { default_ms: default_days.map(ms), min_ms: ms(min_days), max_ms: max_days.map(ms) }
    }
}
