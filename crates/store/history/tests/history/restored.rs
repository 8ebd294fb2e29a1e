//! Events that are counted without their content, and get it later.

use std::sync::Arc;

use halyard_history::RoomChange;
use halyard_model::Ignored;
use serde_json::json;

use crate::room::{Room, message, state, user};

#[test]
fn a_message_that_gets_its_content_is_counted_as_it_then_reads() {
    let mention = json!({ "m.mentions": { "user_ids": ["@bob:here"] } });
    let cases = [
        (json!({ "body": "hello" }), (2, 1)),
        (mention.clone(), (2, 2)),
        (json!({ "m.mentions": { "room": true } }), (2, 2)),
        (json!({ "msgtype": "m.notice" }), (1, 1)),
        (json!({ "m.relates_to": { "rel_type": "m.replace", "event_id": "$first" } }), (1, 1)),
    ];
    for (content, restored) in cases {
        let mut room = Room::with(&["ann", "bob", "cara"]);
        room.send([state("create", "m.room.create", json!({ "room_version": "11" }))]);
        room.send([message("first", "ann", mention.clone())]);
        let pruned = room.send([message("late", "ann", json!({}))]);
        room.receipt("cara", "late").unwrap();
        let nobody = Ignored::new();
        let mut carried = room.unread_at(pruned, "bob", &nobody);
        // As a worker does: it asks the store only if the commit does not tell.
        let mut check = |room: &Room, expected| {
            let (now, bob) = (room.0.position(), user("bob"));
            let followed = carried.clone().after(&room.body(now), &bob, None);
            carried = followed.unwrap_or_else(|| room.unread_at(now, "bob", &nobody));
            let followed = (carried.total().notifications, carried.total().highlights);
            let counts = [followed, room.unread("bob"), room.unread("cara")];
            assert_eq!(counts, [expected, expected, (0, 0)], "{content}");
        };

        let whole = message("late", "ann", content.clone());
        let redacted = vec![Arc::new(whole.clone())];
        room.commit(RoomChange { redacted, ..RoomChange::default() });
        check(&room, restored);
        room.redact(whole);
        check(&room, (1, 1));
    }
}
