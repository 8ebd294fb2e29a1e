//! A user's [push rules] as one list, each with plain conditions.
//!
//! `ruma` can try rules too. But it compiles each pattern to a regular expression and panics on a long
//! one, and it spells out the whole path of every field, which can take 4,000 times an event's size. Its
//! parsed rules can take 90 times their text, so they are read here piece by piece.
//!
//! [push rules]: https://spec.matrix.org/latest/client-server-api/#push-rules

use std::ops::{Bound, RangeBounds};

use halyard_model::{Condition, Json, Part, object};
use ruma::{
    OwnedUserId, UserId,
    push::{PushCondition, Ruleset},
};
use serde_json::json;

use crate::{Actions, Subject, glob::lower_case};

/// The type of the account data that holds them.
pub const PUSH_RULES: &str = "m.push_rules";

/// In the order in which they are tried.
const KINDS: [&str; 5] = ["override", "content", "room", "sender", "underride"];
const KNOWN_CONDITIONS: [&str; 6] = [
    "event_match",
    "event_property_is",
    "event_property_contains",
    "contains_display_name",
    "room_member_count",
    "sender_notification_permission",
];

/// `m.mentions` replaces them.
const OLD_MENTION_RULES: [&str; 3] =
    [".m.rule.contains_display_name", ".m.rule.contains_user_name", ".m.rule.roomnotif"];

/// Those that are enabled and can be met, in the order in which they are tried.
pub struct PushRules {
    pub(crate) user: OwnedUserId,
    pub(crate) rules: Vec<PushRule>,
}

pub(crate) struct PushRule {
    pub id: String,
    pub conditions: Vec<Condition>,
    pub actions: Actions,
}

impl PushRules {
    pub fn new(user: &UserId, rules: &Ruleset) -> Self {
        Self::parse(user, Some(&object! { "global": rules }))
    }

    /// `content` is that of the account data. Without any, the default rules apply.
    pub fn parse(user: &UserId, content: Option<&Json>) -> Self {
        let Some(all) = content.map(|it| it.get("global")).filter(|it| it.is_object()) else {
            return Self::new(user, &Ruleset::server_default(user));
        };
        let of_kind = |kind| all.get(kind).items().filter_map(move |it| PushRule::read(kind, it));
        Self { user: user.to_owned(), rules: KINDS.into_iter().flat_map(of_kind).collect() }
    }

    /// Whether [`Self::actions`] may need the user's name.
    pub fn has_name(&self) -> bool {
        let mut conditions = self.rules.iter().flat_map(|rule| &rule.conditions);
        conditions.any(|it| matches!(it, Condition::HasDisplayName(_)))
    }

    /// Those of the first rule that the event meets. `name` is the user's in that room.
    pub fn actions(&self, subject: &mut Subject, name: &str) -> Option<&Actions> {
        let mut has_name = None;
        let mut meets = |condition: &Condition| match condition {
            Condition::HasDisplayName(_) => *has_name
                .get_or_insert_with(|| subject.meets(&Condition::HasDisplayName(name.to_owned()))),
            _ => subject.meets(condition),
        };
        let met = self.rules.iter().find(|rule| rule.conditions.iter().all(&mut meets));
        met.map(|rule| &rule.actions)
    }
}

impl PushRule {
    fn read(kind: &str, rule: Part) -> Option<Self> {
        let id = rule.get("rule_id").text().filter(|_| rule.get("enabled").is_true())?;
        let mut conditions = match kind {
            "content" => vec![matches("content.body", &rule.get("pattern").text()?)],
            "room" => vec![Condition::Room(id.as_ref().try_into().ok()?)],
            "sender" => vec![Condition::Sender(id.as_ref().try_into().ok()?)],
            _ => rule.get("conditions").items().map(condition).collect::<Option<_>>()?,
        };
        if OLD_MENTION_RULES.contains(&&*id) {
            conditions.push(Condition::Lacks { path: split_path(r"content.m\.mentions") });
        }
        Some(Self { id: id.into_owned(), conditions, actions: Actions::read(rule.get("actions")) })
    }
}

/// `None` for one that no event meets.
fn condition(written: Part) -> Option<Condition> {
    written.get("kind").text().filter(|kind| KNOWN_CONDITIONS.contains(&&**kind))?;
    Some(match written.parse().ok()? {
        PushCondition::EventMatch(it) => matches(&it.key, &it.pattern),
        PushCondition::EventPropertyIs(it) => {
            Condition::Is { path: split_path(&it.key), value: json!(it.value).to_string() }
        }
        PushCondition::EventPropertyContains(it) => {
            Condition::Contains { path: split_path(&it.key), value: json!(it.value).to_string() }
        }
        #[expect(deprecated, reason = "users' own rules still have it")]
        PushCondition::ContainsDisplayName => Condition::HasDisplayName(String::new()),
        PushCondition::RoomMemberCount(it) => {
            let end = |bound: Bound<&ruma::UInt>, inward, open| match bound.map(|it| u64::from(*it))
            {
                Bound::Included(count) => Some(count),
                Bound::Excluded(count) => count.checked_add_signed(inward),
                Bound::Unbounded => Some(open),
            };
            Condition::Members(
                end(it.is.start_bound(), 1, 0)?,
                end(it.is.end_bound(), -1, u64::MAX)?,
            )
        }
        PushCondition::SenderNotificationPermission(it) => {
            Condition::SenderMayNotify(it.key.to_string())
        }
        _ => return None,
    })
}

pub(crate) fn matches(key: &str, pattern: &str) -> Condition {
    Condition::Matches { path: split_path(key), pattern: lower_case(pattern) }
}

/// The names in a [dotted path](https://spec.matrix.org/latest/appendices/#dot-separated-property-paths).
pub fn split_path(field: &str) -> Vec<String> {
    let (mut path, mut name) = (Vec::new(), String::new());
    let mut letters = field.chars().peekable();
    while let Some(letter) = letters.next() {
        match letter {
            '.' => path.push(std::mem::take(&mut name)),
            '\\' => name.push(letters.next_if(|next| matches!(next, '.' | '\\')).unwrap_or('\\')),
            _ => name.push(letter),
        }
    }
    path.push(name);
    path
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use ruma::{owned_room_id, owned_user_id, push::PushConditionRoomCtx, serde::Raw};
    use serde_json::Value;

    use super::*;
    use crate::Effort;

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
                    let (joined, effort) =
                        (room.member_count.try_into().unwrap(), Effort::unlimited());
                    let mut subject = Subject::of_json(event.clone(), joined, &|_| None, &effort);
                    let ours = PushRules::new(&room.user_id, &rules);
                    let found = ours.actions(&mut subject, "Annie");
                    let found = found.map_or(Vec::<Value>::new(), |it| it.listed.parse().unwrap());
                    assert_eq!(json!(found), json!(expected), "{event}");
                }
            }
        }
    }
}
