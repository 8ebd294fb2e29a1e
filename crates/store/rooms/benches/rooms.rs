//! Times the commands of a room of 80,000 members: `cargo bench -p halyard-rooms`.
//!
//! Each figure is one command on one core, from its encoded form to its applied rows, history's
//! included. The rows are in memory, so there is no Raft and no disk, and the signatures of
//! received events are not checked.

use std::time::{Duration, Instant};

use halyard_graph::{
    StandardResolver,
    testing::{History, Place, draft, local_server, member, unsigned_event},
};
use halyard_model::{Commit, SignedEvent, Transaction};
use halyard_partition::testing::MemoryPartition;
use halyard_protocol::rooms::{Draft, ReceiveEvents, Received, SendEvent};
use ruma::{OwnedEventId, RoomVersionId};
use serde_json::json;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMBERS: usize = 80_000;
const REWRITTEN: usize = 20_000;
const ADMIN: &str = "@admin:s0.test";
const ANN: &str = "@ann:local.test";

struct Room {
    partition: MemoryPartition,
    start: History,
    admin_join: OwnedEventId,
    join_rules: OwnedEventId,
    /// What every event cites: the power levels, and before version 12 the create event.
    basic_auth: Vec<OwnedEventId>,
    joins: Vec<OwnedEventId>,
    clock: u64,
}

fn user(index: usize) -> String {
    format!("@user{index}:s{}.test", index % 35)
}

fn message(sender: &str) -> Draft {
    draft(sender, "m.room.message", None, json!({"msgtype": "m.text", "body": "x".repeat(660)}))
}

impl Room {
    fn new(version: &RoomVersionId, members: usize) -> Self {
        let mut start = History::new(version.clone(), ADMIN);
        let mut partition = MemoryPartition::new(|builder| {
            let server = local_server(StandardResolver);
            halyard_history::register(builder, &server.identity.server_name);
            halyard_rooms::register(builder, server);
        });
        let ann_join = start.append(member(ANN, ANN, "join"));
        partition.write(start.join(&ann_join)).unwrap();
        let [create, admin_join, levels, join_rules, _] = start.events.clone().try_into().unwrap();
        let basic_auth =
            if *version == RoomVersionId::V12 { vec![levels] } else { vec![create, levels] };
        let mut room = Self {
            partition,
            start,
            admin_join,
            join_rules,
            basic_auth,
            joins: Vec::new(),
            clock: 100,
        };
        let joins = room.branch_of_joins(&ann_join, 0..members);
        room.joins = joins.iter().map(|join| join.id.clone()).collect();
        for joins in joins.chunks(5_000) {
            room.receive(joins.to_vec());
        }
        room
    }

    fn tip(&self) -> OwnedEventId {
        self.joins[self.joins.len() - 1].clone()
    }

    fn event(
        &mut self,
        parent: &OwnedEventId,
        draft: Draft,
        cites: &[OwnedEventId],
    ) -> SignedEvent {
        self.clock += 1;
        let (parents, auth) = (std::slice::from_ref(parent), &[&self.basic_auth, cites].concat());
        let place = Place { parents, auth, depth: self.clock, ts: self.clock };
        unsigned_event(&self.start.version.rules().unwrap(), Some(&self.start.room), &draft, place)
    }

    fn branch_of_joins(
        &mut self,
        parent: &OwnedEventId,
        users: std::ops::Range<usize>,
    ) -> Vec<SignedEvent> {
        let (mut parent, cites) = (parent.clone(), [self.join_rules.clone()]);
        let join = |index| {
            let join = self.event(&parent, member(&user(index), &user(index), "join"), &cites);
            parent = join.id.clone();
            join
        };
        users.map(join).collect()
    }

    fn by_member(&mut self, parent: &OwnedEventId, index: usize, draft: Draft) -> SignedEvent {
        self.event(parent, draft, &[self.joins[index].clone()])
    }

    fn leave(&mut self, parent: &OwnedEventId, index: usize) -> SignedEvent {
        self.by_member(parent, index, member(&user(index), &user(index), "leave"))
    }

    fn by_admin(
        &mut self,
        parent: &OwnedEventId,
        kind: &str,
        content: serde_json::Value,
    ) -> SignedEvent {
        let cites = [self.admin_join.clone()];
        self.event(parent, draft(ADMIN, kind, Some(""), content), &cites)
    }

    fn receive(&mut self, events: Vec<SignedEvent>) -> Duration {
        let request = ReceiveEvents { events, ..self.start.push(&[]) };
        let started = Instant::now();
        let received = self.partition.write(request).unwrap();
        assert!(
            matches!(&received, Received::Done { rejected } if rejected.is_empty()),
            "{received:?}"
        );
        started.elapsed()
    }

    fn send(&mut self, draft: Draft) -> Duration {
        self.clock += 1;
        let transaction = Some(Transaction { device: "D".into(), id: self.clock.to_string() });
        let room = self.start.room.clone();
        let command = SendEvent { transaction, ..SendEvent::new(room, draft) };
        let started = Instant::now();
        self.partition.write(command).unwrap();
        started.elapsed()
    }

    fn merge(&mut self, name: &str, events: Vec<SignedEvent>) {
        let before = self.partition.position();
        let took = self.receive(events);
        let [(_, _, Commit::Room(commit))] = &self.partition.commits(before)[..] else {
            panic!("one commit")
        };
        println!("  {name}: {took:.2?}, {} deltas", commit.deltas.len());
    }
}

fn report(name: &str, runs: usize, run: impl FnMut(usize) -> Duration) {
    let mut times = Vec::from_iter((0..runs).map(run));
    times.sort();
    println!("  {name}: median {:.2?}, worst {:.2?}", times[runs / 2], times[runs - 1]);
}

fn many_tips(version: &RoomVersionId, count: usize) {
    let mut room = Room::new(version, MEMBERS);
    let fork = room.tip();
    let mut tips = Vec::from_iter((0..count).map(|index| room.leave(&fork, index * 13)));
    println!("  all tips in one commit: {:.2?}", room.receive(tips.clone()));
    let mut extend = |room: &mut Room, run: usize, draft: fn(&str) -> Draft, index: usize| {
        let tip = &mut tips[run % count];
        *tip = room.by_member(&tip.id, index, draft(&user(index)));
        room.receive(vec![tip.clone()])
    };
    report("remote message", 21, |run| extend(&mut room, run, message, 1));
    let leave = |user: &str| member(user, user, "leave");
    report("remote state event", 21, |run| extend(&mut room, run, leave, run * 13 + 2));
    // Each local event merges 20 tips, so these are few.
    report("local message", 3, |_| room.send(message(ANN)));
    report("local state event", 3, |run| {
        let content = json!({"membership": "join", "displayname": run.to_string()});
        room.send(draft(ANN, "m.room.member", Some(ANN), content))
    });
}

fn big_merges(version: &RoomVersionId) {
    let mut room = Room::new(version, MEMBERS);
    let mut parent = room.tip();
    let topic = room.by_admin(&parent, "m.room.topic", json!({"topic": "split"}));
    room.receive(vec![topic]);
    let leave = |index| {
        let leave = room.leave(&parent, index);
        parent = leave.id.clone();
        leave
    };
    let branch = (0..REWRITTEN).map(leave).collect();
    room.merge("a side branch of 20,000 leaves", branch);
    println!("  the local message that cites both tips: {:.2?}", room.send(message(ANN)));

    let mut room = Room::new(version, MEMBERS);
    let fork = room.joins[MEMBERS - REWRITTEN - 1].clone();
    let closing = room.by_admin(&fork, "m.room.join_rules", json!({"join_rule": "invite"}));
    room.merge("one event that deletes 20,000 joins", vec![closing]);
}

/// An argument, such as `500 tips`, picks the cases whose names contain it.
fn main() {
    let wanted = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let starts = |name: String| {
        let is_wanted = wanted.as_ref().is_none_or(|wanted| name.contains(wanted));
        is_wanted.then(|| println!("{name}")).is_some()
    };
    if starts("a room of three members".into()) {
        let mut room = Room::new(&RoomVersionId::V11, 1);
        report("local message", 50_000, |_| room.send(message(ANN)));
    }
    for version in [RoomVersionId::V11, RoomVersionId::V12] {
        for tips in [1, 500, 5_000] {
            if starts(format!("version {version}, {tips} tips")) {
                many_tips(&version, tips);
            }
        }
        if starts(format!("version {version}, merges")) {
            big_merges(&version);
        }
    }
}
