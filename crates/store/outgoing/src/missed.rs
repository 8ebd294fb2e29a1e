//! What is left for a server that we gave up on: one row for each room and user, however long it stays
//! away. To-device messages cannot be fetched, so they have no such mark.

use halyard_model::{Json, Result};
use halyard_partition::{Table, Txn};
use halyard_protocol::outgoing::{NoteMissed, Payload, QueueMissed};
use ruma::{
    OwnedServerName,
    exports::serde_json::{Value, json},
};

use crate::queue::push;

/// By room or user.
const MISSED: Table<(OwnedServerName, String), Payload> = Table::new(186);

const QUEUED_AT_ONCE: usize = 50;

pub fn note(txn: &mut Txn, NoteMissed { server, payloads }: NoteMissed) -> Result<()> {
    txn.need_time()?;
    for (subject, mark) in payloads.into_iter().filter_map(mark) {
        MISSED.put(txn, (&server, &subject), &mark);
    }
    Ok(())
}

fn mark(payload: Payload) -> Option<(String, Payload)> {
    let json: Value = payload.json().parse().ok()?;
    match (&payload, json["edu_type"].as_str()) {
        (Payload::Pdu(_), _) => Some((json["room_id"].as_str()?.to_owned(), payload)),
        (_, Some("m.device_list_update" | "m.signing_key_update")) => {
            // It will follow newer updates, so it holds no key. With no `prev_id`, a server that has
            // cached the user's keys fetches them all again.
            let user = json["content"]["user_id"].as_str()?;
            let content =
                json!({ "deleted": true, "device_id": "-", "stream_id": 0, "user_id": user });
            let edu = json!({ "content": content, "edu_type": "m.device_list_update" });
            Some((user.to_owned(), Payload::Edu(Json::of(&edu))))
        }
        _ => None,
    }
}

pub fn queue(txn: &mut Txn, QueueMissed { server }: QueueMissed) -> Result<bool> {
    let rows = Vec::from_iter(MISSED.scan(txn, (&server,)).take(QUEUED_AT_ONCE));
    rows.iter().for_each(|row| MISSED.delete(txn, (&server, &row.key.1)));
    let has_more = rows.len() == QUEUED_AT_ONCE;
    push(txn, vec![server], rows.into_iter().map(|row| row.value).collect());
    Ok(has_more)
}
