//! Blocking, shutting and purging rooms. A room has one such task at a time, whose id is the room's.

use std::time::Duration;

use halyard_model::{Error, Result, now_ms};
use halyard_protocol::purging::{
    Block, PurgeHistory, ReadBlock, ReadPurge, ReadShutdown, SetBlock, ShutRoom, Shutdown,
};
use halyard_room_api::{create_notice_room, gather_in, until_purged};
use ruma::{OwnedRoomId, OwnedUserId};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{joined, known_room};
use crate::api::{Answer, Call, answer, stage, with};

const ALIASES_GONE_WITHIN: Duration = Duration::from_secs(5);

fn block_if(call: &Call, is_wanted: bool) -> Option<Block> {
    is_wanted.then(|| Block { by: Some(call.admin.clone()) })
}

pub async fn is_blocked(call: Call) -> Answer {
    let block = call.read(ReadBlock { room: call.argument(0)? }).await?;
    answer(with(json!({"block": block.is_some()}), "user_id", block.and_then(|it| it.by)))
}

pub async fn set_block(call: Call) -> Answer {
    let (room, blocks) = (call.argument(0)?, call.flag("block")?);
    call.cluster().write(SetBlock { room, block: block_if(&call, blocks) }).await?;
    answer(json!({"block": blocks}))
}

async fn begin(call: &Call) -> Result<OwnedRoomId> {
    #[derive(Deserialize)]
    struct Body {
        block: Option<bool>,
        purge: Option<bool>,
        new_room_user_id: Option<OwnedUserId>,
        room_name: Option<String>,
        message: Option<String>,
    }
    let body: Body = call.body()?;
    let (block, purges) = (block_if(call, body.block == Some(true)), body.purge != Some(false));
    let room = if block.is_some() { call.argument(0)? } else { known_room(call).await? };
    let (mut notice, mut members) = (None, Vec::new());
    if let Some(creator) = body.new_room_user_id {
        let creator = call.require_local(creator)?;
        let name = body.room_name.unwrap_or_else(|| "A room was closed".into());
        let message = body
            .message
            .unwrap_or_else(|| "The server's admins have closed a room that you were in.".into());
        members = joined(call, &room).await?;
        members.retain(|user| call.ctx.is_local(user));
        let earlier = call.read(ReadShutdown { room: room.clone() }).await?;
        let repeated = earlier.filter(|it| it.is_under_way || members.is_empty());
        notice = match repeated.and_then(|it| it.notice) {
            None => Some(create_notice_room(&call.ctx, &creator, name, message).await?),
            made => made,
        };
        members.retain(|user| *user != creator);
    }
    call.cluster()
        .write(ShutRoom { room: room.clone(), block, purges, notice: notice.clone() })
        .await?;
    if let Some(notice) = notice {
        // It goes on even if the admin's tool stops waiting.
        let ctx = call.ctx.clone();
        let gathering = async move { gather_in(&ctx, &notice, &members).await };
        halyard_cluster::effects::to_the_end(gathering).await?;
    }
    Ok(room)
}

pub async fn shut(call: Call) -> Answer {
    answer(json!({"delete_id": begin(&call).await?}))
}

pub async fn shut_and_wait(call: Call) -> Answer {
    until_purged(call.cluster(), &begin(&call).await?).await;
    // Even with every partition up, the end of the job that deletes aliases is stored a moment later.
    let deadline = Instant::now() + ALIASES_GONE_WITHIN;
    while Instant::now() < deadline {
        let mut task =
            task(&call).await?.ok_or_else(|| Error::unavailable("the room was not shut"))?;
        if task["status"] != stage(true) {
            return answer(task["shutdown_room"].take());
        }
        sleep(ALIASES_GONE_WITHIN / 100).await;
    }
    Err(Error::unavailable(
        "The room is shut down, but a partition that may hold its aliases does not answer. They \
         will be deleted once it is back",
    ))
}

async fn task(call: &Call) -> Result<Option<Value>> {
    let room: OwnedRoomId = call.argument(0)?;
    let found = call.read(ReadShutdown { room: room.clone() }).await?;
    Ok(found.map(|Shutdown { is_under_way, evicted, notice }| {
        json!({
            "delete_id": room,
            "room_id": room,
            "status": stage(is_under_way),
            "shutdown_room": {
                "kicked_users": evicted,
                "failed_to_kick_users": [],
                // These would be the ones that now name the new room.
                "local_aliases": [],
                "new_room_id": notice,
            },
        })
    }))
}

pub async fn status(call: Call) -> Answer {
    answer(task(&call).await?.ok_or_else(|| Error::not_found("That room was never deleted"))?)
}

pub async fn statuses(call: Call) -> Answer {
    answer(json!({"results": [status(call).await?.0]}))
}

pub async fn purge_history(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Body {
        purge_up_to_ts: Option<u64>,
        delete_local_events: Option<bool>,
    }
    let (room, body): (_, Body) = (known_room(&call).await?, call.body()?);
    let before_ms = body.purge_up_to_ts.filter(|ts| *ts <= now_ms()).ok_or_else(|| {
        Error::invalid_param("Give `purge_up_to_ts`, which is a past time in milliseconds")
    })?;
    if body.delete_local_events != Some(true) {
        let why = "A purge takes our own users' messages too, so it needs `delete_local_events`";
        return Err(Error::invalid_param(why));
    }
    call.cluster().write(PurgeHistory { room: room.clone(), before_ms }).await?;
    answer(json!({"purge_id": room}))
}

pub async fn purge_status(call: Call) -> Answer {
    let progress = call.read(ReadPurge { room: known_room(&call).await? }).await?;
    answer(json!({"status": stage(progress.is_under_way)}))
}
