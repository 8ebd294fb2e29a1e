//! Servers' signing keys, and what is unfinished between Synapse and other servers.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context, Result};
use halyard_model::{Json, object};
use halyard_protocol::{
    accounts::FollowRoom,
    moving::RoomStep,
    outgoing::{KeyStanding, QueueEdu, ServerKey, fetch_keys_again},
};
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, ServerName};

use crate::{Pass, database::Parameter, target::unless_refused};

const AT_ONCE: usize = 256;
/// How far Synapse's sender has come.
const SEEN: &str = "(SELECT min(stream_id) FROM federation_stream_position WHERE type = 'events' AND stream_id > 0)";
/// Whose join has left a room's state since then, and at which ordering. All do with our last member.
const DEPARTED: &str = "SELECT d.state_key, COALESCE(e.stream_ordering, d.stream_id)
    FROM current_state_delta_stream d JOIN room_memberships m ON m.event_id = d.prev_event_id
    LEFT JOIN events e ON e.event_id = d.event_id AND e.stream_ordering > d.stream_id
    WHERE d.room_id = $1 AND d.stream_id > {seen} AND m.membership = 'join'";

/// Synapse's own become our old keys. Those of others may be all that is left of a server.
pub async fn copy_keys(pass: &Arc<Pass>) -> Result<()> {
    let own = adopt(pass, &pass.settings.server_name, &pass.settings.keys).await;
    own.context("cannot adopt Synapse's signing key")?;
    let sql = "SELECT server_name, key_id, verify_key, COALESCE(ts_valid_until_ms, ts_added_ms)
        FROM server_signature_keys WHERE server_name <> $1";
    let rows = pass.database.rows(sql, &[Parameter::text(&pass.settings.server_name)]).await?;
    pass.report.brought("servers' signing keys", rows.len() + pass.settings.keys.len());
    let keys = rows.into_iter().map(|(server, id, public, valid_until_ms)| {
        (server, ServerKey { id, public, valid_until_ms, standing: KeyStanding::Retired })
    });
    let keys: HashMap<OwnedServerName, _> = keys.into_group_map();
    pass.for_each(AT_ONCE, keys, |pass, (server, keys)| async move {
        unless_refused(&pass, &server, adopt(&pass, &server, &keys).await)
    })
    .await
}

async fn adopt(pass: &Pass, server: &ServerName, keys: &[ServerKey]) -> Result<()> {
    pass.target.call(|it| async move { halyard_peers::adopt_keys(&it, server, keys).await }).await
}

/// For each room, the newest event of Synapse's that each server has yet to take. It fetches the rest.
pub async fn find_events_owed(pass: &Pass) -> Result<()> {
    let queued = "SELECT r.room_id, e.stream_ordering, e.event_id, r.destination
        FROM destination_rooms r JOIN destinations d ON d.destination = r.destination
        JOIN events e ON e.stream_ordering = r.stream_ordering
        WHERE r.stream_ordering > COALESCE(d.last_successful_stream_ordering, 0)";
    let mut owed: Vec<(OwnedRoomId, i64, OwnedEventId, OwnedServerName)> =
        pass.database.rows(queued, &[]).await?;
    // Those that Synapse's sender had not yet looked at. It also passes on joins that it has hosted.
    let unseen = "SELECT e.room_id, e.stream_ordering, e.event_id, e.sender,
            j.internal_metadata LIKE '%send_on_behalf_of%'
        FROM events e JOIN event_json j ON j.event_id = e.event_id
        WHERE NOT e.outlier AND e.rejection_reason IS NULL AND e.stream_ordering > {seen}
        ORDER BY e.stream_ordering";
    let unseen: Vec<(OwnedRoomId, i64, OwnedEventId, OwnedUserId, bool)> =
        pass.database.rows(&unseen.replace("{seen}", SEEN), &[]).await?;
    let ours = unseen.into_iter().filter(|it| pass.is_local(&it.3) || it.4);
    for (room, events) in ours.map(|it| (it.0, (it.1, it.2))).into_group_map() {
        let departed: Vec<(OwnedUserId, i64)> = pass
            .database
            .rows(&DEPARTED.replace("{seen}", SEEN), &[Parameter::text(&room)])
            .await?;
        let departed = departed.into_iter().filter(|(user, _)| !pass.is_local(user));
        let departed = departed.map(|(user, at)| (user.server_name().to_owned(), at));
        let present = others_in(pass, &room).await?.into_iter().map(|server| (server, i64::MAX));
        for (server, upto) in departed.chain(present).into_grouping_map().max() {
            let newest = events.iter().rfind(|(ordering, _)| *ordering <= upto).cloned();
            owed.extend(newest.map(|(ordering, event)| (room.clone(), ordering, event, server)));
        }
    }
    pass.report.brought("events owed to other servers", owed.len());
    let by_event = owed.into_iter().sorted().dedup().chunk_by(|it| (it.0.clone(), it.2.clone()));
    for ((room, event), owed) in &by_event {
        pass.ending.add(&room, [RoomStep::Owe(event, owed.map(|(.., server)| server).collect())]);
    }
    Ok(())
}

async fn others_in(pass: &Pass, room: &OwnedRoomId) -> Result<Vec<OwnedServerName>> {
    let sql =
        "SELECT state_key FROM current_state_events WHERE room_id = $1 AND membership = 'join'";
    let members: Vec<(OwnedUserId,)> = pass.database.rows(sql, &[Parameter::text(room)]).await?;
    let remote = members.iter().filter(|(user,)| !pass.is_local(user));
    Ok(remote.map(|(user,)| user.server_name().to_owned()).unique().collect())
}

/// All but the [events](find_events_owed), which go with their rooms.
pub async fn copy_debts(pass: &Arc<Pass>) -> Result<()> {
    let sql = "SELECT DISTINCT destination FROM device_federation_outbox";
    pass.for_each(AT_ONCE, pass.database.rows(sql, &[]).await?, queue_messages).await?;

    let sql = "SELECT DISTINCT user_id, destination FROM device_lists_outbound_pokes";
    let mut untold: Vec<(OwnedUserId, OwnedServerName)> = pass.database.rows(sql, &[]).await?;
    let sql = "SELECT DISTINCT user_id, room_id FROM device_lists_changes_in_room
        WHERE NOT converted_to_destinations
        AND stream_id >= (SELECT min(stream_id) FROM device_lists_changes_converted_stream_position)";
    for (user, room) in pass.database.rows::<(OwnedUserId, _)>(sql, &[]).await? {
        untold
            .extend(others_in(pass, &room).await?.into_iter().map(|server| (user.clone(), server)));
    }
    let untold =
        untold.into_iter().filter(|(user, _)| pass.is_local(user)).unique().into_group_map();
    pass.report.brought("changes of keys owed to other servers", untold.len());
    pass.for_each(AT_ONCE, untold, |pass, (user, destinations)| async move {
        let edu = fetch_keys_again(user.as_str(), 0);
        pass.target.write(QueueEdu { owner: user.into(), destinations, edu }).await
    })
    .await
}

/// Synapse acknowledged some events and never judged them, so nobody will send them again unasked.
pub async fn ask_again(pass: &Arc<Pass>) -> Result<()> {
    let sql = "SELECT DISTINCT room_id FROM federation_inbound_events_staging";
    pass.for_each(AT_ONCE, pass.database.rows(sql, &[]).await?, |pass, (room,)| async move {
        pass.target.write(FollowRoom { room, us: pass.settings.server_name.clone() }).await
    })
    .await
}

/// Each keeps its id, by which the server tells one that it has had.
async fn queue_messages(pass: Arc<Pass>, (server,): (OwnedServerName,)) -> Result<()> {
    let sql = "SELECT stream_id, messages_json FROM device_federation_outbox
        WHERE destination = $1 ORDER BY stream_id";
    for (_, content) in pass.database.rows::<(i64, Json)>(sql, &[Parameter::text(&server)]).await? {
        let edu = object! { "edu_type": "m.direct_to_device", "content": content.to_raw() };
        let queue = QueueEdu { owner: server.to_string(), destinations: vec![server.clone()], edu };
        unless_refused(&pass, format!("a message for {server}"), pass.target.write(queue).await)?;
        pass.report.brought("to-device messages owed to other servers", 1);
    }
    Ok(())
}
