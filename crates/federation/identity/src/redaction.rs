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

use crate::Object;

const PROOF: &str = "third_party_invite";

/// The fields of content that the auth rules or the ACL read, and that some room version prunes.
fn fields_in_force(kind: &str, rules: &RoomVersionRules) -> &'static [&'static str] {
    match kind {
        MEMBER if rules.authorization.restricted_join_rule => {
            &[PROOF, "join_authorised_via_users_server"]
        }
        MEMBER => &[PROOF],
        "m.room.power_levels" => &["invite", "notifications"],
        "m.room.server_acl" => &["allow", "allow_ip_literals", "deny"],
        "m.room.third_party_invite" => &["public_key", "public_keys"],
        _ => &[],
    }
}

/// Whether every room version prunes just all of its content, as of nearly every message.
pub(crate) fn loses_only_content(event: &Object) -> bool {
    let is_usual = |name: &str, value: &str| match name {
        "type" => matches!(value, r#""m.room.message""# | r#""m.room.encrypted""#),
        "content" => value.starts_with('{'),
        "auth_events" | "depth" | "hashes" | "origin_server_ts" | "prev_events" | "room_id"
        | "sender" | "signatures" => true,
        _ => false,
    };
    event.has("type") && event.0.iter().all(|(name, value)| is_usual(name, value.get()))
}

/// What is served of a redacted event. `None` unless it has a type.
pub fn pruned(event: &Object, rules: &RoomVersionRules) -> Option<Object> {
    let names = |object: &Object| -> CanonicalJsonObject {
        object.0.keys().map(|name| (name.clone(), CanonicalJsonValue::Null)).collect()
    };
    let only = |object: &Object, kept: &CanonicalJsonObject| {
        let fields = object.0.iter().filter(|(name, _)| kept.contains_key(*name));
        Object(fields.map(|(name, value)| (name.clone(), value.clone())).collect())
    };
    let (kind, content) = (event.get::<String>("type")?, event.child("content"));
    let mut outline = names(event);
    outline.extend(content.iter().map(|content| ("content".into(), names(content).into())));
    outline.insert("type".into(), kind.as_str().into());
    let kept = redact(outline, &rules.redaction, None).ok()?;
    let mut pruned = only(event, &kept);
    if let Some(content) = content {
        let mut content = only(&content, kept.get("content")?.as_object()?);
        // As in Synapse, a proof that is no object has no `signed` to keep.
        if kind == MEMBER && !cut_proof(&mut content) {
            content.remove(PROOF);
        }
        pruned.set("content", &content);
    }
    Some(pruned)
}

/// Leaves only the signed part of a third-party invite. Returns whether there is such an object.
fn cut_proof(content: &mut Object) -> bool {
    let Some(mut proof) = content.child(PROOF) else { return false };
    proof.0.retain(|name, _| name == "signed");
    content.set(PROOF, &proof);
    true
}

/// What is stored of a redacted event: what is [`pruned`], and the fields that stay in force.
pub fn remains(event: &Object, rules: &RoomVersionRules) -> Option<Object> {
    let mut remains = pruned(event, rules)?;
    if event.has("state_key") {
        let (mut whole, mut content) = (event.child("content")?, remains.child("content")?);
        let fields = fields_in_force(&event.get::<String>("type")?, rules).iter();
        content.0.extend(fields.filter_map(|&name| whole.0.remove_entry(name)));
        cut_proof(&mut content);
        remains.set("content", &content);
    }
    Some(remains)
}

/// A redacted event for a server that has yet to get it. `None` if it has to take effect there first.
///
/// State is in force there until its successor comes, and an empty ACL shuts everyone out. Clients
/// go on encrypting once they were told to. Before version 11 a pruned redaction names no target.
pub fn pruned_while_owed(event: &Object, rules: &RoomVersionRules) -> Option<Object> {
    let goes_whole = match event.get::<String>("type")?.as_str() {
        "m.room.encryption" => event.has("state_key"),
        "m.room.redaction" => !rules.redaction.content_field_redacts,
        _ => false,
    };
    let remains = remains(event, rules)?;
    pruned(event, rules).filter(|pruned| !goes_whole && *pruned == remains)
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_message_is_signed_as_it_is_pruned_in_every_room_version() {
        let usual = json!({
            "auth_events": [], "content": { "body": "hi", "membership": "join" }, "depth": 1,
            "hashes": {}, "origin_server_ts": 1, "prev_events": [], "room_id": "!r:t",
            "sender": "@a:t", "signatures": {}, "type": "m.room.message",
        });
        for (name, value, is_usual) in [
            ("type", json!("m.room.message"), true),
            ("type", json!("m.room.encrypted"), true),
            ("type", json!(MEMBER), false),
            ("content", json!(7), false),
            ("origin", json!("t"), false),
        ] {
            let mut event: Object = from_value(usual.clone()).unwrap();
            event.set(name, &value);
            assert_eq!(loses_only_content(&event), is_usual);
            for version in 1..=12 {
                let version = ruma::RoomVersionId::try_from(version.to_string()).unwrap();
                let rules = version.rules().unwrap();
                let expected = pruned(&event, &rules).map(|mut pruned| {
                    pruned.remove("signatures");
                    pruned.to_json().as_str().as_bytes().to_vec()
                });
                assert_eq!(event.signed_text(&rules).ok(), expected);
            }
        }
    }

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
