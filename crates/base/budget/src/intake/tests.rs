//! One worker's intake in a modelled cluster, whose room shows a second late.

use std::collections::{BTreeMap, VecDeque};

use halyard_model::Error;

use super::*;
use crate::Principal;

const MS: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default)]
struct Second {
    messages: u32,
    signals: u32,
    floods: u32,
    refused: u32,
    /// By a partition.
    refused_later: u32,
    longest_wait: Duration,
    is_limited: bool,
}

/// `offered` gives each second's messages, signals and messages of one flooder. Only the first are repeated.
/// `room` is told the second, and how many writes were carried in the one before the last. The partitions
/// refuse what exceeds `capacity`.
fn play(
    seconds: u32,
    capacity: u32,
    offered: impl Fn(u32) -> [u32; 3],
    room: impl Fn(u32, u32) -> Room,
) -> Vec<Second> {
    let start = Instant::now();
    let (mut intake, mut all) =
        (Intake::new(start, 1, 1), vec![Second::default(); seconds as usize + 2]);
    let (mut returning, mut carried) = (BTreeMap::<u32, u32>::new(), VecDeque::from([0; 8]));
    let mut sender = 0;
    for ms in 0..seconds * 1000 {
        let (now, second) = (start + ms * MS, ms as usize / 1000);
        if ms % 500 == 0 {
            intake.hear(now, room(ms / 1000, carried[0] + carried[1]));
            carried.pop_front();
            carried.push_back(0);
        }
        all[second].is_limited |= intake.per_s().is_some();
        let mut due = offered(ms / 1000).map(|per_s| (ms + 1) * per_s / 1000 - ms * per_s / 1000);
        due[0] += returning.remove(&ms).unwrap_or(0);
        for kind in [2, 1, 0].into_iter().flat_map(|it| std::iter::repeat_n(it, due[it] as usize)) {
            sender += 1;
            let class = if kind == 1 { Class::Signal } else { Class::Write };
            let principal = Principal::named(if kind == 2 { 0 } else { sender });
            let claim = Claim { principal, class, work: 1 };
            let retry_after_ms =
                match intake.check(now, class).and_then(|()| intake.take(now, claim)) {
                    Ok(wait) => {
                        let begins = (ms + wait.as_millis() as u32) as usize;
                        let half = &mut carried[3 + begins / 500 - ms as usize / 500];
                        if *half < capacity / 2 {
                            let then = &mut all[begins / 1000];
                            then.longest_wait = then.longest_wait.max(wait);
                            *[&mut then.messages, &mut then.signals, &mut then.floods][kind] += 1;
                            *half += 1;
                            continue;
                        }
                        intake.note_refused_later();
                        all[second].refused_later += 1;
                        1000
                    }
                    Err(Error::Overloaded { retry_after_ms }) => retry_after_ms as u32,
                    Err(error) => panic!("{error}"),
                };
            all[second].refused += u32::from(kind != 2);
            *returning.entry(ms + retry_after_ms).or_default() += u32::from(kind == 0);
        }
    }
    all.truncate(seconds as usize);
    all
}

fn room_for(capacity: u32, taken: u32) -> Room {
    match taken * 10 / capacity {
        ..7 => Room::Ample,
        7..10 => Room::Tight,
        _ => Room::Spent,
    }
}

fn sum(seconds: &[Second], count: impl Fn(&Second) -> u32) -> u32 {
    seconds.iter().map(count).sum()
}

fn taken(second: &Second) -> u32 {
    second.messages + second.signals + second.floods
}

#[test]
fn saved_up_messages_come_in_at_the_clusters_pace_and_then_the_limit_ends() {
    let room = |second, taken| if second < 20 { Room::Loading } else { room_for(250, taken) };
    let all = play(80, u32::MAX, |_| [60, 100, 0], room);
    assert!(all[2..20].iter().all(|it| it.messages == 5 && it.signals == 0), "{all:?}");
    assert!(all.iter().all(|it| taken(it) <= 330), "{all:?}");
    assert!(sum(&all[..50], |it| it.messages) >= 49 * 60, "{all:?}");
    assert!(all[70..].iter().all(|it| !it.is_limited && it.refused == 0), "{all:?}");
}

#[test]
fn three_times_the_capacity_keeps_the_cluster_near_it_and_signals_give_way() {
    let offered = |second| if second < 60 { [1140, 1860, 0] } else { [100, 160, 0] };
    let all = play(130, 1000, offered, |_, carried| room_for(1000, carried));
    let during = &all[10..60];
    assert!(sum(during, |it| it.messages) >= 50 * 800, "{all:?}");
    assert!(sum(during, |it| it.signals) < 50 * 50, "{all:?}");
    assert!(sum(during, |it| it.refused_later) < sum(during, |it| it.refused) / 20, "{all:?}");
    assert!(all[120..].iter().all(|it| !it.is_limited && it.refused == 0), "{all:?}");
}

#[test]
fn a_moment_without_room_limits_nothing_however_often_it_comes() {
    let room = |second, _| if second % 4 == 0 { Room::Tight } else { Room::Spent };
    assert!(play(60, u32::MAX, |_| [600, 1000, 0], room).iter().all(|it| !it.is_limited));
}

#[test]
fn a_lack_of_room_that_messages_do_not_cause_costs_half_at_most_and_ends() {
    let all = play(80, u32::MAX, |_| [400, 0, 0], |_, _| Room::Spent);
    assert!(all.iter().all(|it| it.messages >= 190), "{all:?}");
    assert!(all[60..].iter().all(|it| !it.is_limited && it.refused == 0), "{all:?}");
}

#[test]
fn a_flooder_gets_only_what_others_leave_of_the_floor() {
    let all = play(30, u32::MAX, |_| [3, 0, 1000], |_, _| Room::Loading);
    assert_eq!(sum(&all, |it| it.refused), 0);
    assert!(all.iter().all(|it| it.longest_wait <= 1200 * MS), "{all:?}");
    assert!(sum(&all, |it| it.floods) >= 30, "{all:?}");
}

#[test]
fn requests_whose_senders_never_become_known_take_nothing() {
    let now = Instant::now();
    let mut intake = Intake::new(now, 1, 1);
    intake.hear(now, Room::Loading);
    assert!((0..1000).all(|_| intake.check(now, Class::Write).is_ok()));
    let claim = Claim { principal: Principal::named("ann"), class: Class::Write, work: 1 };
    assert_eq!(intake.take(now, claim), Ok(Duration::ZERO));
}

#[test]
fn a_limit_ends_although_all_traffic_comes_in_bursts() {
    for (class, every_ms) in [(Class::Signal, 2000), (Class::Write, 2000), (Class::Signal, 4500)] {
        let start = Instant::now();
        let mut intake = Intake::new(start, 6, 1);
        intake.hear(start, Room::Loading);
        for ms in (500..60_000).step_by(500) {
            intake.hear(start + ms * MS, Room::Ample);
            for sender in (0..200).filter(|_| ms % every_ms == 0) {
                let claim = Claim { principal: Principal::named(ms + sender), class, work: 1 };
                _ = intake.take(start + (ms + 1) * MS, claim);
            }
        }
        assert_eq!(intake.per_s(), None, "with a burst each {every_ms} ms");
    }
}
