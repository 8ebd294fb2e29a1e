//! Plays senders that stall, crash and overlap against a real queue in memory.

use halyard_model::Json;
use halyard_partition::testing::MemoryPartition;
use halyard_protocol::outgoing::{
    Addressees, Progress, QueuePage, ReadProgress, ReadQueue, SaveProgress, Slots,
};
use proptest::prelude::*;
use ruma::OwnedServerName;
use serde::Deserialize;
use serde_json::json;

use super::*;
use crate::{
    convoy::{self, Want},
    pool::Pool,
};

const PARTITION: PartitionId = PartitionId(0);
const SERVERS: usize = 3;

fn server(index: usize) -> OwnedServerName {
    format!("s{index}.test").try_into().unwrap()
}

struct World {
    partition: MemoryPartition,
    pool: Pool,
    /// For each server, the numbers of the payloads that it is owed, and those that it got.
    owed: [Vec<usize>; SERVERS],
    got: [Vec<usize>; SERVERS],
    /// By number.
    rooms: Vec<u8>,
}

#[derive(Deserialize)]
struct Numbered {
    n: usize,
}

struct Node {
    scanned: CommitNo,
    backlogs: HashMap<OwnedServerName, Backlog>,
}

impl World {
    fn new() -> Self {
        let partition = MemoryPartition::new(halyard_outgoing::register);
        Self {
            partition,
            pool: Pool::default(),
            owed: Default::default(),
            got: Default::default(),
            rooms: Vec::new(),
        }
    }

    fn queue(&mut self, to: &[usize], room: u8, count: usize, bytes: usize) {
        let numbers = self.rooms.len()..self.rooms.len() + count;
        self.rooms.resize(numbers.end, room);
        to.iter().for_each(|&index| self.owed[index].extend(numbers.clone()));
        // Room 3 stands for the payloads that name none.
        let name = (room != 3).then(|| room.to_string());
        let pdu = |n| json!({ "room_id": name, "n": n, "text": " ".repeat(bytes) });
        let pdus: Vec<_> = numbers.map(|number| Json::of(&pdu(number))).collect();
        let send = self.partition.transact("room", |txn| {
            halyard_outgoing::send_pdus(
                txn,
                to.iter().copied().map(server).collect(),
                pdus.clone(),
            );
            Ok(())
        });
        send.unwrap();
    }

    fn by_room<'a>(&self, numbers: impl Iterator<Item = &'a usize>) -> HashMap<u8, Vec<usize>> {
        numbers.copied().into_group_map_by(|number| self.rooms[*number])
    }

    fn start(&self) -> Node {
        let stored = self.partition.read(ReadProgress { slots: Slots::ALL }).unwrap();
        let mut node = Node { scanned: stored.scanned, backlogs: HashMap::new() };
        for (server, cursor) in stored.cursors {
            node.backlogs.entry(server).or_default().resume(PARTITION, cursor);
        }
        node
    }

    fn page(&self, after: CommitNo, addressed_to: Addressees) -> QueuePage {
        self.partition.read(ReadQueue { after, addressed_to }).unwrap()
    }

    fn scan(&self, node: &mut Node) -> bool {
        let page = self.page(node.scanned, Addressees::Slots(Slots::ALL));
        for (server, rows) in self.pool.by_destination(page.rows) {
            let backlog = node.backlogs.entry(server).or_default();
            rows.into_iter().for_each(|(commit, row)| backlog.offer(PARTITION, commit, row));
        }
        std::mem::replace(&mut node.scanned, page.upto) < page.upto
    }

    /// Makes a read if this server wants one, and takes along all others that it serves.
    fn catch_up(&self, node: &mut Node, index: usize) -> bool {
        let (first, backlogs) = (server(index), &mut node.backlogs);
        if backlogs[&first].wanted().is_empty() {
            return false;
        }
        let wants = backlogs.iter_mut().filter_map(|(server, backlog)| {
            let (_, after) = backlog.wanted().pop().filter(|_| !backlog.stalled)?;
            Some(Want { server: server.clone(), after, reply: (backlog, after) })
        });
        let mut waiting = wants.sorted_by_key(|want| want.server != first).collect_vec();
        let page = self.partition.read(convoy::next_read(&waiting)).unwrap();
        for ((backlog, after), page) in convoy::hand_out(&mut waiting, page, &self.pool) {
            backlog.catch_up(PARTITION, after, page);
        }
        true
    }

    fn deliver(&mut self, node: &mut Node, index: usize, pages: usize) -> bool {
        let backlog = node.backlogs.entry(server(index)).or_default();
        backlog.stalled = false;
        let behind = backlog.wanted().pop();
        for _ in 0..pages {
            if !self.catch_up(node, index) {
                break;
            }
        }
        let backlog = node.backlogs.entry(server(index)).or_default();
        let Some(transaction) = backlog.next(usize::MAX) else { return behind.is_some() };
        assert!(transaction.payloads.len() <= MAX_PDUS);
        let number = |payload: &Payload| payload.json().parse::<Numbered>().unwrap().n;
        self.got[index].extend(transaction.payloads.iter().map(number));
        backlog.delivered(transaction);
        true
    }

    fn save(&mut self, node: &mut Node) {
        let (mut cursors, mut passed) = (Vec::new(), Vec::new());
        for (server, backlog) in &mut node.backlogs {
            if let Some((cursor, rows)) = backlog.take_progress(PARTITION) {
                cursors.push((server.clone(), cursor));
                passed.extend(rows);
            }
        }
        let progress = Progress { scanned: node.scanned, cursors };
        let save = SaveProgress { queue: "queue".into(), slots: Slots::ALL, progress, passed };
        self.partition.write(save).unwrap();
    }

    fn drain(&mut self, node: &mut Node) {
        while self.scan(node) {}
        (0..SERVERS).for_each(|index| while self.deliver(node, index, 1) {});
        self.save(node);
    }
}

#[derive(Clone, Debug)]
enum Step {
    Queue { to: Vec<usize>, room: u8, count: usize, bytes: usize },
    Scan,
    Deliver(usize, usize),
    Stall(usize),
    Save,
    Sweep,
    Crash,
}

fn step() -> impl Strategy<Value = Step> {
    let to = proptest::sample::subsequence((0..SERVERS).collect_vec(), 1..=SERVERS);
    let size = prop_oneof![6 => Just((1, 0)), 1 => Just((70, 0)), 1 => Just((7, 60_000))];
    prop_oneof![
        5 => (to, 0..4u8, size).prop_map(|(to, room, (count, bytes))| Step::Queue { to, room, count, bytes }),
        4 => Just(Step::Scan),
        5 => (0..SERVERS, 1..9usize).prop_map(|(index, pages)| Step::Deliver(index, pages)),
        1 => (0..SERVERS).prop_map(Step::Stall),
        2 => Just(Step::Save),
        3 => Just(Step::Sweep),
        1 => Just(Step::Crash),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn everything_arrives_in_order_and_is_then_trimmed(
        steps in proptest::collection::vec((0..2usize, step()), 0..80),
    ) {
        let mut world = World::new();
        let mut nodes = [world.start(), world.start()];
        for (node, step) in steps {
            let node = &mut nodes[node];
            match step {
                Step::Queue { to, room, count, bytes } => world.queue(&to, room, count, bytes),
                Step::Scan => drop(world.scan(node)),
                Step::Deliver(index, pages) => drop(world.deliver(node, index, pages)),
                Step::Stall(index) => node.backlogs.entry(server(index)).or_default().stalled = true,
                Step::Save => world.save(node),
                Step::Sweep => node.backlogs.retain(|_, backlog| !backlog.is_settled()),
                Step::Crash => *node = world.start(),
            }
        }
        world.drain(&mut nodes[0]);
        for (got, owed) in world.got.iter().zip(&world.owed) {
            prop_assert_eq!(world.by_room(got.iter().unique()), world.by_room(owed.iter()));
        }
        prop_assert!(world.page(CommitNo(0), Addressees::Slots(Slots::ALL)).rows.is_empty());
        prop_assert!(nodes[0].backlogs.values().all(Backlog::is_settled));
        prop_assert!(world.start().backlogs.is_empty());
    }
}

#[test]
fn a_server_that_takes_nothing_holds_little_memory_and_keeps_its_rows() {
    let mut world = World::new();
    let mut node = world.start();
    for _ in 0..100 {
        world.queue(&[0, 1], 0, 1, 60_000);
        world.scan(&mut node);
        world.deliver(&mut node, 0, 1);
    }
    world.save(&mut node);
    assert_eq!(world.got[0], world.owed[0]);
    assert!(node.backlogs[&server(1)].held_bytes < MAX_HELD_BYTES + 61_000);

    let mut successor = world.start();
    world.drain(&mut successor);
    assert_eq!(world.got, world.owed);
}

#[test]
fn a_transaction_that_is_repeated_has_lost_what_was_redacted_meanwhile() {
    let event = |signature, body| Json::of(&json!({ "signatures": signature, "body": body }));
    let owed = |pdu| Owed { shared: Shared::new(Payload::Pdu(pdu)), queued_at_ms: 0 };
    let mut backlog = Backlog::default();
    backlog.offer_fleeting(Payload::Edu(Json::empty_object()));
    backlog.offer(PARTITION, CommitNo(1), vec![owed(event(1, "hello")), owed(event(2, "secret"))]);
    let mut transaction = backlog.next(usize::MAX).unwrap();
    backlog.redact(&Shared::new(Payload::Pdu(event(2, ""))));
    backlog.refresh(&mut transaction);
    assert_eq!(transaction.payloads[1..], [event(1, "hello"), event(2, "")].map(Payload::Pdu));
    backlog.delivered(transaction);
    assert_eq!(backlog.held_bytes, 0);
}

#[test]
fn a_silent_partition_holds_back_only_its_events_and_their_receipts() {
    let event = |room| Payload::Pdu(Json::of(&json!({ "room_id": room })));
    let edu = |kind| Payload::Edu(Json::of(&json!({ "edu_type": kind, "content": { "!a": {} } })));
    let (receipt, mail) = (edu("m.receipt"), edu("m.direct_to_device"));
    let owed = |payload: &Payload| Owed { shared: Shared::new(payload.clone()), queued_at_ms: 0 };
    let mut backlog = Backlog::default();
    backlog.offer(PARTITION, CommitNo(1), [&event("!a"), &receipt, &mail].map(owed).into());
    backlog.offer(PartitionId(1), CommitNo(1), vec![owed(&event("!b"))]);
    backlog.silent.insert(PARTITION);
    let transaction = backlog.next(usize::MAX).unwrap();
    assert_eq!((&*transaction.payloads, transaction.is_full), (&[mail, event("!b")][..], false));
    backlog.delivered(transaction);
    assert!(backlog.next(usize::MAX).is_none() && !backlog.is_settled());
    backlog.silent.clear();
    assert_eq!(backlog.next(usize::MAX).unwrap().payloads, [event("!a"), receipt]);
}

#[test]
fn a_rooms_backlog_holds_up_neither_its_neighbour_nor_another_partition() {
    let event = |room, n| Payload::Pdu(Json::of(&json!({ "room_id": room, "n": n })));
    let row = |payload| vec![Owed { shared: Shared::new(payload), queued_at_ms: 0 }];
    let mut backlog = Backlog::default();
    (1..=500).for_each(|n| backlog.offer(PARTITION, CommitNo(n), row(event("!busy", n))));
    backlog.offer(PARTITION, CommitNo(501), row(event("!near", 0)));
    (502..50_000).for_each(|n| backlog.offer(PARTITION, CommitNo(n), row(event("!busy", n))));
    backlog.offer(PartitionId(1), CommitNo(1), row(event("!far", 0)));

    let transaction = backlog.next(usize::MAX).unwrap();
    let oldest = (1..=48).map(|n| event("!busy", n));
    assert_eq!(
        transaction.payloads,
        oldest.chain([event("!near", 0), event("!far", 0)]).collect_vec()
    );
    backlog.delivered(transaction);
    assert_eq!(backlog.take_progress(PARTITION).unwrap().0.delivered, CommitNo(48));
}

#[test]
fn a_quiet_room_passes_a_backlog_that_is_far_larger_than_the_head() {
    let mut world = World::new();
    for room in [0; 150].into_iter().chain([1, 0, 1]) {
        world.queue(&[0], room, 1, if room == 0 { 60_000 } else { 0 });
    }
    let mut node = world.start();
    while world.scan(&mut node) {}
    world.deliver(&mut node, 0, usize::MAX);
    assert_eq!(world.by_room(world.got[0].iter()).get(&1), Some(&vec![150, 152]));

    world.drain(&mut node);
    assert_eq!(world.by_room(world.got[0].iter()), world.by_room(world.owed[0].iter()));
    assert!(world.page(CommitNo(0), Addressees::Slots(Slots::ALL)).rows.is_empty());
}

#[test]
fn two_thousand_servers_that_are_behind_share_their_reads_and_one_copy_of_each_event() {
    let (mut world, servers, events) = (World::new(), 2000, 100);
    let mut node = world.start();
    for n in 0..events {
        // They fail at ten different places.
        for index in (n..servers).step_by(10) {
            node.backlogs.entry(server(index)).or_default().stalled = true;
        }
        let send = world.partition.transact("room", |txn| {
            let pdu = Json::of(&json!({ "room_id": "!wide", "n": n }));
            halyard_outgoing::send_pdus(txn, (0..servers).map(server).collect(), vec![pdu]);
            Ok(())
        });
        send.unwrap();
        world.scan(&mut node);
    }
    // One returns by itself, and then the rest together.
    for returning in [0..1, 1..servers] {
        let mut reads = 0;
        for index in returning.clone() {
            node.backlogs.entry(server(index)).or_default().stalled = false;
        }
        for index in returning {
            while world.catch_up(&mut node, index) {
                reads += 1;
            }
        }
        assert!((2..=4).contains(&reads), "{reads} reads");
    }
    let copies = |backlog: &Backlog| {
        backlog.held.iter().map(|it| Arc::as_ptr(&it.owed.shared)).collect_vec()
    };
    assert_eq!(
        node.backlogs.values().map(copies).all_equal_value().ok().map(|it| it.len()),
        Some(events)
    );
}
