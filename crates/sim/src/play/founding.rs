//! Makes rooms and joins their members: as clients do, or in batches through the admin API.

use std::{cmp::Reverse, collections::HashSet, env, time::Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    dealing::partition_of,
    world::{World, each, each_within, imports_at_once},
};
use crate::{
    Device, Method,
    homeserver::SET_UP_PATIENCE,
    homeserver::{is_transient, pause_after_refusal},
};

/// Of more slices only some import rooms. An import reads from nearly every partition, so all that are
/// under way wait at the slowest store, and hundreds of them outlast their callers' patience there.
const MOST_IMPORTERS: usize = 64;
const MOST_IMPORTS_AT_ONCE: usize = 2 * MOST_IMPORTERS;
/// A larger room takes so long that no other should wait for it.
const MEMBERS_OF_A_HUGE_ROOM: usize = 20_000;
const EVENTS_PER_IMPORT: usize = 500;
const EVENTS_OF_AN_EMPTY_ROOM: usize = 6;
/// A commit of so many fits in one Raft entry, so the room decides the next while it is replicated.
const MEMBERS_PER_COMMIT: usize = 80;
const COMMITS_AT_ONCE: usize = 12;
/// If all the joins under way are for one room, it still answers each within a few seconds.
const MEMBERS_PER_JOIN: usize = 16;
const JOINS_AT_ONCE: usize = 1024;
const ROOMS_PER_SEARCH: usize = 1000;
/// Any time will do, if all slices name the same.
const CREATED_TS: u64 = 1_700_000_000_000;

impl World {
    /// A plain room is made by its first member, and a forked one by the first slice.
    pub fn creator(&self, room: usize) -> Option<usize> {
        self.plan.group_of(room).forks.is_none().then(|| self.plan.member(room, 0))
    }

    fn alias(&self, room: usize) -> String {
        format!("#{}-{room}:{}", self.name, self.homeserver.name())
    }

    /// The name of a forked room's creator.
    pub fn admin_of(&self, room: usize) -> String {
        format!("{}-admin-{room}", self.name)
    }

    fn version(&self, room: usize) -> Value {
        let versions = &self.plan.group_of(room).versions;
        json!(versions[room % versions.len()])
    }

    /// The body of `createRoom`.
    fn settings(&self, room: usize) -> Value {
        let group = self.plan.group_of(room);
        let mut state = Vec::new();
        let mut set = |kind: &str, content: Value| {
            state.push(json!({"type": kind, "state_key": "", "content": content}));
        };
        if group.encrypted {
            set("m.room.encryption", json!({"algorithm": "m.megolm.v1.aes-sha2"}));
        }
        if self.plan.has_private_history(room) {
            set("m.room.history_visibility", json!({"history_visibility": "joined"}));
        }
        let version = self.version(room);
        let mut settings =
            json!({"preset": "public_chat", "room_version": version, "initial_state": state});
        // Other slices' clients join the room by its alias.
        if !self.plan.members(room).all(|account| self.plan.owns(account)) {
            settings["room_alias_name"] = format!("{}-{room}", self.name).into();
        }
        settings
    }

    /// Every slice must have made its accounts, since an import joins all of a room's members.
    pub async fn create_forked_room(&self, room: usize, creator: &Device) -> Result<()> {
        match self.homeserver.imports_rooms() {
            true => self.import(vec![room]).await,
            false => self.create_as_client(room, creator).await.map(drop),
        }
    }

    /// As [`Self::create_forked_room`].
    pub async fn create_plain_rooms(&self) -> Result<()> {
        let plain = (0..self.plan.rooms.len()).filter_map(|it| Some((it, self.creator(it)?)));
        if self.homeserver.imports_rooms() {
            let step = self.slices_per_importer();
            let importer = |creator| self.plan.owner(creator) / step * step;
            let ours = plain.filter(|&(_, creator)| importer(creator) == self.plan.slice.index);
            return self.import_all(ours.map(|(room, _)| room).collect()).await;
        }
        let ours = plain.filter_map(|(room, creator)| Some((room, self.session(creator)?)));
        self.create_all_as_clients(ours.collect()).await
    }

    fn slices_per_importer(&self) -> usize {
        self.plan.slice.count.div_ceil(MOST_IMPORTERS)
    }

    /// A room takes its joins in turn, so the largest start first, and hold up no others.
    async fn import_all(&self, mut rooms: Vec<usize>) -> Result<()> {
        let size = |&room: &usize| self.plan.rooms[room].size;
        rooms.sort_by_key(|room| Reverse(size(room)));
        let small = rooms.split_off(rooms.partition_point(|room| size(room) > MEMBERS_PER_COMMIT));
        let large =
            rooms.split_off(rooms.partition_point(|room| size(room) > MEMBERS_OF_A_HUGE_ROOM));
        let (mut batches, mut events) = (Vec::<Vec<_>>::new(), EVENTS_PER_IMPORT);
        for room in small {
            if events >= EVENTS_PER_IMPORT {
                batches.push(Vec::new());
                events = 0;
            }
            events += EVENTS_OF_AN_EMPTY_ROOM + size(&room);
            batches.last_mut().expect("one was added").push(room);
        }
        let import = |batches: Vec<_>, at_once: usize| {
            let imports = batches.into_iter().map(|batch| self.import(batch));
            each_within(at_once * self.slices_per_importer(), &self.plan, imports)
        };
        let singly = |rooms: Vec<usize>| rooms.into_iter().map(|room| vec![room]).collect();
        let at_once = imports_at_once(&self.homeserver).min(MOST_IMPORTS_AT_ONCE);
        let (huge, large) = (import(singly(rooms), 1), import(singly(large), at_once / 3));
        tokio::try_join!(huge, large, import(batches, at_once)).map(drop)
    }

    /// The server makes one room for an entry, however often it is sent.
    fn entry(&self, room: usize, settings: Value, members: Vec<String>) -> Value {
        let admin = || format!("@{}:{}", self.admin_of(room), self.homeserver.name());
        json!({
            "key": room.to_string(),
            "creator": self.creator(room).map_or_else(admin, |account| self.user_id(account)),
            "created_ts": CREATED_TS,
            "settings": settings,
            "members": members,
        })
    }

    async fn import(&self, rooms: Vec<usize>) -> Result<()> {
        let members = |room| {
            let others = self.plan.members(room).filter(move |&it| self.creator(room) != Some(it));
            others.map(|account| self.user_id(account))
        };
        let entries = rooms.iter().map(|&room| {
            self.entry(room, self.settings(room), members(room).take(MEMBERS_PER_COMMIT).collect())
        });
        let ids = self.homeserver.import_rooms(entries.collect()).await?;
        let partitions = env::var("HALYARD_SIM_PARTITIONS").ok().and_then(|it| it.parse().ok());
        for (room, id) in rooms.into_iter().zip(ids) {
            let mut rest = members(room).skip(MEMBERS_PER_COMMIT).collect_vec();
            // A commit then reads its members' accounts from a few partitions, and not from one each.
            if let Some(partitions) = partitions {
                rest.sort_by_cached_key(|user| partition_of(user, partitions));
            }
            let joins = rest.chunks(MEMBERS_PER_COMMIT);
            let joins = joins.map(|users| self.homeserver.import_members(&id, users)).collect_vec();
            stream::iter(joins).buffer_unordered(COMMITS_AT_ONCE).try_collect::<Vec<_>>().await?;
            self.rooms.get(room).map(|known| known.id.get_or_init(|| id));
        }
        Ok(())
    }

    async fn create_all_as_clients(&self, rooms: Vec<(usize, &Device)>) -> Result<()> {
        let creations = rooms.into_iter().map(async |(room, creator)| {
            Ok(self.create_as_client(room, creator).await?.then_some(creator))
        });
        let in_doubt = each(&self.plan, creations).await?;
        let known: HashSet<_> = self.rooms.iter().filter_map(|(_, room)| room.id.get()).collect();
        for creator in in_doubt.into_iter().flatten() {
            let mut joined = creator.get("/joined_rooms").await?;
            for room in serde_json::from_value::<Vec<String>>(joined["joined_rooms"].take())? {
                if !known.contains(&room) {
                    creator.leave(&room).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether an attempt got no definite answer, and so may have made a second room.
    async fn create_as_client(&self, room: usize, creator: &Device) -> Result<bool> {
        let (settings, began) = (self.settings(room), Instant::now());
        loop {
            ensure!(began.elapsed() < SET_UP_PATIENCE, "createRoom is refused again and again");
            match creator.request_once(Method::POST, "/createRoom", Some(&settings)).await {
                Ok(reply) if reply.status == 429 => sleep(pause_after_refusal(None, 0)).await,
                Ok(reply) if !is_transient(reply.status) => {
                    let id = reply.ok()?["room_id"].as_str().context("no room_id")?.to_owned();
                    self.rooms[room].id.get_or_init(|| id);
                    return Ok(false);
                }
                _ => break,
            }
        }
        let id = creator.create_or_join(settings, &self.alias(room)).await?;
        self.rooms[room].id.get_or_init(|| id);
        Ok(true)
    }

    /// Joins this slice's members to the forked rooms, or else to the plain ones. If an import has
    /// joined them, this only finds the rooms that other slices made.
    pub async fn join_rooms(&self, forked: bool) -> Result<()> {
        let is_meant = |room: usize| self.creator(room).is_none() == forked;
        if self.homeserver.imports_rooms() {
            let unknown = self.rooms.iter().filter(|(_, room)| room.id.get().is_none());
            return self
                .find(unknown.map(|(room, _)| room).filter(|&it| is_meant(it)).collect())
                .await;
        }
        let members = self.memberships().filter(|&(room, _)| is_meant(room));
        let is_imported = self.homeserver.admin.is_some();
        let join = async |(room, accounts): (usize, Vec<usize>)| {
            let name = self.rooms[room].id.get().cloned().unwrap_or_else(|| self.alias(room));
            let id = if is_imported {
                let users = accounts.into_iter().map(|account| self.user_id(account));
                self.homeserver.import_members(&name, &users.collect_vec()).await?
            } else {
                self.session(accounts[0]).expect("it is this slice's").join(&name).await?
            };
            self.rooms[room].id.get_or_init(|| id);
            Ok(())
        };
        let (size, mut joins) = (if is_imported { MEMBERS_PER_JOIN } else { 1 }, Vec::new());
        for (room, accounts) in
            members.filter(|&(room, it)| self.creator(room) != Some(it)).into_group_map()
        {
            joins.extend(accounts.chunks(size).map(|batch| (room, batch.to_vec())));
        }
        // A room takes its joins one at a time, so those under way are spread over many rooms.
        joins.shuffle(&mut rand::rng());
        each_within(JOINS_AT_ONCE, &self.plan, joins.into_iter().map(join)).await.map(drop)
    }

    /// Importing a room again gives its id.
    async fn find(&self, rooms: Vec<usize>) -> Result<()> {
        let batches = rooms.chunks(ROOMS_PER_SEARCH).map(async |rooms| {
            let entry =
                |&room| self.entry(room, json!({"room_version": self.version(room)}), Vec::new());
            let ids = self.homeserver.import_rooms(rooms.iter().map(entry).collect()).await?;
            for (&room, id) in rooms.iter().zip(ids) {
                self.rooms[room].id.get_or_init(|| id);
            }
            Ok(())
        });
        each_within(imports_at_once(&self.homeserver), &self.plan, batches).await.map(drop)
    }
}
