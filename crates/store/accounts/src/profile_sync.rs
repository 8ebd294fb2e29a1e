//! Makes a user's member event in a room agree with their account.
//!
//! A change of the account does so in the rooms that it finds, and a join does so for its own room.
//! Each looks only once it has a position, so whichever comes second sees the other.

use std::{
    cell::LazyCell,
    collections::{HashMap, HashSet},
    sync::Arc,
};

use halyard_cluster::{Cluster, stamped};
use halyard_model::{
    Delta, Error, Extra, Frontier, Json, MEMBER, Membership, Position, Result, TimelineEvent,
};
use halyard_partition::{Builder, Job, Txn};
use halyard_protocol::{
    Stamp,
    accounts::{Likeness, Profile},
    erased_users::EraseUser,
    errands::{AddErrand, Errand, Task},
    push::{ForRooms, ReadForRooms},
    rooms::{Draft, SendEvent},
};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, ServerName, UserId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{announcements::write_each, newcomers::Rounds, watches};

/// The position of a profile that is as its account was made or moved in. It is older than any name
/// for one room, which has no stamp if it was moved in too.
pub const UNCHANGED: Position = Position(0);

const ENDED_BY_DEACTIVATION: &[Membership] =
    &[Membership::Join, Membership::Invite, Membership::Knock];

/// Local users have joined or knocked, showing these profiles.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CheckNewcomers {
    room: OwnedRoomId,
    shown: HashMap<OwnedUserId, Profile>,
}

impl Job for CheckNewcomers {
    const NAME: &'static str = "CheckNewcomers";
}

/// A room's state has brought back these local users' memberships, which are not new, or has invited them.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CheckReturned {
    room: OwnedRoomId,
    users: Vec<OwnedUserId>,
}

impl Job for CheckReturned {
    const NAME: &'static str = "CheckReturned";
    const RUNS_APART: bool = true;
}

/// Resolution has undone these local users' removals. Their joins show these profiles. Since format 6.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CheckRevived {
    room: OwnedRoomId,
    shown: HashMap<OwnedUserId, Profile>,
}

impl Job for CheckRevived {
    const NAME: &'static str = "CheckRevived";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    let rounds = Arc::new(Rounds::default());
    builder.job(move |cluster, job| check_newcomers(rounds.clone(), cluster, job));
    builder.job(check_returned).job(check_revived);
}

/// For each of a room's commits. An old event that a join or resolution brings back is left as it is,
/// unless its user has been deactivated, or has changed their profile since. One who has left may have been erased.
pub fn note_newcomers(
    txn: &mut Txn,
    us: &ServerName,
    room: &RoomId,
    timeline: &[TimelineEvent],
    deltas: &[Delta],
) {
    let new = LazyCell::new(|| HashSet::<_>::from_iter(timeline.iter().map(|it| &it.event.id)));
    let arrivals = deltas.iter().filter_map(|delta| {
        let event = delta.new.as_ref().filter(|event| event.sender.server_name() == us)?;
        let arrives = matches!(event.membership, Some(Membership::Join | Membership::Knock))
            && event.membership != delta.old.as_ref().and_then(|old| old.membership);
        arrives.then_some(event)
    });
    let (mut shown, mut revived) = (HashMap::new(), HashMap::new());
    for event in arrivals {
        let into = if new.contains(&event.id) { &mut shown } else { &mut revived };
        into.insert(event.sender.clone(), event.content.parse().unwrap_or_default());
    }
    if !shown.is_empty() {
        txn.enqueue(&CheckNewcomers { room: room.to_owned(), shown });
    }
    if !revived.is_empty() {
        txn.enqueue(&CheckRevived { room: room.to_owned(), shown: revived });
    }
    let returned = deltas.iter().filter_map(|delta| {
        let event = delta.new.as_ref().filter(|event| event.membership.is_some())?;
        let user = UserId::parse(&delta.key.key).ok().filter(|user| user.server_name() == us)?;
        // An invite from outside is in no timeline, and was checked when it came.
        let is_shown = matches!(event.unsigned.extra, Extra::StrippedState(_));
        // Any other invite may have been on its way while its invitee's account was closed.
        let is_invite = event.membership == Some(Membership::Invite);
        (!is_shown && (is_invite || !new.contains(&event.id))).then_some(user)
    });
    note_returned(txn, room, Vec::from_iter(returned));
}

/// Has the room agree with the accounts of users whose memberships are not new.
pub fn note_returned(txn: &mut Txn, room: &RoomId, users: Vec<OwnedUserId>) {
    if !users.is_empty() {
        txn.enqueue(&CheckReturned { room: room.to_owned(), users });
    }
}

async fn check_returned(cluster: Cluster, job: CheckReturned) -> Result<()> {
    let frontier = cluster.frontier().await?;
    let accounts = read(&cluster, &frontier, job.users).await?;
    let mut due = bring_watches(&cluster, &frontier, &job.room, accounts).await?;
    due.retain(|(_, now)| matches!(now, Likeness::Deactivated { .. }));
    let leaves =
        due.iter().map(|(user, now)| show(&cluster, &frontier, job.room.clone(), user, now));
    write_each(leaves.collect()).await
}

/// The stamp of the last change decides whether a name that differs was set for this room since.
async fn check_revived(cluster: Cluster, CheckRevived { room, shown }: CheckRevived) -> Result<()> {
    let frontier = cluster.frontier().await?;
    let mut due = read(&cluster, &frontier, shown.keys().cloned().collect()).await?;
    due.retain(|(user, it)| {
        matches!(&it.likeness, Likeness::Profile(now) if now.position != UNCHANGED && now.value != shown[user])
    });
    let shows =
        due.iter().map(|(user, it)| show(&cluster, &frontier, room.clone(), user, &it.likeness));
    write_each(shows.collect()).await
}

async fn check_newcomers(rounds: Arc<Rounds>, cluster: Cluster, job: CheckNewcomers) -> Result<()> {
    let (frontier, accounts) = rounds.read(&cluster, job.shown.keys().cloned().collect()).await?;
    let mut due = bring_watches(&cluster, &frontier, &job.room, accounts).await?;
    due.retain(
        |(user, now)| !matches!(now, Likeness::Profile(now) if now.value == job.shown[user]),
    );
    let shows = due
        .iter()
        .map(|(user, likeness)| show(&cluster, &frontier, job.room.clone(), user, likeness));
    write_each(shows.collect()).await
}

/// Gives the room these users' watches. Returns the rest of what was read.
async fn bring_watches(
    cluster: &Cluster,
    read_at: &Frontier,
    room: &RoomId,
    accounts: Vec<(OwnedUserId, ForRooms)>,
) -> Result<Vec<(OwnedUserId, Likeness)>> {
    let carried = accounts.iter().filter_map(|(user, account)| {
        let own = account.watches.as_ref()?;
        Some(watches::carry(cluster, read_at, (room.to_owned(), user), own, true))
    });
    write_each(carried.collect()).await?;
    Ok(accounts.into_iter().map(|(user, account)| (user, account.likeness)).collect())
}

pub async fn read(
    cluster: &Cluster,
    frontier: &Frontier,
    users: Vec<OwnedUserId>,
) -> Result<Vec<(OwnedUserId, ForRooms)>> {
    let found = cluster.read_each(frontier, users.clone(), |users| ReadForRooms { users });
    let found = users.into_iter().zip(found.await?);
    Ok(found.filter_map(|(user, account)| Some((user, account?))).collect())
}

/// The room checks these again, so that a new name never undoes a leave that raced with it.
fn replaces(likeness: &Likeness) -> &'static [Membership] {
    match likeness {
        Likeness::Profile(_) => &[Membership::Join],
        Likeness::Deactivated { .. } => ENDED_BY_DEACTIVATION,
    }
}

fn erasure(likeness: &Likeness) -> Option<Position> {
    match likeness {
        Likeness::Profile(_) => None,
        Likeness::Deactivated { erased } => *erased,
    }
}

/// Whether a room in which the user has this membership must be told.
pub fn concerns(likeness: &Likeness, membership: Option<Membership>) -> bool {
    erasure(likeness).is_some() || membership.is_some_and(|it| replaces(likeness).contains(&it))
}

pub fn joined_as(profile: &Profile) -> Value {
    let mut content = json!(profile);
    content.as_object_mut().expect("it is a struct").retain(|_, value| !value.is_null());
    content["membership"] = "join".into();
    content
}

pub fn member_draft(user: &UserId, content: Value) -> Draft {
    let (sender, state_key) = (user.to_owned(), Some(user.to_string()));
    Draft { sender, kind: MEMBER.into(), state_key, content: Json::of(&content) }
}

/// A profile is stamped with the position of its change. So however late or often this runs, it
/// replaces neither a newer profile nor a name that the user has since set for this room.
pub async fn show(
    cluster: &Cluster,
    read_at: &Frontier,
    room: OwnedRoomId,
    user: &UserId,
    likeness: &Likeness,
) -> Result<()> {
    let (content, stamp) = match likeness {
        Likeness::Deactivated { .. } => (json!({ "membership": "leave" }), None),
        Likeness::Profile(profile) => {
            (joined_as(&profile.value), Some(Stamp::of_job(profile.position, read_at)))
        }
    };
    let draft = member_draft(user, content);
    let target_is = replaces(likeness).to_vec();
    let erase = erasure(likeness).map(|position| EraseUser {
        room: room.clone(),
        user: user.to_owned(),
        position,
    });
    let send = SendEvent { target_is, ..SendEvent::new(room.clone(), draft) };
    let mut sent = stamped(stamp, cluster.write(send)).await.map(drop);
    if let (Likeness::Deactivated { .. }, Err(Error::Refused { status: 404, .. })) =
        (likeness, &sent)
    {
        // Only other servers are in the room. This wakes the errand that watches an invite or a knock.
        let errand = Errand::new(&room, Task::Confirm, user);
        sent = cluster.write(AddErrand { errand, items: Vec::new() }).await;
    }
    match (sent, erase) {
        (Err(error), _) if !error.is_refusal() => Err(error),
        // After the leave, which tells workers the profile once more as its `prev_content`.
        (_, Some(erase)) => cluster.write(erase).await,
        (sent, None) => sent,
    }
}
