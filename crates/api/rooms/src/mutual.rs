//! The rooms that the user and another are both joined to.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes, endpoint, parameters};
use halyard_model::{Error, Membership};
use halyard_protocol::history::{MemberRoom, RoomsOf};
use ruma::UserId;
use serde_json::{Value, json};

endpoint!(Mutual: GET "/_matrix/client/v1/mutual_rooms");

pub fn routes() -> Routes {
    Routes::new()
        .ruma(list)
        .ruma_at("/_matrix/client/unstable/uk.half-shot.msc2666/user/mutual_rooms", list)
}

/// One page has them all, as with `/joined_rooms`.
async fn list(ctx: Ctx, request: Client<Mutual>) -> ApiResult<JsonReply<Value>> {
    let Client { user, body: Mutual(request), .. } = request;
    let other = parameters(&request.uri, "user_id").next();
    let other =
        other.ok_or_else(|| Error::refused(400, "M_MISSING_PARAM", "`user_id` is missing"))?;
    let other = UserId::parse(other).ok().filter(|other| *other != user);
    let other = other.ok_or_else(|| Error::invalid_param("`user_id` must be another user's id"))?;
    if parameters(&request.uri, "from").any(|token| !token.is_empty()) {
        return Err(Error::invalid_param("`from` is not from this server").into());
    }
    let joined = |rooms: Vec<MemberRoom>| {
        let joined = rooms.into_iter().filter(|it| it.membership() == Some(Membership::Join));
        BTreeSet::from_iter(joined.map(|it| it.room))
    };
    let own = joined(ctx.worker.rooms_of(&user).await?);
    let log = ctx.feed.current();
    let partitions =
        BTreeSet::from_iter(own.iter().map(|room| log.map.partition_of(room.as_str())));
    let theirs = partitions.into_iter().map(|partition| {
        ctx.cluster.read_partition(&log, partition, RoomsOf::uncounted(vec![other.clone()]))
    });
    let both = &own & &joined(try_join_all(theirs).await?.concat().concat());
    Ok(JsonReply(json!({ "count": both.len(), "joined": both })))
}
