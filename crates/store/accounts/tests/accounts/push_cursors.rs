use halyard_model::{ClusterMap, Epoch, Era, Json, PartitionId};
use halyard_protocol::push::{
    AdvancePushers, CursorMove, FindPushers, MarkId, Pusher, PusherId, ReadPusher, SetPusher,
    push_slots,
};

use super::*;

const SINCE: Position = Position(1);

fn id(key: &str) -> PusherId {
    PusherId { user: ann(), app: "app".into(), key: key.into() }
}

fn set(store: &mut MemoryPartition, key: &str, since: Position) {
    let (device, settings) = ("A".into(), Json::empty_object());
    let pusher = Pusher { device, settings, set_ts: 0, since, cursor: since };
    store.write(SetPusher { id: id(key), pusher: Some((pusher, Epoch(1))) }).unwrap();
}

fn with_pushers(keys: &[&str]) -> MemoryPartition {
    let mut store = with_devices(&["A"]);
    keys.iter().for_each(|key| set(&mut store, key, SINCE));
    store
}

fn advance(
    store: &mut MemoryPartition,
    mark: u64,
    moves: &[(&str, u64, bool)],
    upto: u64,
) -> Vec<u32> {
    let moves = moves.iter().map(|&(key, cursor, follows)| CursorMove {
        id: id(key),
        since: SINCE,
        cursor: Position(cursor),
        follows,
    });
    let (mark, upto, moves) = (MarkId(mark), Some(Position(upto)), moves.collect());
    store.write(AdvancePushers { mark, epoch: Epoch(1), era: Era(1), moves, upto }).unwrap()
}

fn cursor(store: &MemoryPartition, key: &str) -> u64 {
    store.read(ReadPusher { id: id(key) }).unwrap().unwrap().pusher.cursor.0
}

#[test]
fn a_mark_moves_only_those_who_follow_it() {
    let mut store = with_pushers(&["level", "lags", "unknown"]);
    advance(&mut store, 7, &[("level", 10, true), ("lags", 10, true)], 10);
    advance(&mut store, 7, &[("lags", 12, false)], 20);
    advance(&mut store, 8, &[], 30);
    assert_eq!(["level", "lags", "unknown"].map(|key| cursor(&store, key)), [20, 12, 1]);
}

#[test]
fn a_worker_that_has_lost_a_pusher_leaves_it_with_its_successor() {
    let mut store = with_pushers(&["phone"]);
    advance(&mut store, 7, &[("phone", 10, true)], 10);
    assert!(advance(&mut store, 8, &[("phone", 20, true)], 20).is_empty());
    assert_eq!(advance(&mut store, 7, &[("phone", 20, false)], 25), [0]);
    advance(&mut store, 8, &[], 30);
    assert_eq!(cursor(&store, "phone"), 30);
}

#[test]
fn a_new_pusher_with_an_old_key_follows_no_mark() {
    let mut store = with_pushers(&["phone"]);
    advance(&mut store, 7, &[("phone", 10, true)], 10);
    store.write(SetPusher { id: id("phone"), pusher: None }).unwrap();
    set(&mut store, "phone", Position(11));
    assert_eq!(advance(&mut store, 7, &[("phone", 20, true)], 20), [0]);
    assert_eq!(cursor(&store, "phone"), 11);
}

#[test]
fn a_mark_that_is_followed_outlasts_a_sweep_and_a_split() {
    let mut store = with_pushers(&["phone"]);
    advance(&mut store, 0, &[("phone", 10, true)], 10);
    advance(&mut store, 0, &[], 20);
    (1..1100).for_each(|mark| drop(advance(&mut store, mark, &[], 30)));
    let child = store.split(|builder| halyard_accounts::register(builder, server_name!("hs.test")));
    let mut map = ClusterMap { partitions: vec![Default::default()], ..Default::default() };
    map.split(PartitionId(0));
    let (own, mut other) = match map.partition_of(ann().as_str()) {
        PartitionId(0) => (store, child),
        _ => (child, store),
    };
    assert_eq!(cursor(&own, "phone"), 20);
    assert_eq!(advance(&mut other, 0, &[("phone", 40, true)], 40), [0]);
}

#[test]
fn a_shards_pushers_are_found_without_reading_the_others() {
    let mut store = with_pushers(&["old"]);
    store.forget(halyard_partition::TableNo::PushersByShard);
    let before = store.position();
    store.migrate("pushers-by-shard").unwrap();
    let late = store.read_at(before, FindPushers::InSlots(vec![push_slots(&ann())[1]]));
    assert_eq!(late, Ok(vec![id("old")]), "a reader from before the migration misses nobody");
    ["new", "gone"].iter().for_each(|key| set(&mut store, key, SINCE));
    store.write(SetPusher { id: id("gone"), pusher: None }).unwrap();
    let find = |slot| store.read(FindPushers::InSlots(vec![slot])).unwrap();
    let slots = push_slots(&ann());
    assert_eq!(slots.map(find), [[id("new"), id("old")], [id("new"), id("old")]]);
    assert_eq!(find(slots[1] ^ 1), []);
}
