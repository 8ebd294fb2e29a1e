//! Gathers what the room page shows: a stretch of the graph, and the deltas that sync replays.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use halyard_cluster::Cluster;
use halyard_model::{Delta, Error, Frontier, Membership, Position, Result, StateKey};
use halyard_protocol::{
    At,
    forks::{Outline, ReadOutline},
    history::{ReadDeltas, ReadEvent, RoomOf},
};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::Deserialize;

use crate::monitor::Shared;

const MEMBERSHIP_CHANGES: usize = 10;

/// The form's fields. All but `room` may be empty.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Question {
    pub room: String,
    pub user: String,
    pub since: String,
    pub around: String,
}

pub struct Findings {
    pub outline: Outline,
    /// Of the outline's events, those that a commit has shown.
    pub positions: BTreeMap<OwnedEventId, Position>,
    /// Of every commit from the first to the last of those that brought the outline's events.
    pub deltas: BTreeMap<Position, Vec<Delta>>,
    pub member: Option<Member>,
    /// How far the client's token has come.
    pub since: Option<Position>,
}

pub struct Member {
    pub user: OwnedUserId,
    pub memberships: Vec<At<Option<Membership>>>,
    /// The deltas of the latest changes, newest first.
    pub changes: Vec<At<Delta>>,
}

impl Member {
    pub fn membership_at(&self, position: Position) -> Option<Membership> {
        self.memberships.iter().rfind(|change| change.position <= position)?.value
    }
}

pub async fn answer(monitor: &Shared, question: &Question) -> Result<Findings> {
    let room: OwnedRoomId = parse(&question.room, "a room")?
        .ok_or_else(|| Error::invalid_param("Give a room's id."))?;
    let (user, around) = (parse(&question.user, "a user")?, parse(&question.around, "an event")?);
    let cluster = monitor.cluster.get().ok_or_else(|| Error::unavailable("waiting for the log"))?;
    let frontier = cluster.frontier().await?;
    let since = Some(question.since.trim()).filter(|token| !token.is_empty());
    let since = since.map(|token| monitor.tokens.parse_page(token, &frontier)).transpose()?;

    let outline = cluster.read(&frontier, ReadOutline { room: room.clone(), around }).await?;
    let outline = outline.ok_or_else(|| Error::not_found("This server does not know the room."))?;
    let reader = Reader { cluster, frontier: &frontier, room };
    let positions = reader.positions(&outline).await?;
    let shown = outline.events.iter().filter_map(|event| positions.get(&event.id));
    let mut deltas: BTreeMap<_, Vec<_>> = BTreeMap::new();
    if let Some((&first, &last)) = shown.clone().min().zip(shown.max()) {
        let last = if question.around.is_empty() { frontier.position } else { last };
        for At { position, value } in reader.deltas(first, last).await? {
            deltas.entry(position).or_default().push(value);
        }
    }
    let member = match user {
        Some(user) => Some(reader.member(user).await?),
        None => None,
    };
    Ok(Findings { outline, positions, deltas, member, since: since.map(|since| since.position()) })
}

fn parse<Id: for<'a> TryFrom<&'a str>>(text: &str, what: &str) -> Result<Option<Id>> {
    let text = text.trim();
    let malformed = |_| Error::invalid_param(format!("{text} is not the id of {what}."));
    (!text.is_empty()).then(|| Id::try_from(text).map_err(malformed)).transpose()
}

struct Reader<'a> {
    cluster: &'a Cluster,
    frontier: &'a Frontier,
    room: OwnedRoomId,
}

impl Reader<'_> {
    async fn positions(&self, outline: &Outline) -> Result<BTreeMap<OwnedEventId, Position>> {
        let reads = outline.events.iter().chain(&outline.older_tips).map(|event| async {
            let query = ReadEvent { room: self.room.clone(), event: event.id.clone() };
            let entry = self.cluster.read(self.frontier, query).await?;
            // History fetched from before we joined is at position 0, and changed no state.
            let position = entry.map(|entry| entry.cursor.position).filter(|at| at.0 > 0);
            Ok::<_, Error>(position.map(|position| (event.id.clone(), position)))
        });
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// Both ends are included.
    async fn deltas(&self, first: Position, last: Position) -> Result<Vec<At<Delta>>> {
        let query = ReadDeltas { room: self.room.clone(), after: first.previous(), upto: last };
        self.cluster.read(self.frontier, query).await
    }

    async fn member(&self, user: OwnedUserId) -> Result<Member> {
        let query = RoomOf { room: self.room.clone(), user: user.clone() };
        let standing = self.cluster.read(self.frontier, query).await?;
        let memberships = standing.map(|room| room.memberships).unwrap_or_default();
        let (key, mut changes) = (StateKey::member(&user), Vec::new());
        for change in memberships.iter().rev().take(MEMBERSHIP_CHANGES) {
            let deltas = self.deltas(change.position, change.position).await?;
            changes.extend(deltas.into_iter().find(|delta| delta.value.key == key));
        }
        Ok(Member { user, memberships, changes })
    }
}
