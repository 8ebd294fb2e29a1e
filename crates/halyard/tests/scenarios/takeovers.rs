//! Alice's worker dies in the middle of a large merge, and her standby goes on.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use halyard_model::Hint;
use halyard_sim::{Method, Syncer, kill};
use nix::{sys::signal::Signal, unistd::Pid};
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

use crate::{
    story::Story,
    watchers::{LONG_POLL, Watchers},
};

const JOINERS: usize = 20_000;
const GLANCE: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(120);

/// The owner dies as soon as the merge is committed, while both workers are taking it in. Then it comes back,
/// copies Alice from the survivor, and takes over from that in the same way while all the joins are deleted.
#[tokio::test(flavor = "multi_thread")]
async fn twenty_thousand_memberships_arrive_whole_through_a_takeover_in_both_directions()
-> Result<()> {
    let s = Story::on_cluster().await?;
    let mut workers = s.server.nodes()?;
    workers.retain(|node| node.client_url.is_some());
    let owner = until_alices_shard_is_warm_on_both(&s).await?;
    let mut alice = Watchers::start(&s.alice.via(owner), 10).await?;
    let last = s.join_many(JOINERS, &s.base).await?;

    let joins = async { s.far.deliver(&s.room, &[&last]).await };
    let last_join = s.path(&format!("state/m.room.member/@u{}:far.test", JOINERS - 1));
    let crash = kill_once(&s, (&last_join, "join"), workers[owner].pid);
    futures::try_join!(joins, crash, until_each_holds(&mut alice, &s.room, 0, JOINERS))?;
    alice.check_state(&s.room).await?;

    let [program, words @ ..] = &workers[owner].command[..] else { panic!("no command") };
    let _restarted = Command::new(program).args(words).kill_on_drop(true).spawn()?;
    s.server.settle().await?;
    until_alices_shard_is_warm_on_both(&s).await?;
    alice.0.iter_mut().for_each(|syncer| syncer.device = s.alice.via(1 - owner));
    let rule = s.path("state/m.room.join_rules");
    let crash = kill_once(&s, (&rule, "invite"), workers[1 - owner].pid);
    let wipe = s.close_room(&s.base);
    futures::try_join!(wipe, crash, until_each_holds(&mut alice, &s.room, JOINERS, 0))?;
    alice.check_state(&s.room).await
}

/// Gives the owner's place among the workers.
async fn until_alices_shard_is_warm_on_both(s: &Story) -> Result<usize> {
    let shard = Hint::of(&s.alice.user_id).shard().to_string();
    let look = async {
        loop {
            s.server.admin(&["status", "--wait", "120"]).await?;
            let deal = s.server.homeserver.request(Method::GET, "/shards", None).await?.ok()?;
            let lines = deal.as_str().context("no text")?.lines();
            let holders = Vec::from_iter(lines.filter(|it| it.split(' ').any(|it| it == shard)));
            if let [_, owner] = holders[..] {
                return Ok(usize::from(owner.starts_with("sync-2")));
            }
        }
    };
    timeout(PATIENCE, look).await?
}

/// As soon as the state event at the path has that value in it.
async fn kill_once(s: &Story, (path, value): (&str, &str), worker: u32) -> Result<()> {
    let has_value =
        |body: &serde_json::Value| body["membership"] == value || body["join_rule"] == value;
    while !has_value(&s.olive.request(Method::GET, path, None).await?.body) {
        sleep(GLANCE).await;
    }
    Ok(kill(Pid::from_raw(worker.cast_signed()), Signal::SIGKILL)?)
}

/// No answer may show a part of the change.
async fn until_each_holds(alice: &mut Watchers, room: &str, from: usize, to: usize) -> Result<()> {
    let joiners = |syncer: &Syncer| {
        syncer.view.rooms[room].state.keys().filter(|(_, key)| key.starts_with("@u")).count()
    };
    let follow = async |syncer: &mut Syncer| {
        while joiners(syncer) == from {
            syncer.poll(LONG_POLL).await?;
        }
        ensure!(joiners(syncer) == to, "{:?} holds {}", syncer.view.dialect, joiners(syncer));
        Ok(())
    };
    timeout(2 * PATIENCE, try_join_all(alice.0.iter_mut().map(follow))).await?.map(drop)
}
