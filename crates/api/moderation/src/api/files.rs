//! Listing files and taking them down.

use halyard_model::{Error, Result};
use halyard_protocol::{
    files::{Mark, Marking, Upload},
    listing::{Ranked, SortKey},
};
use ruma::OwnedRoomId;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Answer, Call, Direction, answer, done, with};
use crate::files::{self, Address};

const ORDERS: [&str; 7] = [
    "media_id",
    "upload_name",
    "created_ts",
    "media_length",
    "media_type",
    "quarantined_by",
    "safe_from_quarantine",
];

fn describe((upload, mark): &(Upload, Option<Mark>)) -> Value {
    let quarantined_by = match mark {
        Some(Mark::Quarantined(by)) => Some(by.as_ref().map_or("the operator", |it| it.as_str())),
        _ => None,
    };
    json!({
        "media_id": upload.id,
        "media_type": upload.content_type,
        "media_length": upload.bytes,
        "upload_name": upload.name,
        "created_ts": upload.ts,
        "last_access_ts": null,
        "quarantined_by": quarantined_by,
        "safe_from_quarantine": *mark == Some(Mark::Protected),
    })
}

pub async fn of_user(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Wanted {
        order_by: Option<String>,
    }
    let (order, usually) = match call.query::<Wanted>()?.order_by {
        None => ("created_ts".into(), Direction::Backwards),
        Some(order) if ORDERS.contains(&&*order) => (order, Direction::Forwards),
        Some(_) => return Err(Error::invalid_param(format!("`order_by` is one of {ORDERS:?}"))),
    };
    let window = call.window(usually)?;
    let all = files::uploads(call.cluster(), &call.local_user()?).await?;
    let key = |file| match describe(file)[&order].take() {
        Value::String(text) => SortKey::Text(text),
        Value::Bool(flag) => SortKey::Number(flag.into()),
        other => other.as_i64().map_or(SortKey::Absent, SortKey::Number),
    };
    let ranked = Ranked::new(all.iter().map(key).zip(0_usize..), window);
    let (page, total) = Ranked::merge(vec![ranked], window);
    let media = Value::from_iter(page.into_iter().map(|place| describe(&all[place])));
    answer(with(json!({"media": media, "total": total}), "next_token", window.next(total)))
}

pub async fn of_room(call: Call) -> Answer {
    let all =
        files::of_room(call.cluster(), &call.ctx.server_name, &call.argument::<OwnedRoomId>(0)?)
            .await?;
    let those = |are_ours: bool| {
        let some = all.iter().filter(|it| are_ours == (it.server == call.ctx.server_name));
        Value::from_iter(some.map(Address::to_string))
    };
    answer(json!({"local": those(true), "remote": those(false)}))
}

pub async fn quarantine_of_user(call: Call) -> Answer {
    let (user, media, by) =
        (call.local_user()?, || Result::<_>::Ok(call.media), Some(call.admin.clone()));
    let (_, count) = files::quarantine_of_user(call.cluster(), media, &user, by).await?;
    answer(json!({"num_quarantined": count}))
}

pub async fn quarantine_of_room(call: Call) -> Answer {
    let room: OwnedRoomId = call.argument(0)?;
    let all = files::of_room(call.cluster(), &call.ctx.server_name, &room).await?;
    let count = files::quarantine_all(call.cluster(), all, Some(call.admin.clone())).await?;
    answer(json!({"num_quarantined": count}))
}

/// A path without a server names one of ours.
fn address(call: &Call) -> Result<Address> {
    match &call.request.path_args[..] {
        [server, id] => Address::new(server, id),
        ids => Address::new(call.ctx.server_name.as_str(), &ids[0]),
    }
}

pub async fn mark(call: Call, marking: Marking) -> Answer {
    files::mark(call.cluster(), &address(&call)?, marking).await.map(done)
}

pub async fn quarantine(call: Call) -> Answer {
    let by = Some(call.admin.clone());
    files::quarantine(call.cluster(), Some(call.media), &call.ctx.server_name, &address(&call)?, by)
        .await
        .map(done)
}

pub async fn delete(call: Call) -> Answer {
    let file = address(&call)?;
    files::delete(call.cluster(), call.media, &call.ctx.server_name, &file).await?;
    answer(json!({"deleted_media": [file.id], "total": 1}))
}
