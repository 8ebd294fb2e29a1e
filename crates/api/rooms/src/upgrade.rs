//! [Room upgrades](https://spec.matrix.org/v1.16/client-server-api/#room-upgrades).
//!
//! All that was set before the tombstone is in the new room before anyone can join that. Usually the new room
//! is whole first, and the tombstone is written only if the old room has not changed since it was copied.
//! If it goes on changing, the new room is *barred* instead, and is completed and opened after the tombstone.
//!
//! A request that fails before the tombstone leaves the old room as it was, and its sender then leaves the
//! new one. One that fails later is finished for it. See [`settling`](crate::settling).

use std::{collections::BTreeMap, sync::Arc};

use halyard_account_api::moderates;
use halyard_cluster::stamped;
use halyard_http::{ApiResult, Client, Ctx, Services};
use halyard_identity::without_lax_numbers;
use halyard_model::{
    CommitNo, Cursor, Error, Event, Frontier, Json, MEMBER, Membership, Position, Result, StateKey,
};
use halyard_protocol::{
    Disorder,
    accounts::{CreateAlias, ListAliases},
    finding::ReadBans,
    history::{ReadState, ReadTimeline},
    rooms::{CreateRoom, Draft, PrepareEvent, SendEvents, Settings},
    upgrades::{ReplaceRoom, Upgrade},
};
use halyard_rules::{Entry, version_in, with_integer_levels};
use ruma::{
    OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, RoomVersionId, UserId,
    api::client::room::{
        create_room,
        upgrade_room::v3::{Request, Response},
    },
    room_version_rules::AuthorizationRules,
};
use serde_json::{Value, json};

use crate::{
    create::create_event,
    directory::move_listings,
    membership::MemberChange,
    new_room::{CREATORS_TOMBSTONE_LEVEL, NewRoom},
    settling::{UnderWay, give_up, pointed_at, settle},
    threads::raw,
};

const CREATE: &str = "m.room.create";
const ENCRYPTION: &str = "m.room.encryption";
const POWER_LEVELS: &str = "m.room.power_levels";
const JOIN_RULES: &str = "m.room.join_rules";
const CANONICAL_ALIAS: &str = "m.room.canonical_alias";
pub const TOMBSTONE: &str = "m.room.tombstone";
const CARRIED_OVER: [&str; 10] = [
    "m.room.avatar",
    ENCRYPTION,
    "m.room.guest_access",
    "m.room.history_visibility",
    "m.room.name",
    halyard_protocol::purging::RETENTION,
    "m.room.server_acl",
    "m.room.topic",
    "m.space.child",
    "m.space.parent",
];
/// Marks the join rule of a new room that is not complete yet.
const BARRED: &str = "org.halyard.upgrading";
const DRAFTS_A_COMMIT: usize = 200;
/// How often an upgrade catches up with a room that goes on changing.
const MOST_ROUNDS: usize = 16;
const MOST_SUCCESSORS: usize = 64;

pub async fn upgrade(ctx: Ctx, request: Client<Request>) -> ApiResult<Response> {
    let Client { user, body, .. } = request;
    let old = &body.room_id;
    let rules = halyard_identity::rules_of(&body.new_version)?.authorization;
    ctx.require_joined(old, &user).await?;
    // Its aliases and its place in the directory would lead to a room that is open.
    ctx.require_unblocked(old).await?;
    let draft = tombstone(&user, old);
    ctx.cluster.write(PrepareEvent { room: old.clone(), draft, member_of: Vec::new() }).await?;

    let mut read = Snapshot::read_as_member(&ctx, old, &user).await?;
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
    let join = vec![MemberChange::own(&user, Membership::Join, None).draft(&ctx).await?];
    for rounds in [MOST_ROUNDS, 0] {
        let (new, create) = create_event(&ctx, &NewRoom::new(&settings, &user)?)?;
        let version = body.new_version.clone();
        let create = CreateRoom { room: new.clone(), version, create, drafts: join.clone() };
        let under_way = UnderWay::begin(&ctx, old, &new, &user).await?;
        let replacing = async {
            ctx.cluster.write(create).await?;
            replace(&ctx, &under_way.0, &mut read, &creators, &rules, rounds).await
        };
        match replacing.await {
            Ok(true) => {
                complete(&ctx, &under_way.0).await?;
                if move_reachable_addresses(&ctx, old, &new, &user).await? {
                    under_way.end();
                }
                return Ok(Response::new(new));
            }
            Ok(false) => {
                give_up(&ctx, &under_way.0).await?;
                under_way.end();
            }
            Err(error) => {
                if error.is_refusal() && settle(&ctx, &under_way.0).await.is_ok() {
                    under_way.end();
                }
                return Err(error.into());
            }
        }
    }
    Err(Error::unavailable("the new room could not be set up").into())
}

/// Sets up the new room and closes the old one. After `rounds` attempts to catch up, the new room is barred.
/// Returns false instead if its levels keep the user from copying more: that takes a room which has none yet.
async fn replace(
    ctx: &Ctx,
    Upgrade { old, new, user, .. }: &Upgrade,
    read: &mut Snapshot,
    creators: &[&UserId],
    rules: &AuthorizationRules,
    rounds: usize,
) -> Result<bool> {
    let mut copied = Vec::new();
    for round in 0..=rounds {
        let settings = read.drafts(ctx, user, creators, rules);
        let mut drafts = differences(&copied, &settings);
        let mut watched = vec![TOMBSTONE];
        if round < rounds {
            watched.extend(CARRIED_OVER);
            watched.extend([MEMBER, JOIN_RULES, POWER_LEVELS, CANONICAL_ALIAS]);
        } else if round == 0 || rules.explicitly_privilege_room_creators {
            drafts.retain(|draft| !opens(draft));
            let bar = json!({ "join_rule": "invite", BARRED: true });
            drafts.push(state_draft(user, JOIN_RULES, "", &bar));
        } else {
            return Ok(false);
        }
        for drafts in drafts.chunks(DRAFTS_A_COMMIT) {
            match ctx.cluster.write(SendEvents::new(new.clone(), drafts.to_vec())).await {
                Err(error) if error.is_refusal() && round > 0 => return Ok(false),
                written => written?,
            }
        }
        let replace = ReplaceRoom {
            room: old.clone(),
            tombstone: tombstone(user, new),
            clears_alias: settings.iter().any(|draft| draft.kind == CANONICAL_ALIAS),
            expects: read.unchanged(&watched),
        };
        copied = settings;
        match ctx.cluster.write(replace).await {
            Err(error) if Disorder::of(&error).is_some() => ctx.feed.fresh().await?,
            replaced => return replaced.map(|()| true),
        };
        let earlier = std::mem::replace(read, Snapshot::read_as_member(ctx, old, user).await?);
        if read.as_of == earlier.as_of
            || find(&read.state, TOMBSTONE) != find(&earlier.state, TOMBSTONE)
        {
            break;
        }
    }
    Disorder::Overtaken.refuse().map(|()| false)
}

/// If the new room is barred, gives it all that the old one had at its tombstone, and opens it.
pub async fn complete(ctx: &Ctx, upgrade: &Upgrade) -> Result<()> {
    let Upgrade { old, new, user, .. } = upgrade;
    loop {
        let frontier = ctx.feed.fresh().await?;
        let held = Snapshot::read(ctx, &frontier, new, frontier.position).await?;
        if content(&held.state, JOIN_RULES)[BARRED] != true {
            return Ok(());
        }
        let Some(replaced) = pointed_at(ctx, upgrade).await? else { return Ok(()) };
        let wanted = Snapshot::read(ctx, &frontier, old, replaced.previous()).await?;
        let (creators, rules) = creators_in(&held.state);
        let creators = Vec::from_iter(creators.iter().map(|it| &**it));
        let [mut copied, settings] =
            [&held, &wanted].map(|room| room.drafts(ctx, user, &creators, &rules));
        copied.retain(|draft| !opens(draft));
        let drafts = differences(&copied, &settings);
        // The last commit has both the levels, after which little may be allowed, and the end of the bar.
        let writing = async {
            for drafts in drafts.rchunks(DRAFTS_A_COMMIT).rev() {
                let expects = Some(held.unchanged(&[JOIN_RULES]));
                let events = SendEvents { expects, ..SendEvents::new(new.clone(), drafts.into()) };
                ctx.cluster.write(events).await?;
            }
            Ok(())
        };
        match stamped(None, writing).await {
            Err(error) if Disorder::of(&error).is_some() => {}
            written => return written,
        }
    }
}

/// Whether a barred room gets it last.
fn opens(draft: &Draft) -> bool {
    [JOIN_RULES, POWER_LEVELS].contains(&&*draft.kind)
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

/// What an upgrade reads of a room.
struct Snapshot {
    /// Of the members, only the banned.
    state: Vec<Arc<Event>>,
    has_lost_encryption: bool,
    last: Option<OwnedEventId>,
    as_of: CommitNo,
}

impl Snapshot {
    /// The bans and the last event are the newest, whatever `at` is.
    async fn read(ctx: &Ctx, frontier: &Frontier, room: &RoomId, at: Position) -> Result<Self> {
        let room = || room.to_owned();
        let (keys, after, before) = (Vec::new(), Cursor::START, Cursor::end_of(frontier.position));
        let state =
            ReadState { room: room(), at, non_members: true, members: false, keys, deleted: true };
        let timeline = ReadTimeline { room: room(), after, before, backwards: true, limit: 8 };
        let (held, (bans, as_of), newest) = futures::try_join!(
            ctx.cluster.read(frontier, state),
            ctx.cluster.read(frontier, ReadBans { room: room() }),
            ctx.cluster.read(frontier, timeline),
        )?;
        let encryption = StateKey::new(ENCRYPTION, "");
        Ok(Self {
            has_lost_encryption: held.deleted.iter().any(|(key, _)| *key == encryption),
            state: [held.events, bans].concat(),
            last: newest
                .entries
                .iter()
                .find(|it| !it.event.event.is_purged())
                .map(|last| last.event.event.id.clone()),
            as_of,
        })
    }

    /// What a room gets after the user has left is not theirs to copy.
    async fn read_as_member(ctx: &Ctx, room: &RoomId, user: &UserId) -> Result<Self> {
        let frontier = ctx.feed.current();
        let snapshot = Self::read(ctx, &frontier, room, frontier.position).await?;
        ctx.require_joined(room, user).await.map(|()| snapshot)
    }

    fn unchanged(&self, kinds: &[&str]) -> Settings {
        Settings { kinds: kinds.iter().map(ToString::to_string).collect(), as_of: self.as_of }
    }

    /// The state of the room that replaces this one.
    fn drafts(
        &self,
        services: &Services,
        user: &UserId,
        creators: &[&UserId],
        rules: &AuthorizationRules,
    ) -> Vec<Draft> {
        let (state, outranks) = (&self.state[..], rules.explicitly_privilege_room_creators);
        // A fraction from an old room would have the new one refuse the whole event.
        let draft = |kind: &str, key: &str, content: &Value| {
            let content =
                serde_json::from_slice(&without_lax_numbers(content.to_string().as_bytes()));
            state_draft(user, kind, key, &content.unwrap_or_default())
        };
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
        let by_invite = || draft(JOIN_RULES, "", &json!({ "join_rule": "invite" }));
        // A rule that only one of the two versions has would open the new room, or shut out the invited.
        let (_, old_rules) = creators_in(state);
        let rule = find(state, JOIN_RULES).filter(|event| {
            let entry = |rules| Entry::of(rules, Some(event.content.as_str()));
            entry(rules) == entry(&old_rules)
        });
        drafts.push(rule.map_or_else(by_invite, copy));
        drafts.push(draft(POWER_LEVELS, "", &carried_levels(state, creators, outranks)));
        drafts
    }
}

/// Of a key of any room's current state.
pub async fn read_content(services: &Services, room: &RoomId, kind: &str) -> Result<Value> {
    Ok(content(&read_key(services, &services.feed.current(), room, kind).await?, kind))
}

async fn read_key(
    services: &Services,
    frontier: &Frontier,
    room: &RoomId,
    kind: &str,
) -> Result<Vec<Arc<Event>>> {
    let query = ReadState {
        room: room.into(),
        at: frontier.position,
        non_members: false,
        members: false,
        keys: vec![StateKey::new(kind, "")],
        deleted: false,
    };
    Ok(services.cluster.read(frontier, query).await?.events)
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
    if version_in(&create.to_string()).as_ref() != Some(version) {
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
    let are_all_moved = move_reachable_addresses(services, old, new, user).await?;
    are_all_moved
        .then_some(())
        .ok_or_else(|| Error::unavailable("a partition that may hold aliases is down"))
}

/// Passes over the partitions that are down. Returns whether there was none.
///
/// A move, also that of an attempt which was given up, may land after its target has been replaced and
/// looked through. So this goes on through each later room that has been replaced.
async fn move_reachable_addresses(
    services: &Services,
    old: &RoomId,
    new: &RoomId,
    user: &UserId,
) -> Result<bool> {
    let mut are_all_up = move_aliases(services, old, new, user, false).await?;
    move_listings(services, old, new).await?;
    let mut room = new.to_owned();
    for _ in 0..MOST_SUCCESSORS {
        let frontier = services.feed.fresh().await?;
        let Some((next, user)) = upgraded_to(services, &frontier, &room).await? else { break };
        are_all_up &= move_aliases(services, &room, &next, &user, true).await?;
        room = next;
    }
    Ok(are_all_up)
}

/// Returns whether every partition was up.
async fn move_aliases(
    services: &Services,
    old: &RoomId,
    new: &RoomId,
    user: &UserId,
    is_of_later_upgrade: bool,
) -> Result<bool> {
    let (cluster, frontier) = (&services.cluster, &services.feed.current());
    let of_partition = |id| async move {
        for alias in cluster.read_partition(frontier, id, ListAliases { room: old.into() }).await? {
            let (room, creator) = newest_successor(services, new, user).await?;
            let replaces = Some(old.into());
            match cluster.write(CreateAlias { alias, room, creator, replaces }).await {
                // Another request has moved it.
                Err(Error::Refused { status: 409, .. }) => {}
                // Whoever has put it there since is to see to it.
                Err(error) if is_of_later_upgrade && Disorder::of(&error).is_some() => {}
                moved => moved?,
            }
        }
        Ok(())
    };
    let each = frontier.map.partition_ids().map(|id| cluster.unless_down(id, of_partition(id)));
    let outcomes = futures::future::join_all(Vec::from_iter(each)).await;
    let are_all_up = outcomes.iter().all(Option::is_some);
    outcomes.into_iter().flatten().collect::<Result<()>>().and(Ok(are_all_up))
}

/// Where later upgrades have moved the aliases of `room`, and in whose name.
async fn newest_successor(
    services: &Services,
    room: &RoomId,
    user: &UserId,
) -> Result<(OwnedRoomId, ruma::OwnedUserId)> {
    let mut newest = (room.to_owned(), user.to_owned());
    for _ in 0..MOST_SUCCESSORS {
        let frontier = services.feed.fresh().await?;
        let Some(next) = upgraded_to(services, &frontier, &newest.0).await? else { break };
        newest = next;
    }
    Ok(newest)
}

/// The room with which a local user has replaced `room`, and that user.
async fn upgraded_to(
    services: &Services,
    frontier: &Frontier,
    room: &RoomId,
) -> Result<Option<(OwnedRoomId, OwnedUserId)>> {
    let state = read_key(services, frontier, room, TOMBSTONE).await?;
    let named = serde_json::from_value::<OwnedRoomId>(
        content(&state, TOMBSTONE)["replacement_room"].take(),
    );
    let Some((next, tombstone)) = named.ok().zip(find(&state, TOMBSTONE)) else { return Ok(None) };
    let is_upgrade = services.is_local(&tombstone.sender)
        && read_content(services, &next, CREATE).await?["predecessor"]["room_id"] == room.as_str()
        && stamped(None, moderates(services, &tombstone.sender, &next)).await?;
    Ok(is_upgrade.then(|| (next, tombstone.sender.clone())))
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
    let mut levels = with_integer_levels(content(state, POWER_LEVELS));
    let (former, old_rules) = creators_in(state);
    let outranked = old_rules.explicitly_privilege_room_creators;
    let has_unlisted_power = outranked || find(state, POWER_LEVELS).is_none();
    let unlisted = former.into_iter().filter(|_| has_unlisted_power);

    let mut users = levels["users"].as_object().cloned().unwrap_or_default();
    let tables = [&levels, &levels["users"], &levels["events"]];
    let named = tables.into_iter().filter_map(Value::as_object).flat_map(|table| table.values());
    let highest = named.filter_map(Value::as_i64).fold(100, i64::max);
    users.extend(unlisted.map(|user| (user.into(), json!(highest))));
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

/// A room's creators, and the rules of its version.
fn creators_in(state: &[Arc<Event>]) -> (Vec<OwnedUserId>, AuthorizationRules) {
    let read = find(state, CREATE).and_then(|create| {
        let content = create.content.as_str();
        let rules = version_in(content)?.rules()?.authorization;
        let creators = halyard_rules::creators(&rules, &create.sender, content).ok()?;
        Some((creators.into_iter().collect(), rules))
    });
    read.unwrap_or((Vec::new(), AuthorizationRules::V1))
}
