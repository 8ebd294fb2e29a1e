//! What it costs to check the writes of users who do not sync, and that no check is stale.

use std::time::Duration;

use halyard_cluster::Update;
use halyard_model::{AccessToken, AccountChange, Error, Result, Shard, StateKey};
use halyard_worker::{IfLocked, Worker};
use serde_json::json;
use tokio::time::sleep;

use crate::world::*;

/// Longer than a worker keeps an idle user.
const AN_AGE: Duration = Duration::from_secs(1000);

/// Names in one shard, each logged in, and joined to a room of the same name, with their tokens.
fn shard_mates(world: &World, count: usize) -> Vec<(String, String)> {
    let names = (0..).map(|n| format!("n{n}")).filter(|name| Shard::of(&user(name)) == Shard(0));
    let set_up = |name: String| {
        world.send(&name, [member(&name, "join")]);
        let token = world.log_in(&name, "D");
        (name, token)
    };
    names.take(count).map(set_up).collect()
}

/// The checks before a typing notice in the room of the user's name.
async fn may_type(worker: &Worker<World>, (name, token): &(String, String)) -> Result<bool> {
    let device = worker.authenticate(AccessToken::parse(token)?).await?;
    assert_eq!((&device.user, device.device.as_str()), (&user(name), "D"));
    worker.is_joined(&device.user, &room(name)).await
}

#[tokio::test(start_paused = true)]
async fn one_users_write_spares_the_rest_of_the_shard_every_read() {
    let world = World::new();
    world.lock().read_ahead_delay = Some(Duration::ZERO);
    let (mates, worker) = (shard_mates(&world, 10), world.worker());
    assert_eq!(may_type(&worker, &mates[0]).await, Ok(true));
    sleep(AN_AGE).await;
    world.lock().reads.clear();
    for mate in &mates {
        world.set_data(&mate.0, None, "marker", json!({}));
        world.send(&mate.0, [message(&mate.0, "hello"), member("other", "join")]);
        world.send("elsewhere", [member(&mate.0, "join")]);
        assert_eq!(may_type(&worker, mate).await, Ok(true));
    }
    assert_eq!(world.lock().reads, [""; 0]);
    assert_eq!(world.lock().bodies_fetched, 0);
    assert_eq!(worker.is_joined(&user(&mates[0].0), &room(&mates[1].0)).await, Ok(false));
}

#[tokio::test(start_paused = true)]
async fn what_was_not_read_ahead_is_read_once() {
    let world = World::new();
    let (mates, worker) = (shard_mates(&world, 1), world.worker());
    for _ in 0..3 {
        assert_eq!(may_type(&worker, &mates[0]).await, Ok(true));
        sleep(AN_AGE).await;
    }
    world.lock().reads.retain(|read| *read != "Query.ReadRoster");
    assert_eq!(world.lock().reads, ["Query.LoadAccounts", "Query.RoomOf"]);
}

#[tokio::test(start_paused = true)]
async fn no_pass_or_seat_outlives_its_end_whenever_that_comes() {
    // Before, during and after each partition's reads.
    for (after_ms, is_missed) in (0..30).flat_map(|n| [(n * 700, false), (n * 700, true)]) {
        let world = World::new();
        world.lock().read_ahead_delay = Some(Duration::from_secs(1));
        let (mates, worker) = (shard_mates(&world, 6), world.worker());
        assert_eq!(may_type(&worker, &mates[0]).await, Ok(true));
        sleep(Duration::from_millis(after_ms)).await;

        world.lock().withheld = is_missed.then(Vec::new);
        let name = |place: usize| &*mates[place].0;
        world.change_account(name(1), AccountChange::SessionEnded("D".into()));
        world.log_in(name(2), "D");
        world.change_account(name(3), AccountChange::Locked(true));
        world.send(name(4), [member(name(4), "ban")]);
        world.commit(name(5), Change::resolving(StateKey::member(user(name(5))), None), |_| {});
        if world.lock().withheld.take().is_some() {
            let frontier = world.lock().frontier.clone();
            world.lock().announce(Update::Restart(frontier));
        }

        let unknown = || Err(AccessToken::unknown());
        let wanted = [Ok(true), unknown(), unknown(), Err(Error::locked()), Ok(false), Ok(false)];
        for _ in 0..2 {
            let locked = AccessToken::parse(&mates[3].1).unwrap();
            worker.authenticate_with(locked, IfLocked::Admit).await.unwrap();
            for (mate, wanted) in mates.iter().zip(&wanted) {
                assert_eq!(&may_type(&worker, mate).await, wanted, "after {after_ms} ms");
            }
            sleep(Duration::from_secs(30)).await;
        }
    }
}
