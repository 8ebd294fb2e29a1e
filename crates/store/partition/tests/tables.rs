//! Tables against a plain map, and what a failed command leaves behind.

use std::collections::BTreeMap;

use halyard_model::{CommitNo, Error, Position};
use halyard_partition::{Recent, THIS_COMMIT, Table, TableNo, Versioned, testing::MemoryPartition};
use proptest::prelude::*;
use ruma::{OwnedUserId, UserId, user_id};

const PLAIN: Table<(String, String, i64), u8> = Table::new(TableNo::Test4);
const VERSIONED: Versioned<(String,), u8> = Versioned::new(TableNo::Test5);
const RECENT: Recent<String, u64> = Recent::new(TableNo::Test6);
const QUEUE: Table<(CommitNo, u8), ()> = Table::new(TableNo::Test7);

fn text() -> impl Strategy<Value = String> {
    "[\u{0}\u{1}a\u{10ffff}]{0,2}"
}

fn partition() -> MemoryPartition {
    MemoryPartition::new(|_| {})
}

proptest! {
    #[test]
    fn a_command_scans_its_own_writes_over_stored_rows_from_either_end(
        commits in prop::collection::vec(
            prop::collection::vec(((text(), text(), -1_i64..2), any::<Option<u8>>()), 0..40),
            1..4,
        ),
        prefix in text(),
        ends in prop::collection::vec(any::<bool>(), 1..8),
    ) {
        let (mut partition, mut model) = (partition(), BTreeMap::new());
        for writes in commits {
            let scanned = partition.transact("owner", |txn| {
                for (key, value) in &writes {
                    match value {
                        Some(value) => PLAIN.put(txn, key, value),
                        None => PLAIN.delete(txn, key),
                    }
                }
                let mut rows = PLAIN.scan(txn, (&prefix,)).map(|row| (row.key, row.value));
                let next = |back: &bool| if *back { rows.next_back() } else { rows.next() };
                Ok(ends.iter().cycle().map_while(next).collect::<Vec<_>>())
            });
            model.extend(writes);
            let within = model.iter().filter(|(key, _)| key.0 == prefix);
            let mut rows = within.filter_map(|(key, value)| Some((key.clone(), (*value)?)));
            let next = |back: &bool| if *back { rows.next_back() } else { rows.next() };
            prop_assert_eq!(scanned?, ends.iter().cycle().map_while(next).collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_versioned_table_reads_as_it_was_at_every_position(
        commits in prop::collection::vec(
            prop::collection::vec((text(), any::<u8>()), 1..5),
            1..20,
        ),
    ) {
        let (mut partition, mut model, mut past) = (partition(), BTreeMap::new(), Vec::new());
        for writes in commits {
            partition.transact("owner", |txn| {
                writes.iter().for_each(|(key, value)| VERSIONED.put(txn, (key,), *value));
                Ok(())
            })?;
            model.extend(writes);
            past.push((partition.position(), model.clone()));
        }
        for (position, expected) in past {
            let view = partition.view_at(position);
            for key in model.keys() {
                let read = VERSIONED.stamped_at(&view, (key,), view.upto());
                prop_assert_eq!(read.map(|(_, value)| value), expected.get(key).copied());
            }
            let rows = VERSIONED.scan_at(&view, (), view.upto()).map(|row| (row.key.0, row.value));
            prop_assert_eq!(rows.collect::<BTreeMap<_, _>>(), expected);
        }
    }
}

#[test]
fn rows_that_lie_by_owner_stay_apart_by_table_and_by_owner() {
    const FIRST: Table<(OwnedUserId, u8), ()> = Table::new(TableNo::LedgerHead);
    const SECOND: Table<(OwnedUserId, u8), ()> = Table::new(TableNo::Test8);
    let (ann, longer) = (user_id!("@ann:a"), user_id!("@ann:ab"));
    let mut partition = partition();
    let written = partition.transact("owner", |txn| {
        for (table, user, number) in [(FIRST, ann, 255_u8), (SECOND, ann, 2), (FIRST, longer, 3)] {
            table.put(txn, (user, number), &());
        }
        Ok(())
    });
    written.unwrap();
    let view = partition.view_at(partition.position());
    assert!(FIRST.scan(&view, (ann,)).map(|row| row.key).eq([(ann.to_owned(), 255)]));
    assert!(SECOND.scan(&view, (ann,)).map(|row| row.key).eq([(ann.to_owned(), 2)]));
}

#[test]
fn a_recent_table_keeps_its_last_eight_values() {
    let mut partition = partition();
    let mut put = |value| {
        partition
            .transact("owner", |txn| {
                RECENT.put(txn, "key", value);
                Ok(())
            })
            .unwrap();
        partition.position()
    };
    let positions: Vec<_> = (0..20).map(&mut put).collect();
    let read = |position: &Position| RECENT.get(&partition.view_at(*position), "key");
    assert!(positions[12..].iter().map(read).eq((12..20).map(Some)));
    assert_eq!(read(&positions[11]), None);
}

#[test]
fn an_undoable_one_is_exact_for_1024_commits_and_never_gives_a_later_value() {
    let (mut partition, table) = (partition(), RECENT.undoable());
    let put = |value| {
        let put = |txn: &mut halyard_partition::Txn| {
            table.put(txn, "key", value);
            Ok(())
        };
        partition.transact("owner", put).unwrap();
        partition.position()
    };
    let positions: Vec<_> = (0..1100).map(put).collect();
    for (value, position) in (0..).zip(positions) {
        let read = table.get(&partition.view_at(position), "key");
        assert!(
            read == Some(value) || (read.is_none() && value < 1100 - 1024),
            "{value}: {read:?}"
        );
    }
}

#[test]
fn commit_numbers_are_filled_in_and_translate_to_positions() {
    let mut partition = partition();
    for _ in 0..3 {
        partition
            .transact("owner", |txn| {
                QUEUE.put(txn, (THIS_COMMIT, 7_u8), &());
                Ok(())
            })
            .unwrap();
    }
    let view = partition.view_at(Position(25));
    let rows = QUEUE.scan(&view, ()).map(|row| (row.key.0.0, view.position_of(row.commit)));
    assert!(rows.eq([(1, Some(Position(10))), (2, Some(Position(20))), (3, None)]));
    let commits = [0, 9, 10, 19, 20, 99].map(|position| view.commit_at(Position(position)).0);
    assert_eq!(commits, [0, 0, 1, 1, 2, 2]);
}

#[test]
fn a_failed_command_loses_its_rows_and_any_memo_built_on_them() {
    let mut partition = partition();
    let mut fail = |writes: bool| {
        let failed = partition.transact("owner", |txn| {
            txn.keep_memo(Box::new(1_u8), 1);
            if writes {
                RECENT.put(txn, "key", 1);
            }
            Err::<(), _>(Error::forbidden("no"))
        });
        assert!(failed.is_err());
        partition.transact("owner", |txn| Ok((txn.take_memo::<u8>(), RECENT.get(txn, "key"))))
    };
    assert_eq!(fail(false), Ok((Some(Box::new(1)), None)));
    assert_eq!(fail(true), Ok((None, None)));
}

#[test]
fn an_oversized_key_is_refused_and_never_found() {
    let (mut partition, key) = (partition(), "k".repeat(100_000));
    let written = partition.transact("owner", |txn| {
        RECENT.put(txn, &key, 1);
        Ok(())
    });
    assert!(matches!(written, Err(Error::Refused { status: 413, .. })));
    assert_eq!(RECENT.get(&partition.view_at(partition.position()), &key), None);
}

#[test]
fn every_user_of_a_table_is_found_among_any_number_of_their_other_rows() {
    const BEFORE: Table<(OwnedUserId, u32), ()> = Table::new(TableNo::Test1);
    const LISTED: Table<OwnedUserId, ()> = Table::new(TableNo::Test2);
    const AFTER: Table<(OwnedUserId, u32), ()> = Table::new(TableNo::Test3);
    let (mut partition, mut listed) = (MemoryPartition::new(|_| {}), Vec::new());
    let counts = [0_u32, 1, 31, 32, 33, 100];
    for (before, after, is_listed) in itertools::iproduct!(counts, counts, [false, true]) {
        let user = UserId::parse(format!("@{before}-{after}-{is_listed}:here")).unwrap();
        let written = partition.transact(user.as_str(), |txn| {
            (0..before).for_each(|n| BEFORE.put(txn, (&user, n), &()));
            (0..after).for_each(|n| AFTER.put(txn, (&user, n), &()));
            if is_listed {
                LISTED.flag(txn, &user);
            }
            Ok(())
        });
        written.unwrap();
        listed.extend(is_listed.then_some(user));
    }
    let view = partition.view_at(partition.position());
    listed.sort();
    assert_eq!(LISTED.users(&view, None).collect::<Vec<_>>(), listed);
    for (place, user) in listed.iter().enumerate() {
        assert_eq!(LISTED.users(&view, Some(user)).collect::<Vec<_>>(), listed[place + 1..]);
    }
}
