//! A shard's standby takes its devices over from memory, and only its holders hear of a logout.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use halyard_model::{Hint, Shard};
use halyard_sim::{Device, Method, escape};
use serde_json::{Value, json};

use crate::site::{Site, eventually};

const WORKERS: [&str; 3] = ["sync-1", "sync-2", "sync-3"];
/// Nobody waits for these, and they are paced.
const READS_AHEAD: [&str; 3] = ["Query.ReadPresent", "Query.ReadPasses", "Query.ReadSeats"];

async fn sum(site: &Site, nodes: &[&str], metric: &str) -> Result<u64> {
    let mut sum = 0;
    for node in nodes {
        let page = site.metrics(node).await?;
        let values =
            page.lines().filter_map(|line| line.strip_prefix(metric)?.trim().parse::<f64>().ok());
        sum += values.sum::<f64>() as u64;
    }
    Ok(sum)
}

/// For each shard, the places of its holders among the workers, with the owner last.
async fn holders(site: &Site) -> Result<BTreeMap<Shard, Vec<usize>>> {
    let url = format!("http://{}/shards", site.machine(WORKERS[0]).for_clients());
    let client = reqwest::Client::builder().no_proxy().build()?;
    let listing = client.get(url).send().await?.error_for_status()?.text().await?;
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for mut words in listing.lines().map(str::split_whitespace) {
        let name = words.next();
        let Some(worker) = WORKERS.iter().position(|it| Some(*it) == name) else { continue };
        for shard in words {
            holders.entry(Shard(shard.parse()?)).or_default().push(worker);
        }
    }
    Ok(holders)
}

/// Returns once the deal is even, and each shard has two warm holders.
async fn warm_site() -> Result<(Site, BTreeMap<Shard, Vec<usize>>)> {
    let site = Site::of(&[&["log-1", "store-1", "relay-1"], &WORKERS[..]].concat()).await?;
    let is_warm = async || {
        let (holders, count) = (holders(&site).await?, usize::from(Shard::COUNT));
        let owned = |worker| holders.values().filter(|it| it.last() == Some(&worker)).count();
        Ok(holders.values().filter(|it| it.len() == 2).count() == count
            && (0..3).all(|worker| owned(worker).abs_diff(count / 3) <= count / 30)
            && sum(&site, &WORKERS, "halyard_sync_warm_shards").await? == 2 * count as u64)
    };
    eventually("each shard has a warm standby", is_warm).await?;
    let holders = holders(&site).await?;
    Ok((site, holders))
}

fn shard_of(device: &Device) -> Shard {
    Hint::of(&device.user_id).shard()
}

async fn reads(site: &Site) -> Result<Vec<String>> {
    let page = site.metrics("store-1").await?;
    let counts = page.lines().filter(|it| it.starts_with("halyard_partition_query_seconds_count"));
    let awaited = counts.filter(|line| READS_AHEAD.iter().all(|query| !line.contains(query)));
    Ok(itertools::sorted(awaited.map(str::to_owned)).collect())
}

/// A classic sync and a sliding one, each from the token in its last answer.
async fn sync(device: &Device, [classic, sliding]: &[Value; 2]) -> Result<[Value; 2]> {
    let token = |name: &str, token: &Value| {
        token.as_str().map_or(String::new(), |token| format!("&{name}={}", escape(token)))
    };
    let since = token("since", &classic["next_batch"]);
    let path = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync?timeout=0";
    let list = json!({"ranges": [[0, 19]], "timeline_limit": 5, "required_state": []});
    let extensions = json!({"e2ee": {"enabled": true}, "typing": {"enabled": true}});
    let request = json!({"lists": {"all": list}, "extensions": extensions});
    Ok([
        device.get(&format!("/sync?timeout=0{since}")).await?,
        device.post(&format!("{path}{}", token("pos", &sliding["pos"])), request).await?,
    ])
}

#[tokio::test]
async fn the_devices_of_a_killed_worker_are_answered_with_no_read_of_a_store() -> Result<()> {
    let (mut site, holders) = warm_site().await?;
    let host = site.homeserver.register("host").await?;
    let encryption =
        json!({"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}});
    let settings = json!({"preset": "public_chat", "initial_state": [encryption]});
    let rooms = [host.create_room(settings.clone()).await?, host.create_room(settings).await?];
    let mut devices = Vec::new();
    for nth in 0.. {
        let device = site.homeserver.register(&format!("user{nth}")).await?;
        if let [standby, 0] = holders[&shard_of(&device)][..] {
            for room in &rooms {
                device.via(0).join(room).await?;
            }
            devices.push((device, standby, <[Value; 2]>::default()));
        }
        if devices.len() == 6 {
            break;
        }
    }
    for (device, _, answers) in &mut devices {
        *answers = sync(&device.via(0), answers).await?;
    }
    let copied = async || sum(&site, &WORKERS, "halyard_sync_copied_users_total").await;
    eventually("the standbys have them", async || Ok(copied().await? >= 6)).await?;
    let missed = host.via(1).say(&rooms[0], "in the gap").await?;

    let before = reads(&site).await?;
    assert!(before.iter().any(|line| line.contains("Query.RoomsOf")), "{before:?}");
    site.kill(&WORKERS[..1]).await?;
    for (device, standby, answers) in &devices {
        let device = device.via(*standby);
        let [classic, sliding] = sync(&device, answers).await?;
        assert_eq!(
            classic["rooms"]["join"][&rooms[0]]["timeline"]["events"][0]["event_id"],
            missed
        );
        assert_eq!(sliding["rooms"][&rooms[0]]["timeline"][0]["event_id"], missed);
        let typing = format!("/rooms/{}/typing/{}", rooms[1], escape(&device.user_id));
        device.put(&typing, json!({"typing": true, "timeout": 1000})).await?;
        device.say(&rooms[1], "I have moved").await?;
    }
    assert_eq!(reads(&site).await?, before);
    Ok(())
}

#[tokio::test]
async fn a_logout_calls_only_the_holders_of_its_shard() -> Result<()> {
    let (site, holders) = warm_site().await?;
    // Any worker would serve these requests, but visitors' messages widen its licence.
    let ann = site.homeserver.register("ann").await?;
    let [standby, owner] = holders[&shard_of(&ann)][..].try_into()?;
    let stranger = (0..3).find(|it| ![standby, owner].contains(it)).context("a third")?;
    let room = ann.via(owner).create_room(json!({})).await?;
    let covered = async |worker: usize| {
        sum(&site, &WORKERS[worker..=worker], "halyard_sync_licensed_shards").await
    };
    let is_narrow = async || Ok((1..Shard::COUNT.into()).contains(&covered(stranger).await?));
    eventually("the licence is limited", is_narrow).await?;

    let calls = async |worker: usize| {
        sum(&site, &WORKERS[worker..=worker], "halyard_sync_roll_calls_total").await
    };
    let log_out = async |device: &Device| {
        let before = [calls(standby).await?, calls(stranger).await?];
        device.via(owner).post("/logout", json!({})).await?;
        for worker in 0..3 {
            let path = format!("/rooms/{room}/send/late/{worker}");
            let late = device.via(worker).request(Method::PUT, &path, Some(&json!({}))).await?;
            assert_eq!(late.status, 401);
        }
        anyhow::Ok([calls(standby).await? > before[0], calls(stranger).await? > before[1]])
    };
    assert_eq!(log_out(&ann).await?, [true, false]);

    // With many visitors' messages, the balancer may not be following the deal.
    let visitor = site.homeserver.login("ann").await?.via(stranger);
    for nth in 0..8 {
        let path = format!("/rooms/{room}/send/visit/{nth}");
        assert_eq!(visitor.request(Method::PUT, &path, Some(&json!({}))).await?.status, 200);
    }
    let is_wide = async || Ok(covered(stranger).await? == u64::from(Shard::COUNT));
    eventually("the licence covers all shards again", is_wide).await?;
    assert_eq!(log_out(&site.homeserver.login("ann").await?).await?, [true, true]);
    Ok(())
}
