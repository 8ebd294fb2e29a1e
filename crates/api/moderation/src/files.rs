//! Finds a user's or a room's files, and takes files down.

use std::{collections::BTreeSet, fmt, str::FromStr};

use halyard_cluster::Cluster;
use halyard_media::{Media, MediaId};
use halyard_model::{Error, Event, Json, Position, Result, StateKey};
use halyard_protocol::{
    accounts::{Likeness, ReadLikenesses},
    files::{FileKey, ListUploads, Mark, MarkFile, Marking, ReadMarks, Upload},
    history::ReadState,
    oversight::FindFiles,
};
use ruma::{OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};
use serde_json::Value;

use crate::{account, read, room, write_all};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    pub server: OwnedServerName,
    pub id: String,
}

impl Address {
    pub fn new(server: &str, id: &str) -> Result<Self> {
        let server = server.try_into().map_err(Error::invalid_param)?;
        Ok(Self { server, id: MediaId::parse(id.into())?.to_string() })
    }

    fn key(&self) -> FileKey {
        FileKey::new(&self.server, &self.id)
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text.trim().strip_prefix("mxc://").and_then(|rest| rest.split_once('/'));
        let (server, id) =
            parts.ok_or_else(|| Error::invalid_param("An address is mxc://SERVER/ID"))?;
        Self::new(server, id)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "mxc://{}/{}", self.server, self.id)
    }
}

/// Those of a local user that have not been deleted.
pub async fn uploads(cluster: &Cluster, user: &UserId) -> Result<Vec<(Upload, Option<Mark>)>> {
    account(cluster, user).await?;
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let page = read(cluster, ListUploads { user: user.into(), after }).await?;
        let Some(last) = page.last() else { return Ok(all) };
        after = Some(last.id.clone());
        let keys = Vec::from_iter(page.iter().map(|it| FileKey::new(user.server_name(), &it.id)));
        let marks = cluster.read_each(&*cluster.frontier().await?, keys, ReadMarks).await?;
        all.extend(page.into_iter().zip(marks).filter(|(_, mark)| *mark != Some(Mark::Deleted)));
    }
}

pub async fn of_user(cluster: &Cluster, user: &UserId) -> Result<BTreeSet<Address>> {
    let all = uploads(cluster, user).await?.into_iter();
    Ok(all.map(|(it, _)| Address { server: user.server_name().into(), id: it.id }).collect())
}

/// Gives how many were found, and [how many of those](quarantine_all) were new. Those that the account
/// lists go first, since the search for others is slow, and may fail.
pub async fn quarantine_of_user<E: From<Error>>(
    cluster: &Cluster,
    media: impl FnOnce() -> Result<&'static Media, E>,
    user: &UserId,
    by: Option<OwnedUserId>,
) -> Result<(usize, usize), E> {
    let listed = of_user(cluster, user).await?;
    let new = quarantine_all(cluster, listed.clone(), by.clone()).await?;
    let mut lost = BTreeSet::new();
    if cluster.frontier().await?.may_have_lost_after(Position(0)) {
        let all = media()?.uploaded_by(user).await?.into_iter();
        let all = all.map(|id| Address { server: user.server_name().into(), id: id.to_string() });
        lost.extend(all.filter(|file| !listed.contains(file)));
    }
    Ok((listed.len() + lost.len(), new + quarantine_all(cluster, lost, by).await?))
}

/// Reads every event of the room.
pub async fn of_room(
    cluster: &Cluster,
    ours: &ServerName,
    id: &RoomId,
) -> Result<BTreeSet<Address>> {
    room(cluster, id, &[]).await?;
    let (mut all, mut next) = (own_avatars(cluster, ours, id).await?, Some(None));
    while let Some(before) = next {
        let (found, reached) = read(cluster, FindFiles { room: id.into(), before }).await?;
        all.extend(found.iter().filter_map(|text| text.parse::<Address>().ok()));
        next = reached.map(Some);
    }
    Ok(all)
}

/// Those that our users have in the room, or had until their last member event, unless their profile has them too.
/// Earlier profiles are not kept, so one that a member event named before the profile last changed may be
/// an earlier profile's. It counts only if a joined member still has it.
async fn own_avatars(
    cluster: &Cluster,
    ours: &ServerName,
    room: &RoomId,
) -> Result<BTreeSet<Address>> {
    let log = cluster.frontier().await?;
    let state = |at, keys: Vec<StateKey>| {
        let (room, members) = (room.into(), keys.is_empty());
        cluster
            .read(&log, ReadState { room, at, keys, members, non_members: false, deleted: false })
    };
    let (mut users, mut members) = (Vec::new(), Vec::new());
    for event in state(log.position, Vec::new()).await?.events {
        let user = event.state_key.as_ref().and_then(|key| UserId::parse(key).ok());
        let Some(user) = user.filter(|user| user.server_name() == ours) else { continue };
        if !avatars(&event).is_empty() {
            users.push(user.clone());
            members.push((user, event));
        }
    }
    let likenesses = cluster.read_each(&log, users, |users| ReadLikenesses { users }).await?;
    let mut own = BTreeSet::new();
    for ((user, event), likeness) in members.into_iter().zip(likenesses) {
        let mut found = avatars(&event);
        if let Some(Likeness::Profile(profile)) = likeness {
            found.retain(|it| profile.value.avatar_url != Some(it.to_string()));
            if !found.is_empty() {
                let is_joined =
                    event.content.parse::<Value>().is_ok_and(|it| it["membership"] == "join");
                let worn = avatar(&event.content).filter(|_| is_joined);
                for then in state(profile.position, vec![StateKey::member(&user)]).await?.events {
                    found.retain(|it| worn.as_ref() == Some(it) || !avatars(&then).contains(it));
                }
            }
        }
        own.extend(found);
    }
    Ok(own)
}

fn avatar(content: &Json) -> Option<Address> {
    content.parse::<Value>().ok()?["avatar_url"].as_str()?.parse().ok()
}

fn avatars(member: &Event) -> Vec<Address> {
    member.unsigned.prev_content.iter().chain([&member.content]).filter_map(avatar).collect()
}

/// Gives how many were neither protected nor taken down already.
pub async fn quarantine_all(
    cluster: &Cluster,
    files: BTreeSet<Address>,
    by: Option<OwnedUserId>,
) -> Result<usize> {
    let marking = Marking::Set(Mark::Quarantined(by));
    let command = |it: &Address| MarkFile { file: it.key(), marking: marking.clone() };
    let had = write_all(cluster, files.iter().map(command).collect()).await?;
    Ok(had.iter().filter(|mark| mark.is_none()).count())
}

/// Refuses to set a mark where another stands in its way.
pub async fn mark(cluster: &Cluster, file: &Address, marking: Marking) -> Result<()> {
    let had = cluster.write(MarkFile { file: file.key(), marking: marking.clone() }).await?;
    let obstacle = match (had, marking) {
        (Some(Mark::Protected), Marking::Set(Mark::Quarantined(_))) => "protected",
        (Some(Mark::Quarantined(_)), Marking::Set(Mark::Protected)) => "quarantined",
        (Some(Mark::Deleted), Marking::Set(Mark::Protected) | Marking::Unquarantine) => "deleted",
        _ => return Ok(()),
    };
    Err(Error::refused(409, "M_UNKNOWN", format!("{file} is {obstacle}")))
}

/// Fails if it is an address of ours without a file. The mark is set even then, since an upload may be under way.
pub async fn quarantine(
    cluster: &Cluster,
    media: Option<&Media>,
    ours: &ServerName,
    file: &Address,
    by: Option<OwnedUserId>,
) -> Result<()> {
    mark(cluster, file, Marking::Set(Mark::Quarantined(by))).await?;
    match media.filter(|_| file.server == ours) {
        Some(media) if media.read(&file.id).await?.is_none() => Err(Error::not_found(format!(
            "There is no {file}. The address is quarantined all the same"
        ))),
        _ => Ok(()),
    }
}

/// The mark comes first, so that a thumbnail which is being made is never served.
pub async fn delete(
    cluster: &Cluster,
    media: &Media,
    ours: &ServerName,
    file: &Address,
) -> Result<()> {
    if file.server != ours {
        return Err(Error::invalid_param("Another server's file can only be quarantined"));
    }
    // Or a rehearsal would mark a file that it may not delete.
    cluster.acting().await?.require_server()?;
    let marks = cluster.read_each(&*cluster.frontier().await?, vec![file.key()], ReadMarks).await?;
    if marks == [None] && media.read(&file.id).await?.is_none() {
        return Err(Error::not_found(format!("There is no {file}")));
    }
    mark(cluster, file, Marking::Set(Mark::Deleted)).await?;
    media.delete(cluster, &file.id).await
}
