//! A takeover reads no store, and a standby that is stale or missing gives no wrong answer.

use std::time::Duration;

use halyard_cluster::Update;
use halyard_model::*;
use halyard_worker::{Config, Duties, Worker};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{client::*, counter::Counter, counts::mute, slider::*, world::*};

const SECOND: Duration = Duration::from_secs(1);
/// Long enough for a standby to hear of a new user.
pub const ROUND: Duration = Duration::from_secs(3);

/// Deals all shards to `owner`, with `standby` as their standby.
pub fn deal(world: &World, owner: &'static str, standby: &'static str, shards: &ShardSet) {
    let from = |source: &str| shards.iter().map(|shard| (shard, source.to_owned())).collect();
    let mut inner = world.lock();
    let is_warm = inner.warm.get(standby).is_some_and(|warm| warm == shards);
    let sources = if is_warm { from(standby) } else { Default::default() };
    inner.duties.insert(owner, Duties { owned: shards.clone(), sources, ..Duties::default() });
    let spare = Duties { spare: shards.clone(), sources: from(owner), ..Duties::default() };
    inner.duties.insert(standby, spare);
}

pub fn shards_of(names: &[&str]) -> ShardSet {
    names.iter().map(|name| Shard::of(&user(name))).collect()
}

pub fn pair(world: &World, names: &[&str]) -> [Worker<World>; 2] {
    deal(world, "owner", "standby", &shards_of(names));
    ["owner", "standby"].map(|name| world.named_worker(name, Config::new(&SECRET)))
}

fn kill_owner(world: &World) {
    let mut inner = world.lock();
    inner.reachable.remove("owner");
    inner.reads.clear();
}

fn reads(world: &World) -> Vec<&'static str> {
    let mut reads = world.lock().reads.clone();
    reads.retain(|read| *read != "Query.ReadRoster");
    reads
}

fn lived_in() -> World {
    let world = World::new();
    world.lock().history.counter = Some(Counter::new());
    for name in (0..8).map(|nth| nth.to_string()) {
        let members = ["ann", "bob", "cara"].map(|name| member(name, "join"));
        world.send(&name, [encryption()].into_iter().chain(members));
        world.send(&name, [message("bob", "old")]);
    }
    world
}

fn to_device(world: &World, name: &str, number: u64) {
    let message = ToDeviceMessage { number, event: Json::of(&json!({"number": number})) };
    world.change_account(name, AccountChange::ToDevice(name.into(), message));
}

fn element_x() -> [Value; 2] {
    let rooms = json!({"typing": {"enabled": true}, "receipts": {"enabled": true}});
    let keys = json!({"e2ee": {"enabled": true}, "to_device": {"enabled": true}});
    [
        json!({"lists": {"all": list(99, 1, json!([]))}, "extensions": rooms}),
        json!({"extensions": keys}),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_takeover_reads_no_store_and_answers_as_the_owner_would() {
    for age in [ROUND, 1000 * SECOND] {
        let world = lived_in();
        let [owner, standby] = pair(&world, &["ann", "cara"]);
        let (mut ann, cara) = (Client::new(&world, "ann"), Slider::new(&world, "cara"));
        let mut cara = element_x().map(|body| (cara.clone(), body));
        for _ in 0..age.as_secs().div_ceil(100) {
            ann.sync(&owner).await;
            for (connection, body) in &mut cara {
                connection.sync(&owner, body).await;
            }
            // Her encryption connection sleeps through this, so its token is older than the copy.
            world.send("7", [message("bob", "meanwhile")]);
            ann.sync(&owner).await;
            let (list, body) = &mut cara[0];
            list.sync(&owner, body).await;
            sleep(age.min(100 * SECOND)).await;
        }
        assert_eq!(world.lock().warm["standby"], shards_of(&["ann", "cara"]));
        let loads = reads(&world).into_iter().filter(|read| *read == "Query.LoadAccounts");
        assert_eq!(loads.count(), 2, "only the owner has loaded them");

        kill_owner(&world);
        world.send("3", [message("bob", "in the gap")]);
        world.set_data("ann", None, "marker", json!({}));
        ["ann", "cara"].iter().for_each(|name| to_device(&world, name, 1));
        let mut answers = vec![ann.clone().sync(&standby).await];
        for (connection, body) in &cara {
            answers.push(connection.clone().sync(&standby, body).await);
        }
        let device = standby.authenticate(AccessToken::parse(&ann.access_token).unwrap()).await;
        assert_eq!(standby.is_joined(&device.unwrap().user, &room("5")).await, Ok(true));
        assert_eq!(reads(&world), [""; 0]);

        assert_eq!(bodies(&answers[0], "3"), ["in the gap"]);
        assert_eq!(answers[0], ann.sync(&owner).await);
        for ((connection, body), answer) in cara.iter_mut().zip(&answers[1..]) {
            assert_eq!(*answer, connection.sync(&owner, body).await);
        }
        let poll = ann.park(&standby).await;
        world.send("0", [message("bob", "afterwards")]);
        assert_eq!(bodies(&ann.woken(poll).await, "0"), ["afterwards"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_room_of_large_events_leaves_the_other_rooms_in_a_standbys_memory() {
    let world = lived_in();
    let [owner, standby] = pair(&world, &["ann", "cara"]);
    world.send("large", [member("bob", "join"), member("cara", "join")]);
    let mut ann = Client::new(&world, "ann");
    ann.sync(&owner).await;
    Client::new(&world, "cara").sync(&owner).await;
    sleep(ROUND).await;
    world.send("3", [message("bob", "small")]);
    let content = json!({"a": "x".repeat(60_000)});
    for nth in 0..400 {
        let key = nth.to_string();
        let events = ["a", "b"].map(|kind| event("bob", kind, Some(&key), content.clone()));
        world.send("large", events);
    }
    sleep(2 * ROUND).await;
    kill_owner(&world);
    assert_eq!(bodies(&ann.sync(&standby).await, "3"), ["small"]);
    assert_eq!(reads(&world), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_starts_afresh_at_the_standby_gets_only_what_it_has_not_acknowledged() {
    for is_acknowledged in [true, false] {
        let world = lived_in();
        let [owner, standby] = pair(&world, &["ann"]);
        let mut ann = Client::new(&world, "ann");
        let mut afresh = ann.clone();
        ann.sync(&owner).await;
        sleep(ROUND).await;
        to_device(&world, "ann", 1);
        let count = |answer: Value| answer["to_device"]["events"].as_array().map_or(0, Vec::len);
        assert_eq!(count(ann.sync(&owner).await), 1);
        if is_acknowledged {
            ann.sync(&owner).await;
        }
        sleep(ROUND).await;
        kill_owner(&world);
        assert_eq!(count(afresh.sync(&standby).await), usize::from(!is_acknowledged));
        assert_eq!(count(afresh.sync(&standby).await), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_token_gets_no_acknowledged_message_however_soon_the_owner_dies() {
    for lives_on_ms in [1, 1000, 10_000, 60_000] {
        let world = lived_in();
        let [owner, standby] = pair(&world, &["ann"]);
        let mut ann = Client::new(&world, "ann");
        ann.sync(&owner).await;
        sleep(ROUND).await;
        let mut older = ann.clone();
        to_device(&world, "ann", 1);
        ann.sync(&owner).await;
        ann.sync(&owner).await;
        sleep(Duration::from_millis(lives_on_ms)).await;
        kill_owner(&world);
        to_device(&world, "ann", 2);
        let answer = older.sync(&standby).await;
        assert_eq!(answer["to_device"]["events"], json!([{"number": 2}]), "{lives_on_ms} ms");
        assert_eq!(reads(&world), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_overtaken_on_its_way_undoes_no_logout_and_no_ban() {
    for after_ms in (0..5000).step_by(250) {
        let world = lived_in();
        world.lock().copy_delay = Duration::from_millis(900);
        let [owner, standby] = pair(&world, &["ann", "cara"]);
        let (mut ann, mut cara) = (Client::new(&world, "ann"), Client::new(&world, "cara"));
        ann.sync(&owner).await;
        cara.sync(&owner).await;
        let token = AccessToken::parse(&ann.access_token).unwrap();
        owner.authenticate(token.clone()).await.unwrap();
        sleep(Duration::from_millis(after_ms)).await;
        world.change_account("ann", AccountChange::SessionEnded("ann".into()));
        world.send("2", [member("cara", "ban")]);
        world.send("2", [message("bob", "private")]);
        sleep(5 * ROUND).await;

        assert_eq!(standby.authenticate(token).await, Err(AccessToken::unknown()));
        assert_eq!(ann.try_sync(&standby).await, Err(AccessToken::unknown()));
        assert_eq!(standby.is_joined(&user("cara"), &room("2")).await, Ok(false));
        assert_eq!(cara.clone().sync(&standby).await, cara.sync(&owner).await, "{after_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_follows_whom_the_owner_does_and_asks_for_each_once() {
    let world = lived_in();
    let [owner, standby] = pair(&world, &["ann", "cara"]);
    let (mut ann, mut cara) = (Client::new(&world, "ann"), Client::new(&world, "cara"));
    cara.sync(&owner).await;
    for _ in 0..10 {
        ann.sync(&owner).await;
        sleep(60 * SECOND).await;
    }
    assert_eq!(world.lock().users_copied, 2);
    kill_owner(&world);
    ann.sync(&standby).await;
    assert_eq!(reads(&world), [""; 0]);
    cara.sync(&standby).await;
    assert!(reads(&world).contains(&"Query.LoadAccounts"), "she has been idle for too long");
}

#[tokio::test(start_paused = true)]
async fn a_restarted_owner_and_a_standby_that_missed_records_fill_from_memory() {
    let (world, shards) = (lived_in(), shards_of(&["ann"]));
    let [owner, standby] = pair(&world, &["ann"]);
    let mut ann = Client::new(&world, "ann");
    ann.sync(&owner).await;
    sleep(ROUND).await;
    kill_owner(&world);
    world.lock().warm.remove("owner");
    deal(&world, "owner", "standby", &shards);
    let successor = world.named_worker("owner", Config::new(&SECRET));
    sleep(ROUND).await;
    assert_eq!(world.lock().warm["owner"], shards);
    ann.sync(&successor).await;
    assert_eq!(world.lock().reads, [""; 0], "not even a roster");

    kill_owner(&world);
    let frontier = world.lock().frontier.clone();
    world.lock().announce(Update::Restart(frontier));
    sleep(ROUND).await;
    assert!(world.lock().warm["standby"].is_empty());
    world.send("1", [message("bob", "hello")]);
    assert_eq!(bodies(&ann.sync(&standby).await, "1"), ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn counts_that_the_owner_reads_later_reach_the_standby() {
    let world = lived_in();
    // A load counts only by the default rules.
    mute(&world, "underride", "1");
    let mut ann = Client::new(&world, "ann");
    ann.sync(&world.worker()).await;
    let [owner, standby] = pair(&world, &["ann"]);
    ann.sync(&owner).await;
    sleep(ROUND).await;
    // Without a mention, the worker could tell the muted room's counts by itself.
    let mention = json!({"body": "first", "m.mentions": {"user_ids": [user("ann")]}});
    world.send("1", [event("bob", "m.room.message", None, mention)]);
    ann.sync(&owner).await;
    assert!(reads(&world).contains(&"Query.CountUnread"));
    sleep(70 * SECOND).await;
    kill_owner(&world);
    world.send("1", [message("bob", "second")]);
    let answer = ann.clone().sync(&standby).await;
    assert_eq!(reads(&world), [""; 0]);
    assert_eq!(answer, ann.sync(&owner).await);
}

#[tokio::test(start_paused = true)]
async fn a_standby_without_room_copies_nobody_and_can_still_take_over() {
    let world = lived_in();
    deal(&world, "owner", "standby", &shards_of(&["ann"]));
    let owner = world.named_worker("owner", Config::new(&SECRET));
    let mut ann = Client::new(&world, "ann");
    ann.sync(&owner).await;
    let mut config = Config::new(&SECRET);
    config.most_users = 2;
    let standby = world.named_worker("standby", config);
    sleep(ROUND).await;
    assert_eq!(world.lock().users_copied, 0);
    assert_eq!(world.lock().warm["standby"], shards_of(&["ann"]));
    ann.sync(&standby).await;
}

/// Keeps the feed from all workers for `time`, in which so many messages are sent, and then gives it in one batch.
async fn miss(world: &World, time: Duration, messages: usize) {
    world.lock().withheld = Some(Vec::new());
    (0..messages).for_each(|nth| world.send("3", [message("bob", &nth.to_string())]));
    let batches = world.lock().withheld.take().into_iter().flatten().map(|update| match update {
        Update::Batch(batch) => batch,
        Update::Restart(_) => unreachable!(),
    });
    let all = batches.reduce(|mut all, next| {
        all.runs.extend(next.runs);
        all.frontier_after = next.frontier_after;
        all
    });
    sleep(time).await;
    let mut inner = world.lock();
    (inner.bodies_fetched, inner.users_copied) = (0, 0);
    inner.reads.clear();
    inner.announce(Update::Batch(all.unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_was_long_away_copies_its_users_again_and_fetches_none_of_their_bodies() {
    let world = lived_in();
    let [owner, standby] = pair(&world, &["ann"]);
    let mut ann = Client::new(&world, "ann");
    ann.sync(&owner).await;
    sleep(ROUND).await;
    let given_up = ann.park(&standby).await;

    miss(&world, 4 * SECOND, 2100).await;
    assert!(matches!(given_up.await.unwrap(), Err(Error::Unavailable(_))));
    sleep(2 * ROUND).await;
    assert_eq!(world.lock().bodies_fetched, 2100, "only the owner has fetched them");
    assert_eq!(world.lock().users_copied, 1);
    assert_eq!(world.lock().warm["standby"], shards_of(&["ann"]));
    assert!(!reads(&world).contains(&"Query.LoadAccounts"));
    assert_eq!(ann.clone().sync(&standby).await, ann.sync(&owner).await);

    kill_owner(&world);
    world.send("3", [message("bob", "afterwards")]);
    assert_eq!(bodies(&ann.sync(&standby).await, "3"), ["afterwards"]);
    assert_eq!(reads(&world), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_standby_keeps_its_users_if_it_has_missed_little_or_has_nobody_to_copy_from() {
    for (time, messages, has_source) in
        [(SECOND, 2100, true), (4 * SECOND, 100, true), (4 * SECOND, 2100, false)]
    {
        let world = lived_in();
        let [owner, _standby] = pair(&world, &["ann"]);
        Client::new(&world, "ann").sync(&owner).await;
        sleep(ROUND).await;
        world.lock().duties.get_mut("standby").unwrap().sources.retain(|_, _| has_source);
        miss(&world, time, messages).await;
        sleep(ROUND).await;
        assert_eq!(world.lock().bodies_fetched, 2 * messages);
    }
}
