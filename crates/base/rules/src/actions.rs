//! What a push rule does, kept as text that all its notifications share.

use std::{borrow::Cow, mem::replace};

use halyard_model::{Json, Part, Urgency, object};

/// Of one rule. Apple and Google take no more for a whole notification.
pub const MOST_ACTIONS_BYTES: usize = 4 << 10;

#[derive(Clone, Debug)]
pub struct Actions {
    /// An array.
    pub listed: Json,
    pub urgency: Urgency,
    pub has_sound: bool,
}

impl Actions {
    /// A rule that was moved in, or set under an earlier release, may have more than
    /// [`MOST_ACTIONS_BYTES`]. What does not fit is left out, but whether and how it notifies stays.
    pub(crate) fn read(written: Part) -> Self {
        let (mut notifies, mut highlights, mut has_sound) = (false, false, false);
        let (mut kept, mut room) = (Vec::new(), MOST_ACTIONS_BYTES);
        for action in written.items() {
            let is_decisive = match tweak(action) {
                None if action.is_text("notify") => !replace(&mut notifies, true),
                Some((name, value)) if name == "highlight" && value.is_true() => {
                    !replace(&mut highlights, true)
                }
                Some((name, _)) => {
                    has_sound |= name == "sound";
                    false
                }
                None => false,
            };
            if let Some(left) = room.checked_sub(action.as_str().len() + 1) {
                room = left;
                kept.push(action.into());
            } else if is_decisive && action.is_object() {
                kept.push(object! { "set_tweak": "highlight" });
            } else if is_decisive {
                kept.push(Json::of("notify"));
            }
        }
        let urgency = match (notifies, highlights) {
            (true, true) => Urgency::Highlight,
            (true, false) => Urgency::Notify,
            (false, _) => Urgency::Silent,
        };
        Self { listed: Json::array(kept), urgency, has_sound }
    }

    /// As a gateway gets them.
    pub fn tweaks(&self) -> Json {
        let tweaks = self.listed.part().items().filter_map(tweak);
        Json::object(tweaks.map(|(name, value)| (name, value.into())))
    }
}

/// Its name and value.
fn tweak(action: Part<'_>) -> Option<(Cow<'_, str>, Part<'_>)> {
    let (name, value) = (action.get("set_tweak").text()?, action.get("value"));
    Some((name, if value.is_null() { Part::TRUE } else { value }))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn actions_that_are_too_large_are_left_out_and_the_rule_still_notifies() {
        let sound = json!({ "set_tweak": "sound", "value": "bell" });
        let mut written =
            vec![json!({ "set_tweak": "large", "value": vec![json!({ "": 0 }); 100_000] }), sound];
        written.extend(vec![json!("unknown"); 10_000]);
        written.extend([json!("notify"), json!({ "set_tweak": "highlight", "value": true })]);
        let actions = Actions::read(Json::of(&written).part());
        assert_eq!((actions.urgency, actions.has_sound), (Urgency::Highlight, true));
        assert!(actions.listed.as_str().len() < MOST_ACTIONS_BYTES + 64);
        let tweaks: Value = actions.tweaks().parse().unwrap();
        assert_eq!(tweaks, json!({ "sound": "bell", "highlight": true }));
    }
}
