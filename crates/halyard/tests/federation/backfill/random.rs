//! However a room's events are withheld and given, a client that follows the protocol ends up with all of them.
//!
//! Each seed plays a room of its own with one reader, so that no reader profits from what another has asked for.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use halyard_sim::{Device, Dialect, Draft, Launch, Remotes, Syncer, Topology, escape};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use serde_json::{Value, json};

use crate::FAY;

/// His server's key can be had only in the second half.
const DAN: &str = "@dan:away.test";
const SEEDS: u64 = 25;
const DIALECTS: [Dialect; 5] = [
    Dialect::Classic,
    Dialect::StateAfter,
    Dialect::Msc4222,
    Dialect::Sliding,
    Dialect::StableSliding,
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Backwards,
    Forwards,
    /// From the thread's root, to both sides.
    Context,
    ThreadBackwards,
    ThreadForwards,
}

impl Way {
    const ALL: [Self; 5] = [
        Self::Backwards,
        Self::Forwards,
        Self::Context,
        Self::ThreadBackwards,
        Self::ThreadForwards,
    ];

    fn reads_thread(self) -> bool {
        matches!(self, Self::ThreadBackwards | Self::ThreadForwards)
    }
}

/// What a client holds since its last `limited` sync, which made it drop all else.
#[derive(Default)]
struct Held {
    /// Oldest first. These precede `prev_batch`.
    paged: Vec<String>,
    synced: Vec<String>,
    prev_batch: String,
    /// Each direction that is unfinished, with its token. It is `None` before the first page.
    ahead: Option<Vec<(char, String)>>,
}

struct Play<'a> {
    rng: StdRng,
    remotes: &'a Remotes,
    alice: Device,
    syncer: Syncer,
    way: Way,
    held: Held,
    room: String,
    /// A room in which Alice speaks after the last event of `room`.
    busy: String,
    root: String,
    has_dan: bool,
    /// What was drawn, oldest first.
    events: Vec<String>,
    replies: Vec<String>,
    withheld: Vec<String>,
    /// Those that came in a transaction.
    sent: Vec<String>,
}

fn ids(events: &Value) -> Vec<String> {
    let events = events.as_array().into_iter().flatten();
    events.filter_map(|event| event["event_id"].as_str().map(Into::into)).collect()
}

impl<'a> Play<'a> {
    async fn start(seed: u64, remotes: &'a Remotes, alice: Device) -> Result<Self> {
        let (far, has_dan) = (remotes.get(FAY)?, seed % 2 == 1);
        let room = far.create_room(FAY, "11", "public")?;
        let levels = json!({ "users": { FAY: 100, DAN: 100, &alice.user_id: 100 } });
        far.build(&room, Draft::state(FAY, "m.room.power_levels", "", levels)).await?;
        if has_dan {
            remotes.get(DAN)?.build(&room, Draft::join(DAN)).await?;
        }
        let root = far.build(&room, Draft::message(FAY, "root")).await?;
        Ok(Self {
            rng: StdRng::seed_from_u64(seed),
            remotes,
            syncer: alice.syncer(DIALECTS[seed as usize / 5 % 5], false).with_limit(4),
            way: Way::ALL[seed as usize % 5],
            held: Held::default(),
            busy: alice.create_room(json!({})).await?,
            alice,
            room,
            events: vec![root.clone()],
            root,
            has_dan,
            replies: Vec::new(),
            withheld: Vec::new(),
            sent: Vec::new(),
        })
    }

    /// Builds an event on a recent one since `first`, or on all tips. Returns its sender, unless it is withheld.
    async fn write(&mut self, first: usize) -> Result<Option<&'static str>> {
        let sender = if self.has_dan && self.rng.random_bool(0.2) { DAN } else { FAY };
        let (name, kind) = (self.events.len().to_string(), self.rng.random_range(0..3));
        let relation = json!({ "rel_type": "m.thread", "event_id": self.root });
        let mut draft = match kind {
            0 => Draft::state(sender, "org.example.note", &name, json!({})),
            1 => Draft::message(sender, &name),
            _ => Draft::new(sender, "m.room.message", json!({ "m.relates_to": relation })),
        };
        if self.rng.random_bool(0.3) {
            let recent = &self.events[first.max(self.events.len().saturating_sub(4))..];
            draft = draft.after(recent.choose(&mut self.rng));
        }
        let server = self.remotes.get(sender)?;
        let id = server.build(&self.room, draft).await?;
        self.replies.extend((kind == 2).then(|| id.clone()));
        self.events.push(id.clone());
        // No event could be checked whose state has one that nobody gives.
        if kind != 0 && self.rng.random_bool(0.3) {
            server.set_hidden(&self.room, &id, true)?;
            self.withheld.push(id);
            return Ok(None);
        }
        Ok(Some(sender))
    }

    /// Alice joins halfway, and reads while the rest is written.
    async fn withhold(&mut self) -> Result<()> {
        let far = self.remotes.get(FAY)?;
        for _ in 0..self.rng.random_range(0..12) {
            self.write(0).await?;
        }
        far.build(&self.room, Draft::message(FAY, "merge")).await?;
        super::catch_up(far, &self.room).await?;
        self.alice.join_via(&self.room, far.name()).await?;
        self.events.push(far.send(&self.room, Draft::message(FAY, "welcome")).await?);
        self.sync().await?;
        let first = self.events.len() - 1;
        for _ in 0..self.rng.random_range(4..14) {
            if self.write(first).await? == Some(FAY) && self.rng.random_bool(0.7) {
                self.send(self.events[self.events.len() - 1].clone()).await?;
            }
            self.read_some().await?;
        }
        let last = far.build(&self.room, Draft::message(FAY, "last")).await?;
        self.events.push(last.clone());
        self.send(last).await?;
        self.alice.say(&self.busy, "newest").await?;
        if self.rng.random_bool(0.8) {
            self.read_all().await?;
        }
        Ok(())
    }

    /// Each withheld event is sent, or fetched by whoever comes to it.
    async fn give(&mut self) -> Result<()> {
        let far = self.remotes.get(FAY)?;
        self.withheld.shuffle(&mut self.rng);
        for id in self.withheld.clone() {
            far.set_hidden(&self.room, &id, false)?;
            let is_fays = json!(far.pdu(&self.room, &id).await?.json)["sender"] == FAY;
            match self.rng.random_range(0..4) {
                0 if is_fays => self.send(id).await?,
                1 => _ = self.listed().await?,
                _ => {}
            }
            self.read_some().await?;
        }
        Ok(())
    }

    async fn send(&mut self, id: String) -> Result<()> {
        self.remotes.get(FAY)?.deliver(&self.room, &[&id]).await?;
        self.sent.push(id);
        Ok(())
    }

    async fn read_some(&mut self) -> Result<()> {
        match self.rng.random_range(0..5) {
            0 => self.sync().await,
            1 => self.page().await.map(drop),
            2 => self.read_all().await,
            _ => Ok(()),
        }
    }

    /// Until a sync finds nothing amiss with what has been paged.
    async fn read_all(&mut self) -> Result<()> {
        loop {
            self.sync().await?;
            if !self.page().await? {
                return Ok(());
            }
            while self.page().await? {}
        }
    }

    async fn sync(&mut self) -> Result<()> {
        let is_first = self.syncer.since.is_none();
        let synced = self.syncer.sync().await?;
        let timeline = &synced["rooms"]["join"][&self.room]["timeline"];
        if is_first || timeline["limited"] == true {
            let prev_batch = timeline["prev_batch"].as_str().context("no prev_batch")?.into();
            self.held = Held { prev_batch, ..Held::default() };
        }
        self.held.synced.extend(ids(&timeline["events"]));
        Ok(())
    }

    /// Returns false if nothing was left to ask for.
    async fn page(&mut self) -> Result<bool> {
        let (room, root) = (escape(&self.room), escape(&self.root));
        let (held, limit) = (&mut self.held, self.rng.random_range(1..8));
        let Some(ahead) = &mut held.ahead else {
            let path = format!("/_matrix/client/v3/rooms/{room}/context/{root}?limit={limit}");
            held.ahead = Some(match self.way {
                Way::Backwards | Way::ThreadBackwards => vec![('b', held.prev_batch.clone())],
                Way::Forwards | Way::ThreadForwards => vec![('f', String::new())],
                Way::Context => {
                    let context = self.alice.get(&path).await?;
                    held.paged = ids(&context["events_before"]);
                    held.paged.reverse();
                    held.paged.push(self.root.clone());
                    held.paged.extend(ids(&context["events_after"]));
                    let token = |name: &str| context[name].as_str().unwrap_or_default().into();
                    vec![('b', token("start")), ('f', token("end"))]
                }
            });
            return Ok(true);
        };
        let Some((dir, from)) = ahead.pop() else { return Ok(false) };
        let (path, next) = match self.way.reads_thread() {
            true => (format!("v1/rooms/{room}/relations/{root}/m.thread"), "next_batch"),
            false => (format!("v3/rooms/{room}/messages"), "end"),
        };
        let mut query = format!("dir={dir}&limit={limit}");
        if !from.is_empty() {
            query += &format!("&from={}", escape(&from));
        }
        if dir == 'f' {
            query += &format!("&to={}", escape(&held.prev_batch));
        }
        let page = self.alice.get(&format!("/_matrix/client/{path}?{query}")).await?;
        match dir {
            'b' => _ = held.paged.splice(..0, ids(&page["chunk"]).into_iter().rev()),
            _ => held.paged.extend(ids(&page["chunk"])),
        }
        ahead.extend(page[next].as_str().map(|token| (dir, token.into())));
        Ok(true)
    }

    /// The whole timeline, oldest first, as another of Alice's clients pages through it.
    async fn listed(&self) -> Result<Vec<String>> {
        let (mut listed, mut from) = (Vec::new(), String::new());
        loop {
            let path = format!("/rooms/{}/messages?dir=b&limit=100{from}", escape(&self.room));
            let page = self.alice.get(&path).await?;
            listed.splice(..0, ids(&page["chunk"]).into_iter().rev());
            let Some(end) = page["end"].as_str() else { return Ok(listed) };
            from = format!("&from={}", escape(end));
        }
    }

    async fn check(&mut self) -> Result<()> {
        let edges = self.edges().await?;
        let whole = async {
            loop {
                let listed = self.listed().await?;
                if edges.iter().flatten().all(|id| listed.contains(id)) {
                    return anyhow::Ok(listed);
                }
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        };
        let whole = tokio::time::timeout(Duration::from_secs(120), whole);
        let listed = whole.await.context("an event is never listed")??;
        self.check_order(&edges, &listed)?;
        self.check_reader(listed.clone()).await?;
        self.check_traces(&listed).await
    }

    async fn check_reader(&mut self, mut listed: Vec<String>) -> Result<()> {
        self.read_all().await?;
        let Held { paged, synced, .. } = &self.held;
        // A context may reach into what sync has shown.
        let paged = paged.iter().filter(|id| self.way != Way::Context || !synced.contains(id));
        let mut held = Vec::from_iter(paged.chain(synced).cloned());
        if self.way.reads_thread() {
            held.retain(|id| self.replies.contains(id));
            listed.retain(|id| self.replies.contains(id));
        }
        let places = Vec::from_iter(held.iter().map(|id| listed.iter().position(|it| it == id)));
        ensure!(held == listed, "of {} events, the reader holds {places:?}", listed.len());
        Ok(())
    }

    fn check_order(&self, edges: &[[String; 2]], listed: &[String]) -> Result<()> {
        let place = |id: &String| listed.iter().position(|it| it == id);
        for [parent, child] in edges.iter().filter(|[parent, child]| place(parent) > place(child)) {
            // No server can tell an ancestor from a side branch while what links it is withheld. If it is
            // sent then, or fetched for another child, it is news, and follows what has been shown.
            let mut later = vec![child];
            for [from, to] in edges {
                later.extend(later.contains(&from).then_some(to));
            }
            let has_other_way =
                self.sent.contains(parent) || edges.iter().any(|[a, b]| a == parent && b != child);
            let is_news =
                later.iter().any(|it| self.sent.contains(it) && place(it) < place(parent));
            let was_cut_off = later.iter().any(|it| self.withheld.contains(it));
            let places = |ids: &[String]| Vec::from_iter(ids.iter().filter_map(place));
            ensure!(
                has_other_way && is_news && was_cut_off,
                "{:?} precedes its parent, with withheld {:?}, sent {:?} and edges {:?}",
                place(child),
                places(&self.withheld),
                places(&self.sent),
                Vec::from_iter(edges.iter().map(|edge| places(edge))),
            );
        }
        Ok(())
    }

    /// Each event that was drawn, after each of its parents.
    async fn edges(&self) -> Result<Vec<[String; 2]>> {
        let mut edges = Vec::new();
        for id in &self.events {
            let event = json!(self.remotes.get(FAY)?.pdu(&self.room, id).await?.json);
            let parents: Vec<String> = serde_json::from_value(event["prev_events"].clone())?;
            edges.extend(parents.into_iter().map(|parent| [parent, id.clone()]));
        }
        Ok(edges)
    }

    /// Whoever comes new sees nothing of how the room was filled.
    async fn check_traces(&self, listed: &[String]) -> Result<()> {
        for dialect in DIALECTS {
            let synced = self.alice.syncer(dialect, false).sync().await?;
            let shown = ids(&synced["rooms"]["join"][&self.room]["timeline"]["events"]);
            ensure!(!shown.is_empty(), "a first sync in {dialect:?} has no events");
            ensure!(listed.ends_with(&shown), "a first sync in {dialect:?} passes over an event");
        }
        let path = format!("/_matrix/client/v1/rooms/{}/threads", escape(&self.room));
        let threads = self.alice.get(&path).await?;
        let count = &threads["chunk"][0]["unsigned"]["m.relations"]["m.thread"]["count"];
        ensure!(count.as_u64().unwrap_or(0) == self.replies.len() as u64, "{count} replies count");
        // News does lift a room, and so does Dan's state, which becomes current when his key comes.
        if !self.has_dan && listed.last() == self.events.last() {
            let list = json!({ "ranges": [[0, 0]], "timeline_limit": 1, "required_state": [] });
            let path = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
            let slid = self.alice.post(path, json!({ "lists": { "top": list } })).await?;
            ensure!(slid["rooms"][&self.busy].is_object(), "old events have lifted the room");
        }
        let path = format!("/rooms/{}/upgrade", escape(&self.room));
        let last = listed.last().map(String::as_str);
        let new = self.alice.post(&path, json!({ "new_version": "11" })).await?;
        let new = escape(new["replacement_room"].as_str().context("no new room")?);
        let create = self.alice.get(&format!("/rooms/{new}/state/m.room.create/")).await?;
        ensure!(create["predecessor"]["event_id"].as_str() == last, "the upgrade has {create}");
        Ok(())
    }
}

/// `FIRST_SEED` in the environment plays other graphs.
#[tokio::test]
async fn every_kind_of_reader_ends_up_with_every_event() -> Result<()> {
    let first = std::env::var("FIRST_SEED").map_or(Ok(0), |seed| seed.parse())?;
    let remotes = Remotes::start(&["far.test", "away.test"]).await?;
    let server =
        Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve).start(&remotes).await?;
    remotes.get(DAN)?.withhold_keys(true);
    let mut plays = Vec::new();
    for seed in first..first + SEEDS {
        let alice = server.homeserver.register(&format!("alice{seed}")).await?;
        let mut play = Play::start(seed, &remotes, alice).await?;
        play.withhold().await.with_context(|| format!("seed {seed}"))?;
        plays.push(play);
    }
    remotes.get(DAN)?.withhold_keys(false);
    try_join_all(plays.iter_mut().map(Play::give)).await?;
    let checked = join_all(plays.iter_mut().map(Play::check)).await;
    let faults = (first..).zip(&plays).zip(checked).filter_map(|((seed, play), checked)| {
        Some(format!("seed {seed}, {:?}: {:#}", play.way, checked.err()?))
    });
    let faults = Vec::from_iter(faults);
    ensure!(faults.is_empty(), "{}", faults.join("\n"));
    Ok(())
}
