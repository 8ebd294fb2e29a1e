//! Many workers in one process, on paused time. Calls are made in place, and through their encoding.

use std::collections::{BTreeMap, BTreeSet};

use halyard_model::{Hint, Position, Shard, ShardSet};
use ruma::{OwnedRoomId, RoomId, owned_server_name};
use rustc_hash::FxHashSet;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::*;

pub fn user(nth: usize) -> OwnedUserId {
    format!("@u{nth}:here").try_into().unwrap()
}

fn number(user: &UserId) -> usize {
    user.localpart()[1..].parse().unwrap()
}

pub fn room(name: &str) -> OwnedRoomId {
    format!("!{name}:here").try_into().unwrap()
}

fn sent<T: Serialize + DeserializeOwned>(message: T, bytes: &mut usize) -> T {
    let encoded = postcard::to_stdvec(&message).unwrap();
    *bytes += encoded.len();
    postcard::from_bytes(&encoded).unwrap()
}

fn first_sync(local: &Arc<Local>, upto: Position) -> Viewer<'_> {
    Viewer { local, session: 99, mark: None, since: Position(0), upto, wants_all: true, choice: 0 }
}

pub struct Node {
    pub presence: Arc<Presence>,
    edge: (usize, Edge),
    audit: Option<Edge>,
    pub is_up: bool,
    /// It answers devices, but reaches no other worker.
    pub is_cut_off: bool,
    age: Ticks,
    /// It has rooms' commits only after this.
    memory_from: Position,
    has_missed_records: bool,
    readings: Vec<(Arc<Local>, Vec<Arc<Reading>>)>,
    woken: BTreeSet<OwnedUserId>,
}

/// It polls without pause, and keeps what it is told as a client does.
#[derive(Default)]
pub struct Device {
    pub user: usize,
    pub worker: Option<usize>,
    pub says: State,
    /// `None` until its poll has been looked at.
    parked: Option<Option<Stay>>,
    mark: Option<Mark>,
    since: Position,
    looked_at: Position,
    /// So its next poll is looked at.
    is_answered: bool,
    pub ignores: Option<usize>,
    /// By user, the state and the message.
    pub knows: BTreeMap<String, (String, Option<String>)>,
    /// Every state that it has been told of.
    pub heard: Vec<(String, String)>,
    pub answers: usize,
    pub longest_answer: usize,
}

/// How one poll differs from the usual.
#[derive(Clone, Copy, PartialEq)]
pub enum Asking {
    ToWait,
    AtOnce,
    FullState,
    WithoutPresence,
}

/// Who was joined, from each position on.
#[derive(Default)]
pub struct History(Vec<(Position, BTreeSet<OwnedUserId>)>);

impl History {
    fn upto(&self, at: Position) -> &[(Position, BTreeSet<OwnedUserId>)] {
        &self.0[..self.0.partition_point(|it| it.0 <= at)]
    }

    pub fn joined(&self, at: Position) -> &BTreeSet<OwnedUserId> {
        static NOBODY: BTreeSet<OwnedUserId> = BTreeSet::new();
        self.upto(at).last().map_or(&NOBODY, |it| &it.1)
    }
}

pub struct World {
    pub nodes: Vec<Node>,
    pub rooms: BTreeMap<OwnedRoomId, History>,
    /// The rows of those who have ever had a message.
    pub messages: BTreeMap<usize, Option<String>>,
    /// The ids of rooms and users whose partitions are down.
    pub unreadable: BTreeSet<String>,
    pub position: Position,
    pub devices: Vec<Device>,
    pub format: Format,
    pub announced: Vec<Announcement>,
    pub bytes: usize,
    pub roll_reads: usize,
}

/// One user's, at one worker.
#[derive(Clone, Copy)]
struct Rooms<'w>(&'w World, &'w Node, &'w UserId);

struct Room<'w>(Rooms<'w>, &'w RoomId, &'w History);

impl OwnRooms for Rooms<'_> {
    fn edition(&self) -> u64 {
        1
    }

    fn changed_after(&self, position: Position) -> impl Iterator<Item = impl OwnRoom> {
        let changed = self.0.rooms.iter().filter(move |it| it.1.0.last().unwrap().0 > position);
        changed.map(|(id, history)| Room(*self, id, history))
    }

    fn all(&self) -> impl Iterator<Item = impl OwnRoom> {
        self.changed_after(Position(0))
    }
}

impl OwnRoom for Room<'_> {
    fn id(&self) -> &RoomId {
        self.1
    }

    fn shelf(&self) -> Shelf {
        let own = if self.is_joined_at(self.0.0.position) { 0 } else { number(self.0.2) + 1 };
        (own as u64, Hint::of(self.1.as_str()).0)
    }

    fn is_joined_at(&self, at: Position) -> bool {
        self.2.joined(at).contains(self.0.2)
    }

    fn last_move(&self) -> Position {
        let moves = |at: &Position| self.is_joined_at(*at) != self.is_joined_at(at.previous());
        self.2.0.iter().map(|it| it.0).rfind(moves).unwrap_or_default()
    }

    fn outline(&self, at: Position) -> Option<Outline> {
        let from = self.0.1.memory_from;
        Some(match self.shelf().0 == 0 && at >= from {
            true => Outline {
                since: self.2.upto(at).last()?.0.max(from),
                counts: Some((self.2.joined(at).len() as u32, 0)),
            },
            false => Outline { since: at, counts: None },
        })
    }

    fn moves(&self, after: Position, upto: Position) -> Option<Vec<(OwnedUserId, bool)>> {
        let (former, now) = (self.2.joined(after), self.2.joined(upto));
        let moves = former.symmetric_difference(now).map(|it| (it.clone(), now.contains(it)));
        (self.shelf().0 == 0 && after >= self.0.1.memory_from).then(|| moves.collect())
    }
}

impl World {
    pub fn new(workers: usize) -> Self {
        let (nodes, rooms, messages, unreadable, devices, announced) = Default::default();
        let (position, format, bytes, roll_reads) = (Position(1), Format::NEWEST, 0, 0);
        let mut world = Self {
            nodes,
            rooms,
            messages,
            unreadable,
            position,
            devices,
            format,
            announced,
            bytes,
            roll_reads,
        };
        world.nodes = (0..workers).map(|nth| world.new_node(nth)).collect();
        world
    }

    fn new_node(&self, nth: usize) -> Node {
        let presence = Presence::new(owned_server_name!("here"), &nth.to_string(), &[7; 32]);
        let (edge, audit, is_cut_off, age, has_missed_records, readings, woken) =
            Default::default();
        let (is_up, memory_from) = (true, self.position);
        Node {
            presence,
            edge,
            audit,
            is_up,
            is_cut_off,
            age,
            memory_from,
            has_missed_records,
            readings,
            woken,
        }
    }

    pub fn restart(&mut self, nth: usize) {
        self.nodes[nth] = self.new_node(nth);
        self.devices.iter_mut().filter(|it| it.worker == Some(nth)).for_each(|it| it.parked = None);
    }

    /// Only workers that are up hear of it.
    fn order(
        &mut self,
        users: impl Iterator<Item = Hint>,
        tell: impl Fn(&Presence, &FxHashSet<Hint>, &Workers),
    ) {
        let named = users.collect();
        for nth in 0..self.nodes.len() {
            match self.nodes[nth].is_up {
                true => tell(&self.nodes[nth].presence, &named, &self.workers(nth)),
                false => self.nodes[nth].has_missed_records = true,
            }
        }
    }

    pub fn set_members(&mut self, name: &str, members: impl IntoIterator<Item = usize>) {
        self.set_joined(name, members.into_iter().map(user).collect());
    }

    pub fn set_joined(&mut self, name: &str, joined: BTreeSet<OwnedUserId>) {
        self.position.0 += 1;
        let history = self.rooms.entry(room(name)).or_default();
        let moved = history.joined(self.position).symmetric_difference(&joined);
        let moved = Vec::from_iter(moved.map(|user| Hint::of(user.as_str())));
        history.0.push((self.position, joined));
        self.order(moved.into_iter(), |it, moved, workers| {
            it.note_moves(moved, &Default::default(), workers)
        });
    }

    pub fn set_message(&mut self, nth: usize, message: Option<&str>) {
        self.position.0 += 1;
        self.messages.insert(nth, message.map(String::from));
        self.order([Hint::of(user(nth).as_str())].into_iter(), Presence::note_messages);
    }

    pub fn connect(&mut self, user: usize, worker: usize) -> usize {
        let (worker, says) = (Some(worker), State::Online);
        self.devices.push(Device { user, worker, says, ..Device::default() });
        self.devices.len() - 1
    }

    /// It ends its poll, and sends the next one there.
    pub fn turn(&mut self, device: usize, worker: Option<usize>, says: State) {
        let device = &mut self.devices[device];
        (device.worker, device.says, device.parked) = (worker, says, None);
    }

    /// The last live worker owns every shard.
    pub fn workers(&self, own: usize) -> Workers {
        let live = Vec::from_iter((0..self.nodes.len()).filter(|it| self.nodes[*it].is_up));
        let shards = match live.last() == Some(&own) {
            true => ShardSet::from_iter((0..Shard::COUNT).map(Shard)),
            false => ShardSet::default(),
        };
        let live = Vec::from_iter(live.iter().map(usize::to_string));
        Workers::new(live.iter().map(|it| &**it), shards, self.format)
    }

    fn circle(&self, id: &UserId) -> Option<Circle> {
        let own = self.rooms.iter().map(|(room, all)| (room, all.joined(self.position)));
        let own = own.filter(|it| it.1.contains(id)).map(|it| (it.0.clone(), it.1.len() as u32));
        let (lost, rooms): (Vec<_>, _) =
            own.partition(|it| self.unreadable.contains(it.0.as_str()));
        let message = (id.server_name() == "here").then(|| self.messages.get(&number(id))?.clone());
        let circle = Circle { rooms, is_partial: !lost.is_empty(), message: message.flatten() };
        (!self.unreadable.contains(id.as_str())).then_some(circle)
    }

    /// Whether the two are joined to one small room there.
    pub fn are_near(&self, one: &UserId, other: &UserId, at: Position) -> bool {
        let shows = |joined: &BTreeSet<_>| {
            joined.len() <= MOST_MEMBERS as usize && joined.contains(one) && joined.contains(other)
        };
        one == other || self.rooms.values().any(|history| shows(history.joined(at)))
    }

    fn gossip(&mut self, own: usize) {
        let presence = self.nodes[own].presence.clone();
        let are_up = Vec::from_iter(self.nodes.iter().map(|it| it.is_up));
        if self.nodes[own].age > ticks(5) {
            presence.found();
        }
        let (elder, parents) =
            (presence.elder().map(|it| it.parse().unwrap()), parents(&are_up, own));
        if elder.is_none() && parents.is_empty() {
            return presence.note_on_top();
        }
        let is_linked =
            |it: &usize| are_up[*it] && !(self.nodes[*it].is_cut_off || self.nodes[own].is_cut_off);
        let others = parents.into_iter().chain(neighbours(&are_up, own));
        if let Some(other) = elder.into_iter().chain(others).find(is_linked) {
            let (peer, Node { edge, audit, .. }) =
                (self.nodes[other].presence.clone(), &mut self.nodes[own]);
            if edge.0 != other {
                (*edge, *audit) = ((other, Edge::default()), None);
            }
            let mut call = |edge: &mut Edge| {
                let ask = sent(presence.ask(edge, &own.to_string()), &mut self.bytes);
                presence.hear(edge, &other.to_string(), sent(peer.answer(ask), &mut self.bytes))
            };
            let progress =
                std::iter::repeat_with(|| call(&mut edge.1)).find(|it| *it != Progress::Behind);
            if progress == Some(Progress::Level) {
                *audit = presence.audit_for(&mut edge.1).or(audit.take());
                audit.take_if(|audit| call(audit) != Progress::Behind);
            }
        } else {
            self.nodes[own].edge = Default::default();
        }
        if elder.is_some() {
            presence.give_up_elder();
        }
    }

    fn upkeep(&mut self, own: usize) {
        let (presence, workers) = (self.nodes[own].presence.clone(), self.workers(own));
        self.nodes[own].age += 1;
        if std::mem::take(&mut self.nodes[own].has_missed_records) {
            presence.note_gap();
        }
        presence.note_position(self.position);
        for local in presence.tick(&workers) {
            let is_federated = |room: &OwnedRoomId| room.as_str().starts_with("!federated");
            let circle = self.circle(&local.user);
            self.announced.extend(presence.review(&local, circle.as_ref(), &workers, is_federated));
        }
        let mut next = self.nodes[own].age.is_multiple_of(ticks(5)).then_some(0);
        while let Some(from) = next {
            next = presence.sweep(from, &workers);
        }
        let mut woken = presence.take_due();
        for (local, readings) in std::mem::take(&mut self.nodes[own].readings) {
            for reading in readings.iter().filter(|it| !it.has_succeeded.initialized()) {
                let is_readable = !self.unreadable.contains(reading.room.as_str());
                if is_readable {
                    let joined = self.rooms[&reading.room].joined(reading.at).iter().cloned();
                    presence.learn_roll(reading, &Vec::from_iter(joined));
                    self.roll_reads += 1;
                }
                reading.has_succeeded.set(is_readable).unwrap();
            }
            presence.end_readings(&local);
            woken.push(local);
        }
        self.nodes[own].woken = woken.iter().map(|local| local.user.clone()).collect();
        for doubt in presence.next_doubts(usize::MAX) {
            let user = &doubt.member.user;
            if self.unreadable.contains(user.as_str()) {
                presence.miss_message(&doubt);
                presence.doubt_again(doubt);
            } else {
                presence
                    .learn_message(&doubt, self.messages.get(&number(user)).map(Option::as_deref));
            }
        }
    }

    /// A parked poll is looked at only if it is woken. Panics if the device is told what it must not know.
    pub fn poll(&mut self, nth: usize, asking: Asking) {
        let device = &self.devices[nth];
        let Some(node) = device.worker.map(|it| &self.nodes[it]).filter(|it| it.is_up) else {
            return;
        };
        let (id, presence, session) = (&user(device.user), node.presence.clone(), nth as u64 + 1);
        let (rooms, upto) = (Rooms(self, node, id), self.position);
        let has_news = |after| {
            rooms.changed_after(after).any(|it| it.is_joined_at(upto) || it.last_move() > after)
        };
        let is_woken = device.is_answered || node.woken.contains(id) || has_news(device.looked_at);
        if device.parked.is_some() && asking == Asking::ToWait && !is_woken {
            return;
        }
        let (local, ignored) = (&presence.local(id), device.ignores.map(user));
        let viewer = Viewer {
            local,
            session,
            mark: device.mark.as_ref(),
            since: device.since,
            upto,
            wants_all: asking == Asking::FullState,
            choice: device.ignores.map_or(0, |nth| nth as u32 + 1),
        };
        let (mut readings, mut told) = (Vec::new(), None);
        if asking == Asking::WithoutPresence {
            let mark = viewer.mark.map(|mark| carried_over(mark, viewer.since));
            told = Some(Told { mark, events: Vec::new() });
        } else {
            let mut sight = presence.look(viewer, &rooms);
            readings = std::mem::take(&mut sight.readings);
            if sight.is_due || asking != Asking::ToWait || has_news(device.since) {
                let shows = |it: &UserId| {
                    if ignored.as_deref() == Some(it) { Showing::Offline } else { Showing::All }
                };
                told = Some(presence.tell(viewer, sight, usize::MAX, shows));
            }
        }
        if !readings.is_empty() {
            self.nodes[device.worker.unwrap()].readings.push((local.clone(), readings));
        }
        let device = &mut self.devices[nth];
        (device.looked_at, device.is_answered) = (upto, false);
        if device.parked.is_none() {
            device.parked = Some(presence.stay(local, session, device.says));
        }
        told.into_iter().for_each(|told| self.take_answer(nth, told));
    }

    /// Of a first sync, whose position is picked now.
    pub fn begin_slow_answer(&self, nth: usize) -> (Position, Sight) {
        let (id, node) = (&user(self.devices[nth].user), &self.nodes[0]);
        let (local, moment) = (&node.presence.local(id), node.presence.moment());
        let mut sight =
            node.presence.look(first_sync(local, self.position), &Rooms(self, node, id));
        sight.bind(moment);
        (self.position, sight)
    }

    /// Returns its events.
    pub fn end_slow_answer(&self, nth: usize, (at, mut sight): (Position, Sight)) -> String {
        let (id, node) = (&user(self.devices[nth].user), &self.nodes[0]);
        sight.renew(node.presence.moment(), &Rooms(self, node, id), at, self.position);
        let local = &node.presence.local(id);
        let told = node.presence.tell(first_sync(local, at), sight, usize::MAX, |_| Showing::All);
        String::from_utf8(told.events).unwrap()
    }

    fn take_answer(&mut self, nth: usize, Told { mark, events }: Told) {
        let events: Vec<Value> =
            serde_json::from_slice(&[b"[", &events[..], b"]"].concat()).unwrap();
        let own = user(self.devices[nth].user);
        for event in &events {
            let (sender, content) = (event["sender"].as_str().unwrap(), &event["content"]);
            let is_near = |at| self.are_near(&own, sender.try_into().unwrap(), Position(at));
            let is_bare =
                content["presence"] == "offline" && content.as_object().unwrap().len() == 2;
            let from = if is_bare { 0 } else { self.position.0 };
            assert!(
                (from..=self.position.0).rev().any(is_near),
                "{own} is told of {sender}: {content}"
            );
            let (device, state) = (&mut self.devices[nth], content["presence"].as_str().unwrap());
            device.heard.push((sender.into(), state.into()));
            device.knows.insert(
                sender.into(),
                (state.into(), content["status_msg"].as_str().map(String::from)),
            );
        }
        let device = &mut self.devices[nth];
        (device.mark, device.since, device.answers) = (mark, self.position, device.answers + 1);
        (device.longest_answer, device.is_answered) =
            (device.longest_answer.max(events.len()), true);
    }

    /// Children call before their parents, so each step of the way down takes a whole tick.
    pub async fn tick(&mut self) {
        tokio::time::advance(TICK).await;
        for own in (0..self.nodes.len()).rev() {
            if self.nodes[own].is_up {
                self.gossip(own);
                self.upkeep(own);
            }
        }
        (0..self.devices.len()).for_each(|nth| self.poll(nth, Asking::ToWait));
    }

    pub async fn play(&mut self, seconds: u32) {
        for _ in 0..ticks(seconds) {
            self.tick().await;
        }
    }

    pub fn seen(&self, device: usize, nth: usize) -> &str {
        self.devices[device].knows.get(user(nth).as_str()).map_or("unknown", |it| &it.0)
    }

    pub fn message_seen(&self, device: usize, nth: usize) -> Option<&str> {
        self.devices[device].knows.get(user(nth).as_str())?.1.as_deref()
    }

    pub fn has_anyone_been_offline(&self) -> bool {
        self.devices.iter().flat_map(|it| &it.heard).any(|(_, state)| state == "offline")
    }
}
