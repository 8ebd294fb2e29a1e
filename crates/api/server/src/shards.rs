//! `GET /shards`: the deal, as load balancers follow it.

use std::{fmt::Write, sync::Arc};

use axum::{Extension, Router, routing::get};
use bytes::Bytes;
use halyard_http::{Ctx, PeerAddress};
use halyard_model::{Deal, Holding, ShardSet};
use http::{HeaderMap, StatusCode};
use parking_lot::Mutex;

type Shown = (Arc<Deal>, Bytes);

pub fn route(ctx: Ctx) -> Router {
    let latest: Arc<Mutex<Option<Shown>>> = Arc::default();
    let answer = move |Extension(PeerAddress(peer)), headers: HeaderMap| async move {
        if !ctx.settings.is_proxy(peer) || headers.contains_key("x-forwarded-for") {
            return (StatusCode::FORBIDDEN, "only for `trusted_proxies` themselves\n".into());
        } else if ctx.feed.is_stalled() {
            return (StatusCode::SERVICE_UNAVAILABLE, "out of touch with the log\n".into());
        }
        let (deal, mut latest) = (ctx.cluster.map().deal_or_even(), latest.lock());
        latest.take_if(|(shown, _)| *shown != deal);
        let show = || (deal.clone(), format!("# {}\n{}", ctx.cluster.name(), lines(&deal)).into());
        (StatusCode::OK, Bytes::clone(&latest.get_or_insert_with(show).1))
    };
    Router::new().route("/shards", get(answer))
}

/// Each is a worker's name and some of its shards. A request goes to the last worker that lists its
/// shard and is up: the owner, then the standby, and one that is still cold only after both.
fn lines(deal: &Deal) -> String {
    let ranks: [fn(&Holding) -> ShardSet; 4] = [
        |it| &it.spare & &it.cold,
        |it| &it.owned & &it.cold,
        |it| &it.spare - &it.cold,
        |it| &it.owned - &it.cold,
    ];
    let mut text = String::new();
    for rank in ranks {
        let parts = deal.holdings.iter().map(|(worker, holding)| (worker, rank(holding)));
        for (worker, shards) in parts.filter(|(_, shards)| !shards.is_empty()) {
            text += worker;
            shards.iter().for_each(|it| write!(text, " {it}").expect("a string takes any text"));
            text.push('\n');
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use halyard_model::Shard;

    use super::*;

    #[test]
    fn a_warm_standby_is_listed_after_a_cold_owner_and_before_a_warm_one() {
        let holding = |sets: [&[u16]; 3]| {
            let [owned, spare, cold] = sets.map(|it| it.iter().copied().map(Shard).collect());
            Arc::new(Holding { owned, spare, cold, ..Holding::default() })
        };
        let (a, b) = (holding([&[0, 1], &[2], &[1, 2]]), holding([&[2], &[0, 1], &[]]));
        let deal = Deal { holdings: [("a".into(), a), ("b".into(), b)].into(), ..Deal::default() };
        assert_eq!(lines(&deal), "a 2\na 1\nb 0 1\na 0\nb 2\n");
    }
}
