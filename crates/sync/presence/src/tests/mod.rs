//! What devices are shown, in a [world](world) of many workers.

mod model;
mod world;

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use self::world::{Asking, Device, World, room, user};
use super::*;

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
        world.restart(dying);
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
    world.turn(phone, None, State::Offline);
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
        world.restart(2);
        world.play(2).await;
        // Her first answer comes from another worker than the next.
        world.turn(ann, Some(1), State::Online);
        world.poll(ann, Asking::AtOnce);
        world.turn(ann, Some(returns_to), State::Online);
        world.play(5).await;
        assert_eq!(
            [1, 2, 3, 4, 5, 6].map(|user| world.seen(ann, user)),
            ["offline", "online", "offline", "offline", "online", "unknown"]
        );
        world.play(20).await;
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
    world.play(8).await;
    (1..3).for_each(|user| world.set_message(user, Some("out")));
    world.play(12).await;
    (0..2).for_each(|nth| world.restart(nth));
    for (device, worker) in [(ann, Some(0)), (bob, Some(1)), (cara, None)] {
        world.turn(device, worker, State::Online);
    }
    world.play(25).await;
    assert!(!world.has_anyone_been_offline());
    world.play(20).await;
    assert_eq!([1, 2].map(|user| world.seen(ann, user)), ["online", "offline"]);
    assert_eq!([1, 2].map(|user| world.message_seen(ann, user)), [Some("out"); 2]);
}

/// A known issue.
#[tokio::test(start_paused = true)]
async fn after_a_restart_of_all_a_new_message_takes_over_five_seconds() {
    let mut world = World::new(2);
    world.set_members("room", 0..2);
    let [_, bob] = [0, 1].map(|user| world.connect(user, user));
    world.play(12).await;
    (0..2).for_each(|nth| world.restart(nth));
    world.set_message(0, Some("new"));
    world.play(5).await;
    assert_eq!(world.message_seen(bob, 0), None);
    world.play(10).await;
    assert_eq!(world.message_seen(bob, 0), Some("new"));
}

#[tokio::test(start_paused = true)]
async fn a_device_gets_few_answers_however_many_come_and_go_and_a_crowd_comes_in_pages() {
    let mut world = World::new(3);
    for room in 0..5 {
        world.set_members(&room.to_string(), (1..250).map(|it| 250 * room + it).chain([0]));
    }
    (1..1250).for_each(|user| _ = world.connect(user, user % 2));
    world.play(12).await;
    // Its worker must copy the table in pages too.
    world.restart(2);
    let ann = world.connect(0, 2);
    world.play(5).await;
    assert_eq!(world.devices[ann].knows.len(), 1 + 5 * 249);
    assert_eq!(world.devices[ann].longest_answer, 500);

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
                2 => world.restart(victim),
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
        for (nth, device) in polling() {
            let is_near =
                |it: &usize| world.are_near(&user(device.user), &user(*it), world.position);
            for other in (0..24).filter(is_near) {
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
    // Their join is not known yet.
    received.into_iter().for_each(|received| presence.take_received(received, false));
    world.set_joined("room", [user(0), "@d:far".try_into().unwrap()].into());
    world.play(3).await;
    while let Some(received) = presence.next_received() {
        let is_member = received.user.server_name() == "far";
        presence.take_received(received, is_member);
    }
    world.play(5).await;
    assert_eq!((&*world.devices[ann].knows["@d:far"].0, presence.census()), ("online", [2, 2]));
    tokio::time::advance(Duration::from_secs(36 * 60)).await;
    world.play(10).await;
    assert_eq!((&*world.devices[ann].knows["@d:far"].0, presence.census()), ("offline", [2, 1]));
    tokio::time::advance(Duration::from_secs(8 * 86_400)).await;
    world.play(5).await;
    assert_eq!(presence.census(), [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_says_offline_ceases_to_count_at_once_wherever_it_says_so() {
    for worker in 0..3 {
        let mut world = World::new(3);
        world.set_members("room", 0..2);
        let [laptop, phone, bob] = [(0, 1), (0, 2), (1, 0)].map(|it| world.connect(it.0, it.1));
        world.play(12).await;
        world.turn(laptop, Some(worker), State::Offline);
        world.play(15).await;
        assert!(!world.has_anyone_been_offline(), "at {worker}");
        world.turn(phone, Some(worker), State::Offline);
        for seconds in [5, 30] {
            world.play(seconds).await;
            assert_eq!(world.seen(bob, 0), "offline", "at {worker}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_resumes_brings_nobody_back_who_has_gone() {
    let mut world = World::new(3);
    world.set_members("room", 0..2);
    let [ann, bob] = [(0, 1), (1, 0)].map(|it| world.connect(it.0, it.1));
    world.play(12).await;
    world.nodes[1].is_up = false;
    world.turn(ann, None, State::Online);
    world.play(40).await;
    assert_eq!(world.seen(bob, 0), "offline");
    (world.nodes[1].is_up, world.devices[bob].heard) = (true, Vec::new());
    world.play(40).await;
    assert_eq!(world.devices[bob].heard, []);
}

#[tokio::test(start_paused = true)]
async fn a_room_that_cannot_be_read_holds_up_neither_other_rooms_nor_going_offline() {
    let mut world = World::new(2);
    world.set_members("lost", [0, 1, 2]);
    world.set_members("sound", [0, 1]);
    let [ann, bob, _] = [0, 1, 2].map(|user| world.connect(user, 0));
    world.play(12).await;
    world.unreadable.extend([room("lost").into(), user(1).into()]);
    world.turn(ann, Some(1), State::Online);
    world.turn(bob, None, State::Online);
    world.play(38).await;
    assert_eq!([1, 2].map(|user| world.seen(ann, user)), ["offline", "online"]);
}

/// Ann has moved to a worker that cannot read one of her rooms. Then Dan takes Cara's place in the other.
async fn with_a_change_beside_a_lost_room() -> (World, usize) {
    let mut world = World::new(2);
    world.set_members("lost", [0, 4]);
    world.set_members("sound", 0..3);
    let [ann, ..] = [0, 1, 2, 3].map(|user| world.connect(user, 0));
    world.play(12).await;
    world.unreadable.insert(room("lost").into());
    world.turn(ann, Some(1), State::Online);
    world.play(8).await;
    world.set_members("sound", [0, 1, 3]);
    world.set_message(1, Some("later"));
    world.play(5).await;
    (world, ann)
}

#[tokio::test(start_paused = true)]
async fn a_room_that_cannot_be_read_holds_up_nobody_who_stays_in_another_that_changes() {
    let (world, ann) = with_a_change_beside_a_lost_room().await;
    assert_eq!(world.message_seen(ann, 1), Some("later"));
}

/// A known issue.
#[tokio::test(start_paused = true)]
async fn a_room_that_cannot_be_read_holds_up_those_who_join_or_leave_another() {
    let (mut world, ann) = with_a_change_beside_a_lost_room().await;
    world.play(60).await;
    assert_eq!([2, 3].map(|user| world.seen(ann, user)), ["online", "unknown"]);
    world.unreadable.clear();
    world.play(5).await;
    assert_eq!([2, 3].map(|user| world.seen(ann, user)), ["offline", "online"]);
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_resumes_does_not_bring_back_a_replaced_message() {
    let mut world = World::new(2);
    world.set_members("room", 0..3);
    let [_, bob, _] = [(0, 0), (1, 0), (2, 1)].map(|it| world.connect(it.0, it.1));
    world.play(12).await;
    world.set_message(0, Some("old"));
    world.play(1).await;
    world.nodes[1].is_up = false;
    world.set_message(0, Some("new"));
    world.play(3).await;
    assert_eq!(world.message_seen(bob, 0), Some("new"));
    world.nodes[1].is_up = true;
    world.unreadable.insert(user(0).into());
    world.turn(bob, Some(1), State::Online);
    for nth in 0..ticks(30) {
        world.poll(bob, Asking::AtOnce);
        assert_eq!(world.message_seen(bob, 0), Some("new"), "after {nth} ticks");
        if nth == ticks(2) {
            world.unreadable.clear();
        }
        world.tick().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_answer_brings_a_later_message_only_from_a_room_that_has_kept_its_members() {
    for stayers in [&[0, 1][..], &[0], &[1]] {
        let mut world = World::new(1);
        world.set_members("room", 0..2);
        let [_, bob] = [0, 1].map(|user| world.connect(user, 0));
        world.play(12).await;
        let slow = world.begin_slow_answer(bob);
        if stayers.len() < 2 {
            world.set_members("room", stayers.iter().copied());
        }
        world.set_message(0, Some("later"));
        world.play(1).await;
        assert_eq!(world.end_slow_answer(bob, slow).contains("later"), stayers.len() == 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_state_is_not_announced_to_the_rooms_that_were_read_before_it_was_set() {
    let mut world = World::new(1);
    world.set_members("federated", [0]);
    world.play(8).await;
    let (presence, workers) = (world.nodes[0].presence.clone(), world.workers(0));
    let local = presence.local(&user(0));
    presence.set_by_hand(&local, State::Online);
    assert_eq!(presence.tick(&workers).len(), 1);
    presence.set_by_hand(&local, State::Unavailable);
    presence.settle(&local, &workers);
    let circle = Circle { rooms: vec![(room("federated"), 1)], ..Circle::default() };
    assert!(presence.review(&local, Some(&circle), &workers, |_| true).is_none());
    world.play(1).await;
    assert_eq!(world.announced.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_room_is_read_once_for_all_its_viewers_however_its_members_change() {
    let mut world = World::new(1);
    world.set_members("room", 0..20);
    (0..10).for_each(|user| _ = world.connect(user, 0));
    for last in 20..80 {
        world.play(7).await;
        world.set_members("room", (0..10).chain(last - 10..last));
    }
    assert_eq!(world.roll_reads, 1);
}

#[tokio::test(start_paused = true)]
async fn everybody_in_a_crowd_is_called_offline_in_pages_although_the_device_keeps_moving() {
    let mut world = World::new(2);
    for room in 0..5 {
        world.set_members(&room.to_string(), (1..250).map(|it| 250 * room + it).chain([0]));
    }
    let ann = world.connect(0, 0);
    world.play(8).await;
    let presence = world.nodes[0].presence.clone();
    (1..1250).for_each(|nth| presence.set_by_hand(&presence.local(&user(nth)), State::Online));
    world.play(5).await;
    let online =
        |world: &World| world.devices[ann].knows.values().filter(|it| it.0 == "online").count();
    assert_eq!(online(&world), 1 + 5 * 249);
    (0..2).for_each(|nth| world.restart(nth));
    for nth in 0..ticks(40) as usize {
        world.turn(ann, Some(nth % 2), State::Online);
        world.tick().await;
    }
    assert_eq!((online(&world), world.devices[ann].longest_answer), (1, 500));
}

#[tokio::test(start_paused = true)]
async fn an_announcement_is_repeated_until_all_its_rooms_have_been_read() {
    let mut world = World::new(1);
    world.set_members("federated", [0]);
    let presence = world.nodes[0].presence.clone();
    // Each period announces the user anew, and the clock starts from the real time.
    let period = presence.period_of(&user(0));
    while presence.period_of(&user(0)) == period {
        presence.clock.hear(presence.clock.now() + clock::SECOND);
    }
    world.connect(0, 0);
    let mut told = Vec::new();
    for (known, are_all) in [(&["a"][..], false), (&["a", "b"], true), (&["a", "b", "c"], true)] {
        world.play(7).await;
        for announcement in world.announced.drain(..) {
            let servers = known.iter().map(|name| (*name).try_into().unwrap()).collect();
            told.extend(presence.announce(announcement, servers, are_all).1);
        }
    }
    assert_eq!(told, ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn the_table_lists_rooms_for_older_workers_until_the_cluster_has_none() {
    let mut world = World::new(2);
    world.format = Format(7);
    world.set_members("one", [0]);
    world.connect(0, 0);
    let listed =
        |world: &World| world.nodes[1].presence.table.read().get(&user(0)).unwrap().rooms.clone();
    world.play(8).await;
    world.set_members("other", [0]);
    world.set_members("one", []);
    world.play(2).await;
    assert_eq!((listed(&world).keys.len(), listed(&world).left.len()), (2, 1));
    world.format = WITHOUT_ROOMS_SINCE;
    world.nodes.iter().for_each(|node| node.presence.note_gap());
    world.play(3).await;
    assert_eq!(listed(&world).count(), 0);
}
