//! Reading and closing reports.

use halyard_model::{Error, Json, Result};
use halyard_protocol::{
    history::ReadEvent,
    oversight::RoomFact,
    reports::{CloseReport, Filed, Filter, Kind, ListReports, ReadReport},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Answer, Call, Direction, RawAnswer, answer, done, event_json, with};

/// All must be of one kind.
async fn describe(call: &Call, reports: &[Filed]) -> Result<Vec<Value>> {
    let rooms = Vec::from_iter(reports.iter().filter_map(|it| it.report.room.clone()));
    let names = [RoomFact::Name, RoomFact::CanonicalAlias];
    let mut rooms = crate::room_facts(call.cluster(), rooms, &names).await?.into_iter();
    let describe = |Filed { id, ts, report }: &Filed| {
        let mut fields = json!({"id": id, "received_ts": ts, "user_id": report.reporter, "reason": report.reason});
        if let Some(room) = rooms.next() {
            let room: Value = room.and_then(|it| it.parse().ok()).unwrap_or_default();
            fields["room_id"] = json!(report.room);
            ["name", "canonical_alias"].iter().for_each(|it| fields[it] = room[it].clone());
        }
        match &report.event {
            Some(event) => {
                (fields["event_id"], fields["score"]) = (json!(event), Value::Null);
                with(fields, "sender", report.user.as_ref())
            }
            None => with(fields, "target_user_id", report.user.as_ref()),
        }
    };
    Ok(reports.iter().map(describe).collect())
}

pub async fn list(call: Call, kind: Kind) -> Answer {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Wanted {
        user_id: String,
        room_id: String,
        #[serde(alias = "target_user_id")]
        event_sender_user_id: String,
    }
    let Wanted { user_id: reporter, room_id: room, event_sender_user_id: user } = call.query()?;
    let (filter, window) =
        (Filter { kind: Some(kind), reporter, room, user }, call.window(Direction::Backwards)?);
    let (page, total) = call.read(ListReports(filter, window)).await?;
    let name = format!("{kind:?}_reports").to_lowercase();
    let list = json!({name: describe(&call, &page).await?, "total": total});
    answer(with(list, "next_token", window.next(total)))
}

async fn named(call: &Call, kind: Kind) -> Result<Filed> {
    let found = call.read(ReadReport(call.argument(0)?)).await?;
    found
        .filter(|it| it.report.kind() == kind)
        .ok_or_else(|| Error::not_found("There is no such report"))
}

pub async fn get(call: Call, kind: Kind) -> RawAnswer {
    let filed = named(&call, kind).await?;
    let mut fields = Json::of(&describe(&call, std::slice::from_ref(&filed)).await?[0]);
    if let Some((room, event)) = filed.report.room.zip(filed.report.event) {
        let entry = call.read(ReadEvent { room: room.clone(), event }).await?;
        let event = entry.map_or(Json::of(&()), |it| event_json(&it.event.event, &room));
        fields = fields.with("event_json", event);
    }
    Ok(fields.into())
}

pub async fn close(call: Call, kind: Kind) -> Answer {
    call.cluster().write(CloseReport(named(&call, kind).await?.id)).await.map(done)
}
