//! Finds the first of a user's push rules that an event meets.
//!
//! `ruma` has this too. But it compiles each pattern to a regular expression and panics on a long
//! one, and it spells out the whole path of every field, which can take 4,000 times an event's size.

use std::collections::HashMap;

use halyard_answer::split_path;
use halyard_rules::Powers;
use ruma::push::{
    Action, AnyPushRuleRef, PushCondition, PushConditionRoomCtx, Ruleset, ScalarJsonValue,
};
use serde_json::Value;

use crate::{
    effort::Effort,
    glob::{Extent, Text},
};

/// The [`Effort`] of a rule or a condition, apart from its passes over a text or a list.
const STEPS_A_TEST: usize = 32;
const BODY: &str = "content.body";
/// `m.mentions` replaces them.
const OLD_MENTION_RULES: [&str; 3] =
    [".m.rule.contains_display_name", ".m.rule.contains_user_name", ".m.rule.roomnotif"];

/// `event` is as a client is shown it, with its room's id.
pub fn actions<'a>(
    rules: &'a Ruleset,
    event: &Value,
    room: &PushConditionRoomCtx,
    powers: Option<&Powers>,
    effort: &Effort,
) -> &'a [Action] {
    let mut subject =
        Subject { event, room, powers, effort, texts: HashMap::new(), has_name: None };
    rules.iter().find(|rule| subject.meets_rule(*rule)).map_or(&[], |rule| rule.actions())
}

struct Subject<'a> {
    event: &'a Value,
    room: &'a PushConditionRoomCtx,
    powers: Option<&'a Powers>,
    effort: &'a Effort,
    /// By their paths. Many rules look at the same few.
    texts: HashMap<Vec<String>, Option<Text>>,
    has_name: Option<bool>,
}

impl Subject<'_> {
    fn meets_rule(&mut self, rule: AnyPushRuleRef) -> bool {
        let is_replaced = OLD_MENTION_RULES.contains(&rule.rule_id())
            && self.event["content"].get("m.mentions").is_some();
        if !self.effort.spend(STEPS_A_TEST) || !rule.enabled() || is_replaced {
            return false;
        }
        match rule {
            AnyPushRuleRef::Override(rule) | AnyPushRuleRef::Underride(rule) => {
                rule.conditions.iter().all(|condition| self.meets(condition))
            }
            AnyPushRuleRef::Content(rule) => self.matches(BODY, &rule.pattern),
            AnyPushRuleRef::Room(rule) => rule.rule_id == self.room.room_id,
            AnyPushRuleRef::Sender(rule) => self.event["sender"] == rule.rule_id.as_str(),
            _ => false,
        }
    }

    fn meets(&mut self, condition: &PushCondition) -> bool {
        let Self { event, room, effort, .. } = *self;
        if !effort.spend(STEPS_A_TEST) {
            return false;
        }
        match condition {
            PushCondition::EventMatch(it) => self.matches(&it.key, &it.pattern),
            PushCondition::EventPropertyIs(it) => {
                field(event, &split_path(&it.key)).is_some_and(|value| equals(value, &it.value))
            }
            PushCondition::EventPropertyContains(it) => field(event, &split_path(&it.key))
                .and_then(Value::as_array)
                .filter(|values| effort.spend(values.len()))
                .is_some_and(|values| values.iter().any(|value| equals(value, &it.value))),
            #[expect(deprecated, reason = "users' own rules still have it")]
            PushCondition::ContainsDisplayName => self.has_name(),
            PushCondition::RoomMemberCount(it) => {
                std::ops::RangeBounds::contains(&it.is, &room.member_count)
            }
            PushCondition::SenderNotificationPermission(it) => {
                (event["sender"].as_str().zip(self.powers))
                    .is_some_and(|(sender, powers)| powers.may_notify(sender, it.key.as_str()))
            }
            _ => false,
        }
    }

    fn matches(&mut self, key: &str, pattern: &str) -> bool {
        let extent = if key == BODY { Extent::Words } else { Extent::Whole };
        let effort = self.effort;
        self.text(key).is_some_and(|text| text.matches(pattern, extent, effort))
    }

    fn has_name(&mut self) -> bool {
        let (name, effort) = (&self.room.user_display_name, self.effort);
        let found = self.has_name.unwrap_or_else(|| {
            !name.is_empty() && self.text(BODY).is_some_and(|body| body.has_words(name, effort))
        });
        *self.has_name.insert(found)
    }

    fn text(&mut self, key: &str) -> Option<&Text> {
        let read = |path: &Vec<String>| field(self.event, path)?.as_str().map(Text::new);
        self.texts.entry(split_path(key)).or_insert_with_key(read).as_ref()
    }
}

fn field<'a>(event: &'a Value, path: &[String]) -> Option<&'a Value> {
    path.iter().try_fold(event, |value, name| value.get(name))
}

fn equals(value: &Value, expected: &ScalarJsonValue) -> bool {
    match expected {
        ScalarJsonValue::Null => value.is_null(),
        ScalarJsonValue::Bool(expected) => value == expected,
        ScalarJsonValue::Integer(expected) => value.as_i64() == Some((*expected).into()),
        ScalarJsonValue::String(expected) => value == expected,
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use ruma::{owned_room_id, owned_user_id, serde::Raw};
    use serde_json::json;

    use super::*;

    fn room(members: u32) -> PushConditionRoomCtx {
        let (room, user) = (owned_room_id!("!r:a"), owned_user_id!("@ann:a"));
        PushConditionRoomCtx::new(room, members.into(), user, "Annie".into())
    }

    #[test]
    fn ordinary_events_meet_the_same_rules_as_in_ruma() {
        let mut rules = json!(Ruleset::server_default(&room(2).user_id));
        let rule = |id: &str, more: Value| {
            let actions = json!([{ "set_tweak": id }]);
            let mut rule =
                json!({ "rule_id": id, "default": false, "enabled": true, "actions": actions });
            rule.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
            rule
        };
        rules["content"] = json!([
            rule("off", json!({ "pattern": "*", "enabled": false })),
            rule(".m.rule.contains_user_name", json!({ "pattern": "ann" })),
            rule("keyword", json!({ "pattern": "c?ke" })),
        ]);
        rules["sender"] = json!([rule("@cara:a", json!({}))]);
        rules["room"] = json!([rule("!other:a", json!({}))]);
        let conditions = [
            json!({ "kind": "contains_display_name" }),
            json!({ "kind": "event_property_is", "key": r"content.a\\b\.c.d", "value": 1 }),
            json!({ "kind": "event_property_is", "key": "content.none", "value": null }),
            json!({ "kind": "unknown" }),
        ];
        for (id, condition) in conditions.iter().enumerate() {
            let rule = rule(&id.to_string(), json!({ "conditions": [condition] }));
            rules["override"].as_array_mut().unwrap().push(rule);
        }
        let rules: Ruleset = serde_json::from_str(&rules.to_string()).unwrap();
        let contents = [
            json!({ "body": "hi" }),
            json!({ "body": "Hi, Ann" }),
            json!({ "body": "Hi, Ann", "m.mentions": {} }),
            json!({ "body": "CAKE!" }),
            json!({ "body": "annie?" }),
            json!({ "body": "hi", "msgtype": "m.notice" }),
            json!({ "m.mentions": { "user_ids": [1, "@ann:a"] } }),
            json!({ "m.mentions": { "room": true } }),
            json!({ "m.relates_to": { "rel_type": "m.replace" } }),
            json!({ "membership": "invite" }),
            json!({ r"a\b.c": { "d": 1 } }),
            json!({ "none": null }),
        ];
        for kind in ["m.room.message", "m.room.encrypted", "m.room.member", "m.reaction", "x"] {
            for (sender, room) in [("@bob:a", room(2)), ("@bob:a", room(3)), ("@cara:a", room(2))] {
                for content in &contents {
                    let event = json!({
                        "type": kind, "sender": sender, "content": content,
                        "state_key": "@ann:a", "room_id": room.room_id,
                    });
                    let expected = block_on(rules.get_actions(&Raw::new(&event).unwrap(), &room));
                    let found = actions(&rules, &event, &room, None, &Effort::unlimited());
                    assert_eq!(json!(found), json!(expected), "{event}");
                }
            }
        }
    }
}
