//! `halyard admin disk`: which rooms and users take the most.

use std::{
    cmp::Reverse,
    collections::HashMap,
    io::{self, Write},
};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use halyard_cluster::Cluster;
use halyard_model::{Frontier, PartitionId};
use halyard_protocol::{accounts::ListAccounts, operating::MeasureRooms, oversight::RoomFact};
use halyard_status::size;
use itertools::Itertools;
use ruma::{OwnedRoomId, OwnedUserId};
use serde_json::{Value, json};
use tabwriter::TabWriter;

use super::remote::Remote;

const PARTITIONS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
#[group(id = "disk")]
pub struct Args {
    /// How many rooms, and how many users
    #[arg(long, default_value_t = 20)]
    top: usize,
    /// With sizes in bytes
    #[arg(long)]
    json: bool,
}

#[derive(Default)]
struct Usage {
    rooms: Vec<(OwnedRoomId, u64)>,
    /// The bytes of their events, and of their uploads.
    users: HashMap<OwnedUserId, [u64; 2]>,
}

impl Usage {
    fn charge(&mut self, user: OwnedUserId, bytes: [u64; 2]) {
        if bytes != [0; 2] {
            let own = self.users.entry(user).or_default();
            *own = [own[0] + bytes[0], own[1] + bytes[1]];
        }
    }

    fn with(mut self, more: Self) -> Self {
        self.rooms.extend(more.rooms);
        more.users.into_iter().for_each(|(user, bytes)| self.charge(user, bytes));
        self
    }

    async fn of(cluster: &Cluster, first: &Frontier, partition: PartitionId) -> Result<Self> {
        let newest = async || {
            let log = cluster.frontier().await?;
            ensure!(log.has_owners_of(first), "a partition was split meanwhile. Run this again");
            Ok(log)
        };
        let mut usage = Self::default();
        loop {
            let after = usage.rooms.last().map(|it| it.0.clone());
            let page = cluster
                .read_partition(&*newest().await?, partition, MeasureRooms { after })
                .await?;
            if page.rooms.is_empty() {
                break;
            }
            usage.rooms.extend(page.rooms);
            page.senders.into_iter().for_each(|(user, bytes)| usage.charge(user, [bytes, 0]));
        }
        let mut next = Some(None);
        while let Some(after) = next {
            let page = cluster
                .read_partition(&*newest().await?, partition, ListAccounts { after })
                .await?;
            next = page.last().map(|it| Some(it.user.clone()));
            page.into_iter().for_each(|it| usage.charge(it.user, [0, it.uploaded_bytes]));
        }
        Ok(usage)
    }
}

pub async fn run(remote: &Remote, Args { top, json }: Args) -> Result<()> {
    let cluster = &remote.visit().await?;
    let log = &*cluster.frontier().await?;
    let partitions = stream::iter(log.map.partition_ids()).map(|id| Usage::of(cluster, log, id));
    let all = partitions.buffer_unordered(PARTITIONS_AT_ONCE);
    let all = all.try_fold(Usage::default(), async |all, more| Ok(all.with(more))).await?;

    let largest = all.rooms.into_iter().filter(|it| it.1 > 0).sorted_by_key(|it| Reverse(it.1));
    let mut rooms = Vec::new();
    for (room, bytes) in largest.take(top) {
        let facts = halyard_moderation::room(cluster, &room, &[RoomFact::Name]).await.ok();
        let facts = facts.and_then(|it| serde_json::from_str::<Value>(it.as_str()).ok());
        rooms.push((room, bytes, facts.map(|it| it["name"].clone()).unwrap_or_default()));
    }
    let users =
        all.users.into_iter().sorted_by_key(|(_, [sent, files])| Reverse(sent + files)).take(top);

    if json {
        let rooms = rooms
            .into_iter()
            .map(|(id, bytes, name)| json!({"room_id": id, "event_bytes": bytes, "name": name}));
        let users = users.map(|(id, [sent, files])| json!({"user_id": id, "event_bytes": sent, "uploaded_bytes": files}));
        return super::print_lines([
            json!({"rooms": Value::from_iter(rooms), "users": Value::from_iter(users)}),
        ]);
    }
    // Others choose these texts, so none reaches the terminal unescaped.
    let mut out = TabWriter::new(io::stdout());
    writeln!(out, "EVENTS\tROOM\tNAME")?;
    for (room, bytes, name) in rooms {
        let name = name.as_str().unwrap_or_default().escape_debug();
        writeln!(out, "{}\t{}\t{name}", size(bytes), room.as_str().escape_debug())?;
    }
    writeln!(out, "\nEVENTS\tUPLOADS\tUSER")?;
    for (user, [sent, files]) in users {
        writeln!(out, "{}\t{}\t{}", size(sent), size(files), user.as_str().escape_debug())?;
    }
    writeln!(out, "\nEvents are estimated from a sample, for one copy before compression.")?;
    Ok(out.flush()?)
}
