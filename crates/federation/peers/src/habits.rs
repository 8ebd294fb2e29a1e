//! Tells a push gateway's or a bridge's 200 from that of a proxy in front of it. No IO happens here.
//!
//! Home-made ones answer with JSON of their own, so the spec's form cannot be demanded of all. But one
//! that has been giving that form does not suddenly give another, and none reports success by an error.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    time::{Duration, Instant},
};

use quick_cache::sync::Cache;
use serde_json::Value;

const REMEMBERED: usize = 10_000;
/// Then it is taken for the recipient's own, as after a change of its software.
const DOUBTED_FOR: Duration = Duration::from_secs(3600);

/// What each recipient has been answering, by a digest of its address, whose length a client picks.
pub struct Habits(Cache<u64, Habit>, RandomState);

#[derive(Clone, Default, PartialEq)]
struct Habit {
    forms: BTreeSet<Form>,
    doubted_since: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Form {
    OfTheSpec,
    Error,
    Other,
}

impl Form {
    /// An empty body is a 204's. `None` for a rejection, which does not show how a delivery is answered.
    fn of(body: &[u8]) -> Option<Self> {
        let answer: Value = serde_json::from_slice(body).unwrap_or_default();
        let tells = |name| answer[name].is_object() || answer[name].as_str() > Some("");
        let is_empty = body.is_empty() || answer.as_object().is_some_and(|it| it.is_empty());
        Some(match answer.get("rejected") {
            Some(Value::Array(keys)) if !keys.is_empty() => return None,
            Some(Value::Array(_)) => Self::OfTheSpec,
            _ if tells("error") || tells("errcode") => Self::Error,
            // Go writes an empty list so.
            Some(Value::Null) => Self::OfTheSpec,
            _ if is_empty => Self::OfTheSpec,
            _ => Self::Other,
        })
    }
}

impl Default for Habits {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED), RandomState::new())
    }
}

impl Habits {
    /// Whether a success with this body is the recipient's own.
    pub fn confirm(&self, recipient: &str, body: &[u8], now: Instant) -> bool {
        let Some(form) = Form::of(body) else { return true };
        let recipient = self.1.hash_one(recipient);
        let before = self.0.get(&recipient).unwrap_or_default();
        let (mut forms, since) = (before.forms.clone(), before.doubted_since.unwrap_or(now));
        let is_own = form == Form::OfTheSpec
            || forms.contains(&form)
            || (forms.is_empty() && form == Form::Other)
            || now >= since + DOUBTED_FOR;
        forms.extend(is_own.then_some(form));
        let habit = Habit { forms, doubted_since: (!is_own).then_some(since) };
        if habit != before {
            self.0.insert(recipient, habit);
        }
        is_own
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OF_A_PROXY: &str = r#"{"status":"maintenance"}"#;

    /// The verdicts on one recipient's answers, each at its minute.
    fn verdicts<const N: usize>(answers: [(u64, &str); N]) -> [bool; N] {
        let (habits, began) = (Habits::default(), Instant::now());
        let at = |minute| began + Duration::from_secs(60 * minute);
        answers.map(|(minute, body)| habits.confirm("a", body.as_bytes(), at(minute)))
    }

    #[test]
    fn another_form_than_the_usual_one_is_an_outage() {
        for usual in ["", "{ }", r#"{"rejected":[]}"#, r#"{"rejected":null}"#] {
            let answers = [(0, usual), (1, OF_A_PROXY), (50, usual), (90, OF_A_PROXY)];
            assert_eq!(verdicts(answers), [true, false, true, false]);
        }
        let (own, error) = (r#"{"ok":true,"error":null}"#, r#"{"error":"no route"}"#);
        assert_eq!(
            verdicts([(0, error), (1, own), (2, "{}"), (3, own)]),
            [false, true, true, true]
        );
    }

    #[test]
    fn a_rejection_casts_no_doubt_on_deliveries_and_prolongs_none() {
        let (rejection, own) = (r#"{"rejected":["gone"]}"#, r#"{"ok":true}"#);
        for delivery in [r#"{"rejected":null}"#, own] {
            assert_eq!(verdicts([(0, rejection), (1, delivery)]), [true, true]);
        }
        let changed = [(0, "{}"), (1, own), (30, rejection), (61, own)];
        assert_eq!(verdicts(changed), [true, false, true, true]);
    }

    /// A known issue.
    #[test]
    fn a_proxys_json_counts_if_it_comes_first_or_lasts_an_hour() {
        assert_eq!(verdicts([(0, OF_A_PROXY)]), [true]);
        assert_eq!(verdicts([(0, "{}"), (1, OF_A_PROXY), (61, OF_A_PROXY)]), [true, false, true]);
    }
}
