//! The search for people, among those who share a room with the searcher or are in a public one, and among
//! all accounts if the operator allows that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
    time::Duration,
};

use futures::{
    FutureExt,
    future::{join_all, join3, try_join_all},
};
use halyard_answer::may_be_named;
use halyard_cluster::unless;
use halyard_http::{ApiResult, Client, Ctx};
use halyard_model::{Error, Event, Membership};
use halyard_protocol::{
    accounts::Profile,
    finding::{
        SearchAccounts, SearchMembers, SearchPublicMembers, folded, is_named_from_start, words_of,
    },
};
use halyard_runner::{Bounds, Places};
use ruma::{
    OwnedUserId,
    api::client::user_directory::search_users::v3::{Request, Response, User},
};
use serde_json::Value;
use tokio::time::timeout;

const MOST_RESULTS: u32 = 100;
/// The smallest rooms are searched first, since they hold the people whom one knows.
const MOST_MEMBERS_SEARCHED: u32 = 20_000;
const LONGEST_TERM: usize = 255;
/// Every partition has public rooms, and one that is down must not stop every search.
const PATIENCE: Duration = Duration::from_secs(3);
/// For one that is known to have lost its majority, and so may have no copy to answer from.
const SHORT_PATIENCE: Duration = Duration::from_millis(500);

/// A search reads much on every partition, so each user's wait here for one another, and not at the stores.
static UNDER_WAY: LazyLock<Places<OwnedUserId>> =
    LazyLock::new(|| Places::new(Bounds { all: 1024, each: 1, spare: 0 }));

/// A store tries each word on each person. One that is repeated, or begins another, rules nobody out.
fn essential_words(term: &str) -> String {
    let words = BTreeSet::from_iter(words_of(term));
    let is_implied =
        |word: &&str| words.iter().any(|other| other != word && other.starts_with(word));
    Vec::from_iter(words.iter().copied().filter(|it| !is_implied(it))).join(" ")
}

pub async fn search(ctx: Ctx, Client { user, body, .. }: Client<Request>) -> ApiResult<Response> {
    let term = essential_words(&search_term(&body.search_term)?);
    let _place = timeout(PATIENCE, UNDER_WAY.take(user.clone()))
        .await
        .map_err(|_| halyard_budget::overloaded())?;
    let limit = u32::try_from(body.limit).unwrap_or(MOST_RESULTS).min(MOST_RESULTS);
    // It must not keep its place for as long as a partition is down.
    let mut limited = false;
    let is_up = |partition: &_| {
        let is_down = ctx.cluster.is_down(*partition);
        limited |= is_down;
        !is_down
    };
    let mut rooms = match unless(|| ctx.cluster.is_any_down(), ctx.worker.rooms_of(&user)).await {
        Some(all) => all?,
        None => ctx.worker.rooms_on(&user, is_up).await?,
    };
    rooms.retain(|room| room.membership() == Some(Membership::Join));
    rooms.sort_by_key(|room| room.latest.value.joined);

    let frontier = ctx.feed.current();
    let (mut by_partition, mut left) = (BTreeMap::<_, Vec<_>>::new(), MOST_MEMBERS_SEARCHED);
    for room in rooms {
        let most = room.latest.value.joined.min(left);
        limited |= most < room.latest.value.joined;
        left -= most;
        if most > 0 {
            let partition = frontier.map.partition_of(room.room.as_str());
            by_partition.entry(partition).or_default().push((room.room, most));
        }
    }
    let searches = by_partition.into_iter().map(|(partition, rooms)| {
        let query = SearchMembers { rooms, term: term.clone(), limit: limit + 1 };
        let search = ctx
            .cluster
            .unless_down(partition, ctx.cluster.read_partition(&frontier, partition, query));
        search.map(Option::transpose)
    });
    let patience = |partition| match frontier.map.has_live_majority(partition) {
        true => PATIENCE,
        false => SHORT_PATIENCE,
    };
    let public = frontier.map.partition_ids().map(|partition| {
        let query = SearchPublicMembers { term: term.clone(), limit: limit + 1 };
        timeout(patience(partition), ctx.cluster.read_partition(&frontier, partition, query))
    });
    let lists_everyone = ctx.settings.list_everyone;
    let accounts = frontier.map.partition_ids().filter(|_| lists_everyone).map(|partition| {
        let query = SearchAccounts { partition, term: term.clone(), limit: limit + 1 };
        timeout(patience(partition), ctx.cluster.read_partition(&frontier, partition, query))
    });
    let (known, public, accounts) =
        join3(try_join_all(searches), join_all(public), join_all(accounts)).await;
    let mut found = BTreeMap::new();
    for answer in public {
        let (joins, has_more) = answer.ok().and_then(Result::ok).unwrap_or((Vec::new(), true));
        limited |= has_more;
        found.extend(joins.iter().map(|join| (join.sender.clone(), (true, person(join)))));
    }
    for answer in accounts {
        let accounts = answer.ok().and_then(Result::ok);
        limited |= accounts.is_none();
        let listed = accounts.into_iter().flatten();
        found.extend(
            listed.map(|(user, profile)| (user.clone(), (true, with_profile(user, profile)))),
        );
    }
    let known = known?;
    limited |= known.iter().any(Option::is_none);
    found.extend(
        known.iter().flatten().flatten().map(|join| (join.sender.clone(), (false, person(join)))),
    );

    found.retain(|user, _| may_be_named(user, &ctx.server_name));
    let mut results: Vec<_> = found.into_values().collect();
    results.sort_by_cached_key(|(is_stranger, person)| {
        let names = [person.user_id.as_str(), person.display_name.as_deref().unwrap_or("")];
        let [id, name] = names.map(folded);
        (*is_stranger, !is_named_from_start(&term, &id, &name))
    });
    limited |= results.len() > limit as usize;
    let results = results.into_iter().take(limit as usize).map(|(_, person)| person);
    Ok(Response::new(results.collect(), limited))
}

/// As the stores compare it.
pub fn search_term(typed: &str) -> halyard_model::Result<String> {
    if typed.len() > LONGEST_TERM {
        return Err(Error::invalid_param(format!("A search has at most {LONGEST_TERM} bytes")));
    }
    Ok(folded(typed.trim()))
}

fn person(join: &Event) -> User {
    let content: Value = join.content.parse().unwrap_or_default();
    let field = |name: &str| content[name].as_str().map(Into::into);
    let profile = Profile { displayname: field("displayname"), avatar_url: field("avatar_url") };
    with_profile(join.sender.clone(), profile)
}

fn with_profile(user: OwnedUserId, Profile { displayname, avatar_url }: Profile) -> User {
    let mut person = User::new(user);
    (person.display_name, person.avatar_url) = (displayname, avatar_url.map(Into::into));
    person
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_term_keeps_only_the_words_that_rule_somebody_out() {
        assert_eq!(super::essential_words(&"t ".repeat(127)), "t");
        assert_eq!(super::essential_words("lee, an ann nn"), "ann lee nn");
    }
}
