//! `halyard admin rooms`: lists and blocks rooms, and purges a room or its old history.

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use halyard_archive::time_text;
use halyard_cluster::Cluster;
use halyard_model::now_ms;
use halyard_protocol::{
    accounts::{ListAliases, ResolveAlias},
    listing::Window,
    oversight::{RankRooms, RoomFact},
    purging::{Block, Progress, PurgeHistory, ReadCountedTime, SetBlock, ShutRoom},
    rooms::ReadRoomVersion,
};
use halyard_room_api::{purge_history, shut_room};
use itertools::Itertools;
use ruma::{OwnedRoomId, OwnedRoomOrAliasId, RoomId};

use super::{parse_time, print_lines, remote::Remote};

const HOUR_MS: u64 = 3600 * 1000;
const DAY_MS: u64 = 24 * HOUR_MS;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the rooms, largest first, as one JSON object on each line
    List {
        /// Only those whose id, name or main alias holds this
        #[arg(default_value = "")]
        term: String,
        #[arg(long, default_value_t = 100)]
        limit: usize,
    },
    /// Delete a room's old messages. Its state and members stay
    #[command(group = clap::ArgGroup::new("age").required(true))]
    PurgeHistory {
        #[command(flatten)]
        target: Target,
        /// Keep the messages of the last so many days
        #[arg(long, group = "age", value_name = "DAYS")]
        keep_days: Option<u32>,
        /// Delete those from before this time, such as 2027-01-08T13:05:00Z
        #[arg(long, group = "age", value_name = "TIME", value_parser = parse_time)]
        before: Option<u64>,
    },
    /// Have this server's users leave a room, block it, and delete its messages and aliases
    Purge(Target),
    /// Let none of this server's users enter a room. Those who are in it stay
    Block { room: OwnedRoomOrAliasId },
    /// Let this server's users into a blocked or purged room again
    Unblock { room: OwnedRoomOrAliasId },
}

#[derive(clap::Args)]
pub struct Target {
    /// Its id, or an alias on this server. Put it in single quotes
    room: OwnedRoomOrAliasId,
    /// Go ahead, although this cannot be undone
    #[arg(long)]
    for_good: bool,
}

impl Target {
    async fn confirmed(self, cluster: &Cluster) -> Result<OwnedRoomId> {
        ensure!(self.for_good, "this cannot be undone. Add --for-good");
        resolve(cluster, self.room).await
    }
}

pub async fn resolve(cluster: &Cluster, room: OwnedRoomOrAliasId) -> Result<OwnedRoomId> {
    let alias = match OwnedRoomId::try_from(room) {
        Ok(room) => return Ok(room),
        Err(alias) => alias,
    };
    let log = cluster.frontier().await?;
    let named = cluster.read(&log, ResolveAlias { alias: alias.clone() }).await?;
    Ok(named.with_context(|| format!("this server has no alias {alias}. Give the room's id"))?.0)
}

/// By this machine's clock, unless that is hours ahead of the time that the cluster has counted.
async fn days_ago(cluster: &Cluster, room: &RoomId, days: u32) -> Result<u64> {
    let (now, over_ms) = (now_ms(), u64::from(days) * DAY_MS);
    let query = ReadCountedTime { room: room.into(), over_ms };
    let counted = match days {
        0 => Some(now),
        _ => cluster.read(&*cluster.frontier().await?, query).await?,
    };
    let by_clock = now.saturating_sub(over_ms);
    let doubt = match counted.map(|counted| now.saturating_sub(counted) / HOUR_MS) {
        Some(..3) => return Ok(by_clock),
        Some(hours) => format!(
            "This clock is {hours} hours ahead of the time that the server has counted, so that much \
             more is kept."
        ),
        None => "The server has not begun to count time, so everything is kept.".into(),
    };
    eprintln!("{doubt} If the clock is right, give --before {}", time_text(by_clock));
    Ok(counted.unwrap_or(0).saturating_sub(over_ms))
}

pub async fn run(remote: &Remote, command: Command) -> Result<()> {
    let cluster = &remote.visit().await?;
    match command {
        Command::PurgeHistory { target, keep_days, before } => {
            ensure!(before <= Some(now_ms()), "that time has not come yet");
            let room = target.confirmed(cluster).await?;
            let before_ms = match keep_days {
                Some(days) => days_ago(cluster, &room, days).await?,
                None => before.expect("one is required"),
            };
            report(purge_history(cluster, PurgeHistory { room, before_ms }).await?);
        }
        Command::Purge(target) => {
            let room = target.confirmed(cluster).await?;
            let purged = shut_room(cluster, ShutRoom::for_good(room.clone())).await?;
            let version = ReadRoomVersion { room: room.clone() };
            match cluster.read(&*cluster.frontier().await?, version).await? {
                Some(_) => report(purged),
                None => println!("This server has never been in that room."),
            }
            println!("{room} is blocked.");
            require_no_aliases(cluster, &room).await?;
        }
        Command::List { term, limit } => {
            use RoomFact::*;
            let window = Window { from: 0, limit, backwards: false };
            let query =
                RankRooms { term, is_listed: None, is_empty: None, order: JoinedMembers, window };
            let facts = [RoomId, Name, CanonicalAlias, JoinedMembers, JoinedLocalMembers, Creator];
            let (rooms, total) = halyard_moderation::find_rooms(cluster, query, &facts).await?;
            print_lines(rooms.iter().map(|room| room.as_str()))?;
            if total > limit {
                eprintln!("That is {limit} of {total}. --limit gives more.");
            }
        }
        Command::Block { room } => {
            let room = resolve(cluster, room).await?;
            cluster.write(SetBlock { room: room.clone(), block: Some(Block::default()) }).await?;
            println!("{room} is blocked.");
        }
        Command::Unblock { room } => {
            let room = resolve(cluster, room).await?;
            cluster.write(SetBlock { room: room.clone(), block: None }).await?;
            println!("{room} is not blocked.");
        }
    }
    Ok(())
}

/// A shutdown does not wait for them while a partition is down.
async fn require_no_aliases(cluster: &Cluster, room: &RoomId) -> Result<()> {
    let log = &*cluster.frontier().await?;
    let left_on = |id| async move {
        let list = cluster.read_partition(log, id, ListAliases { room: room.into() });
        cluster.unless_down(id, list).await.and_then(Result::ok)
    };
    let lists = join_all(log.map.partition_ids().map(left_on)).await;
    if lists.contains(&None) {
        eprintln!("A partition does not answer. Any aliases that it holds go once it is back.");
    }
    let left = lists.iter().flatten().flatten().join(", ");
    ensure!(left.is_empty(), "these aliases stay until their partitions can delete them: {left}");
    Ok(())
}

fn report(Progress { messages, bytes, .. }: Progress) {
    println!("Purged {messages} messages, with {bytes} bytes of content. Uploaded files stay.");
}
