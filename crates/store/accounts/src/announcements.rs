//! Carries a change of an account into its rooms, which other partitions keep.
//!
//! Each is a job, stored in the commit that made the change and run until it succeeds, so a crash
//! halfway loses nothing. Running one twice is harmless. A room that refuses is skipped: the user
//! has left it meanwhile, and asking again would hold up the account's later jobs for good.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use halyard_cluster::Cluster;
use halyard_model::{Json, MEMBER, Membership, Result};
use halyard_partition::{Builder, Job};
use halyard_protocol::{
    Command,
    accounts::Profile,
    history::{NoteKeyChange, ReadServers},
    outgoing::QueueEdu,
    rooms::{Draft, SendEvent},
};
use ruma::{OwnedServerName, OwnedUserId, ServerName};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::whereabouts::Whereabouts;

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceProfile {
    pub user: OwnedUserId,
    pub profile: Profile,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaveRooms {
    pub user: OwnedUserId,
}

impl Job for AnnounceKeys {
    const NAME: &'static str = "AnnounceKeys";
}

impl Job for AnnounceSignature {
    const NAME: &'static str = "AnnounceSignature";
}

impl Job for AnnounceProfile {
    const NAME: &'static str = "AnnounceProfile";
}

impl Job for LeaveRooms {
    const NAME: &'static str = "LeaveRooms";
}

pub fn register(builder: &mut Builder, server_name: &ServerName) {
    builder
        .job(job(server_name, announce_keys))
        .job(job(server_name, announce_signature))
        .job(job(server_name, announce_profile))
        .job(job(server_name, |finder, LeaveRooms { user }| {
            let from = &[Membership::Join, Membership::Invite, Membership::Knock];
            replace_member_events(finder, user, from, json!({ "membership": "leave" }))
        }));
}

fn job<J, F>(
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
    let encrypted = rooms.iter().filter(|room| room.latest.value.encrypted);
    let notes = encrypted.map(|room| NoteKeyChange { room: room.room.clone(), user: user.clone() });
    write_each(cluster, notes.collect()).await?;
    if edus.is_empty() {
        return Ok(());
    }
    // Other servers cache the keys of anyone who shares a room with them, encrypted or not.
    let mut servers: BTreeSet<OwnedServerName> = stream::iter(rooms)
        .map(|room| cluster.read(&frontier, ReadServers { room: room.room }))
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

/// One shared room is enough to reach the signer, and the smallest troubles the fewest others.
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
    match shared.min_by_key(|room| room.latest.value.joined) {
        Some(room) => cluster.write(NoteKeyChange { room: room.room, user: signed }).await,
        None => Ok(()),
    }
}

async fn announce_profile(finder: Whereabouts, job: AnnounceProfile) -> Result<()> {
    let mut content = json!({ "membership": "join" });
    let Profile { displayname, avatar_url } = job.profile;
    for (field, value) in [("displayname", displayname), ("avatar_url", avatar_url)] {
        if let Some(value) = value {
            content[field] = value.into();
        }
    }
    replace_member_events(finder, job.user, &[Membership::Join], content).await
}

/// The room checks the membership again, so that this never undoes a leave that raced with it.
async fn replace_member_events(
    finder: Whereabouts,
    user: OwnedUserId,
    from: &'static [Membership],
    content: Value,
) -> Result<()> {
    let cluster = &finder.cluster;
    let frontier = cluster.frontier().await?;
    let draft = Draft {
        sender: user.clone(),
        kind: MEMBER.into(),
        state_key: Some(user.to_string()),
        content: Json::of(&content),
    };
    let sends = finder.rooms_of(&frontier, &user, from).await?.into_iter().map(|room| SendEvent {
        room: room.room,
        draft: draft.clone(),
        transaction: None,
        target_is: from.to_vec(),
        member_of: Vec::new(),
    });
    write_each(cluster, sends.collect()).await
}

async fn write_each<C: Command>(cluster: &Cluster, commands: Vec<C>) -> Result<()> {
    let mut outcomes = stream::iter(commands)
        .map(|command| cluster.write(command))
        .buffer_unordered(ROOMS_AT_ONCE);
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Err(error) if error.is_refusal() => tracing::debug!(%error, "skipped a room"),
            outcome => drop(outcome?),
        }
    }
    Ok(())
}
