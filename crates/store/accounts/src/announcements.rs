//! Carries a change of an account into its rooms, which other partitions keep.
//!
//! Each is a job, stored in the commit that made the change and run until it succeeds, so a crash
//! halfway loses nothing. A room that refuses is skipped: the user has left it meanwhile, or has
//! set a later name there, and asking again would hold up the account's later jobs for good.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use halyard_cluster::Cluster;
use halyard_model::{Frontier, Json, Membership, PartitionId, Result, StateKey};
use halyard_partition::{Builder, Job};
use halyard_protocol::{
    history::{MemberRoom, NoteKeyChange, ReadServers, ReadState},
    outgoing::QueueEdu,
    push::ForRooms,
};
use ruma::{OwnedServerName, OwnedUserId, ServerName, UserId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    profile_sync,
    whereabouts::{Whereabouts, with_any},
};

const ROOMS_AT_ONCE: usize = 128;
/// How long the servers of some partitions' rooms wait to be told together with the others'.
const STRAGGLERS: Duration = Duration::from_millis(250);
/// With these, others encrypt for the user.
pub const SHARING: [Membership; 2] = [Membership::Join, Membership::Invite];

type Servers = BTreeSet<OwnedServerName>;

/// A user's keys changed. `edus` tell other servers how, and are empty for a remote user.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceKeys {
    pub user: OwnedUserId,
    pub edus: Vec<Json>,
}

/// `signer` signed another user's master key, which their other devices must fetch again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceSignature {
    pub signer: OwnedUserId,
    pub signed: OwnedUserId,
}

/// The profile is read when the job runs. Older rows have one after the user, which is ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceProfile {
    pub user: OwnedUserId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaveRooms {
    pub user: OwnedUserId,
}

impl Job for AnnounceKeys {
    const NAME: &'static str = "AnnounceKeys";
    const IS_STAMPED: bool = true;
    /// Another server's update leaves one each time that its transaction is repeated.
    const MERGES: bool = true;
    const RUNS_AHEAD: bool = true;
}

impl Job for AnnounceSignature {
    const NAME: &'static str = "AnnounceSignature";
    const MERGES: bool = true;
    const RUNS_AHEAD: bool = true;
}

impl Job for AnnounceProfile {
    const NAME: &'static str = "AnnounceProfile";
    /// One busy room may hold it up for long, and new keys must not wait for that.
    const RUNS_APART: bool = true;
}

impl Job for LeaveRooms {
    const NAME: &'static str = "LeaveRooms";
    const RUNS_AHEAD: bool = true;
}

pub fn register(builder: &mut Builder, server_name: &ServerName) {
    builder
        .job(job(server_name, announce_keys))
        .job(job(server_name, announce_signature))
        .job(job(server_name, |finder, AnnounceProfile { user }| announce_likeness(finder, user)))
        .job(job(server_name, |finder, LeaveRooms { user }| announce_likeness(finder, user)));
}

pub fn job<J, F>(
    us: &ServerName,
    run: fn(Whereabouts, J) -> F,
) -> impl Fn(Cluster, J) -> F + use<J, F> {
    let us = us.to_owned();
    move |cluster, job| run(Whereabouts { cluster, us: us.clone() }, job)
}

async fn announce_keys(finder: Whereabouts, job: AnnounceKeys) -> Result<()> {
    // Whoever comes to share a room after the first frontier is told by that membership's delta.
    let note = |frontier, partition| note_keys(&finder, frontier, partition, &job);
    let (mut partitions, mut told) =
        (finder.insist_everywhere(&job.user, &note).await?, Servers::new());
    while let Some(mut servers) = partitions.try_next().await? {
        while let Ok(Some(more)) = timeout(STRAGGLERS, partitions.next()).await {
            servers.extend(more?);
        }
        servers.retain(|server| told.insert(server.clone()));
        tell_servers(&finder.cluster, &job.user, servers, &job.edus).await?;
    }
    Ok(())
}

/// Notes the change in one partition's rooms. Returns the servers that are to be told for those.
async fn note_keys(
    finder: &Whereabouts,
    frontier: Arc<Frontier>,
    partition: PartitionId,
    AnnounceKeys { user, edus }: &AnnounceKeys,
) -> Result<Servers> {
    let (cluster, frontier, is_for_others) = (&finder.cluster, &*frontier, !edus.is_empty());
    let rooms = with_any(&SHARING, finder.rooms_on(frontier, partition, user).await?);
    // Other servers cache the keys of anyone who shares a room with them, encrypted or not.
    let note = async |room: &MemberRoom| {
        let servers = || cluster.read(frontier, ReadServers { room: room.room.clone() });
        if room.latest.value.encrypted
            || is_for_others && servers().await?.iter().any(|server| *server != finder.us)
        {
            cluster.write(NoteKeyChange { room: room.room.clone(), user: user.clone() }).await?;
        }
        Ok(())
    };
    write_each(rooms.iter().map(note).collect()).await?;
    if !is_for_others || rooms.is_empty() {
        return Ok(Servers::new());
    }
    // A server that comes into a room after the notes is sent them by that room.
    other_servers(finder, &*cluster.frontier().await?, user, rooms).await
}

/// Those that `user`'s `rooms` concern.
pub async fn other_servers(
    finder: &Whereabouts,
    frontier: &Frontier,
    user: &UserId,
    rooms: Vec<MemberRoom>,
) -> Result<Servers> {
    let servers = stream::iter(rooms)
        .map(|room| servers_concerned(&finder.cluster, frontier, room, user))
        .buffer_unordered(ROOMS_AT_ONCE)
        .try_concat();
    Ok(servers.await?.into_iter().filter(|server| *server != finder.us).collect())
}

pub async fn tell_servers(
    cluster: &Cluster,
    user: &UserId,
    servers: Servers,
    edus: &[Json],
) -> Result<()> {
    if servers.is_empty() {
        return Ok(());
    }
    for edu in edus {
        let (owner, destinations) = (user.to_string(), servers.iter().cloned().collect());
        match cluster.write(QueueEdu { owner, destinations, edu: edu.clone() }).await {
            // A later change has run ahead. In its turn it has these servers fetch all the keys.
            Err(error) if error.is_refusal() => break,
            outcome => outcome?,
        }
    }
    Ok(())
}

/// An inviter encrypts for the invitee too. We know no other server of a room that we are not in.
async fn servers_concerned(
    cluster: &Cluster,
    frontier: &Frontier,
    room: MemberRoom,
    user: &UserId,
) -> Result<Vec<OwnedServerName>> {
    let mut servers = cluster.read(frontier, ReadServers { room: room.room.clone() }).await?;
    if room.membership() == Some(Membership::Invite) {
        let invite = ReadState {
            room: room.room,
            at: frontier.position,
            non_members: false,
            members: false,
            keys: vec![StateKey::member(user)],
            deleted: false,
        };
        let invite = cluster.read(frontier, invite).await?.events.pop();
        servers.extend(invite.map(|invite| invite.sender.server_name().to_owned()));
    }
    Ok(servers)
}

/// Every shared room notes it, since either user may leave any of them before the signer syncs.
async fn announce_signature(finder: Whereabouts, job: AnnounceSignature) -> Result<()> {
    let (finder, AnnounceSignature { signer, signed }) = (&finder, &job);
    let note = |frontier: Arc<Frontier>, partition| async move {
        let rooms_of = |user| finder.rooms_on(&frontier, partition, user);
        let (own, theirs) = futures::try_join!(rooms_of(signer), rooms_of(signed))?;
        let theirs = BTreeSet::from_iter(with_any(&SHARING, theirs).into_iter().map(|it| it.room));
        let mut shared = with_any(&[Membership::Join], own);
        shared.retain(|room| room.latest.value.encrypted && theirs.contains(&room.room));
        let notes =
            shared.into_iter().map(|it| NoteKeyChange { room: it.room, user: signed.clone() });
        write_each(notes.map(|note| finder.cluster.write(note)).collect()).await
    };
    finder.insist_everywhere(signer, &note).await?.try_collect().await
}

async fn announce_likeness(finder: Whereabouts, user: OwnedUserId) -> Result<()> {
    let cluster = &finder.cluster;
    let frontier = cluster.frontier().await?;
    let Some((user, ForRooms { likeness, .. })) =
        profile_sync::read(cluster, &frontier, vec![user]).await?.pop()
    else {
        return Ok(());
    };
    let show =
        |room: MemberRoom| profile_sync::show(cluster, &frontier, room.room, &user, &likeness);
    let into_rooms = |mut rooms: Vec<MemberRoom>| {
        rooms.retain(|room| profile_sync::concerns(&likeness, room.membership()));
        write_each(rooms.into_iter().map(show).collect())
    };
    let with_left_rooms = profile_sync::concerns(&likeness, Some(Membership::Leave));
    finder.try_everywhere(&frontier, &user, with_left_rooms, into_rooms).await
}

pub async fn write_each(writes: Vec<impl Future<Output = Result<()>>>) -> Result<()> {
    let mut outcomes = stream::iter(writes).buffer_unordered(ROOMS_AT_ONCE);
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Err(error) if error.is_refusal() => tracing::debug!(%error, "skipped a room"),
            outcome => outcome?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use halyard_partition::testing::MemoryPartition;
    use halyard_protocol::accounts::Profile;

    use super::*;

    #[test]
    fn a_stored_job_that_holds_a_profile_still_names_its_user() {
        #[derive(Clone, Serialize, Deserialize)]
        struct WithProfile(OwnedUserId, Profile);
        impl Job for WithProfile {
            const NAME: &'static str = AnnounceProfile::NAME;
        }

        let (mut store, ann) = (MemoryPartition::new(|_| {}), ruma::owned_user_id!("@ann:hs.test"));
        let job =
            WithProfile(ann.clone(), Profile { displayname: Some("Ann".into()), avatar_url: None });
        let enqueue = |txn: &mut halyard_partition::Txn| {
            txn.enqueue(&job);
            Ok(())
        };
        store.transact(ann.as_str(), enqueue).unwrap();
        assert_eq!(store.jobs::<AnnounceProfile>()[0].user, ann);
    }
}
