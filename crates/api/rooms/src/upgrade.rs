//! Room upgrades. The new room is whole before the tombstone points to it, so a request that fails
//! earlier leaves the old room as it was, and its sender then leaves the new one. One that fails
//! later is finished for it. See [`settling`](crate::settling).

use std::{collections::BTreeMap, sync::Arc};

use halyard_account_api::moderates;
use halyard_http::{ApiResult, Client, Ctx, Services};
use halyard_model::{CommitNo, Cursor, Error, Event, Json, MEMBER, Membership, Result, StateKey};
use halyard_protocol::{
    Disorder,
    accounts::{CreateAlias, ListAliases},
    finding::{ReadBans, SetListed},
    history::{ReadState, ReadTimeline},
    rooms::{CreateRoom, Draft, PrepareEvent, SendEvents, Settings},
    upgrades::Upgrade,
};
use ruma::{
    OwnedEventId, OwnedRoomId, RoomId, RoomVersionId, UserId,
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
    settling::{UnderWay, settle},
    threads::raw,
};

const CREATE: &str = "m.room.create";
const ENCRYPTION: &str = "m.room.encryption";
const POWER_LEVELS: &str = "m.room.power_levels";
const JOIN_RULES: &str = "m.room.join_rules";
const CANONICAL_ALIAS: &str = "m.room.canonical_alias";
pub const TOMBSTONE: &str = "m.room.tombstone";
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
/// How often an upgrade catches up with a room that goes on changing.
const MOST_ROUNDS: usize = 16;

pub async fn upgrade(ctx: Ctx, request: Client<Request>) -> ApiResult<Response> {
    let Client { user, body, .. } = request;
    let old = &body.room_id;
    let rules = halyard_identity::rules_of(&body.new_version)?.authorization;
    ctx.require_joined(old, &user).await?;
    let draft = tombstone(&user, old);
    ctx.cluster.write(PrepareEvent { room: old.clone(), draft, member_of: Vec::new() }).await?;

    let mut read = OldRoom::read(&ctx, old, &user).await?;
    if let Some(new) = successor(&ctx, old, &read.state, &body.new_version).await? {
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
    if let Some(last) = read.last.take() {
        creation["predecessor"]["event_id"] = json!(last);
    }
    for field in ["type", "m.federate"] {
        if let Some(value) = content(&read.state, CREATE).get(field) {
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

    let join = vec![MemberChange::own(&user, Membership::Join, None).draft(&ctx).await?];
    let create = CreateRoom { room: new.clone(), version: body.new_version, create, drafts: join };

    let under_way = UnderWay::begin(&ctx, old, &new, &user).await?;
    let replacing = async {
        ctx.cluster.write(create).await?;
        replace(&ctx, &under_way.0, read, &creators, outranks).await.map_err(Error::in_doubt)
    };
    if let Err(error) = replacing.await {
        if error.is_refusal() && settle(&ctx, &under_way.0).await.is_ok() {
            under_way.end();
        }
        return Err(error.into());
    }
    move_addresses(&ctx, old, &new, &user).await.map_err(Error::in_doubt)?;
    under_way.end();
    Ok(Response::new(new))
}

/// Sets up the new room and closes the old one. What changes there meanwhile is copied too.
async fn replace(
    ctx: &Ctx,
    Upgrade { old, new, user, .. }: &Upgrade,
    mut read: OldRoom,
    creators: &[&UserId],
    outranks: bool,
) -> Result<()> {
    let mut copied = Vec::new();
    for round in 0..MOST_ROUNDS {
        let (settings, if_allowed, expects) = read.drafts(ctx, user, creators, outranks);
        for drafts in differences(&copied, &settings).chunks(DRAFTS_A_COMMIT) {
            match ctx.cluster.write(SendEvents::new(new.clone(), drafts.to_vec())).await {
                // The new room has its levels by now. Another has none until all is in it.
                Err(error) if error.is_refusal() && round > 0 => {
                    return Disorder::Overtaken.refuse();
                }
                written => written?,
            }
        }
        copied = settings;
        let drafts = vec![tombstone(user, new)];
        match ctx.cluster.write(SendEvents { room: old.clone(), drafts, if_allowed, expects }).await
        {
            Err(error) if Disorder::of(&error).is_some() => ctx.feed.fresh().await?,
            replaced => return replaced,
        };
        let earlier = std::mem::replace(&mut read, OldRoom::read(ctx, old, user).await?);
        if read.state == earlier.state
            || find(&read.state, TOMBSTONE) != find(&earlier.state, TOMBSTONE)
        {
            break;
        }
    }
    Disorder::Overtaken.refuse()
}

/// The drafts that turn the state `held` into `wanted`.
fn differences<'a>(held: &'a [Draft], wanted: &'a [Draft]) -> Vec<Draft> {
    let key = |draft: &'a Draft| (&*draft.kind, draft.state_key.as_deref().unwrap_or(""));
    let mut held = BTreeMap::from_iter(held.iter().map(|draft| (key(draft), draft)));
    let is_new =
        |draft: &&'a Draft| held.remove(&key(draft)).is_none_or(|it| it.content != draft.content);
    let changed = Vec::from_iter(wanted.iter().filter(is_new).cloned());
    let undone = held.into_values().map(|draft| {
        let empty = if draft.kind == MEMBER { json!({ "membership": "leave" }) } else { json!({}) };
        Draft { content: Json::of(&empty), ..draft.clone() }
    });
    undone.chain(changed).collect()
}

fn state_draft(sender: &UserId, kind: &str, key: &str, content: &Value) -> Draft {
    Draft {
        sender: sender.into(),
        kind: kind.into(),
        state_key: Some(key.into()),
        content: Json::of(content),
    }
}

pub fn tombstone(sender: &UserId, successor: &RoomId) -> Draft {
    let content = json!({ "body": "This room has been replaced", "replacement_room": successor });
    state_draft(sender, TOMBSTONE, "", &content)
}

/// What an upgrade reads of its room.
struct OldRoom {
    /// Of the members, only the banned.
    state: Vec<Arc<Event>>,
    has_lost_encryption: bool,
    last: Option<OwnedEventId>,
    as_of: CommitNo,
}

impl OldRoom {
    async fn read(ctx: &Ctx, room: &RoomId, user: &UserId) -> Result<Self> {
        let reader = Reader::open(ctx.clone(), room.into(), user.into()).await?;
        let (after, before) = (Cursor::START, Cursor::end_of(reader.reach().await?));
        let (held, (bans, as_of), mut newest) = futures::try_join!(
            reader.state_and_deleted(None, Select::NonMembersAnd(Vec::new())),
            reader.read(ReadBans { room: room.into() }),
            reader.read(ReadTimeline {
                room: room.into(),
                after,
                before,
                backwards: true,
                limit: 1
            }),
        )?;
        let encryption = StateKey::new(ENCRYPTION, "");
        Ok(Self {
            has_lost_encryption: held.deleted.iter().any(|(key, _)| *key == encryption),
            state: [held.events, bans].concat(),
            last: newest.entries.pop().map(|last| last.event.event.id.clone()),
            as_of,
        })
    }

    /// The new room's state, what closes this room, and what those two were made from.
    fn drafts(
        &self,
        services: &Services,
        user: &UserId,
        creators: &[&UserId],
        outranks: bool,
    ) -> (Vec<Draft>, Vec<Draft>, Option<Settings>) {
        let (state, as_of) = (&self.state[..], self.as_of);
        let draft = |kind: &str, key: &str, content: &Value| state_draft(user, kind, key, content);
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
        let was_encrypted = find(state, ENCRYPTION).is_some() || self.has_lost_encryption;
        if was_encrypted && content(state, ENCRYPTION) == json!({}) {
            drafts.push(draft(ENCRYPTION, "", &json!({ "algorithm": "m.megolm.v1.aes-sha2" })));
        }
        let alias = Some(local_aliases(services, content(state, CANONICAL_ALIAS)))
            .filter(|it| *it != json!({}));
        drafts.extend(alias.iter().map(|alias| draft(CANONICAL_ALIAS, "", alias)));
        drafts.extend(find(state, JOIN_RULES).map(copy));
        let levels = content(state, POWER_LEVELS);
        drafts.push(draft(POWER_LEVELS, "", &carried_levels(state, creators, outranks)));

        let mut closing = Vec::from_iter(alias.map(|_| draft(CANONICAL_ALIAS, "", &json!({}))));
        closing.push(draft(POWER_LEVELS, "", &closed(levels)));
        let kinds =
            CARRIED_OVER.iter().chain(&[JOIN_RULES, POWER_LEVELS, CANONICAL_ALIAS, TOMBSTONE]);
        let expects = Some(Settings { kinds: kinds.map(ToString::to_string).collect(), as_of });
        (drafts, closing, expects)
    }
}

/// Of a key of any room's current state.
pub async fn read_content(services: &Services, room: &RoomId, kind: &str) -> Result<Value> {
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
pub async fn move_addresses(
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
