//! A remote server sends transactions that each hold a message, a typing notice, a receipt and a
//! to-device message, in turn with a local user's messages.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;

use super::{
    Args, Figures,
    stage::{Stage, check_latest, public_room, sync, timed, token},
};
use crate::{Draft, Topology};

const TRANSACTIONS: usize = 300;

pub async fn run(args: &Args) -> Result<Figures> {
    let stage = Stage::open(args, Topology::CLUSTER).await?;
    let mut figures = Figures::default();
    let (remote, local) = stage.watch(&mut figures, in_turn(args, &stage)).await?;
    figures.spread("a transaction", remote);
    figures.spread("a local message", local);
    Ok(figures)
}

/// Gives the times of the transactions, and of the local messages.
async fn in_turn(args: &Args, stage: &Stage) -> Result<(Vec<Duration>, Vec<Duration>)> {
    let (member, sender) = (stage.account("member".into()).await?, stage.remote.user("sender"));
    let (room, own_room) = (public_room(&member).await?, public_room(&member).await?);
    let mut latest = stage.remote.join(&room, &sender).await?;
    let mut since = token(&sync(&member, None).await?.body)?;
    let (mut remote, mut local) = (Vec::new(), Vec::new());
    for nth in 0..args.scaled(TRANSACTIONS) {
        let read = json!({ &sender: {"event_ids": [latest], "data": {"ts": nth}} });
        latest = stage.remote.build(&room, Draft::message(&sender, "Hi").after([&latest])).await?;
        let pdu = json!(stage.remote.pdu(&room, &latest).await?.json);
        let note = json!({
            "sender": sender, "type": "note", "message_id": nth.to_string(),
            "messages": { &member.user_id: {"*": {}} },
        });
        let edus = [
            ("m.typing", json!({"room_id": room, "user_id": sender, "typing": nth % 2 == 0})),
            ("m.receipt", json!({ &room: {"m.read": read} })),
            ("m.direct_to_device", note),
        ];
        let edus = edus.map(|(kind, content)| json!({"edu_type": kind, "content": content}));
        remote.push(timed(stage.remote.transaction(vec![pdu], edus.into())).await?.1);

        let synced = sync(&member, Some(&since)).await?.body;
        check_latest(&synced, &room, &latest)?;
        let signals = &synced["rooms"]["join"][&room]["ephemeral"]["events"];
        ensure!(signals[1].is_object(), "typing or the receipt is missing from {signals}");
        ensure!(synced["to_device"]["events"][0].is_object(), "a to-device message is missing");
        since = token(&synced)?;
        local.push(timed(member.say(&own_room, "Hi")).await?.1);
    }
    Ok((remote, local))
}
