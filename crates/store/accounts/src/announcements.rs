//! Carries a change of an account into its rooms, which other partitions keep.
//!
//! Each is a job, stored in the commit that made the change and run until it succeeds, so a crash
//! halfway loses nothing. A room that refuses is skipped: the user has left it meanwhile, or has
//! set a later name there, and asking again would hold up the account's later jobs for good.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use halyard_cluster::Cluster;
use halyard_model::{Frontier, Json, Membership, Result, StateKey};
use halyard_partition::{Builder, Job};
use halyard_protocol::{
    history::{MemberRoom, NoteKeyChange, ReadServers, ReadState},
    outgoing::QueueEdu,
    push::ForRooms,
};
use ruma::{OwnedServerName, OwnedUserId, ServerName, UserId};
use serde::{Deserialize, Serialize};

use crate::{profile_sync, whereabouts::Whereabouts};

const ROOMS_AT_ONCE: usize = 128;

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
}

impl Job for AnnounceSignature {
    const NAME: &'static str = "AnnounceSignature";
    const MERGES: bool = true;
}

impl Job for AnnounceProfile {
    const NAME: &'static str = "AnnounceProfile";
    /// One busy room may hold it up for long, and new keys must not wait for that.
    const RUNS_APART: bool = true;
}

impl Job for LeaveRooms {
    const NAME: &'static str = "LeaveRooms";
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
    let AnnounceKeys { user, edus } = job;
    let cluster = &finder.cluster;
    // Whoever comes to share a room after this frontier is told by that membership's delta.
    let frontier = cluster.frontier().await?;
    let rooms = finder.rooms_of(&frontier, &user, &[Membership::Join, Membership::Invite]).await?;
    // Other servers cache the keys of anyone who shares a room with them, encrypted or not.
    let (frontier, user, is_for_others) = (&frontier, &user, !edus.is_empty());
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
    if edus.is_empty() {
        return Ok(());
    }
    // A server that comes into a room after the notes is sent them by that room.
    let frontier = cluster.frontier().await?;
    tell_servers(&finder, &frontier, user, rooms, edus).await
}

/// Queues `edus` for every other server that `user`'s `rooms` concern.
pub async fn tell_servers(
    finder: &Whereabouts,
    frontier: &Frontier,
    user: &UserId,
    rooms: Vec<MemberRoom>,
    edus: Vec<Json>,
) -> Result<()> {
    let cluster = &finder.cluster;
    let mut servers: BTreeSet<OwnedServerName> = stream::iter(rooms)
        .map(|room| servers_concerned(cluster, frontier, room, user))
        .buffer_unordered(ROOMS_AT_ONCE)
        .try_concat()
        .await?
        .into_iter()
        .collect();
    servers.remove(&finder.us);
    if !servers.is_empty() {
        for edu in edus {
            let destinations = servers.iter().cloned().collect();
            cluster.write(QueueEdu { owner: user.to_string(), destinations, edu }).await?;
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
    let AnnounceSignature { signer, signed } = job;
    let cluster = &finder.cluster;
    let frontier = cluster.frontier().await?;
    let (own, theirs) = futures::try_join!(
        finder.rooms_of(&frontier, &signer, &[Membership::Join]),
        finder.rooms_of(&frontier, &signed, &[Membership::Join, Membership::Invite]),
    )?;
    let theirs: BTreeSet<_> = theirs.into_iter().map(|room| room.room).collect();
    let shared =
        own.into_iter().filter(|room| room.latest.value.encrypted && theirs.contains(&room.room));
    let notes = shared.map(|room| NoteKeyChange { room: room.room, user: signed.clone() });
    write_each(notes.map(|note| cluster.write(note)).collect()).await
}

async fn announce_likeness(finder: Whereabouts, user: OwnedUserId) -> Result<()> {
    let cluster = &finder.cluster;
    let frontier = cluster.frontier().await?;
    let Some((user, ForRooms { likeness, .. })) =
        profile_sync::read(cluster, &frontier, vec![user]).await?.pop()
    else {
        return Ok(());
    };
    let mut rooms = finder.all_rooms_of(&frontier, &user).await?;
    rooms.retain(|room| profile_sync::concerns(&likeness, room.membership()));
    let shows = rooms
        .into_iter()
        .map(|room| profile_sync::show(cluster, &frontier, room.room, &user, &likeness));
    write_each(shows.collect()).await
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
