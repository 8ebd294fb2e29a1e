//! Exact and Ordered hold for every pair of tokens in random forked histories.
//!
//! A whole node runs in this process, so that it can be given any resolver. After each commit,
//! every client that was ever saved syncs from its old token to the new one. With the arbitrary
//! resolver, this shows that sync takes resolution as given.

#[path = "../../store/graph/tests/graph/failing.rs"]
mod failing;

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use halyard::{
    config::{self, Config, plan::Plan},
    node::Node,
};
use halyard_cluster::Cluster;
use halyard_graph::{
    StandardResolver,
    testing::{ArbitraryResolver, History, LOCAL_SERVER, LOCAL_USERS, MemoryRoom, local_server},
};
use halyard_model::Role;
use halyard_protocol::{purging::PurgeHistory, rooms::Received};
use halyard_rooms::Server;
use halyard_sim::{Device, Dialect, Homeserver, Section, StateKey, Syncer};
use ruma::{
    EventId, OwnedEventId,
    RoomVersionId::{self, V1, V2, V3, V8, V10, V11, V12},
    UserId,
};
use serde_json::{Value, json};

const SEEDS: u64 = 12;
/// One more seed is played in each of these.
const OLD_VERSIONS: [RoomVersionId; 4] = [V1, V2, V3, V8];
/// With these seeds, all history is purged after every few steps.
const PURGED: Range<u64> = SEEDS + OLD_VERSIONS.len() as u64..24;
const EVENTS: usize = 40;

type State = HashMap<StateKey, String>;

#[tokio::test(flavor = "multi_thread")]
async fn with_the_resolver_of_the_spec() -> Result<()> {
    check_histories(0..PURGED.start, false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn with_an_arbitrary_resolver() -> Result<()> {
    check_histories(0..PURGED.start, true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn with_purges() -> Result<()> {
    check_histories(PURGED, false).await
}

async fn check_histories(seeds: Range<u64>, is_arbitrary: bool) -> Result<()> {
    let mut exact_pairs = 0;
    for seed in seeds {
        let checked = check_on_a_new_node(seed, is_arbitrary).await;
        exact_pairs += checked.with_context(|| format!("with seed {seed}"))?;
    }
    ensure!(exact_pairs > 1000, "only {exact_pairs} pairs of tokens ended with the user joined");
    Ok(())
}

async fn check_on_a_new_node(seed: u64, is_arbitrary: bool) -> Result<usize> {
    let folder = tempfile::tempdir()?;
    let config = one_node(folder.path())?;
    let homeserver = Homeserver::new(LOCAL_SERVER, &[config.node.client_url().unwrap()])?;
    let node = Node::open(config).await?;
    let mut server = Server::new(node.identity.clone());
    if is_arbitrary {
        server.resolver = Arc::new(ArbitraryResolver);
    }
    let cluster = node.start(server).await?;
    let mut devices = Vec::new();
    for user in LOCAL_USERS {
        let device = homeserver.register(<&UserId>::try_from(user)?.localpart()).await?;
        // The history's joins show no name, and the server would add an event to correct them.
        device.put(&format!("/profile/{user}/displayname"), json!({ "displayname": null })).await?;
        devices.push(device);
    }
    let checked = check_history(seed, is_arbitrary, &cluster, &devices).await;
    node.stop().await;
    checked
}

fn one_node(folder: &std::path::Path) -> Result<Config> {
    let mut plan = Plan::new(LOCAL_SERVER.try_into()?);
    plan.clients.open_registration = true;
    plan.clients.rate_limits = false;
    plan.nodes.push(config::Node {
        name: "only".into(),
        roles: [Role::Log, Role::Store, Role::Sync].into(),
        address: halyard_sim::free_address()?.into(),
        listen: None,
        client_listen: Some(halyard_sim::free_address()?),
        admin_listen: None,
        data_dir: "data".into(),
        disk_quota_mib: None,
        zone: None,
    });
    Config::load(&plan.write_configs(folder)?[0])
}

/// Returns how many pairs of tokens ended with the user joined, and so had a state to compare.
async fn check_history(
    seed: u64,
    is_arbitrary: bool,
    cluster: &Cluster,
    devices: &[Device],
) -> Result<usize> {
    let version = match seed.checked_sub(SEEDS).filter(|_| seed < PURGED.start) {
        Some(old) => OLD_VERSIONS[old as usize].clone(),
        None => [V10, V11, V12][seed as usize % 3].clone(),
    };
    let history = History::random(seed, version, EVENTS);
    let ancestors = ancestors(&history);
    let room = history.room.as_str();
    let timeline_limit = [100, 3][seed as usize / 2 % 2];
    let mut saved: Vec<_> =
        devices.iter().map(|it| Client::all_kinds(it, timeline_limit)).collect();
    let kinds = saved[0].len();

    // A copy of the graph, since no client can read its states while our users are out of the room.
    let server = match is_arbitrary {
        true => local_server(ArbitraryResolver),
        false => local_server(StandardResolver),
    };
    let mut copy = MemoryRoom::new(server, history.room.clone(), history.version.clone());

    let (mut exact_pairs, mut failed) = (0, HashSet::new());
    for (step, mut delivery) in history.deliveries(seed, seed % 2 == 1).into_iter().enumerate() {
        let mut answer = cluster.write(delivery.clone()).await?;
        if history.bridge_missing(&mut delivery, &answer, &failed) {
            answer = cluster.write(delivery.clone()).await?;
        }
        let Received::Done { rejected } = answer else { anyhow::bail!("step {step}: {answer:?}") };
        let rejected = Vec::from_iter(rejected.into_iter().map(|(id, _)| id));
        failed.extend(failing::failing_on_claims(
            &history,
            &delivery,
            &rejected,
            &copy,
            is_arbitrary,
        ));
        failed.extend(rejected);
        copy.turn(|graph| graph.receive(&delivery))?;
        if PURGED.contains(&seed) && step % 5 == 3 {
            cluster.write(PurgeHistory { room: history.room.clone(), before_ms: u64::MAX }).await?;
        }
        for (device, saved) in devices.iter().zip(&mut saved) {
            let state = state_if_joined(device, room).await?;
            let moved = saved.iter().map(|client| client.advance(room, state.as_ref(), &ancestors));
            let mut moved = try_join_all(moved).await.with_context(|| format!("at step {step}"))?;
            exact_pairs += state.map_or(0, |_| moved.len());
            // Keep the clients that have synced at every step, as they stand now.
            saved.extend(moved.split_off(moved.len() - kinds));
        }
    }
    Ok(exact_pairs)
}

fn ancestors(history: &History) -> HashMap<OwnedEventId, HashSet<OwnedEventId>> {
    let mut all: HashMap<_, HashSet<_>> = HashMap::new();
    for event in &history.events {
        let referenced = history.references(event);
        let closure = referenced.flat_map(|parent| all[parent].iter().chain([parent])).cloned();
        all.insert(event.clone(), closure.collect());
    }
    all
}

async fn state_if_joined(device: &Device, room: &str) -> Result<Option<State>> {
    let joined = device.get("/joined_rooms").await?;
    if !joined["joined_rooms"].as_array().unwrap().contains(&json!(room)) {
        return Ok(None);
    }
    let text = |event: &Value, field: &str| event[field].as_str().unwrap().to_owned();
    let events = device.state(room).await?;
    let entry = |it| ((text(it, "type"), text(it, "state_key")), text(it, "event_id"));
    Ok(Some(events.iter().map(entry).collect()))
}

#[derive(Clone)]
struct Client {
    syncer: Syncer,
    lazy: bool,
    /// The server's state at the client's token, if the user was joined then.
    state_at_token: Option<State>,
    /// The timeline of the user's present stay.
    timeline: Vec<OwnedEventId>,
}

impl Client {
    fn all_kinds(device: &Device, timeline_limit: u32) -> Vec<Self> {
        let kinds = Dialect::ALL
            .into_iter()
            .chain(Dialect::SLIDING)
            .flat_map(|dialect| [(dialect, false), (dialect, true)]);
        let client = |(dialect, lazy)| {
            let syncer = device.syncer(dialect, lazy).with_limit(timeline_limit);
            Self { syncer, lazy, state_at_token: None, timeline: Vec::new() }
        };
        kinds.map(client).collect()
    }

    /// This client after one more sync, whose result must keep both promises.
    async fn advance(
        &self,
        room: &str,
        state: Option<&State>,
        ancestors: &HashMap<OwnedEventId, HashSet<OwnedEventId>>,
    ) -> Result<Self> {
        let mut next = self.clone();
        let response = next.syncer.sync().await?;
        let describe = || {
            let Syncer { device, view, .. } = &self.syncer;
            format!("{} {:?} lazy: {} got {response:#}", device.user_id, view.dialect, self.lazy)
        };
        next.check_exact(room, state).with_context(describe)?;

        if self.state_at_token.is_none() {
            next.timeline.clear();
        }
        let rooms = ["join", "leave"].map(|section| &response["rooms"][section][room]);
        for event in rooms.iter().filter_map(|it| it["timeline"]["events"].as_array()).flatten() {
            let id = EventId::parse(event["event_id"].as_str().unwrap())?;
            let clash = next.timeline.iter().find(|it| **it == id || ancestors[*it].contains(&id));
            ensure!(clash.is_none(), "not Ordered: {id} came after {clash:?}: {}", describe());
            next.timeline.push(id);
        }
        next.state_at_token = state.cloned();
        Ok(next)
    }

    fn check_exact(&self, room: &str, state: Option<&State>) -> Result<()> {
        let view = &self.syncer.view;
        let section = view.section(room);
        ensure!((section == Some(Section::Join)) == state.is_some(), "the room is in {section:?}");
        let Some(state) = state else { return Ok(()) };
        let held = &view.rooms[room].state;
        let has_changed = |key: &StateKey| {
            self.state_at_token.as_ref().is_some_and(|before| before.get(key) != state.get(key))
        };
        let is_owed = |key: &&StateKey| !self.lazy || key.0 != "m.room.member" || has_changed(key);
        for key in state.keys().filter(is_owed).chain(held.keys()) {
            let (held, current) = (held.get(key).map(|event| &event.event_id), state.get(key));
            ensure!(held == current, "not Exact: {key:?} is {held:?} and should be {current:?}");
        }
        Ok(())
    }
}
