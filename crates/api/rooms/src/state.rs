//! Reading a room's state and members, and a user's list of rooms.

use futures::future::OptionFuture;
use halyard_answer::{Shown, may_be_named};
use halyard_http::{
    ApiResult, Client, Ctx, Listed, MaybeStreamed, Routes, check_choice, not_in, whole_or_deferred,
};
use halyard_model::{Error, Event, Membership, StateKey};
use halyard_protocol::history::State;
use ruma::{
    OwnedUserId, ServerName,
    api::client::{
        membership::{
            get_member_events::v3 as members, joined_members::v3 as joined, joined_rooms,
        },
        state::{
            get_state_event_for_key::v3::{self as one, StateEventFormat},
            get_state_events::v3 as all,
        },
    },
    events::room::member::MembershipState,
    serde::Raw,
};
use serde_json::json;

use crate::{
    long_lists::Listing,
    page_state::{self, Extent, Time},
    reader::{Reader, Select},
};

pub fn routes() -> Routes {
    let routes = Routes::new()
        .ruma(all_state)
        .ruma(one_state)
        .ruma(members)
        .ruma(joined_members)
        .ruma(joined_rooms);
    paths_without_state_key().fold(routes, |routes, path| routes.ruma_at(&path, one_state))
}

/// An empty state key may be left off, with or without the slash before it.
pub fn paths_without_state_key() -> impl Iterator<Item = String> {
    ["r0", "v3"].into_iter().flat_map(|version| {
        ["", "/"].map(|slash| {
            format!("/_matrix/client/{version}/rooms/{{room_id}}/state/{{event_type}}{slash}")
        })
    })
}

async fn all_state(ctx: Ctx, request: Client<all::Request>) -> ApiResult<Listed<all::Response>> {
    let Client { user, body, .. } = request;
    let reader = Reader::open(ctx, body.room_id, user).await?;
    let listing = Listing {
        non_members: true,
        whole: all::Response::new,
        frame: ["[", "]"],
        write: |event| event.json().to_string(),
    };
    let items =
        |reader: &Reader, state: State| state.events.iter().map(|it| reader.render(it)).collect();
    Ok(listing.answer(reader, None, items).await?)
}

async fn one_state(ctx: Ctx, request: Client<one::Request>) -> ApiResult<one::Response> {
    let Client { user, body, .. } = request;
    check_choice("format", Some(&body.format), &["content", "event"])?;
    let reader = Reader::open(ctx, body.room_id, user).await?;
    let key = StateKey::new(body.event_type.to_string(), body.state_key);
    let events = reader.state(None, Select::Keys(vec![key])).await?;
    let event = events.first().ok_or_else(|| Error::not_found("The room has no such state"))?;
    Ok(one::Response::new(match body.format {
        StateEventFormat::Event => reader.render::<()>(event).into_json(),
        _ => event.content.to_raw(),
    }))
}

async fn members(
    ctx: Ctx,
    request: Client<members::Request>,
) -> ApiResult<Listed<members::Response>> {
    let Client { user, body, .. } = request;
    let memberships = ["join", "invite", "knock", "leave", "ban"];
    check_choice("membership", body.membership.as_ref(), &memberships)?;
    check_choice("not_membership", body.not_membership.as_ref(), &memberships)?;
    let reader = Reader::open(ctx, body.room_id, user).await?;
    let token = reader.parse_token(body.at.as_deref(), true).await?;
    let parse = |name: MembershipState| serde_json::from_value(name.as_str().into()).ok();
    let [is, is_not] = [body.membership, body.not_membership]
        .map(|name| name.filter(|name| !name.as_str().is_empty()).map(parse));
    // Given both, the spec wants the members who meet either.
    let wanted = move |event: &Event| {
        (is.is_none() && is_not.is_none())
            || is.is_some_and(|is| event.membership == is)
            || is_not.is_some_and(|is_not| event.membership != is_not)
    };
    let items = move |reader: &Reader, state: State| {
        let events = state.events.iter().filter(|event| wanted(event)).map(|it| reader.render(it));
        // Clients keep a member whom the list merely omits.
        let tombstones = (state.deleted.iter().map(|(key, last)| Shown::tombstone(key, last)))
            .filter(|tombstone| wanted(&tombstone.event))
            .map(|tombstone| Raw::from_json(tombstone.render_in(&reader.room)));
        events.chain(tombstones).collect()
    };
    let time = OptionFuture::from(token.map(|token| page_state::time_of(&reader, token))).await;
    let at = match time.transpose()? {
        Some(Time::Beside(entry)) => {
            let read = || page_state::read(&reader, std::slice::from_ref(&entry), Extent::All);
            let (mut events, tag) = whole_or_deferred(read).await?;
            events.retain(|event| event.membership.is_some());
            let chunk = items(&reader, State { events, deleted: Vec::new() });
            return Ok(Listed::Whole(MaybeStreamed(
                reader.ctx,
                tag,
                members::Response::new(chunk),
            )));
        }
        Some(Time::Position(at)) => Some(at),
        None => None,
    };
    let listing = Listing {
        non_members: false,
        whole: members::Response::new,
        frame: [r#"{"chunk":["#, "]}"],
        write: |event| event.json().to_string(),
    };
    Ok(listing.answer(reader, at, items).await?)
}

async fn joined_members(
    ctx: Ctx,
    request: Client<joined::Request>,
) -> ApiResult<Listed<joined::Response>> {
    let Client { user, bridge, body, .. } = request;
    let member = ctx.bridges.member_for(user, bridge.as_deref(), &body.room_id).await?;
    let member = member.ok_or_else(|| not_in(&body.room_id))?;
    let reader = Reader::open(ctx, body.room_id, member).await?;
    if !reader.is_joined() {
        return Err(not_in(&reader.room).into());
    }
    let listing = Listing {
        non_members: false,
        whole: |profiles| joined::Response::new(profiles.into_iter().collect()),
        frame: [r#"{"joined":{"#, "}}"],
        write: |(user, profile)| format!("{}:{}", json!(user), json!(profile)),
    };
    Ok(listing
        .answer(reader, None, |reader, state| profiles(&state, reader.user.server_name()))
        .await?)
}

fn profiles(state: &State, ours: &ServerName) -> Vec<(OwnedUserId, joined::RoomMember)> {
    let joined = state.events.iter().filter(|event| event.membership == Some(Membership::Join));
    let profiles = joined.filter_map(|event| {
        let mut member = joined::RoomMember::new();
        member.display_name = event.content.get("displayname").text().map(Into::into);
        member.avatar_url = event.content.get("avatar_url").text().as_deref().map(Into::into);
        Some((event.state_key.as_deref()?.try_into().ok()?, member))
    });
    profiles.filter(|(user, _): &(OwnedUserId, _)| may_be_named(user, ours)).collect()
}

async fn joined_rooms(
    ctx: Ctx,
    request: Client<joined_rooms::v3::Request>,
) -> ApiResult<joined_rooms::v3::Response> {
    let rooms = ctx.worker.rooms_of(&request.user).await?.into_iter();
    let joined = rooms.filter(|room| room.membership() == Some(Membership::Join));
    Ok(joined_rooms::v3::Response::new(joined.map(|room| room.room).collect()))
}
