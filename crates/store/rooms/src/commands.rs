//! The writes to a room. Those that may need a resolution, or are bulky, ask for time first.

use halyard_graph::{Graph, Head, Server};
use halyard_model::{Error, Json, MEMBER, Membership, Result, now_ms};
use halyard_partition::Txn;
use halyard_protocol::Disorder;
use halyard_protocol::errands::{Errand, JoinRoom, Task};
use halyard_protocol::finding::SetListed;
use halyard_protocol::rooms::{
    CreateListedRoom, CreateRoom, Draft, ImportRoom, PrepareEvent, ReceiveEvents, ReceiveFrom,
    Received, RecordMembership, RecordOwnMembership, RepeatLeave, SendEvent, SendEvents, Source,
};
use ruma::{OwnedEventId, RoomVersionId};

use crate::{
    creation, errands, hosted,
    inbox::invites,
    order,
    tables::HEADS,
    transactions::Request,
    turn::{Turn, unknown_room},
};

/// About a millisecond of signing.
const MAX_QUICK_DRAFTS: usize = 16;

pub fn create_room(server: &Server, txn: &mut Txn, command: CreateRoom) -> Result<()> {
    creation::require_not_abandoned(txn, &command.room)?;
    make_room(server, txn, command)
}

pub fn create_listed_room(
    server: &Server,
    txn: &mut Txn,
    CreateListedRoom(command): CreateListedRoom,
) -> Result<()> {
    let listing = SetListed { room: command.room.clone(), is_listed: true };
    create_room(server, txn, command)?;
    halyard_history::set_listed(txn, listing)
}

fn make_room(server: &Server, txn: &mut Txn, command: CreateRoom) -> Result<()> {
    let CreateRoom { room, version, create, drafts } = command;
    need_time_if_many(txn, &drafts)?;
    let mut own =
        drafts.iter().filter(|draft| draft.state_key.as_deref() == Some(draft.sender.as_str()));
    own.try_for_each(|draft| order::of_draft(txn, draft))?;
    let turn = Turn::new(server, txn, &room);
    if turn.head().is_some_and(Head::has_state) {
        return Err(Error::refused(400, "M_ROOM_IN_USE", "a room with this id exists"));
    }
    turn.with_version(&version)?.run(|graph| {
        graph.create(&create)?;
        send_all(graph, &drafts)
    })
}

pub fn import_room(server: &Server, txn: &mut Txn, command: ImportRoom) -> Result<()> {
    let ImportRoom { room, version, create, drafts, alias } = command;
    if HEADS.get(txn, (&room,)).is_some_and(|head| head.has_state()) {
        return Ok(());
    }
    alias.map_or(Ok(()), |alias| creation::require_not_lost(txn, &room, &alias))?;
    make_room(server, txn, CreateRoom { room, version, create, drafts })
}

pub fn send_event(server: &Server, txn: &mut Txn, command: SendEvent) -> Result<OwnedEventId> {
    let SendEvent { room, draft, transaction, target_is, member_of, timestamp, sticky_ms, .. } =
        command;
    let request = transaction.as_ref().map(|transaction| Request::new(&room, &draft, transaction));
    if let Some(first) = request.as_ref().and_then(|request| request.outcome(txn)) {
        return Ok(first);
    }
    order::of_draft(txn, &draft)?;
    crate::redacting::let_leave(txn, &room, &draft)?;
    halyard_history::await_due_leave(txn, &room, &draft)?;
    halyard_history::check_relation(txn, &room, &draft)?;
    let mut turn = draft_turn(server, txn, &room, !member_of.is_empty())?;
    if draft.state_key.is_none() && draft.kind != "m.room.redaction" {
        turn.require_heard(&draft.sender)?;
    }
    let event = turn.run(|graph| {
        let target = draft.state_key.as_ref().and_then(|user| graph.membership(user));
        let (transaction, now_ms) = (transaction.clone(), timestamp.unwrap_or_else(now_ms));
        let event = match sticky_ms {
            Some(sticky_ms) => graph.send_sticky(&draft, sticky_ms, transaction, now_ms)?,
            None => graph.send(&draft, &member_of, transaction, now_ms)?,
        };
        // After the auth rules, so that an outsider learns nothing about the target.
        if !target_is.is_empty() && !target.is_some_and(|held| target_is.contains(&held)) {
            return Err(SendEvent::other_target());
        }
        Ok(event)
    })?;
    if let Some(request) = request {
        request.remember(turn.txn, &event);
    }
    #[cfg(next_release)]
    halyard_history::next_release::note_worker(turn.txn, &room, command.worker);
    Ok(event)
}

pub fn repeat_leave(server: &Server, txn: &mut Txn, command: RepeatLeave) -> Result<()> {
    let RepeatLeave { room, user } = command;
    if !halyard_history::take_due_leave(txn, &room, &user)
        || !HEADS.get(txn, (&room,)).is_some_and(|head| head.has_state())
    {
        return Ok(());
    }
    let content = Json::of(&serde_json::json!({"membership": "leave"}));
    let (kind, state_key) = (MEMBER.into(), Some(user.to_string()));
    let draft = Draft { sender: user, kind, state_key, content };
    crate::redacting::let_leave(txn, &room, &draft)?;
    draft_turn(server, txn, &room, false)?.run(|graph| {
        let held = graph.membership(draft.sender.as_str());
        let is_present = matches!(held, Some(Membership::Join | Membership::Invite));
        if is_present && graph.prepare(&draft, &[], now_ms()).is_ok() {
            graph.send(&draft, &[], None, now_ms())?;
        }
        Ok(())
    })
}

pub fn send_events(server: &Server, txn: &mut Txn, command: SendEvents) -> Result<()> {
    let SendEvents { room, drafts, if_allowed, expects } = command;
    if let Some(settings) = &expects {
        drafts.iter().chain(&if_allowed).try_for_each(|draft| order::of_draft(txn, draft))?;
        if halyard_history::have_changed(txn, &room, settings) {
            return Disorder::Overtaken.refuse();
        }
    }
    need_time_if_many(txn, &drafts)?;
    let mut turn = draft_turn(server, txn, &room, false)?;
    turn.run(|graph| {
        send_all(graph, &drafts)?;
        for draft in &if_allowed {
            if graph.prepare(draft, &[], now_ms()).is_ok() {
                graph.send(draft, &[], None, now_ms())?;
            }
        }
        Ok(())
    })
}

fn need_time_if_many(txn: &mut Txn, drafts: &[Draft]) -> Result<()> {
    drafts.get(MAX_QUICK_DRAFTS).map_or(Ok(()), |draft| txn.need_time_for(&draft.sender))
}

fn send_all(graph: &mut Graph, drafts: &[Draft]) -> Result<()> {
    drafts.iter().try_for_each(|draft| graph.send(draft, &[], None, now_ms()).map(drop))
}

pub fn prepare_event(
    server: &Server,
    txn: &mut Txn,
    PrepareEvent { room, draft, member_of }: PrepareEvent,
) -> Result<(RoomVersionId, Json)> {
    let mut turn = draft_turn(server, txn, &room, !member_of.is_empty())?;
    let version = turn.head().ok_or_else(unknown_room)?.version.clone();
    Ok((version, turn.run(|graph| graph.prepare(&draft, &member_of, now_ms()))?))
}

pub fn receive_from(server: &Server, txn: &mut Txn, command: ReceiveFrom) -> Result<Received> {
    let ReceiveFrom { server: sender, version, receive } = command;
    {
        let mut turn = Turn::new(server, txn, &receive.room);
        turn.head().filter(|head| head.version == version).ok_or_else(unknown_room)?;
        turn.run(|graph| graph.admit(&sender))?;
        if turn.run(|graph| Ok(graph.rejoin_that_may_follow(&receive.events)))?.is_some() {
            let (parents, outliers, tips, entry) = Default::default();
            return Ok(Received::Missing { parents, outliers, tips, entry });
        }
    }
    receive_events(server, txn, receive)
}

pub fn receive_events(server: &Server, txn: &mut Txn, command: ReceiveEvents) -> Result<Received> {
    if matches!(command.source, Source::RemoteJoin(_) | Source::Handshake) {
        command.events.iter().try_for_each(|event| order::of_handshake(txn, event))?;
    }
    let mut turn = Turn::new(server, txn, &command.room);
    if let Source::RemoteJoin(version) = &command.source {
        turn = turn.with_version(version)?;
    }
    if matches!(command.source, Source::Backfill)
        || !turn.run(|graph| Ok(graph.is_plain_continuation(&command)))?
    {
        turn.txn.need_time()?;
    }
    let known = turn.head().map(Head::last_event);
    let received = turn.run(|graph| graph.receive(&command))?;
    if let Received::Missing { outliers, .. } = &received {
        let mut held = invites::held_among(turn.txn, &command.room, outliers);
        held.retain(|invite| command.outliers.iter().all(|given| given.id != invite.id));
        if !held.is_empty() {
            drop(turn);
            let outliers = [command.outliers, held].concat();
            return receive_events(server, txn, ReceiveEvents { outliers, ..command });
        }
    }
    if let Received::Done { rejected } = &received {
        if matches!(command.source, Source::Handshake) && turn.head().map(Head::last_event) > known
        {
            command.events.iter().for_each(|event| hosted::note(turn.txn, &command.room, event));
        }
        metrics::counter!("halyard_room_events_rejected_total").increment(rejected.len() as u64);
    }
    Ok(received)
}

pub fn join_room(server: &Server, txn: &mut Txn, command: JoinRoom) -> Result<Received> {
    let JoinRoom { user, receive } = command;
    if !matches!(receive.source, Source::RemoteJoin(_)) {
        return Err(Error::invalid_param("the events are not a join's"));
    }
    let room = receive.room.clone();
    let received = receive_events(server, txn, receive)?;
    // What we know may undo a join that its host has taken.
    if matches!(received, Received::Done { .. }) {
        Turn::new(server, txn, &room).run(|graph| match graph.membership(user.as_str()) {
            Some(Membership::Join) => Ok(()),
            _ => Err(Error::forbidden("the room's current state does not allow the join")),
        })?;
    }
    // Others have had the join for a while, and no change of keys was announced to the room meanwhile.
    halyard_history::note_rekeyed(txn, &room, &user);
    errands::end(txn, &Errand::new(&room, Task::Leave, user));
    errands::unheard::forget(txn, &room);
    Ok(received)
}

pub fn record_membership(server: &Server, txn: &mut Txn, command: RecordMembership) -> Result<()> {
    let RecordMembership { room, version, event, stripped_state } = command.clone();
    order::of_handshake(txn, &event)?;
    let mut turn = Turn::new(server, txn, &room).with_version(&version)?;
    turn.run(|graph| graph.record_membership(&event, stripped_state))?;
    if turn.head().is_some_and(Head::has_local_members) {
        invites::hold(turn.txn, command);
    }
    Ok(())
}

pub fn record_own_membership(
    server: &Server,
    txn: &mut Txn,
    RecordOwnMembership { record, seen }: RecordOwnMembership,
) -> Result<()> {
    let is_overtaken = Turn::new(server, txn, &record.room)
        .with_version(&record.version)?
        .run(|graph| Ok(graph.is_overtaken(&record.event, seen.as_deref())))?;
    match is_overtaken {
        true => order::of_handshake(txn, &record.event),
        false => match presumed_end(&record.event) {
            Some(user) => {
                halyard_history::sparing_preview(txn, &record.room.clone(), &user, |txn| {
                    record_membership(server, txn, record)
                })
            }
            None => record_membership(server, txn, record),
        },
    }
}

/// The user of a leave that we made up because a server lacks their invite or knock. It cites nothing.
fn presumed_end(event: &halyard_model::SignedEvent) -> Option<String> {
    let event: serde_json::Value = event.pdu.parse().ok()?;
    event["auth_events"].as_array().filter(|cited| cited.is_empty())?;
    event["state_key"].as_str().map(Into::into)
}

/// `is_long` holds for a restricted join too: it may search all our members for one to vouch for it.
fn draft_turn<'a>(
    server: &'a Server,
    txn: &'a mut Txn,
    room: &'a ruma::RoomId,
    is_long: bool,
) -> Result<Turn<'a>> {
    let turn = Turn::new(server, txn, room);
    let head = turn.head().filter(|head| head.has_state()).ok_or_else(unknown_room)?;
    if head.is_forked() || is_long {
        turn.txn.need_time()?;
    }
    Ok(turn)
}
