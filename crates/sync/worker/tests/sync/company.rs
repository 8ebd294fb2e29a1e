//! A departure needs no partition in which nothing changed.

use std::{collections::BTreeSet, time::Duration};

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::sleep;

use crate::{client::*, loads::name_near, world::*};

/// Of the crowd in `busy`, every second one shares `quiet` with Ann too, and all share `plain`.
#[tokio::test(start_paused = true)]
async fn those_who_left_are_known_while_the_other_rooms_partition_is_down() {
    for (size, ann_leaves) in [(2, false), (2, true), (1200, false), (1200, true)] {
        let world = World::new();
        world.lock().read_ahead_delay = Some(Duration::ZERO);
        let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
        let down = |id: &str| world.partition_of(id);
        let mut names = (0..).map(|n| format!("q{n}"));
        let quiet =
            &names.find(|it| down(room(it).as_str()) != down(user("ann").as_str())).unwrap();
        let [busy, plain] =
            &[false, true].map(|is_near| name_near(&world, room(quiet).as_str(), is_near));
        let crowd = Vec::from_iter((0..size).map(|n| format!("u{n}")));
        let all = |membership| crowd.iter().map(move |name| member(name, membership));
        for name in [busy, quiet] {
            world.send(name, [encryption(), member("ann", "join")]);
        }
        world.send(plain, all("join").chain([member("ann", "join")]));
        world.send(busy, all("join"));
        world.send(quiet, all("join").skip(1).step_by(2));
        ann.sync(&worker).await;
        sleep(Duration::from_secs(10)).await;
        // The halves swap after the worker has read the room, and it then forgets those commits.
        world.send(quiet, all("leave").skip(1).step_by(2));
        world.send(quiet, all("invite").step_by(2));
        ann.sync(&worker).await;
        sleep(Duration::from_secs(60)).await;

        let partition = down(room(quiet).as_str());
        world.lock().down.insert(partition);
        match ann_leaves {
            true => world.send(busy, [member("ann", "leave")]),
            false => world.send(busy, all("leave")),
        }
        let left = ann.sync(&worker).await["device_lists"]["left"].take();
        let gone = crowd.iter().skip(1).step_by(2).map(|name| user(name).to_string());
        assert_eq!(serde_json::from_value::<BTreeSet<_>>(left).unwrap(), gone.collect());
    }
}

/// Ann and four others come and go in three rooms, with pauses in which the worker reads the rooms
/// and forgets their commits. Each earlier token must get the lists that a new worker gives.
#[tokio::test(start_paused = true)]
async fn a_worker_that_has_read_ahead_agrees_with_one_that_asks() {
    for seed in 0..4 {
        let (world, mut random) = (World::new(), StdRng::seed_from_u64(seed));
        world.lock().read_ahead_delay = Some(Duration::from_millis(300));
        let (warm, mut devices) = (world.worker(), vec![Client::new(&world, "ann")]);
        for (name, first) in
            [("a", encryption()), ("b", encryption()), ("c", message("ann", "plain"))]
        {
            world.send(name, [first, member("ann", "join")]);
        }
        for _ in 0..30 {
            let mut pick = |among: &[&'static str]| *among.choose(&mut random).unwrap();
            let (name, who) = (pick(&["a", "b", "c"]), pick(&["ann", "bob", "bob", "cara", "dan"]));
            world.send(
                name,
                [match pick(&["join", "join", "join", "invite", "leave", "leave", "leave", ""]) {
                    "" => encryption(),
                    membership => member(who, membership),
                }],
            );
            let cold = world.worker();
            for device in devices.iter().rev().take(5) {
                let mut lists = Vec::new();
                for worker in [&warm, &cold] {
                    let left = device.clone().sync(worker).await["device_lists"]["left"].take();
                    lists
                        .push(serde_json::from_value::<BTreeSet<String>>(left).unwrap_or_default());
                }
                assert_eq!(lists[0], lists[1], "seed {seed}");
            }
            devices.push(devices[0].clone());
            devices.last_mut().unwrap().sync(&warm).await;
            sleep(Duration::from_secs(*[0, 0, 2, 15, 40].choose(&mut random).unwrap())).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn small_rooms_are_read_in_batches_and_each_once() {
    const ROOMS: usize = 200;
    let world = World::new();
    world.lock().read_ahead_delay = Some(Duration::ZERO);
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    ann.sync(&worker).await;
    sleep(Duration::from_secs(60)).await;
    let (before, mut totals) = (world.lock().reads_ahead, BTreeSet::new());
    for nth in 0..ROOMS {
        world.send(&format!("r{nth}"), [encryption(), member("ann", "join")]);
    }
    for _ in 0..2000 {
        sleep(Duration::from_millis(10)).await;
        totals.insert(world.lock().reads_ahead - before);
    }
    assert_eq!(totals.last(), Some(&ROOMS));
    assert!(totals.len() < ROOMS / 8, "{totals:?}");
}
