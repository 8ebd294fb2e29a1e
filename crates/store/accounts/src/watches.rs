//! Carries what a user's push rules need watched, such as keywords, to the rooms that count for them.
//!
//! A change of rules does so in the rooms that it finds, and a join does so for its own room. Each
//! looks only once it has a position, so whichever comes second sees the other. Both are stamped with
//! the position of the change, so older watches never replace newer ones.

use std::collections::BTreeSet;

use halyard_cluster::{Cluster, stamped};
use halyard_model::{AccountWatch, Condition, Error, Frontier, Json, Membership, Result};
use halyard_partition::{Builder, Job, Migration, Table, TableNo, Txn, View};
use halyard_protocol::{
    At, Stamp,
    push::{ReadForRooms, SetWatches},
};
use halyard_rules::{Counting, PUSH_RULES, PushRules, is_about};
use ruma::{OwnedRoomId, OwnedUserId, ServerName, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    account_data,
    announcements::{job, write_each},
    whereabouts::{Whereabouts, with_any},
};

type Watches = BTreeSet<AccountWatch>;

const WATCHES: Table<OwnedUserId, Watches> = Table::new(TableNo::AccountWatches).undoable();

/// Longer rules are read off the async threads.
const MOST_BYTES_AT_ONCE: usize = 16 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct AnnounceWatches {
    user: OwnedUserId,
    /// The `room` of each watch that came or went.
    rooms: BTreeSet<Option<Condition>>,
}

impl Job for AnnounceWatches {
    const NAME: &'static str = "AnnounceWatches";
    /// It writes to every room, and a logout or new keys must not wait for one that is down.
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder, server_name: &ServerName) {
    let of_stored_rules = |txn: &mut Txn, user: &UserId, _: Option<()>| {
        if let Some((_, rules)) = account_data::get(txn, user, &None, PUSH_RULES) {
            replace(txn, user, &rules);
        }
        Ok(None)
    };
    builder.job(job(server_name, announce));
    builder.migration(Migration::of_users("watches", of_stored_rules));
}

/// For a write of push rules. Its reply waits until the rooms have the new watches, so that these
/// apply to whatever is sent afterwards.
pub fn follow_rules(txn: &mut Txn, user: &UserId, rules: &Json) -> Result<()> {
    take_time_for(txn, rules)?;
    if replace(txn, user, rules) {
        await_rooms(txn);
    }
    Ok(())
}

/// For a user's own edit. Unread counts would ignore a rule that is beyond the quota.
pub fn check_quota(txn: &mut Txn, user: &UserId, old: Option<&Json>, new: &Json) -> Result<()> {
    old.into_iter().chain([new]).try_for_each(|rules| take_time_for(txn, rules))?;
    Counting::check_quota(&PushRules::parse(user, Some(new)), || PushRules::parse(user, old))
        .map_err(|why| Error::forbidden(format!("{why}. Delete some first")))
}

fn take_time_for(txn: &mut Txn, rules: &Json) -> Result<()> {
    if rules.as_str().len() > MOST_BYTES_AT_ONCE { txn.need_time() } else { Ok(()) }
}

/// Also for a write that changes no rule, since it may be the retry of one that is still being carried.
pub fn await_rooms(txn: &mut Txn) {
    txn.await_queue_of::<AnnounceWatches>();
}

/// Returns whether the watches change.
fn replace(txn: &mut Txn, user: &UserId, rules: &Json) -> bool {
    let old = WATCHES.get(txn, user).unwrap_or_default();
    let new = Counting::watches(&PushRules::parse(user, Some(rules)));
    if old != new {
        let rooms = old.symmetric_difference(&new).map(|it| it.room.clone()).collect();
        WATCHES.put(txn, user, &new);
        txn.enqueue(&AnnounceWatches { user: user.to_owned(), rooms });
    }
    old != new
}

/// For rooms that may have lost them.
pub fn announce_again(txn: &mut Txn, user: &UserId) {
    if WATCHES.contains(txn, user) {
        txn.enqueue(&AnnounceWatches { user: user.to_owned(), rooms: [None].into() });
    }
}

/// `None` if the user never had any, or if those of the horizon are no longer kept.
pub fn read(view: &View, user: &UserId) -> Option<At<Watches>> {
    view.at(WATCHES.stamped(view, user)?)
}

async fn announce(
    finder: Whereabouts,
    AnnounceWatches { user, rooms }: AnnounceWatches,
) -> Result<()> {
    let cluster = &finder.cluster;
    let frontier = cluster.frontier().await?;
    let account = cluster.read_each(&frontier, vec![user.clone()], |users| ReadForRooms { users });
    let Some(account) = account.await?.pop().flatten() else { return Ok(()) };
    let watches =
        account.watches.ok_or_else(|| Error::unavailable("the rules have changed again"))?;
    let carry = |room| carry(cluster, &frontier, (room, &user), &watches, false);
    let into_rooms = |own| {
        let mut joined = with_any(&[Membership::Join], own);
        joined.retain(|own| rooms.iter().any(|only| is_about(only, &own.room)));
        write_each(joined.into_iter().map(|own| carry(own.room)).collect())
    };
    finder.try_everywhere(&frontier, &user, false, into_rooms).await
}

/// `watches` were read as of `read_at`.
pub async fn carry(
    cluster: &Cluster,
    read_at: &Frontier,
    (room, user): (OwnedRoomId, &UserId),
    At { position, value }: &At<Watches>,
    since_join: bool,
) -> Result<()> {
    let own = value.iter().filter(|it| is_about(&it.room, &room));
    let watches = Vec::from_iter(own.map(|it| it.watch.clone()));
    if since_join && watches.is_empty() {
        return Ok(());
    }
    let set = SetWatches { room, user: user.to_owned(), watches, since_join };
    stamped(Some(Stamp::of_job(*position, read_at)), cluster.write(set)).await
}
