//! Many workers in one process, on paused time. Calls are made in place, and through their encoding.

use std::collections::{BTreeMap, BTreeSet};

use halyard_model::{Position, Shard, ShardSet};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use ruma::{OwnedRoomId, owned_server_name};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use super::*;

fn user(nth: usize) -> OwnedUserId {
    format!("@u{nth}:here").try_into().unwrap()
}

fn sent<T: Serialize + DeserializeOwned>(message: T, bytes: &mut usize) -> T {
    let encoded = postcard::to_stdvec(&message).unwrap();
    *bytes += encoded.len();
    postcard::from_bytes(&encoded).unwrap()
}

struct Node {
    presence: Arc<Presence>,
    edge: (usize, Edge),
    is_up: bool,
    age: Ticks,
}

impl Node {
    fn start(nth: usize) -> Self {
        let presence = Presence::new(owned_server_name!("here"), &nth.to_string(), &[7; 32]);
        Self { presence, edge: Default::default(), is_up: true, age: 0 }
    }
}

/// It polls without pause, and keeps what it is told as a client does.
struct Device {
    user: usize,
    worker: Option<usize>,
    says: State,
    stay: Option<Stay>,
    mark: Option<Mark>,
    since: Position,
    knows: BTreeMap<String, String>,
    /// Every state that it has been told of.
    heard: Vec<(String, String)>,
    answers: usize,
}

struct World {
    nodes: Vec<Node>,
    /// Each member, with the position of their join.
    rooms: BTreeMap<OwnedRoomId, BTreeMap<usize, Position>>,
    /// By user and room, when they last left it, and everybody who had been in it by then.
    ends: BTreeMap<(usize, OwnedRoomId), (Position, BTreeSet<usize>)>,
    position: Position,
    devices: Vec<Device>,
    bytes: usize,
}

impl World {
    fn new(workers: usize) -> Self {
        let (rooms, ends, devices) = Default::default();
        let nodes = (0..workers).map(Node::start).collect();
        Self { nodes, rooms, ends, position: Position(1), devices, bytes: 0 }
    }

    fn set_members(&mut self, room: &str, members: impl IntoIterator<Item = usize>) {
        self.position.0 += 1;
        let room = OwnedRoomId::try_from(format!("!{room}:here")).unwrap();
        let known = self.rooms.entry(room.clone()).or_default();
        let joined = |nth| (nth, known.get(&nth).copied().unwrap_or(self.position));
        let members = BTreeMap::from_iter(members.into_iter().map(joined));
        let former = std::mem::replace(known, members.clone());
        let all = former.keys().chain(members.keys());
        let leavers = self.ends.keys().filter(|it| it.1 == room).map(|it| it.0);
        let ever = BTreeSet::from_iter(all.clone().copied().chain(leavers));
        for nth in former.keys().filter(|nth| !members.contains_key(nth)) {
            self.ends.insert((*nth, room.clone()), (self.position, ever.clone()));
        }
        let moved = all.filter(|nth| former.get(nth) != members.get(nth));
        let moved = moved.map(|nth| halyard_model::Hint::of(user(*nth).as_str())).collect();
        for nth in 0..self.nodes.len() {
            self.nodes[nth].presence.note_moves(&moved, &Default::default(), &self.workers(nth));
        }
    }

    fn connect(&mut self, user: usize, worker: usize) -> usize {
        let (stay, mark, since, knows, heard, answers) = Default::default();
        let (worker, says) = (Some(worker), State::Online);
        self.devices.push(Device { user, worker, says, stay, mark, since, knows, heard, answers });
        self.devices.len() - 1
    }

    /// It ends its poll, and sends the next one there.
    fn turn(&mut self, device: usize, worker: Option<usize>, says: State) {
        let device = &mut self.devices[device];
        (device.worker, device.says, device.stay) = (worker, says, None);
    }

    /// The last live worker owns every shard.
    fn workers(&self, own: usize) -> Workers {
        let live = Vec::from_iter((0..self.nodes.len()).filter(|it| self.nodes[*it].is_up));
        let shards =
            ShardSet::from_iter((0..Shard::COUNT).map(Shard).filter(|_| live.last() == Some(&own)));
        Workers::new(
            Vec::from_iter(live.iter().map(usize::to_string)).iter().map(|it| &**it),
            shards,
        )
    }

    fn circle(&self, id: &UserId) -> Circle {
        let nth = id.localpart()[1..].parse().unwrap();
        let own = self.rooms.iter().filter(|(_, members)| members.contains_key(&nth));
        Circle {
            rooms: own.map(|(id, members)| (id.clone(), members.len() as u32)).collect(),
            message: None,
        }
    }

    fn gossip(&mut self, own: usize) {
        let (presence, are_up) = (
            self.nodes[own].presence.clone(),
            Vec::from_iter(self.nodes.iter().map(|it| it.is_up)),
        );
        if self.nodes[own].age > ticks(5) {
            presence.found();
        }
        let elder = presence.elder().map(|it| it.parse().unwrap());
        let Some(other) = elder.or(parents(&are_up, own).first().copied()) else {
            return presence.note_on_top();
        };
        let peer = self.nodes[other].presence.clone();
        let edge = &mut self.nodes[own].edge;
        if edge.0 != other {
            *edge = (other, Edge::default());
        }
        let mut progress = if are_up[other] { Progress::Behind } else { Progress::Refused };
        while progress == Progress::Behind {
            let ask = sent(presence.ask(&mut edge.1, &own.to_string()), &mut self.bytes);
            let reply = sent(peer.answer(ask), &mut self.bytes);
            progress = presence.hear(&mut edge.1, &other.to_string(), reply);
        }
        if progress == Progress::Refused && elder.is_some() {
            presence.give_up_elder();
        }
    }

    fn upkeep(&mut self, own: usize) {
        let (presence, workers) = (self.nodes[own].presence.clone(), self.workers(own));
        self.nodes[own].age += 1;
        for local in presence.tick(&workers) {
            presence.settle(&local, Some(&self.circle(&local.user)), &workers, |_| false);
        }
        let mut next = self.nodes[own].age.is_multiple_of(ticks(5)).then_some(0);
        while let Some(from) = next {
            next = presence.sweep(from, &workers);
        }
        presence.take_due();
        while let Some((local, leave)) = presence.next_to_check() {
            let own =
                self.ends.iter().find(|it| user(it.0.0) == local.user && it.0.1 == leave.room);
            let known = own.unwrap().1.1.iter().copied().map(user);
            let known = known.filter(|it| leave.users.contains(it)).collect();
            presence.note_checked(&local, &leave, Some(known));
        }
        while let Some(local) = presence.next_to_square() {
            for room in self.circle(&local.user).small_rooms() {
                if presence.needs_squaring(room) {
                    presence.square(room, self.rooms[room].keys().copied().map(user).collect());
                }
            }
        }
    }

    fn poll(&mut self, nth: usize) {
        let device = &mut self.devices[nth];
        let Some(node) = device.worker.map(|it| &self.nodes[it]).filter(|it| it.is_up) else {
            return;
        };
        let (presence, session) = (&node.presence, nth as u64 + 1);
        let local = &presence.local(&user(device.user));
        let viewer = Viewer { local, session, mark: device.mark.as_ref(), since: device.since };
        let rooms =
            || self.rooms.iter().filter_map(|(id, all)| Some((&**id, *all.get(&device.user)?)));
        let own = || self.ends.iter().filter(|it| it.0.0 == device.user);
        let ends = || own().map(|((_, room), (position, _))| (&**room, *position));
        let has_moved = rooms().chain(ends()).any(|(_, position)| position > device.since);
        if presence.look(viewer, (0, self.position), rooms, ends) || has_moved {
            let Told { mark, events } = presence.tell(viewer, usize::MAX, |_| true);
            let events: Vec<Value> =
                serde_json::from_slice(&[b"[", &events[..], b"]"].concat()).unwrap();
            for event in events {
                let [user, state] = [&event["sender"], &event["content"]["presence"]]
                    .map(|it| it.as_str().unwrap().to_owned());
                device.heard.push((user.clone(), state.clone()));
                device.knows.insert(user, state);
            }
            (device.mark, device.since, device.answers) = (mark, self.position, device.answers + 1);
        }
        if device.stay.is_none() {
            device.stay = presence.stay(local, session, device.says);
        }
    }

    /// Children call before their parents, so each step of the way down takes a whole tick.
    async fn play(&mut self, seconds: u32) {
        for _ in 0..ticks(seconds) {
            tokio::time::advance(TICK).await;
            for own in (0..self.nodes.len()).rev() {
                if self.nodes[own].is_up {
                    self.gossip(own);
                    self.upkeep(own);
                }
            }
            (0..self.devices.len()).for_each(|nth| self.poll(nth));
        }
    }

    fn seen(&self, device: usize, nth: usize) -> &str {
        self.devices[device].knows.get(user(nth).as_str()).map_or("unknown", |it| it)
    }

    fn has_anyone_been_offline(&self) -> bool {
        self.devices.iter().flat_map(|it| &it.heard).any(|(_, state)| state == "offline")
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_crosses_four_hundred_workers_in_five_seconds_and_reaches_only_those_who_share_a_room()
 {
    let mut world = World::new(400);
    world.set_members("both", [0, 1]);
    world.set_members("other", [1, 2]);
    let [ann, bob, cara] = [(0, 399), (1, 21), (2, 399)].map(|(user, at)| world.connect(user, at));
    world.play(12).await;
    world.turn(ann, Some(399), State::Unavailable);
    world.play(5).await;
    assert_eq!(
        [ann, bob, cara].map(|it| world.seen(it, 0)),
        ["unavailable", "unavailable", "unknown"]
    );
    assert_eq!([ann, bob, cara].map(|it| world.seen(it, 2)), ["unknown", "online", "online"]);
}

#[tokio::test(start_paused = true)]
async fn a_takeover_sends_only_those_offline_who_do_not_come_back() {
    for dying in [0, 1, 3] {
        let mut world = World::new(4);
        world.set_members("room", 0..3);
        let [stays, moves, goes] =
            [(0, 2), (1, dying), (2, dying)].map(|(user, at)| world.connect(user, at));
        world.play(15).await;
        world.nodes[dying].is_up = false;
        world.turn(goes, None, State::Online);
        world.play(15).await;
        world.turn(moves, Some(2), State::Online);
        world.play(3).await;
        assert!(!world.has_anyone_been_offline());
        world.play(15).await;
        world.nodes[dying] = Node::start(dying);
        world.turn(moves, Some(dying), State::Online);
        world.play(60).await;
        for device in [stays, moves] {
            let offline = world.devices[device].heard.iter().filter(|it| it.1 == "offline");
            // Another worker may tell of it again.
            let offline = BTreeSet::from_iter(offline.map(|it| &*it.0));
            assert_eq!(offline, [user(2).as_str()].into(), "{dying}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_user_has_the_highest_state_of_their_devices_wherever_those_poll() {
    let mut world = World::new(3);
    world.set_members("room", 0..2);
    let [laptop, phone, bob] = [(0, 0), (0, 1), (1, 2)].map(|(user, at)| world.connect(user, at));
    world.turn(phone, Some(1), State::Unavailable);
    world.play(15).await;
    assert_eq!(world.seen(bob, 0), "online");
    world.turn(laptop, None, State::Online);
    world.play(17).await;
    assert_eq!(world.seen(bob, 0), "unavailable");
    // A poll that says so keeps nobody there.
    world.turn(phone, Some(1), State::Offline);
    world.play(25).await;
    assert!(!world.has_anyone_been_offline());
    world.play(15).await;
    assert_eq!(world.seen(bob, 0), "offline");
}

#[tokio::test(start_paused = true)]
async fn presence_follows_who_shares_a_small_room() {
    let mut world = World::new(2);
    world.set_members("room", 0..2);
    let [ann, bob, cara] = [(0, 0), (1, 1), (2, 1)].map(|(user, at)| world.connect(user, at));
    world.play(12).await;
    world.set_members("room", [0, 2]);
    world.play(5).await;
    assert_eq!(
        [world.seen(cara, 0), world.seen(ann, 2), world.seen(ann, 1)],
        ["online", "online", "offline"]
    );
    for device in [ann, bob] {
        world.turn(device, Some(device), State::Unavailable);
    }
    world.play(5).await;
    assert_eq!(
        [world.seen(bob, 0), world.seen(ann, 1), world.seen(cara, 1)],
        ["offline", "offline", "unknown"]
    );

    world.set_members("room", (0..=MOST_MEMBERS as usize + 1).filter(|it| *it != 1));
    world.turn(ann, Some(0), State::Online);
    world.play(5).await;
    assert_eq!([world.seen(cara, 0), world.seen(ann, 0)], ["offline", "online"]);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_was_away_learns_whom_it_no_longer_sees_and_nothing_of_later_members() {
    for returns_to in 0..3 {
        let mut world = World::new(3);
        world.set_members("left by ann", [0, 1, 2, 3]);
        world.set_members("left by others", [0, 4, 5]);
        world.set_members("kept", [0, 2, 5]);
        let ann = world.connect(0, 0);
        (1..=6).for_each(|user| _ = world.connect(user, 1));
        world.play(12).await;
        world.turn(ann, None, State::Online);
        world.set_members("left by ann", [0, 1, 2]);
        world.set_members("left by ann", [1, 2]);
        world.set_members("left by ann", [1, 2, 6]);
        world.set_members("left by others", [0]);
        world.play(1200).await;
        // This one has only a copy of the table.
        world.nodes[2] = Node::start(2);
        world.play(2).await;
        // Her first answer comes from another worker than the next.
        world.turn(ann, Some(1), State::Online);
        world.poll(ann);
        world.turn(ann, Some(returns_to), State::Online);
        world.play(5).await;
        assert_eq!(
            [1, 2, 3, 4, 5, 6].map(|user| world.seen(ann, user)),
            ["offline", "online", "offline", "offline", "online", "unknown"]
        );
        world.devices[ann].answers = 0;
        world.play(10).await;
        assert_eq!(world.devices[ann].answers, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn what_devices_say_after_a_move_shows_in_five_seconds() {
    let mut world = World::new(3);
    world.set_members("room", 0..2);
    let [laptop, phone, bob] = [(0, 1), (0, 1), (1, 0)].map(|(user, at)| world.connect(user, at));
    world.play(12).await;
    for (worker, says, shown) in [
        (2, State::Unavailable, "unavailable"),
        (1, State::Online, "online"),
        (0, State::Unavailable, "unavailable"),
    ] {
        world.devices[bob].heard.clear();
        [laptop, phone].into_iter().for_each(|device| world.turn(device, Some(worker), says));
        world.play(5).await;
        assert_eq!(world.devices[bob].heard, [(user(0).into(), shown.into())]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_state_that_is_set_at_any_worker_holds_until_a_device_polls_again() {
    use State::{Offline, Online, Unavailable};
    for (says, set) in [(Online, Unavailable), (Online, Offline), (Unavailable, Online)] {
        for worker in 0..3 {
            let mut world = World::new(3);
            world.set_members("room", 0..2);
            let [laptop, phone, bob] = [(0, 1), (0, 2), (1, 0)].map(|it| world.connect(it.0, it.1));
            world.turn(laptop, Some(1), says);
            world.turn(phone, Some(2), says);
            world.play(12).await;
            let presence = world.nodes[worker].presence.clone();
            presence.set_by_hand(&presence.local(&user(0)), set);
            for seconds in [5, 60] {
                world.play(seconds).await;
                assert_eq!(world.seen(bob, 0).parse(), Ok(set), "at {worker}");
            }
            presence.set_by_hand(&presence.local(&user(0)), set);
            world.play(1).await;
            world.turn(laptop, Some(1), says);
            world.turn(phone, Some(2), says);
            world.play(5).await;
            assert_eq!(world.seen(bob, 0).parse(), Ok(says), "at {worker}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_restart_of_all_nobody_stays_online_who_has_gone() {
    let mut world = World::new(2);
    world.set_members("room", 0..3);
    let [ann, bob, cara] = [0, 1, 2].map(|user| world.connect(user, user % 2));
    world.play(12).await;
    world.nodes = (0..2).map(Node::start).collect();
    for (device, worker) in [(ann, Some(0)), (bob, Some(1)), (cara, None)] {
        world.turn(device, worker, State::Online);
    }
    world.play(25).await;
    assert!(!world.has_anyone_been_offline());
    world.play(20).await;
    assert_eq!([1, 2].map(|user| world.seen(ann, user)), ["online", "offline"]);
}

#[tokio::test(start_paused = true)]
async fn a_device_gets_few_answers_however_many_come_and_go_and_a_crowd_comes_in_pages() {
    let mut world = World::new(3);
    for room in 0..5 {
        world.set_members(&room.to_string(), (1..250).map(|it| 250 * room + it).chain([0]));
    }
    (1..1250).for_each(|user| _ = world.connect(user, user % 2));
    world.devices.iter_mut().for_each(|device| device.since = world.position);
    world.play(12).await;
    // Its worker must copy the table in pages too.
    world.nodes[2] = Node::start(2);
    let ann = world.connect(0, 2);
    world.play(5).await;
    assert_eq!(world.devices[ann].knows.len(), 1 + 5 * 249);

    (world.devices[ann].answers, world.bytes) = (0, 0);
    for nth in 0..10 {
        (0..100).for_each(|it| world.turn(100 * nth + it, Some(1), State::Unavailable));
        world.play(1).await;
    }
    assert!(world.devices[ann].answers <= 4, "{}", world.devices[ann].answers);
    assert!(world.bytes < 1000 * 3 * 100, "{} bytes", world.bytes);
}

#[tokio::test(start_paused = true)]
async fn every_device_ends_up_right_whatever_dies_and_moves() {
    for seed in 0..10 {
        let (mut world, random) = (World::new(25), &mut StdRng::seed_from_u64(seed));
        (0..10).for_each(|room| world.set_members(&room.to_string(), 2 * room..2 * room + 6));
        (0..40).for_each(|nth| _ = world.connect(nth % 24, nth % 25));
        for _ in 0..40 {
            let (node, device) = (random.random_range(0..25), random.random_range(0..40));
            // The top of the tree most of all.
            let victim = random.random_range(0..=node.min(4));
            match random.random_range(0..6) {
                0 => world.nodes[victim].is_up = false,
                1 => world.nodes[victim].is_up = true,
                2 => world.nodes[victim] = Node::start(victim),
                3 => world.turn(device, None, State::Online),
                kind => {
                    world.turn(device, Some(node), [State::Online, State::Unavailable][kind - 4])
                }
            }
            for nth in 0..40 {
                let Device { worker, says, .. } = world.devices[nth];
                if worker == Some(victim) {
                    world.turn(nth, Some(5 + nth % 20), says);
                }
            }
            world.play(random.random_range(0..3)).await;
        }
        world.play(60).await;
        let polling = || world.devices.iter().enumerate().filter(|(_, it)| it.worker.is_some());
        for ((nth, device), members) in
            polling().flat_map(|it| world.rooms.values().map(move |room| (it, room)))
        {
            for &other in members.keys().filter(|_| members.contains_key(&device.user)) {
                let truth = polling().filter(|it| it.1.user == other).map(|it| it.1.says).max();
                let seen = world.seen(nth, other).parse().unwrap_or(State::Offline);
                assert_eq!(
                    seen,
                    truth.unwrap_or_default(),
                    "seed {seed}: {} of {other}",
                    device.user
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_remote_user_goes_offline_when_their_server_falls_silent_and_servers_take_turns() {
    let mut world = World::new(1);
    world.set_members("room", [0]);
    let ann = world.connect(0, 0);
    world.play(6).await;
    let presence = world.nodes[0].presence.clone();
    for id in ["@a:busy", "@b:busy", "@c:busy", "@d:far"] {
        presence.receive(id.try_into().unwrap(), State::Online, Some("here"), Some(u64::MAX));
    }
    let received = Vec::from_iter(std::iter::from_fn(|| presence.next_received()));
    assert!(
        received
            .iter()
            .map(|it| it.user.server_name().as_str())
            .eq(["busy", "far", "busy", "busy"])
    );
    for received in received {
        let is_member = received.user.server_name() == "far";
        presence.take_received(
            received,
            &if is_member { world.circle(&user(0)) } else { Circle::default() },
        );
    }
    world.play(5).await;
    assert_eq!((&*world.devices[ann].knows["@d:far"], presence.census()), ("online", [2, 2]));
    tokio::time::advance(Duration::from_secs(36 * 60)).await;
    world.play(10).await;
    assert_eq!((&*world.devices[ann].knows["@d:far"], presence.census()), ("offline", [2, 1]));
    tokio::time::advance(Duration::from_secs(8 * 86_400)).await;
    world.play(5).await;
    assert_eq!(presence.census(), [1, 1]);
}
