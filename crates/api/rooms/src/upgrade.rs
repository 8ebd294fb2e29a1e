//! Room upgrades. The new room is whole before the tombstone points to it, so a request that fails
//! earlier leaves the old room as it was.

use std::sync::Arc;

use halyard_http::{ApiResult, Client, Ctx, Services};
use halyard_model::{Event, Json, MEMBER, Membership, Result};
use halyard_protocol::{
    accounts::{CreateAlias, ListAliases},
    finding::{ReadBans, SetListed},
    rooms::{CreateRoom, Draft, PrepareEvent, SendEvents},
};
use ruma::{
    RoomId, UserId,
    api::client::room::{
        create_room,
        upgrade_room::v3::{Request, Response},
    },
};
use serde_json::{Value, json};

use crate::{
    create::create_event,
    directory::is_listed,
    membership::{MemberChange, plain_send, send_as_member},
    new_room::NewRoom,
    reader::{Reader, Select},
    threads::raw,
};

const POWER_LEVELS: &str = "m.room.power_levels";
const JOIN_RULES: &str = "m.room.join_rules";
const CANONICAL_ALIAS: &str = "m.room.canonical_alias";
const TOMBSTONE: &str = "m.room.tombstone";
const CARRIED_OVER: [&str; 9] = [
    "m.room.avatar",
    "m.room.encryption",
    "m.room.guest_access",
    "m.room.history_visibility",
    "m.room.name",
    "m.room.server_acl",
    "m.room.topic",
    "m.space.child",
    "m.space.parent",
];
const DRAFTS_A_COMMIT: usize = 200;

pub async fn upgrade(ctx: Ctx, request: Client<Request>) -> ApiResult<Response> {
    let Client { user, device, body } = request;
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

    let reader = Reader::open(ctx.clone(), old.clone(), user.clone(), device).await?;
    let (mut state, bans) = futures::try_join!(
        reader.state(None, Select::NonMembersAnd(Vec::new())),
        reader.read(ReadBans { room: old.clone() }),
    )?;
    state.extend(bans);
    let outranks = rules.explicitly_privilege_room_creators;
    let others = if outranks { &body.additional_creators[..] } else { &[] };
    let creators: Vec<&UserId> = others.iter().map(|it| &**it).chain([&*user]).collect();
    let mut creation = json!({ "predecessor": { "room_id": old } });
    for field in ["type", "m.federate"] {
        if let Some(value) = content(&state, "m.room.create").get(field) {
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
    let alias =
        Some(local_aliases(&ctx, content(&state, CANONICAL_ALIAS))).filter(|it| *it != json!({}));
    drafts.extend(alias.iter().map(|alias| draft(CANONICAL_ALIAS, "", alias)));
    drafts.extend(find(&state, JOIN_RULES).map(copy));
    let levels = content(&state, POWER_LEVELS);
    drafts.push(draft(POWER_LEVELS, "", &carried_levels(levels.clone(), &creators, outranks)));

    let join = vec![MemberChange::own(&user, Membership::Join, None).draft(&ctx).await?];
    let version = body.new_version;
    ctx.cluster.write(CreateRoom { room: new.clone(), version, create, drafts: join }).await?;
    for drafts in drafts.chunks(DRAFTS_A_COMMIT) {
        ctx.cluster.write(SendEvents { room: new.clone(), drafts: drafts.to_vec() }).await?;
    }
    send_as_member(&ctx, plain_send(old, tombstone(&new))).await?;

    // The upgrade stands now, so an error here would only make the client do a second one.
    let mut closing = vec![draft(POWER_LEVELS, "", &closed(levels))];
    closing.extend(alias.map(|_| draft(CANONICAL_ALIAS, "", &json!({}))));
    for draft in closing.into_iter().rev() {
        _ = send_as_member(&ctx, plain_send(old, draft)).await;
    }
    if let Err(error) = move_addresses(&ctx, old, &new, &user).await {
        tracing::warn!(%old, %new, %error, "an upgraded room's aliases or listing stayed behind");
    }
    Ok(Response::new(new))
}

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
        services.cluster.write(CreateAlias { alias, room, creator, replaces }).await?;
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

/// Creators who outrank every level may not be listed, and others must be.
fn carried_levels(mut levels: Value, creators: &[&UserId], outranks: bool) -> Value {
    let mut users = levels["users"].as_object().cloned().unwrap_or_default();
    for creator in creators {
        if outranks {
            users.remove(creator.as_str());
        } else {
            users.entry(creator.as_str()).or_insert(json!(100));
        }
    }
    levels["users"] = users.into();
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
