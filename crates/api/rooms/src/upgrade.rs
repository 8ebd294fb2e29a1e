//! Room upgrades. The new room is whole before the tombstone points to it, so a request that fails
//! earlier leaves the old room as it was, and its sender then leaves the new one. One that fails
//! later is finished by its repeat.

use std::{sync::Arc, time::Duration};

use halyard_account_api::moderates;
use halyard_cluster::{current_stamp, stamped};
use halyard_http::{ApiResult, Client, Ctx, Services};
use halyard_model::{Cursor, Error, Event, Json, MEMBER, Membership, Result, StateKey};
use halyard_protocol::{
    accounts::{CreateAlias, ListAliases},
    finding::{ReadBans, SetListed},
    history::{ReadState, ReadTimeline},
    rooms::{AbandonRoom, CreateRoom, Draft, PrepareEvent, SendEvents, Settings},
};
use ruma::{
    OwnedRoomId, OwnedUserId, RoomId, RoomVersionId, UserId,
    api::client::room::{
        create_room,
        upgrade_room::v3::{Request, Response},
    },
};
use serde_json::{Value, json};

use crate::{
    create::create_event,
    directory::is_listed,
    membership::MemberChange,
    new_room::{CREATORS_TOMBSTONE_LEVEL, NewRoom},
    reader::{Reader, Select},
    threads::raw,
};

const CREATE: &str = "m.room.create";
const ENCRYPTION: &str = "m.room.encryption";
const POWER_LEVELS: &str = "m.room.power_levels";
const JOIN_RULES: &str = "m.room.join_rules";
const CANONICAL_ALIAS: &str = "m.room.canonical_alias";
const TOMBSTONE: &str = "m.room.tombstone";
const CARRIED_OVER: [&str; 9] = [
    "m.room.avatar",
    ENCRYPTION,
    "m.room.guest_access",
    "m.room.history_visibility",
    "m.room.name",
    "m.room.server_acl",
    "m.room.topic",
    "m.space.child",
    "m.space.parent",
];
const DRAFTS_A_COMMIT: usize = 200;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub async fn upgrade(ctx: Ctx, request: Client<Request>) -> ApiResult<Response> {
    let Client { user, body, .. } = request;
    let old = &body.room_id;
    let rules = halyard_identity::rules_of(&body.new_version)?.authorization;
    ctx.require_joined(old, &user).await?;
    let draft = |kind: &str, key: &str, content: &Value| Draft {
        sender: user.clone(),
        kind: kind.into(),
        state_key: Some(key.into()),
        content: Json::of(content),
    };
    let tombstone = |successor: &RoomId| {
        let body = "This room has been replaced";
        draft(TOMBSTONE, "", &json!({ "body": body, "replacement_room": successor }))
    };
    let trial = PrepareEvent { room: old.clone(), draft: tombstone(old), member_of: Vec::new() };
    ctx.cluster.write(trial).await?;

    let reader = Reader::open(ctx.clone(), old.clone(), user.clone()).await?;
    let (after, before) = (Cursor::START, Cursor::end_of(reader.reach().await?));
    let (held, (bans, as_of), mut newest) = futures::try_join!(
        reader.state_and_deleted(None, Select::NonMembersAnd(Vec::new())),
        reader.read(ReadBans { room: old.clone() }),
        reader.read(ReadTimeline { room: old.clone(), after, before, backwards: true, limit: 1 }),
    )?;
    let state = [held.events, bans].concat();
    if let Some(new) = successor(&ctx, old, &state, &body.new_version).await? {
        // Power in the old room says nothing of who may publish the new one.
        if moderates(&ctx, &user, &new).await? {
            move_addresses(&ctx, old, &new, &user).await?;
        }
        return Ok(Response::new(new));
    }
    let outranks = rules.explicitly_privilege_room_creators;
    let others = if outranks { &body.additional_creators[..] } else { &[] };
    let creators: Vec<&UserId> = others.iter().map(|it| &**it).chain([&*user]).collect();
    let mut creation = json!({ "predecessor": { "room_id": old } });
    // The spec no longer asks for it, but clients refuse a create event without it.
    if let Some(last) = newest.entries.pop() {
        creation["predecessor"]["event_id"] = json!(last.event.event.id);
    }
    for field in ["type", "m.federate"] {
        if let Some(value) = content(&state, CREATE).get(field) {
            creation[field] = value.clone();
        }
    }
    if !others.is_empty() {
        creation["additional_creators"] = json!(others);
    }
    let mut settings = create_room::v3::Request::new();
    settings.room_version = Some(body.new_version.clone());
    settings.creation_content = Some(raw(&creation));
    let (new, create) = create_event(&ctx, &NewRoom::new(&settings, &user)?)?;

    // Until there are power levels the creator may do anything, and until there is a join rule
    // nobody slips in ahead of their ban.
    let is_carried_over = |event: &&Arc<Event>| match event.membership {
        Some(Membership::Ban) => {
            !creators.iter().any(|it| event.state_key.as_deref() == Some(it.as_str()))
        }
        _ => CARRIED_OVER.contains(&event.kind.as_str()) && event.content.as_str() != "{}",
    };
    let copy = |event: &Arc<Event>| {
        let mut content: Value = event.content.parse().unwrap_or_default();
        if event.kind == MEMBER {
            let kept = ["membership", "reason"];
            content
                .as_object_mut()
                .into_iter()
                .for_each(|it| it.retain(|key, _| kept.contains(&&**key)));
        }
        draft(&event.kind, event.state_key.as_deref().unwrap_or(""), &content)
    };
    let mut drafts: Vec<_> = state.iter().filter(is_carried_over).map(copy).collect();
    // Clients go on encrypting after that event is redacted, or deleted by a merge.
    let was_encrypted = find(&state, ENCRYPTION).is_some()
        || held.deleted.iter().any(|(key, _)| *key == StateKey::new(ENCRYPTION, ""));
    if was_encrypted && content(&state, ENCRYPTION) == json!({}) {
        drafts.push(draft(ENCRYPTION, "", &json!({ "algorithm": "m.megolm.v1.aes-sha2" })));
    }
    let alias =
        Some(local_aliases(&ctx, content(&state, CANONICAL_ALIAS))).filter(|it| *it != json!({}));
    drafts.extend(alias.iter().map(|alias| draft(CANONICAL_ALIAS, "", alias)));
    drafts.extend(find(&state, JOIN_RULES).map(copy));
    let levels = content(&state, POWER_LEVELS);
    drafts.push(draft(POWER_LEVELS, "", &carried_levels(&state, &creators, outranks)));

    let mut closing = Vec::from_iter(alias.map(|_| draft(CANONICAL_ALIAS, "", &json!({}))));
    closing.push(draft(POWER_LEVELS, "", &closed(levels)));
    let kinds = CARRIED_OVER.iter().chain(&[JOIN_RULES, POWER_LEVELS, CANONICAL_ALIAS, TOMBSTONE]);
    let expects = Some(Settings { kinds: kinds.map(ToString::to_string).collect(), as_of });
    let replace = SendEvents {
        room: old.clone(),
        drafts: vec![tombstone(&new)],
        if_allowed: closing,
        expects,
    };

    let join = vec![MemberChange::own(&user, Membership::Join, None).draft(&ctx).await?];
    let create = CreateRoom { room: new.clone(), version: body.new_version, create, drafts: join };
    let mut in_doubt = None;
    let replacing = async {
        ctx.cluster.write(create).await?;
        for drafts in drafts.chunks(DRAFTS_A_COMMIT) {
            let settings = SendEvents::new(new.clone(), drafts.to_vec());
            ctx.cluster.write(settings).await.map_err(Error::in_doubt)?;
        }
        let replaced = ctx.cluster.write(replace.clone()).await.map_err(Error::in_doubt);
        in_doubt = replaced.as_ref().is_err_and(|error| !error.is_refusal()).then_some(replace);
        replaced
    };
    if let Err(error) = replacing.await {
        let failed = Failed { ctx: ctx.clone(), user, new, in_doubt };
        if !error.is_refusal() || failed.settle().await.is_err() {
            ctx.cluster.network().spawn(stamped(current_stamp(), failed.keep_settling()));
        }
        return Err(error.into());
    }
    move_addresses(&ctx, old, &new, &user).await.map_err(Error::in_doubt)?;
    Ok(Response::new(new))
}

/// An upgrade whose new room may exist.
struct Failed {
    ctx: Ctx,
    user: OwnedUserId,
    new: OwnedRoomId,
    /// Its tombstone, if that may have landed or may yet.
    in_doubt: Option<SendEvents>,
}

impl Failed {
    /// Afterwards the old room points to the new one, or nobody is in that, and so nobody can join it.
    async fn settle(&self) -> Result<()> {
        let Self { ctx, user, new, in_doubt } = self;
        if let Some(replace) = in_doubt {
            // Whatever the answer is, the first copy cannot land after it.
            match ctx.cluster.write(replace.clone()).await {
                Err(error) if !error.is_refusal() => return Err(error),
                _ => ctx.feed.fresh().await?,
            };
            let old = &replace.room;
            if read_content(ctx, old, TOMBSTONE).await?["replacement_room"] == new.as_str() {
                return move_addresses(ctx, old, new, user).await;
            }
        }
        if ctx.cluster.write(AbandonRoom { room: new.clone(), alias: None }).await? {
            return Ok(());
        }
        let leave = MemberChange::own(user, Membership::Leave, None).draft(ctx).await?;
        stamped(None, ctx.cluster.write(SendEvents::new(new.clone(), vec![leave]))).await
    }

    async fn keep_settling(self) {
        while self.settle().await.is_err_and(|error| !error.is_refusal()) {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

/// Of a key of any room's current state.
async fn read_content(services: &Services, room: &RoomId, kind: &str) -> Result<Value> {
    let frontier = services.feed.current();
    let query = ReadState {
        room: room.into(),
        at: frontier.position,
        non_members: false,
        members: false,
        keys: vec![StateKey::new(kind, "")],
        deleted: false,
    };
    Ok(content(&services.cluster.read(&frontier, query).await?.events, kind))
}

/// The room that an upgrade has put in place of `old`. A second would split the members.
async fn successor(
    services: &Services,
    old: &RoomId,
    state: &[Arc<Event>],
    version: &RoomVersionId,
) -> Result<Option<OwnedRoomId>> {
    let named = content(state, TOMBSTONE)["replacement_room"].take();
    let Ok(room) = serde_json::from_value::<OwnedRoomId>(named) else { return Ok(None) };
    let create = read_content(services, &room, CREATE).await?;
    if create == json!({}) {
        let message = format!("This room has been replaced. Join {room}, or empty the tombstone");
        return Err(Error::refused(400, "M_BAD_STATE", message));
    }
    if create["predecessor"]["room_id"] != old.as_str() {
        return Ok(None);
    }
    if create["room_version"] != version.as_str() {
        let message = format!("This room has been replaced. Upgrade {room} instead");
        return Err(Error::refused(400, "M_BAD_STATE", message));
    }
    Ok(Some(room))
}

/// An alias counts only while its `user` has a membership in its room.
async fn move_addresses(
    services: &Services,
    old: &RoomId,
    new: &RoomId,
    user: &UserId,
) -> Result<()> {
    let frontier = services.feed.current();
    let aliases = services.cluster.read_all(&frontier, ListAliases { room: old.into() }).await?;
    for alias in aliases.concat() {
        let (room, creator, replaces) = (new.into(), user.into(), Some(old.into()));
        match services.cluster.write(CreateAlias { alias, room, creator, replaces }).await {
            // Another request has moved it.
            Err(Error::Refused { status: 409, .. }) => {}
            moved => moved?,
        }
    }
    if is_listed(services, old).await? {
        for (room, is_listed) in [(new.into(), true), (old.into(), false)] {
            services.cluster.write(SetListed { room, is_listed }).await?;
        }
    }
    Ok(())
}

fn find<'a>(state: &'a [Arc<Event>], kind: &str) -> Option<&'a Arc<Event>> {
    state.iter().find(|event| event.kind == kind && event.state_key.as_deref() == Some(""))
}

/// Always an object.
fn content(state: &[Arc<Event>], kind: &str) -> Value {
    let content = find(state, kind).and_then(|event| event.content.parse::<Value>().ok());
    content.filter(Value::is_object).unwrap_or(json!({}))
}

/// Other servers' aliases go on naming the old room.
fn local_aliases(services: &Services, canonical: Value) -> Value {
    let suffix = format!(":{}", services.server_name);
    let is_local = |alias: &&Value| alias.as_str().is_some_and(|alias| alias.ends_with(&suffix));
    let mut kept = json!({});
    if let Some(alias) = canonical.get("alias").filter(is_local) {
        kept["alias"] = alias.clone();
    }
    let others =
        Vec::from_iter(canonical["alt_aliases"].as_array().into_iter().flatten().filter(is_local));
    if !others.is_empty() {
        kept["alt_aliases"] = json!(others);
    }
    kept
}

/// Everyone keeps their level, and a former creator gets the highest that is named. Only creators who
/// outrank every level may not be listed.
fn carried_levels(state: &[Arc<Event>], creators: &[&UserId], outranks: bool) -> Value {
    let (mut levels, create) = (content(state, POWER_LEVELS), content(state, CREATE));
    let version = create["room_version"].as_str().and_then(|it| it.try_into().ok());
    let rules = version.and_then(|version| halyard_identity::rules_of(&version).ok());
    let outranked = rules.is_some_and(|it| it.authorization.explicitly_privilege_room_creators);
    let founder = find(state, CREATE).map(|event| event.sender.as_str());
    let others = create["additional_creators"].as_array().filter(|_| outranked);
    let others = others.into_iter().flatten().filter_map(Value::as_str);
    let has_unlisted_power = outranked || find(state, POWER_LEVELS).is_none();
    let unlisted = founder.into_iter().chain(others).filter(|_| has_unlisted_power);

    let mut users = levels["users"].as_object().cloned().unwrap_or_default();
    let tables = [&levels, &levels["users"], &levels["events"]];
    let named = tables.into_iter().filter_map(Value::as_object).flat_map(|table| table.values());
    let highest = named.filter_map(Value::as_i64).fold(100, i64::max);
    users.extend(unlisted.map(|user| (user.to_owned(), json!(highest))));
    users.retain(|user, _| !outranks || !creators.iter().any(|it| it.as_str() == user));
    levels["users"] = users.into();
    // Whoever upgrades the new room becomes its only creator, so an admin must not be able to.
    if outranks && !outranked {
        let mut events = levels["events"].as_object().cloned().unwrap_or_default();
        let level = events.get(TOMBSTONE).and_then(Value::as_i64).unwrap_or(0);
        events.insert(TOMBSTONE.into(), level.max(CREATORS_TOMBSTONE_LEVEL).into());
        levels["events"] = events.into();
    }
    levels
}

/// Ordinary members may no longer speak or invite.
fn closed(mut levels: Value) -> Value {
    let above_all = levels["users_default"].as_i64().unwrap_or(0).saturating_add(1).max(50);
    for name in ["events_default", "invite"] {
        levels[name] = levels[name].as_i64().unwrap_or(0).max(above_all).into();
    }
    levels
}
