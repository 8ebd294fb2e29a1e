//! The conditions of the [default push rules], which a room tries on every event.
//!
//! [default push rules]: https://spec.matrix.org/latest/client-server-api/#predefined-rules

use std::{collections::BTreeSet, sync::LazyLock};

use halyard_model::{Condition, Event, MEMBER, Traits};
use ruma::{OwnedUserId, UserId};
use serde::Deserialize;
use serde_json::Value;

use crate::{Powers, glob::is_same, push_rules::matches, split_path, subject::State};

/// Each with its event type, and whether the state key must be empty.
const BY_TYPE: [(Traits, &str, bool); 7] = [
    (Traits::MESSAGE, "m.room.message", false),
    (Traits::ENCRYPTED, "m.room.encrypted", false),
    (Traits::MEMBER, MEMBER, false),
    (Traits::REACTION, "m.reaction", false),
    (Traits::CALL, "m.call.invite", false),
    (Traits::TOMBSTONE, "m.room.tombstone", true),
    (Traits::SERVER_ACL, "m.room.server_acl", true),
];

/// Fields of the wrong type are ignored one by one, as push rules ignore them.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Content {
    msgtype: Value,
    #[serde(rename = "m.mentions")]
    mentions: Value,
    #[serde(rename = "m.relates_to")]
    relation: Value,
}

/// An event's traits, and whom it mentions. `joined` and `state` are its room's.
pub fn traits_of(event: &Event, joined: u32, state: State) -> (Traits, BTreeSet<OwnedUserId>) {
    let may_notify_room =
        || Powers::in_state(state).is_some_and(|it| it.may_notify(event.sender.as_str(), "room"));
    traits_given(event, joined, may_notify_room)
}

pub(crate) fn traits_given(
    event: &Event,
    joined: u32,
    may_notify_room: impl FnOnce() -> bool,
) -> (Traits, BTreeSet<OwnedUserId>) {
    let Content { msgtype, mentions, relation } = event.content.parse().unwrap_or_default();
    let of_type = BY_TYPE.iter().find(|(_, kind, needs_empty_key)| {
        is_same(&event.kind, kind) && (!needs_empty_key || event.state_key.as_deref() == Some(""))
    });
    let mentions_room = mentions["room"] == true && may_notify_room();
    let traits = of_type.map_or(Traits::NONE, |it| it.0)
        | Traits::ONE_TO_ONE.only_if(joined == 2)
        | Traits::NOTICE.only_if(msgtype.as_str().is_some_and(|it| is_same(it, "m.notice")))
        | Traits::EDIT.only_if(relation["rel_type"] == "m.replace")
        | Traits::ROOM_MENTION.only_if(mentions_room)
        | Traits::REDACTED.only_if(event.unsigned.redacted_because.is_some());
    let users = mentions["user_ids"].as_array().into_iter().flatten();
    (traits, users.filter_map(|user| UserId::parse(user.as_str()?).ok()).collect())
}

/// Takes out those of `conditions` that traits stand for, and returns the traits.
pub(crate) fn take_traits(conditions: &mut Vec<Condition>) -> Traits {
    static MEANINGS: LazyLock<Vec<(Traits, Vec<Condition>)>> = LazyLock::new(|| {
        let is = |key, value: &str| Condition::Is { path: split_path(key), value: value.into() };
        let by_type = BY_TYPE.map(|(one, kind, needs_empty_key)| {
            let key = needs_empty_key.then(|| matches("state_key", ""));
            (one, key.into_iter().chain([matches("type", kind)]).collect())
        });
        let may = Condition::SenderMayNotify("room".into());
        let others = [
            (Traits::ONE_TO_ONE, vec![Condition::Members(2, 2)]),
            (Traits::NOTICE, vec![matches("content.msgtype", "m.notice")]),
            (Traits::EDIT, vec![is(r"content.m\.relates_to.rel_type", r#""m.replace""#)]),
            (Traits::ROOM_MENTION, vec![is(r"content.m\.mentions.room", "true"), may]),
        ];
        by_type.into_iter().chain(others).collect()
    });
    let mut traits = Traits::NONE;
    for (one, meaning) in &*MEANINGS {
        if meaning.iter().all(|condition| conditions.contains(condition)) {
            conditions.retain(|condition| !meaning.contains(condition));
            traits = traits | *one;
        }
    }
    traits
}
