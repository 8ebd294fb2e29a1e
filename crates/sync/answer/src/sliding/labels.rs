//! What is said of a user's rooms outside them: which are direct chats, how they are tagged, and
//! which spaces have them.
//!
//! Clients write account data freely, so content of the wrong shape counts as empty.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{AccountData, Event};
use ruma::{OwnedRoomId, RoomId};

use super::fingerprint;

const DIRECT: &str = "m.direct";
const TAGS: &str = "m.tag";
/// Roughly the memory of a name in a set, besides its text.
const NAME_WEIGHT: usize = 96;
/// Each change that is tried hashes the labels again.
const MOST_BYTES_TRIED: usize = 64 << 20;

#[derive(Clone, Debug, Default)]
pub struct Labels {
    direct: BTreeSet<String>,
    /// The hashes of each room's tags, ascending. So they take no more than their text, however many there are.
    tagged: BTreeMap<OwnedRoomId, Arc<[u64]>>,
    /// Of the joined spaces that one request names.
    children: BTreeMap<String, Arc<Children>>,
}

fn hash(tag: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(tag.as_bytes())
}

/// The rooms that a space names.
#[derive(Clone, Debug)]
pub struct Children {
    rooms: BTreeSet<String>,
    fingerprint: u64,
}

impl Children {
    pub fn new(rooms: BTreeSet<String>) -> Self {
        Self { fingerprint: fingerprint(&rooms), rooms }
    }

    pub fn among(state: &[Arc<Event>]) -> impl Iterator<Item = String> {
        let has_via = |child: &&Arc<Event>| child.content.get("via").items().next().is_some();
        let children = state.iter().filter(|event| event.kind == "m.space.child");
        children.filter(has_via).filter_map(|child| child.state_key.clone())
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        self.rooms.iter().map(|room| NAME_WEIGHT + room.len()).sum()
    }
}

impl Labels {
    /// For lists that read none.
    pub fn none() -> &'static Self {
        static NONE: Labels =
            Labels { direct: BTreeSet::new(), tagged: BTreeMap::new(), children: BTreeMap::new() };
        &NONE
    }

    pub fn depend_on(data: &AccountData) -> bool {
        data.kind == if data.room.is_some() { TAGS } else { DIRECT }
    }

    /// `written` has at most one item for each room and type.
    pub fn take_in<'a>(&mut self, written: impl Iterator<Item = &'a AccountData>) {
        for AccountData { room, content, .. } in written.filter(|data| Self::depend_on(data)) {
            if let Some(room) = room {
                let mut tags = Vec::from_iter(content.get("tags").fields().map(|it| hash(&it.0)));
                tags.sort_unstable();
                match tags.is_empty() {
                    true => self.tagged.remove(room),
                    false => self.tagged.insert(room.clone(), tags.into()),
                };
            } else {
                let last_of_each = BTreeMap::from_iter(content.part().fields());
                let rooms = last_of_each.into_values().flat_map(|rooms| rooms.items());
                self.direct = rooms.filter_map(|room| Some(room.text()?.into_owned())).collect();
            }
        }
    }

    pub fn add_space(&mut self, space: &RoomId, children: Arc<Children>) {
        self.children.insert(space.to_string(), children);
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        let rooms = self.tagged.keys().map(|room| room.as_str());
        let names = self.direct.iter().map(String::as_str).chain(rooms);
        let tags = self.tagged.values().map(|tags| size_of_val(&**tags));
        size_of::<Self>() + names.map(|name| NAME_WEIGHT + name.len()).chain(tags).sum::<usize>()
    }

    pub(super) fn is_direct(&self, room: &RoomId) -> bool {
        self.direct.contains(room.as_str())
    }

    pub(super) fn has_any(&self, room: &RoomId, tags: &[String]) -> bool {
        let own = self.tagged.get(room);
        own.is_some_and(|own| tags.iter().any(|tag| own.binary_search(&hash(tag)).is_ok()))
    }

    pub(super) fn is_child(&self, room: &RoomId, spaces: &[String]) -> bool {
        let mut joined = spaces.iter().filter_map(|space| self.children.get(space));
        joined.any(|children| children.rooms.contains(room.as_str()))
    }

    /// The one of `rooms` that, if it alone entered or left the direct chats or one space, gives labels
    /// that `were` the earlier ones.
    pub(super) fn one_change<'a>(
        &self,
        rooms: &[&'a RoomId],
        were: impl Fn(&Self) -> bool,
    ) -> Option<&'a RoomId> {
        let mut tried = self.clone();
        let sets = self.children.keys().map(Some).chain([None]);
        let changes = sets.flat_map(|space| rooms.iter().map(move |room| (space, *room)));
        let mut changes = changes.take(MOST_BYTES_TRIED / self.weight());
        let (_, room) = changes.find(|(space, room)| {
            tried.toggle(*space, room);
            let fits = were(&tried);
            tried.toggle(*space, room);
            fits
        })?;
        Some(room)
    }

    fn toggle(&mut self, space: Option<&String>, room: &RoomId) {
        let toggle =
            |set: &mut BTreeSet<String>| set.remove(room.as_str()) || set.insert(room.to_string());
        match space.and_then(|space| self.children.get_mut(space)).map(Arc::make_mut) {
            Some(children) => {
                toggle(&mut children.rooms);
                children.fingerprint = fingerprint(&children.rooms);
            }
            None => _ = toggle(&mut self.direct),
        }
    }

    /// Zero for no spaces.
    pub(super) fn fingerprint_of_children(&self, spaces: &[String]) -> u64 {
        let each = Vec::from_iter(spaces.iter().map(|it| Some(self.children.get(it)?.fingerprint)));
        if each.is_empty() { 0 } else { fingerprint(&("spaces", each)) }
    }

    pub(super) fn fingerprint_of_direct(&self) -> u64 {
        fingerprint(&self.direct)
    }

    /// Zero for no tags.
    pub(super) fn fingerprint_of<'a>(&self, tags: impl Iterator<Item = &'a String>) -> u64 {
        let rooms = Vec::from_iter(tags.map(|tag| hash(tag)).map(|tag| {
            let tagged = self.tagged.iter().filter(|(_, own)| own.binary_search(&tag).is_ok());
            Some(Vec::from_iter(tagged.map(|(room, _)| room))).filter(|rooms| !rooms.is_empty())
        }));
        if rooms.is_empty() { 0 } else { fingerprint(&rooms) }
    }
}
