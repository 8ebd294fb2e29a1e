//! After a restore, those of our users leave a room again whom a [later moment](Later) has out of it.
//!
//! The event that put them out cannot be put back, since its parents may be lost. Nor can a later
//! join, so nothing else would tell that room's servers of the devices that the user has lost.

use std::io;

use halyard_model::{Format, Json, MEMBER, Membership};
use halyard_partition::{Builder, Job, amending::Later};
use halyard_protocol::{
    outgoing::{QueueEdu, fetch_keys_again},
    rooms::{Draft, SendEvent},
};
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, ServerName};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::members;

#[derive(Clone, Serialize, Deserialize)]
struct LeaveAgain(OwnedUserId, OwnedRoomId);

impl Job for LeaveAgain {
    const NAME: &'static str = "LeaveAgain";
    const RUNS_APART: bool = true;
}

#[derive(Clone, Serialize, Deserialize)]
struct RetellTo(OwnedUserId, Vec<OwnedServerName>);

impl Job for RetellTo {
    const NAME: &'static str = "RetellTo";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.job(|cluster, RetellTo(user, destinations)| async move {
        let edu = fetch_keys_again(user.as_str(), 0);
        cluster.write(QueueEdu { owner: user.into(), destinations, edu }).await
    });
    builder.job(|cluster, LeaveAgain(sender, room)| async move {
        let (state_key, content) =
            (Some(sender.to_string()), Json::of(&json!({"membership": "leave"})));
        let leave = SendEvent::new(room, Draft { sender, kind: MEMBER.into(), state_key, content });
        let target_is = vec![Membership::Join, Membership::Invite];
        cluster.write(SendEvent { target_is, ..leave }).await.map(drop)
    });
}

/// If it is made twice, the second job does no harm.
pub fn amend(later: &Later, us: &ServerName) -> io::Result<()> {
    if later.restored().format() < Format(6) {
        return Ok(());
    }
    members::later_turns(later, us).try_for_each(|(user, room, is_joined)| match is_joined {
        false => later.amend("departures from rooms", room.clone(), |txn| {
            txn.enqueue(&LeaveAgain(user, room));
            Ok(())
        }),
        true => later.amend("servers to tell of lost devices", &room, |txn| {
            let others =
                Vec::from_iter(members::servers(later, &room).into_iter().filter(|it| it != us));
            if !others.is_empty() {
                txn.enqueue(&RetellTo(user, others));
            }
            Ok(())
        }),
    })
}
