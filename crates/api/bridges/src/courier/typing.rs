//! Typing is only in the log's records, so the courier itself works out what its bridge is owed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use futures::future::join_all;
use halyard_cluster::{Batch, Update};
use halyard_model::{Frontier, Hint, Record, Result};
use halyard_protocol::bridges::ReadFollowed;
use quick_cache::unsync::Cache;
use ruma::{OwnedRoomId, OwnedUserId};
use tokio::time::{Instant, interval};

use super::Courier;

const ROOMS_REMEMBERED: usize = 500_000;
const TYPISTS_LISTED: usize = 100;
const EXPIRE_EVERY: Duration = Duration::from_secs(1);

struct Typing {
    /// Each with when they stop.
    typists: HashMap<OwnedRoomId, BTreeMap<OwnedUserId, Instant>>,
    changed: BTreeSet<OwnedRoomId>,
    /// Whether the bridge follows a room, until a record suggests otherwise.
    followed: Cache<Hint, (OwnedRoomId, bool)>,
}

impl Typing {
    fn is_followed(&self, room: &OwnedRoomId) -> Option<bool> {
        self.followed.get(&Hint::of(room.as_str())).filter(|it| it.0 == *room).map(|it| it.1)
    }

    fn take_in(&mut self, batch: &Batch, bridge: Hint) {
        for record in batch.records() {
            match record {
                Record::Typing(notice) => {
                    let typists = self.typists.entry(notice.room.clone()).or_default();
                    let until = Instant::now() + Duration::from_millis(notice.timeout_ms.into());
                    match notice.timeout_ms {
                        0 => typists.remove(&notice.user),
                        _ => typists.insert(notice.user.clone(), until),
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
                _ => {}
            }
        }
    }

    fn expire(&mut self, now: Instant) {
        self.typists.retain(|room, typists| {
            if typists.extract_if(.., |_, until| *until <= now).count() > 0 {
                self.changed.insert(room.clone());
            }
            !typists.is_empty()
        });
    }
}

impl Courier<'_> {
    pub(super) async fn follow_typing(&self) -> Result<()> {
        if !self.bridge.wants_ephemeral {
            return Ok(());
        }
        let (mut records, mut ticks) = (self.bridges.feed.subscribe(), interval(EXPIRE_EVERY));
        let (typists, changed) = Default::default();
        let mut typing = Typing { typists, changed, followed: Cache::new(ROOMS_REMEMBERED) };
        loop {
            tokio::select! {
                update = records.next() => match update {
                    Update::Batch(batch) => typing.take_in(&batch, self.number.queue_hint()),
                    Update::Restart(_) => typing.followed.clear(),
                },
                now = ticks.tick() => typing.expire(now),
            }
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
