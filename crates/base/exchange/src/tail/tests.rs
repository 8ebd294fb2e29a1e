use std::time::Duration;

use halyard_model::{ClusterMap, CommitRecord, Hint, PartitionId, Placement};

use super::*;

/// So many users make a record as large as a packet.
const USERS_A_PACKET: usize = PACKET_BYTES / size_of::<Hint>();

fn founded(epoch: u64, now: Instant) -> Tail {
    let partitions = vec![Placement::default()];
    let map = ClusterMap { version: 1, partitions, ..ClusterMap::default() };
    let mut tail = Tail::new(now);
    tail.restart(Arc::new(Frontier::new(Epoch(epoch), Arc::new(map))));
    tail
}

fn log() -> Tail {
    founded(1, Instant::now())
}

fn mark(position: u64) -> Mark {
    Mark { position: Position(position), ..log().mark().unwrap() }
}

fn push(tail: &mut Tail, record: Record) -> Run {
    let mut frontier = (*tail.frontier).clone();
    frontier.advance(&record);
    let run = Run::from([record]);
    tail.extend(vec![run.clone()], Arc::new(frontier));
    run
}

fn commit(tail: &mut Tail, users: usize) -> Run {
    let recorded = tail.frontier.partitions[0].commit;
    let record = CommitRecord {
        partition: PartitionId(0),
        hash: Default::default(),
        generation: 0,
        commit: recorded.next(),
        recorded,
        room: None,
        users: vec![Hint(0); users],
        changes_sessions: false,
        child: None,
        outgoing: false,
        parcel: None,
    };
    push(tail, Record::Commit(record))
}

fn runs_after(tail: &Tail, mark: Mark) -> Option<Vec<Run>> {
    tail.packet_after(mark).map(|(runs, ..)| runs)
}

fn restart_from(source: &Tail) -> Stretch {
    Stretch::Restart(source.newest_packet().0, source.frontier.clone())
}

fn after(mark: Mark, runs: Vec<Run>) -> Stretch {
    Stretch::After(mark, runs.into_iter().map(Into::into).collect())
}

#[test]
fn a_node_gets_the_changes_that_it_missed_or_else_needs_the_whole_map() {
    let (mut tail, mut changes) = (log(), Vec::new());
    for _ in 0..=KEPT_MAP_CHANGES {
        let change = Arc::new(MapChange::between(&tail.frontier.map, &tail.frontier.map));
        push(&mut tail, Record::MapChange(change.clone()));
        changes.push(change);
    }
    assert_eq!(tail.map_changes_after(1), None);
    assert_eq!(tail.map_changes_after(2), Some(changes[1..].into()));
    assert_eq!(tail.map_changes_after(1000), Some(Vec::new()));
}

#[test]
fn only_a_mark_that_it_has_reached_says_that_nothing_is_new() {
    let began = Instant::now();
    let (mut tail, now) = (founded(1, began), began + Duration::from_secs(1));
    tail.confirm(mark(1), began, now);
    tail.confirm(founded(2, began).mark().unwrap(), began, now);
    assert_eq!(tail.heard_at, began);
    tail.confirm(mark(0), began, now);
    assert_eq!(tail.heard_at, now);
}

#[test]
fn a_reader_ahead_of_its_source_gets_only_what_follows_its_mark() {
    let mut tail = log();
    assert_eq!(runs_after(&tail, mark(1)), Some(Vec::new()));
    commit(&mut tail, 0);
    assert_eq!(runs_after(&tail, mark(1)), Some(Vec::new()));
    let second = commit(&mut tail, 0);
    assert_eq!(runs_after(&tail, mark(1)), Some(vec![second]));
}

#[test]
fn a_reader_behind_the_tail_is_told_and_one_within_it_gets_bounded_packets() {
    let mut tail = log();
    let runs: Vec<_> = (0..40).map(|_| commit(&mut tail, USERS_A_PACKET)).collect();
    assert!(tail.after(mark(0)).is_none() && tail.bytes <= KEPT_BYTES);
    let (packet, _, end) = tail.packet_after(mark(30)).unwrap();
    assert!(packet == runs[30..=30] && end == mark(31));
    assert!(tail.newest_packet().0 == runs[39..]);
}

#[test]
fn records_count_as_no_newer_than_the_last_ask_that_left_nothing_behind() {
    let began = Instant::now();
    let at = |second| began + Duration::from_secs(second);
    let (mut source, mut tail) = (log(), founded(1, began));
    for (position, answer) in [(0, 1), (1, 3), (2, 3), (3, 4)] {
        let now = at(position + 2);
        tail.take(after(mark(position), vec![commit(&mut source, 0)]), now);
        tail.confirm(mark(answer), at(position + 1), now);
    }
    let ages = tail.after(mark(0)).unwrap().map(|kept| kept.ordered_after);
    assert_eq!(Vec::from_iter(ages), [0, 1, 1, 3].map(at));
}

#[test]
fn runs_that_do_not_follow_its_mark_are_ignored() {
    let (mut source, mut tail) = (log(), log());
    let [first, second] = [(); 2].map(|()| vec![commit(&mut source, 0)]);
    tail.take(after(mark(1), second), Instant::now());
    assert_eq!(tail.mark(), Some(mark(0)));
    for _ in 0..2 {
        tail.take(after(mark(0), first.clone()), Instant::now());
        assert_eq!(tail.mark(), Some(mark(1)));
    }
}

#[test]
fn a_reader_from_another_epoch_starts_again_and_can_serve_the_newest_records() {
    let (mut source, mut tail) = (log(), founded(2, Instant::now()));
    let run = commit(&mut source, 0);
    assert_eq!(runs_after(&source, tail.mark().unwrap()), None);
    tail.take(restart_from(&source), Instant::now());
    assert_eq!((tail.mark(), runs_after(&tail, mark(0))), (source.mark(), Some(vec![run])));
}

#[test]
fn a_log_that_was_rolled_back_is_not_followed_until_its_epoch_ends() {
    let (mut source, mut tail) = (log(), log());
    commit(&mut tail, 0);
    push(&mut source, Record::Reign(ReignKind::Ordinary.number(u32::MAX)));
    assert_eq!(runs_after(&source, mark(1)), None);
    tail.take(restart_from(&source), Instant::now());
    assert_eq!((tail.mark(), tail.is_ahead_of_log), (Some(mark(1)), true));

    let renewed = founded(2, Instant::now());
    tail.take(restart_from(&renewed), Instant::now());
    assert_eq!((tail.mark(), tail.is_ahead_of_log), (renewed.mark(), false));
}

#[test]
fn only_a_tail_that_shows_no_lost_commit_may_be_dropped() {
    let may_be_dropped = |has_own_commit, kind: ReignKind| {
        let (mut source, mut tail) = (log(), log());
        commit(&mut source, 0);
        commit(&mut tail, 0);
        if has_own_commit {
            commit(&mut tail, 0);
        }
        push(&mut tail, Record::Reign(kind.number(7 << 8)));
        push(&mut source, Record::Reign(ReignKind::Ordinary.number(u32::MAX)));
        commit(&mut source, 0);
        tail.take(restart_from(&source), Instant::now());
        assert!(tail.is_ahead_of_log);
        tail.may_be_dropped
    };
    assert!(may_be_dropped(false, ReignKind::AfterLoss));
    assert!(!may_be_dropped(true, ReignKind::AfterLoss));
    assert!(!may_be_dropped(false, ReignKind::Ordinary));
}
