//! Typing is only in the log's records, so the courier itself works out what its bridge is owed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use halyard_cluster::{Batch, Update};
use halyard_model::{Frontier, Hint, Membership, PartitionId, Position, Record, Result};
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
    /// The rooms of which that is being read, and whether a record has since put a no, and a yes, in doubt.
    asked: HashMap<Hint, [bool; 2]>,
}

/// A room, and who types there.
type Notice = (OwnedRoomId, Vec<OwnedUserId>);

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
                    self.doubt(room, [is_named, !is_named || may_have_left]);
                }
                // A room that gains or loses an alias is named so.
                Record::Commit(commit) => {
                    commit.users.iter().for_each(|room| self.doubt(*room, [true; 2]));
                }
                _ => {}
            }
        }
    }

    /// That the bridge does not follow the room, and that it does.
    fn doubt(&mut self, room: Hint, doubts: [bool; 2]) {
        self.followed.remove_if(&room, |it| doubts[usize::from(it.1)]);
        if let Some(known) = self.asked.get_mut(&room) {
            *known = [known[0] || doubts[0], known[1] || doubts[1]];
        }
    }

    /// The changes that the bridge is owed, and by partition those of which that must be read.
    /// A room that is being read keeps its change until then, so that its notices stay in order.
    fn take_changes(
        &mut self,
        log: &Frontier,
    ) -> (Vec<Notice>, BTreeMap<PartitionId, Vec<Notice>>) {
        let (mut owed, mut unknown) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for room in std::mem::take(&mut self.changed) {
            let users = self.typists.get(&room).into_iter().flat_map(BTreeMap::keys);
            let (users, hint) = (users.take(TYPISTS_LISTED).cloned(), Hint::of(room.as_str()));
            match self.is_followed(&room) {
                Some(true) => owed.push((room, users.collect())),
                Some(false) => {}
                None if self.asked.contains_key(&hint) => _ = self.changed.insert(room),
                None => {
                    self.asked.insert(hint, [false; 2]);
                    let partition = log.map.partition_of(room.as_str());
                    unknown.entry(partition).or_default().push((room, users.collect()));
                }
            }
        }
        (owed, unknown)
    }

    /// Returns those that the bridge is owed. Typing is lost in the rooms of a partition that does not answer.
    fn learn(&mut self, mut notices: Vec<Notice>, answers: Vec<bool>) -> Vec<Notice> {
        let mut answers = answers.into_iter();
        notices.retain(|(room, _)| {
            let hint = Hint::of(room.as_str());
            let doubts = self.asked.remove(&hint).unwrap_or([true; 2]);
            let answer = answers.next();
            if let Some(is_followed) = answer.filter(|it| !doubts[usize::from(*it)]) {
                self.followed.insert(hint, (room.clone(), is_followed));
            }
            answer == Some(true)
        });
        notices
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
        let (typists, changed, asked) = Default::default();
        let mut typing = Typing { typists, changed, asked, followed: Cache::new(ROOMS_REMEMBERED) };
        let mut reads = FuturesUnordered::new();
        // Departures wait for the notices that came before them.
        let mut early = Vec::<Departure>::new();
        loop {
            tokio::select! {
                update = records.next() => match update {
                    Update::Batch(batch) => typing.take_in(&batch, self.number.queue_hint()),
                    Update::Restart(_) => {
                        typing.followed.clear();
                        typing.asked.values_mut().for_each(|doubts| *doubts = [true; 2]);
                    }
                },
                Some((notices, answers)) = reads.next() => self.offer(typing.learn(notices, answers)),
                Some(departure) = departed.recv() => early.push(departure),
                now = ticks.tick() => typing.expire(now),
            }
            let heard = records.frontier().position;
            early.extract_if(.., |it| it.2 <= heard).for_each(|it| typing.end(it));
            let (owed, unknown) = typing.take_changes(records.frontier());
            self.offer(owed);
            for (partition, notices) in unknown {
                reads.push(self.read_followed(records.frontier().clone(), partition, notices));
            }
        }
    }

    fn offer(&self, notices: Vec<Notice>) {
        if !notices.is_empty() {
            self.heard.send_modify(|heard| heard.typing.extend(notices));
        }
    }

    async fn read_followed(
        &self,
        log: Arc<Frontier>,
        partition: PartitionId,
        notices: Vec<Notice>,
    ) -> (Vec<Notice>, Vec<bool>) {
        let rooms = notices.iter().map(|(room, _)| room.clone()).collect();
        let query = ReadFollowed { bridge: self.number, rooms };
        let answers = self.bridges.cluster.read_partition(&log, partition, query).await;
        (notices, answers.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{ClusterMap, Epoch, Placement};

    use super::*;

    #[test]
    fn a_room_that_is_being_read_holds_up_only_its_own_notices() {
        let map = ClusterMap { partitions: vec![Placement::default()], ..ClusterMap::default() };
        let log = Frontier::new(Epoch(1), Arc::new(map));
        let [slow, known] = ["!slow:a", "!known:a"].map(|id| OwnedRoomId::try_from(id).unwrap());
        let notice = |room: &OwnedRoomId| vec![(room.clone(), Vec::new())];
        for is_in_doubt in [false, true] {
            let (typists, changed, asked) = Default::default();
            let mut typing = Typing { typists, changed, asked, followed: Cache::new(100) };
            typing.followed.insert(Hint::of(known.as_str()), (known.clone(), true));
            let mut change = |rooms: &[&OwnedRoomId]| {
                typing.changed.extend(rooms.iter().copied().cloned());
                let (owed, unknown) = typing.take_changes(&log);
                (owed, Vec::from_iter(unknown.into_values().flatten()))
            };
            assert_eq!(change(&[&slow]), (vec![], notice(&slow)));
            assert_eq!(change(&[&slow, &known]), (notice(&known), vec![]));

            typing.doubt(Hint::of(slow.as_str()), [false, is_in_doubt]);
            assert_eq!(typing.learn(notice(&slow), vec![true]), notice(&slow));
            let (owed, unknown) = typing.take_changes(&log);
            assert_eq!((owed.is_empty(), unknown.is_empty()), (is_in_doubt, !is_in_doubt));
        }
    }
}
