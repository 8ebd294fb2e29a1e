//! Loads a server with every kind of write and every kind of reader, and records it all.
//!
//! | Who | Does |
//! |---|---|
//! | Eight members, one for each dialect with and without lazy loading | Write and poll in all the busy rooms, two of which a remote server keeps forking |
//! | Four visitors | Join and leave busy rooms, at times by invitation. History is for members only |
//! | Two pawns | Are kicked from the forked rooms and invited to them, on branches that resolution then drops |
//! | Five hermits | Poll one quiet room each, where no other traffic can hide a missed wake-up. In one, a remote server leaves gaps |
//! | A listener | Polls a quiet room of 24 typists, who also send receipts |
//! | Four hasty readers | Poll with short timeouts, each time on another worker, just as a write is acknowledged |
//! | 400 silent users | Make the typists' room and the hasty readers' big |
//! | A lurker | Is in the typists' room and the hasty readers', filters out the first, and reads nothing |
//! | A host and a guest, anew every few seconds | Knock, ban, mention, redact, read and type, one thing at a time, and sync with random filters |
//! | Two remote servers, of which one keeps going offline | Are in some of the rooms, and talk on branches of their own in one |
//! | In drills, a phone | Has every event of one room pushed to it |
//! | A tinkerer | Changes a profile, a push rule and the like, and reads them back |
//! | A writer who reads back, with new accounts each time | Races for names and aliases, changes passwords, joins remote rooms and the like, and reads the result |
//! | An operator | Imports accounts, whose devices are used and logged out |
//!
//! `side` has another load, for what this one leaves out.

mod caller;
mod containment;
mod exports;
mod imports;
mod limits;
mod read_backs;
mod readers;
mod reads_at_tokens;
mod remote;
mod run;
mod settings;
mod side;
mod whole_answers;
mod writers;

use std::{
    mem::take,
    slice::from_ref,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use anyhow::Result;
use caller::Caller;
use futures::{
    FutureExt,
    future::{join_all, try_join_all},
};
use halyard_sim::{Device, Homeserver, RemoteServer, Remotes, escape};
pub use imports::Admin;
use itertools::{Itertools, iproduct, izip};
use readers::{DIALECTS, Poller};
use remote::Forker;
use serde_json::{Value, json};
use tokio::{sync::Notify, task::JoinSet, time::timeout};

use crate::{
    gateway::Gateway,
    record::{Federation, Key, Micros, Record, Restore, Span},
};

/// How long anything is retried: long enough for a whole cluster to restart on a busy machine.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// For taking all that is left, which a server that repeats itself would prolong for ever.
const DRAINING: Duration = Duration::from_secs(600);
const PLAIN_ROOMS: usize = 6;
const FORKED_ROOM_VERSIONS: [&str; 2] = ["11", "12"];

/// More than 20, so that typing and receipts may wait.
const TYPISTS: usize = 24;
const BURYING_SENDERS: usize = 16;
/// A retry must be recognised however many deliveries came in between.
const BURYING_NOTES: usize = 4800;

type Run = Arc<run::Shared>;

pub struct Workload {
    run: Run,
    next_seed: u64,
    writers: JoinSet<()>,
    readers: JoinSet<Poller>,
    /// The readers, while the load is suspended.
    resting: Vec<Poller>,
    /// Each room, with a lasting member.
    rooms: Vec<(Device, String)>,
    admin: Admin,
    seed: u64,
    key_owner: Device,
    listener: Device,
    remotes: Vec<RemoteServer>,
    gateway: Option<Gateway>,
    side: Option<side::Side>,
}

impl Workload {
    fn new(
        admin: Admin,
        remotes: &Remotes,
        seed: u64,
        key_owner: &Device,
        listener: &Device,
    ) -> Result<Self> {
        let began_unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?;
        Ok(Self {
            run: Arc::new(run::Shared::new(Record { began_unix_ms, ..Record::default() })),
            next_seed: seed << 16,
            writers: JoinSet::new(),
            readers: JoinSet::new(),
            resting: Vec::new(),
            rooms: Vec::new(),
            admin,
            seed,
            key_owner: key_owner.clone(),
            listener: listener.clone(),
            remotes: remotes.servers().to_vec(),
            gateway: None,
            side: None,
        })
    }

    /// Makes the accounts and rooms, and starts the load. `pace` multiplies the busy rooms' senders.
    pub async fn start(
        server: &Homeserver,
        admin: Admin,
        remotes: &Remotes,
        seed: u64,
        pace: usize,
    ) -> Result<Self> {
        remotes.connect(server);
        let remote = &remotes.servers()[0];
        let members = register(server, "member", 2 * DIALECTS.len(), seed).await?;
        let visitors = register(server, "visitor", DIALECTS.len(), seed).await?;
        let hermits = register(server, "hermit", 5, seed).await?;
        let typists = register(server, "typist", TYPISTS, seed).await?;
        let hasty = register(server, "hasty", DIALECTS.len(), seed).await?;
        let pawns = register(server, "pawn", 2, seed).await?;
        let lurker = server.register(&format!("lurker.{seed}")).await?;
        let (typed_in, hurried) =
            (create_room(&typists, "12").await?, create_room(&hasty, "12").await?);
        try_join_all([&typed_in, &hurried].map(|room| lurker.join(room))).await?;
        admin.fill(&[&typed_in, &hurried], seed).await?;
        let lobby = create_room(&typists[1..2], "12").await?;
        let versions =
            FORKED_ROOM_VERSIONS.iter().cycle().take(FORKED_ROOM_VERSIONS.len() + PLAIN_ROOMS);
        let busy = try_join_all(versions.map(|version| create_room(&members, version))).await?;
        let quiet = try_join_all(hermits.chunks(1).map(|hermit| create_room(hermit, "12"))).await?;
        let (forked, plain) = busy.split_at(FORKED_ROOM_VERSIONS.len());
        let flaky = &remotes.servers()[1];
        for (server, room) in [(remote, &typed_in), (flaky, &forked[0]), (flaky, &plain[0])] {
            server.join(room, &server.user("admin")).await?;
        }
        let before_gaps = remote.join(&quiet[0], &remote.user("admin")).await?;
        let mut branches = Vec::new();
        for server in remotes.servers() {
            branches.push((server.clone(), server.join(&hurried, &server.user("admin")).await?));
        }
        try_join_all(forked.iter().map(|room| pawns[0].join(room))).await?;
        let forkers = forked.iter().map(|room| Forker::join(remote, &members[0], room, &pawns));
        let forkers = try_join_all(forkers).await?;

        let rooms = iproduct!(&members[..1], &busy).chain(hermits.iter().zip(&quiet));
        let rooms =
            rooms.chain([(&typists[0], &typed_in), (&hasty[0], &hurried), (&typists[1], &lobby)]);
        let mut load = Self::new(admin.clone(), remotes, seed, &members[0], &typists[0])?;
        load.run.record().versions.extend(forkers.iter().map(Forker::first_version));
        load.rooms.extend(rooms.map(|(member, room)| (member.clone(), room.clone())));
        load.address(remote, &[&forked[0], &forked[1], &typed_in, &hurried, &quiet[0]]);
        load.address(flaky, &[&forked[0], &plain[0], &hurried]);
        for (member, (lazy, section)) in members.iter().zip(iproduct!([false, true], DIALECTS)) {
            let tokens = load.read(member, section, lazy, &busy).await;
            if !lazy {
                load.write(member, |caller| reads_at_tokens::run(caller, tokens, busy.clone()));
            }
        }
        for (nth, (visitor, section)) in visitors.iter().zip(DIALECTS).enumerate() {
            let tokens = load.read(visitor, section, false, &[]).await;
            let mut rooms = plain.to_vec();
            rooms.rotate_left(nth);
            load.write(visitor, |caller| reads_at_tokens::run(caller, tokens, rooms[..2].to_vec()));
            load.write(visitor, |caller| {
                writers::visits(caller, members[0].clone(), rooms[0].clone())
            });
        }
        for (nth, pawn) in (seed as usize..).zip(&pawns) {
            load.read(pawn, DIALECTS[nth % DIALECTS.len()], false, &[]).await;
        }
        for (hermit, room, section) in izip!(&hermits, &quiet, DIALECTS.iter().cycle()) {
            load.read(hermit, section, false, from_ref(room)).await;
        }
        load.write(&hermits[0], |caller| {
            remote::gaps(caller, remote.clone(), quiet[0].clone(), before_gaps)
        });
        for (hermit, room) in hermits.iter().zip(quiet).skip(1) {
            load.write(hermit, |caller| writers::messages(caller, room, 2500));
        }
        load.read(&typists[0], DIALECTS[0], false, from_ref(&typed_in)).await;
        let poller = Poller::new(load.caller(&lurker), DIALECTS[0], false, from_ref(&hurried));
        load.readers.spawn(poller.lurking(&typed_in).run());
        load.write(&typists[0], |caller| writers::murmurs(caller, typists[1..].to_vec(), typed_in));
        load.hurry(&hasty, &hurried);
        for (member, room) in [(&members[1], &busy[0]), (&hasty[0], &hurried)] {
            load.write(member, |caller| writers::key_changes(caller, room.clone()));
        }
        load.write(&members[0], |caller| whole_answers::transcripts(caller, admin.clone(), seed));
        load.write(&members[0], |caller| settings::settings(caller, admin.clone(), seed).map(drop));
        load.write(&members[0], |caller| {
            read_backs::run(caller, admin.clone(), remote.clone(), seed)
        });
        load.write(&members[0], |caller| read_backs::late_writes(caller, admin.clone(), seed));
        load.write(&members[0], |caller| read_backs::lapses(caller, admin.clone(), seed));
        let workers = server.urls().len();
        load.write(&members[0], |caller| imports::imports(caller, admin, lobby, workers, seed));
        load.write(&members[0], |caller| exports::collect(caller, remotes.servers().to_vec()));
        for (server, tip) in branches {
            let stream = |user: &Device| Federation::stream("keys", &user.user_id);
            let notes = Federation::stream("notes", &server.user("admin"));
            load.expect(&server, [stream(&members[1]), stream(&hasty[0]), notes]);
            load.write(&members[3], |caller| exports::notes(caller, server.user("admin")));
            load.write(&members[0], |caller| remote::chatter(caller, server, hurried.clone(), tip));
        }
        load.expect(remote, [Federation::TYPING.to_owned()]);
        for forker in forkers {
            load.write(&members[0], |caller| forker.run(caller));
        }
        load.write_in_rooms(&members, &busy, pace);
        load.write_to_accounts(&members, remote);
        Ok(load)
    }

    /// The gateway is owed a room's events, as a remote server in that room would be.
    pub(crate) async fn add_pushes(&mut self, server: &Homeserver, gateway: Gateway) -> Result<()> {
        let pair = register(server, "phone", 2, self.seed).await?;
        let room = create_room(&pair, "12").await?;
        let everything = json!({"conditions": [], "actions": ["notify"]});
        pair[1].put("/pushrules/global/override/everything", everything).await?;
        pair[1].post("/pushers/set", Gateway::pusher()).await?;
        self.run.record().federation.audiences.insert(room.clone(), [Gateway::NAME.into()].into());
        self.write(&pair[0], |caller| writers::messages(caller, room.clone(), 200));
        self.rooms.push((pair[0].clone(), room));
        self.gateway = Some(gateway);
        Ok(())
    }

    /// Notes that a remote server is in these rooms.
    fn address(&self, server: &RemoteServer, rooms: &[&String]) {
        let streams = |&room: &&String| [room.clone(), Federation::stream(Key::RECEIPT, room)];
        self.expect(server, rooms.iter().flat_map(streams));
    }

    fn expect(&self, server: &RemoteServer, streams: impl IntoIterator<Item = String>) {
        let audiences = &mut self.run.record().federation.audiences;
        for stream in streams {
            audiences.entry(stream).or_default().insert(server.name().into());
        }
    }

    fn hurry(&mut self, devices: &[Device], room: &String) {
        let acknowledged = Arc::new(Notify::new());
        for (device, section) in devices.iter().zip(DIALECTS) {
            let poller = Poller::new(self.caller(device), section, false, from_ref(room));
            self.readers.spawn(poller.hasty(acknowledged.clone()).run());
            self.write(device, |caller| {
                writers::announcements(caller, room.clone(), acknowledged.clone())
            });
        }
    }

    /// Sends one device thousands of notes, and leaves their senders retrying the first.
    pub async fn bury_notes(&mut self) {
        let (sender, recipient) = (self.key_owner.clone(), self.listener.clone());
        let mut callers = [(); BURYING_SENDERS].map(|()| self.caller(&sender));
        let count = BURYING_NOTES / BURYING_SENDERS;
        let bursts = callers.iter_mut().map(|caller| writers::burst(caller, &recipient, count));
        let firsts = join_all(bursts).await;
        self.writers.extend(callers.into_iter().zip(firsts).map(writers::repeat));
    }

    /// Rewrites state so fast that a late copy of a write finds many later ones before it.
    pub fn churn(&mut self) {
        for (member, room) in self.rooms.clone() {
            self.write(&member, |caller| writers::state(caller, room, 25));
        }
    }

    fn write_in_rooms(&mut self, members: &[Device], rooms: &[String], pace: usize) {
        let mut senders = members.iter().cycle();
        for ((room, _), sender) in iproduct!(rooms, 0..2 * pace).zip(&mut senders) {
            self.write(sender, |caller| writers::messages(caller, room.clone(), 200));
        }
        for room in rooms.iter().step_by(2) {
            self.write(&members[0], |caller| writers::state(caller, room.clone(), 150));
        }
        self.write(&members[0], |caller| writers::receipts(caller, rooms[0].clone()));
    }

    fn write_to_accounts(&mut self, members: &[Device], remote: &RemoteServer) {
        for (member, next) in members.iter().circular_tuple_windows() {
            self.write(member, |caller| writers::notes(caller, next.clone()));
        }
        for member in members.iter().step_by(2) {
            self.write(member, writers::account_data);
        }
        let owner = self.key_owner.clone();
        self.write(&owner, |caller| remote::notes(caller, remote.clone(), owner.clone()));
        self.write(&owner, writers::key_uploads);
        for claimer in &members[1..3] {
            self.write(claimer, |caller| writers::key_claims(caller, owner.clone()));
        }
    }

    fn caller(&mut self, device: &Device) -> Caller {
        self.next_seed += 1;
        Caller::new(device, &self.run, self.next_seed)
    }

    fn write<F>(&mut self, device: &Device, writer: impl FnOnce(Caller) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let caller = self.caller(device);
        self.writers.spawn(writer(caller));
    }

    /// Returns once the reader has its first token.
    async fn read(
        &mut self,
        device: &Device,
        section: &'static str,
        lazy: bool,
        rooms: &[String],
    ) -> reads_at_tokens::Tokens {
        let mut poller = Poller::new(self.caller(device), section, lazy, rooms);
        poller.poll(Duration::ZERO).await;
        let tokens = poller.tokens.clone();
        self.readers.spawn(poller.run());
        tokens
    }

    pub fn now(&self) -> Micros {
        self.run.now()
    }

    pub(crate) fn lose_disks_at(&self, at: Micros) {
        self.run.record().disks_lost_at = Some(at);
    }

    /// Stops the load, so that the cluster can go back to some time in this span.
    pub async fn suspend(&mut self, mut backup: Span, is_one_position: bool) {
        let before = self.settle().await;
        let (mut record, at) = (self.run.record(), self.now());
        backup.end = backup.end.min(at);
        record.restore = Some(Box::new(Restore { backup, is_one_position, at, before }));
        record.logins.iter_mut().for_each(|login| login.uses.clear());
        record.reads_at_tokens.clear();
        record.readings.clear();
        let Federation { audiences, received, .. } = take(&mut record.federation);
        record.federation.audiences = audiences;
        drop(record);
        let sent = received.into_values().flat_map(|streams| streams.into_values().flatten());
        self.run.sent_before.lock().extend(sent);
    }

    /// Readers go on from their old tokens. Writers take new keys, since the old ones went back.
    pub fn resume(&mut self) {
        self.run.writing.store(true, Relaxed);
        self.run.reading.store(true, Relaxed);
        self.readers.extend(self.resting.drain(..).map(Poller::run));
        for (member, room) in self.rooms.clone() {
            self.write(&member, |caller| writers::messages(caller, room.clone(), 200));
            self.write(&member, |caller| writers::state(caller, room, 150));
        }
        let (owner, remotes) = (self.key_owner.clone(), self.remotes.clone());
        for remote in &remotes {
            self.expect(remote, [Federation::stream("notes", &remote.user("admin"))]);
            self.write(&owner, |caller| exports::notes(caller, remote.user("admin")));
        }
        self.write(&owner, |caller| exports::collect(caller, remotes));
        self.resume_side();
    }

    pub async fn finish(mut self) -> Record {
        self.settle().await
    }

    /// Lets every write end, lets every reader catch up, and reads back what the server holds.
    async fn settle(&mut self) -> Record {
        let (run, owner) = (self.run.clone(), self.key_owner.clone());
        let mut claimer = self.caller(&owner);
        run.writing.store(false, Relaxed);
        take(&mut self.writers).join_all().await;
        run.reading.store(false, Relaxed);
        let claiming = async { while writers::claim(&mut claimer, &owner).await {} };
        if timeout(DRAINING, claiming).await.is_err() {
            run.break_down("one-time keys never run out".into());
        }
        self.resting.extend(take(&mut self.readers).join_all().await);
        self.settle_side().await;
        imports::use_all(&mut claimer).await;
        settings::read_all(&mut claimer).await;
        exports::await_all(&run, &self.remotes, self.gateway.as_ref()).await;
        run.await_watched().await;
        run.record().final_state.clear();
        let rooms = self.rooms.iter().map(|(member, room)| read_back(member, room, &run));
        let patience = if run.has_broken_down() { PATIENCE / 6 } else { PATIENCE };
        let outcome = timeout(patience, try_join_all(rooms)).await;
        if let Err(error) = outcome.unwrap_or_else(|late| Err(late.into())) {
            run.break_down(format!("reading the rooms back: {error:#}"));
        }
        let readers = self.resting.iter().map(|poller| poller.reader.clone()).collect();
        Record { readers, ..run.record().clone() }
    }
}

async fn register(server: &Homeserver, kind: &str, count: usize, seed: u64) -> Result<Vec<Device>> {
    let names = (0..count).map(|number| format!("{kind}{number}.{seed}")).collect_vec();
    try_join_all(names.iter().map(|name| server.register(name))).await
}

/// For an encrypted room.
fn room_settings(version: &str, visibility: &str, join_rule: &str) -> Value {
    let state = [
        ("m.room.history_visibility", json!({"history_visibility": visibility})),
        ("m.room.encryption", json!({"algorithm": "m.megolm.v1.aes-sha2"})),
        ("m.room.join_rules", json!({"join_rule": join_rule})),
    ];
    let state =
        state.map(|(kind, content)| json!({"type": kind, "state_key": "", "content": content}));
    json!({"preset": "public_chat", "room_version": version, "initial_state": state})
}

async fn create_room(members: &[Device], version: &str) -> Result<String> {
    let room = members[0].create_room(room_settings(version, "joined", "public")).await?;
    try_join_all(members[1..].iter().map(|member| member.join(&room))).await?;
    Ok(room)
}

/// All the events of `/messages`, oldest first.
async fn history(member: &Device, room: &str) -> Result<Vec<Value>> {
    let (mut history, mut from) = (Vec::new(), String::new());
    loop {
        let page =
            member.get(&format!("/rooms/{}/messages?dir=b&limit=500{from}", escape(room))).await?;
        history.extend(page["chunk"].as_array().into_iter().flatten().cloned());
        let Some(end) = page["end"].as_str() else { break };
        from = format!("&from={}", escape(end));
    }
    history.reverse();
    Ok(history)
}

async fn read_back(member: &Device, room: &str, run: &Run) -> Result<()> {
    let history = history(member, room).await?.iter().filter_map(readers::label).collect();
    let state = member.state(room).await?;
    let mut record = run.record();
    record.histories.insert(room.into(), history);
    record.final_state.extend(state.iter().filter_map(|event| readers::entry(room, event)));
    Ok(())
}
