//! What has to outlast an event's redaction.
//!
//! Resolution must not depend on when a redaction arrived, so it reads a few fields of state that
//! [a redaction] removes. Those are kept, and never served. All else is erased.
//!
//! [a redaction]: https://spec.matrix.org/latest/rooms/v11/#redactions

use halyard_model::MEMBER;
use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, canonical_json::redact,
    room_version_rules::RoomVersionRules,
};

use crate::rules_for;

/// The fields of content that the auth rules or the ACL read, and that some room version prunes.
fn fields_in_force(kind: &str) -> &[&str] {
    match kind {
        MEMBER => &["third_party_invite"],
        "m.room.power_levels" => &["invite", "notifications"],
        "m.room.server_acl" => &["allow", "allow_ip_literals", "deny"],
        "m.room.third_party_invite" => &["public_key", "public_keys"],
        _ => &[],
    }
}

/// What is served of a redacted event. `None` unless it has a type and a content object.
pub fn pruned(event: CanonicalJsonObject, rules: &RoomVersionRules) -> Option<CanonicalJsonObject> {
    let redaction = rules_for(&event, rules).redaction;
    redact(event, &redaction, None).ok()
}

/// What is stored of a redacted event: what is [`pruned`], and the fields that stay in force.
pub fn remains(
    event: &CanonicalJsonObject,
    rules: &RoomVersionRules,
) -> Option<CanonicalJsonObject> {
    let mut remains = pruned(event.clone(), rules)?;
    if event.contains_key("state_key") {
        let whole = event.get("content")?.as_object()?;
        let content = remains.get_mut("content")?.as_object_mut()?;
        let fields = fields_in_force(event.get("type")?.as_str()?).iter();
        content.extend(fields.filter_map(|&name| Some((name.into(), whole.get(name)?.clone()))));
        if let Some(CanonicalJsonValue::Object(proof)) = content.get_mut("third_party_invite") {
            proof.retain(|name, _| name == "signed");
        }
    }
    Some(remains)
}

/// A redacted event for a server that has yet to get it. `None` if it has to take effect there first.
///
/// State is in force there until its successor comes, and an empty ACL shuts everyone out. Clients
/// go on encrypting once they were told to. Before version 11 a pruned redaction names no target.
pub fn pruned_while_owed(
    event: &CanonicalJsonObject,
    rules: &RoomVersionRules,
) -> Option<CanonicalJsonObject> {
    let goes_whole = match event.get("type")?.as_str()? {
        "m.room.encryption" => event.contains_key("state_key"),
        "m.room.redaction" => !rules.redaction.content_field_redacts,
        _ => false,
    };
    let remains = remains(event, rules)?;
    pruned(event.clone(), rules).filter(|pruned| !goes_whole && *pruned == remains)
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn only_what_is_in_force_remains_and_only_that_keeps_an_owed_event_whole() {
        let invite = |proof| json!({ "membership": "invite", "third_party_invite": proof });
        for (kind, mut content, goes_whole) in [
            ("m.room.topic", json!({}), false),
            (MEMBER, json!({ "membership": "ban" }), false),
            (MEMBER, json!({ "join_authorised_via_users_server": "@a:b" }), false),
            (MEMBER, invite(json!({ "signed": { "token": "t" } })), true),
            (MEMBER, invite(json!(1)), true),
            ("m.room.join_rules", json!({ "join_rule": "restricted", "allow": [] }), false),
            ("m.room.history_visibility", json!({ "history_visibility": "joined" }), false),
            ("m.room.power_levels", json!({ "ban": 1, "invite": 2, "notifications": {} }), true),
            ("m.room.server_acl", json!({ "allow": [], "deny": [], "allow_ip_literals": 0 }), true),
            ("m.room.third_party_invite", json!({ "public_key": "k", "public_keys": [] }), true),
        ] {
            let left = content.clone();
            content["reason"] = "secret".into();
            if let Some(proof) = content.get_mut("third_party_invite").filter(|it| it.is_object()) {
                proof["display_name"] = "secret".into();
            }
            let [whole, left] = [content, left].map(|content| {
                from_value(json!({ "type": kind, "state_key": "", "content": content })).unwrap()
            });
            for event in [&whole, &left] {
                assert_eq!(remains(event, &RoomVersionRules::V10).as_ref(), Some(&left));
                assert_eq!(pruned_while_owed(event, &RoomVersionRules::V10).is_none(), goes_whole);
            }
        }
    }
}
