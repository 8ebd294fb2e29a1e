//! Typing is only in the log's records, so the courier itself works out what its bridge is owed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use futures::future::join_all;
use halyard_cluster::{Batch, Update};
use halyard_model::{Frontier, Hint, Membership, Position, Record, Result};
use halyard_protocol::bridges::{Item, Queued, ReadFollowed};
use quick_cache::unsync::Cache;
use ruma::{OwnedRoomId, OwnedUserId};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, interval},
};

use super::Courier;

const ROOMS_REMEMBERED: usize = 500_000;
const TYPISTS_LISTED: usize = 100;
const EXPIRE_EVERY: Duration = Duration::from_secs(1);

/// From that position on, a member of a room is not joined.
pub struct Departure(OwnedRoomId, OwnedUserId, Position);

struct Typing {
    /// Each with their notice's position, and when they stop.
    typists: HashMap<OwnedRoomId, BTreeMap<OwnedUserId, (Position, Instant)>>,
    changed: BTreeSet<OwnedRoomId>,
    /// Whether the bridge follows a room, until a record suggests otherwise.
    followed: Cache<Hint, (OwnedRoomId, bool)>,
}

impl Typing {
    fn is_followed(&self, room: &OwnedRoomId) -> Option<bool> {
        self.followed.get(&Hint::of(room.as_str())).filter(|it| it.0 == *room).map(|it| it.1)
    }

    fn take_in(&mut self, batch: &Batch, bridge: Hint) {
        for (position, record) in batch.positioned() {
            match record {
                Record::Typing(notice) => {
                    let typists = self.typists.entry(notice.room.clone()).or_default();
                    let until = Instant::now() + Duration::from_millis(notice.timeout_ms.into());
                    match notice.timeout_ms {
                        0 => typists.remove(&notice.user),
                        _ => typists.insert(notice.user.clone(), (position, until)),
                    };
                    self.changed.insert(notice.room.clone());
                }
                Record::Commit(commit) if let Some(room) = commit.room => {
                    let is_named = commit.users.contains(&bridge);
                    let may_have_left = is_named && commit.users.len() > 1;
                    if self.followed.peek(&room).is_some_and(|it| it.1 != is_named || may_have_left)
                    {
                        self.followed.remove(&room);
                    }
                }
                // A room that gains or loses an alias is named so.
                Record::Commit(commit) => {
                    commit.users.iter().for_each(|room| drop(self.followed.remove(room)));
                }
                _ => {}
            }
        }
    }

    fn end(&mut self, Departure(room, user, position): Departure) {
        if let Some(typists) = self.typists.get_mut(&room)
            && typists.get(&user).is_some_and(|(since, _)| *since < position)
        {
            typists.remove(&user);
            self.changed.insert(room);
        }
    }

    fn expire(&mut self, now: Instant) {
        self.typists.retain(|room, typists| {
            if typists.extract_if(.., |_, (_, until)| *until <= now).count() > 0 {
                self.changed.insert(room.clone());
            }
            !typists.is_empty()
        });
    }
}

impl Courier<'_> {
    /// Records do not name a remote member who goes, so typing learns that from the queues.
    pub(super) fn note_departures(&self, items: &[Queued]) {
        let departures = items.iter().filter_map(|Queued { cursor, item, .. }| {
            let (room, key) = match item.as_ref()? {
                Item::Event(room, it) if it.membership? != Membership::Join => {
                    (room, it.state_key.as_ref()?)
                }
                Item::Tombstone(room, key, _) if key.is_member() => (room, &key.key),
                _ => return None,
            };
            Some(Departure(room.clone(), key.as_str().try_into().ok()?, cursor.position))
        });
        departures.for_each(|it| drop(self.departures.send(it)));
    }

    pub(super) async fn follow_typing(
        &self,
        mut departed: UnboundedReceiver<Departure>,
    ) -> Result<()> {
        if !self.bridge.wants_ephemeral {
            return Ok(());
        }
        let (mut records, mut ticks) = (self.bridges.feed.subscribe(), interval(EXPIRE_EVERY));
        let (typists, changed) = Default::default();
        let mut typing = Typing { typists, changed, followed: Cache::new(ROOMS_REMEMBERED) };
        // Departures wait for the notices that came before them.
        let mut early = Vec::<Departure>::new();
        loop {
            tokio::select! {
                update = records.next() => match update {
                    Update::Batch(batch) => typing.take_in(&batch, self.number.queue_hint()),
                    Update::Restart(_) => typing.followed.clear(),
                },
                Some(departure) = departed.recv() => early.push(departure),
                now = ticks.tick() => typing.expire(now),
            }
            let heard = records.frontier().position;
            early.extract_if(.., |it| it.2 <= heard).for_each(|it| typing.end(it));
            self.learn_followed(records.frontier(), &mut typing).await;
            for room in std::mem::take(&mut typing.changed) {
                if typing.is_followed(&room) == Some(true) {
                    let users = typing.typists.get(&room).into_iter().flat_map(BTreeMap::keys);
                    let users = users.take(TYPISTS_LISTED).cloned().collect();
                    self.heard.send_modify(|heard| drop(heard.typing.insert(room, users)));
                }
            }
        }
    }

    /// Typing is lost in the rooms of a partition that does not answer.
    async fn learn_followed(&self, log: &Frontier, typing: &mut Typing) {
        let mut unknown = BTreeMap::<_, Vec<_>>::new();
        for room in typing.changed.iter().filter(|room| typing.is_followed(room).is_none()) {
            unknown.entry(log.map.partition_of(room.as_str())).or_default().push(room.clone());
        }
        let reads = unknown.into_iter().map(|(partition, rooms)| async move {
            let query = ReadFollowed { bridge: self.number, rooms: rooms.clone() };
            let answers = self.bridges.cluster.read_partition(log, partition, query).await;
            rooms.into_iter().zip(answers.unwrap_or_default())
        });
        for (room, is_followed) in join_all(reads).await.into_iter().flatten() {
            typing.followed.insert(Hint::of(room.as_str()), (room, is_followed));
        }
    }
}
