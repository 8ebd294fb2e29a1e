//! The room directory. Each partition lists its own rooms, and a page is merged from all of them.

use std::cmp::Reverse;

use futures::future::join_all;
use halyard_account_api::{ask_server, moderates};
use halyard_http::{ApiResult, Client, Ctx, Open, Routes, Services, Signed, check_choice};
use halyard_model::{Error, Result};
use halyard_protocol::finding::{
    DescribeRoom, ListNetworks, Rank, ReadDirectory, SetListed, SetListedOnNetwork,
};
use ruma::{
    RoomId,
    api::{
        client::{
            appservice::set_room_visibility::v3 as on_network,
            directory::{
                get_public_rooms::v3 as all, get_public_rooms_filtered::v3 as filtered,
                get_room_visibility::v3 as get, set_room_visibility::v3 as set,
            },
            room::Visibility,
        },
        federation::directory::{
            get_public_rooms::v1 as remote_all, get_public_rooms_filtered::v1 as remote,
        },
    },
    directory::RoomNetwork,
    room::RoomSummary,
};

use crate::{people::search_term, summary::with_true_alias};

const LARGEST_PAGE: u32 = 100;

pub fn routes() -> Routes {
    Routes::new()
        .ruma(get_visibility)
        .ruma(set_visibility)
        .ruma(set_on_network)
        .ruma(list)
        .ruma(search)
        .ruma(list_for_server)
        .ruma(search_for_server)
}

pub async fn is_listed(services: &Services, room: &RoomId) -> Result<bool> {
    let found = services.read(DescribeRoom { room: room.to_owned(), with_children: false }).await?;
    Ok(found.ok_or_else(|| Error::not_found("There is no such room"))?.is_listed)
}

/// Gives `new` the place of `old` in our own directory and in each network's.
pub async fn move_listings(services: &Services, old: &RoomId, new: &RoomId) -> Result<()> {
    let moves = || [(new.to_owned(), true), (old.to_owned(), false)];
    if is_listed(services, old).await? {
        for (room, is_listed) in moves() {
            services.cluster.write(SetListed { room, is_listed }).await?;
        }
    }
    for network in services.read(ListNetworks { room: old.to_owned() }).await? {
        for (room, is_listed) in moves() {
            let network = network.clone();
            services.cluster.write(SetListedOnNetwork { room, network, is_listed }).await?;
        }
    }
    Ok(())
}

async fn get_visibility(ctx: Ctx, request: Open<get::Request>) -> ApiResult<get::Response> {
    Ok(get::Response::new(match is_listed(&ctx, &request.body.room_id).await? {
        true => Visibility::Public,
        false => Visibility::Private,
    }))
}

async fn set_visibility(ctx: Ctx, request: Client<set::Request>) -> ApiResult<set::Response> {
    let Client { user, body: set::Request { room_id: room, visibility, .. }, .. } = request;
    is_listed(&ctx, &room).await?;
    check_choice("visibility", Some(&visibility), &["public", "private"])?;
    let is_listed = visibility == Visibility::Public;
    if !moderates(&ctx, &user, &room).await? {
        return Err(Error::forbidden(
            "Only a member who may set the room's canonical alias may list it in the directory",
        )
        .into());
    }
    ctx.cluster.write(SetListed { room, is_listed }).await?;
    Ok(set::Response::new())
}

async fn set_on_network(
    ctx: Ctx,
    request: Client<on_network::Request>,
) -> ApiResult<on_network::Response> {
    let Client {
        bridge,
        body: on_network::Request { room_id: room, network_id, visibility, .. },
        ..
    } = request;
    let bridge = bridge.ok_or_else(|| Error::forbidden("Only a bridge has networks"))?;
    is_listed(&ctx, &room).await?;
    check_choice("visibility", Some(&visibility), &["public", "private"])?;
    let (network, is_listed) =
        (format!("{}|{network_id}", bridge.id), visibility == Visibility::Public);
    ctx.cluster.write(SetListedOnNetwork { room, network, is_listed }).await?;
    Ok(on_network::Response::new())
}

async fn list(ctx: Ctx, Open { address, body }: Open<all::Request>) -> ApiResult<all::Response> {
    ctx.write_limiter.check_address(address)?;
    let mut request = filtered::Request::new();
    (request.server, request.limit, request.since) = (body.server, body.limit, body.since);
    let page = page(&ctx, request).await?;
    let mut response = all::Response::new(page.chunk);
    (response.next_batch, response.prev_batch) = (page.next_batch, page.prev_batch);
    response.total_room_count_estimate = page.total_room_count_estimate;
    Ok(response)
}

async fn search(ctx: Ctx, request: Client<filtered::Request>) -> ApiResult<filtered::Response> {
    Ok(page(&ctx, request.body).await?)
}

async fn list_for_server(
    ctx: Ctx,
    request: Signed<remote_all::Request>,
) -> ApiResult<remote_all::Response> {
    let remote_all::Request { limit, since, room_network, .. } = request.body;
    let mut asked = remote::Request::new();
    (asked.limit, asked.since, asked.room_network) = (limit, since, room_network);
    let (page, mut response) = (page_for_server(&ctx, asked).await?, remote_all::Response::new());
    (response.next_batch, response.prev_batch) = (page.next_batch, page.prev_batch);
    (response.chunk, response.total_room_count_estimate) =
        (page.chunk, page.total_room_count_estimate);
    Ok(response)
}

async fn search_for_server(
    ctx: Ctx,
    request: Signed<remote::Request>,
) -> ApiResult<remote::Response> {
    Ok(page_for_server(&ctx, request.body).await?)
}

async fn page_for_server(services: &Services, asked: remote::Request) -> Result<remote::Response> {
    if !services.settings.share_directory {
        return Err(Error::forbidden(
            "This server does not show its room directory to other servers",
        ));
    }
    let mut request = filtered::Request::new();
    (request.limit, request.since) = (asked.limit, asked.since);
    (request.filter, request.room_network) = (asked.filter, asked.room_network);
    let (page, mut response) = (page(services, request).await?, remote::Response::new());
    (response.next_batch, response.prev_batch) = (page.next_batch, page.prev_batch);
    (response.chunk, response.total_room_count_estimate) =
        (page.chunk, page.total_room_count_estimate);
    Ok(response)
}

async fn page(services: &Services, request: filtered::Request) -> Result<filtered::Response> {
    let limit = request.limit.and_then(|limit| u32::try_from(limit).ok());
    let limit = limit.filter(|limit| (1..LARGEST_PAGE).contains(limit)).unwrap_or(LARGEST_PAGE);
    let mut response = filtered::Response::new();
    if let Some(server) = request.server.filter(|server| *server != services.server_name) {
        let mut asked = remote::Request::new();
        (asked.limit, asked.since) = (Some(limit.into()), request.since);
        (asked.filter, asked.room_network) = (request.filter, request.room_network);
        let answer = ask_server(services, &server, asked).await?;
        (response.next_batch, response.prev_batch) = (answer.next_batch, answer.prev_batch);
        response.total_room_count_estimate = answer.total_room_count_estimate;
        response.chunk = answer.chunk;
        return Ok(response);
    }
    let mut bridges = Vec::new();
    if request.room_network != RoomNetwork::Matrix {
        bridges.extend(services.bridges.registry().await?.all().map(|bridge| bridge.id.clone()));
    }
    let network = match request.room_network {
        RoomNetwork::ThirdParty(network) => Some(network),
        _ => None,
    };

    let since = request.since.as_deref().filter(|since| !since.is_empty());
    let (backwards, from) = since.map(parse_token).transpose()?.unzip();
    let (backwards, is_first) = (backwards.unwrap_or(false), from.is_none());
    let term = search_term(request.filter.generic_search_term.as_deref().unwrap_or(""))?;
    let room_types = request.filter.room_types.iter().map(|it| it.as_str().map(Into::into));
    let query = ReadDirectory {
        from,
        backwards,
        limit: limit + 1,
        term,
        room_types: room_types.collect(),
        bridges,
        network,
    };
    let parts = services.cluster.read_all(&*services.feed.fresh().await?, query.clone()).await?;
    response.total_room_count_estimate = Some(parts.iter().map(|it| it.total).sum::<u32>().into());

    let mut rooms: Vec<_> = parts.into_iter().flat_map(|part| part.rooms).collect();
    rooms.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    let surplus = rooms.len().saturating_sub(limit as usize);
    let rooms = if backwards { &rooms[surplus..] } else { &rooms[..rooms.len() - surplus] };
    let (has_earlier, has_later) =
        if backwards { (surplus > 0, true) } else { (!is_first, surplus > 0) };
    response.prev_batch = rooms.first().filter(|_| has_earlier).map(|it| print_token(true, &it.0));
    response.next_batch = rooms.last().filter(|_| has_later).map(|it| print_token(false, &it.0));
    let summaries = rooms.iter().filter_map(|(_, summary)| summary.parse::<RoomSummary>().ok());
    let summaries = join_all(summaries.map(|summary| with_true_alias(services, summary))).await;
    // The term may have been in an alias that the room has lost.
    response.chunk = summaries.into_iter().filter(|it| query.matches(it)).map(Into::into).collect();
    Ok(response)
}

fn print_token(backwards: bool, (Reverse(joined), room): &Rank) -> String {
    format!("{}_{joined}_{room}", if backwards { 'b' } else { 'f' })
}

fn parse_token(text: &str) -> Result<(bool, Rank)> {
    let parse = || {
        let (direction, rest) = text.split_once('_').filter(|it| ["b", "f"].contains(&it.0))?;
        let (joined, room) = rest.split_once('_')?;
        Some((direction == "b", (Reverse(joined.parse().ok()?), room.try_into().ok()?)))
    };
    parse().ok_or_else(|| Error::invalid_param("`since` is not from this directory"))
}
