//! A branch of many joins wakes devices that then do not read. The worker should hold one copy of
//! the joins, however many such devices there are.

use std::time::Duration;

use anyhow::{Result, ensure};
use itertools::Itertools;
use serde_json::Value;

use super::{
    Args, Figures,
    stage::{Stage, all, public_room, sync, sync_path, token},
    watching::with_peak_bytes,
};
use crate::{
    Device, Topology,
    client::connection::{Connection, Stalled},
    text,
};

const READERS: usize = 100;
const JOINS: usize = 20_000;
const STALL: Duration = Duration::from_secs(5);
/// Every response must have the length of these, which are read in full.
const PARSED: usize = 3;

pub async fn run(args: &Args) -> Result<Figures> {
    let stage =
        Stage::open(args, Topology::Cluster { log: 1, store: 1, relay: 0, sync: 1 }).await?;
    let nodes = stage.server.nodes()?.into_iter();
    let worker = nodes.filter(|node| node.client_url.is_some()).map(|node| node.pid).collect_vec();
    let readers = stage.accounts("reader", args.scaled(READERS)).await?;
    let room = public_room(&readers[0]).await?;
    all(readers.len(), |nth| readers[nth].join(&room)).await?;
    let base = stage.remote.join(&room, &stage.remote.user("first")).await?;
    let joins = args.shrunk(JOINS);
    let last = stage.build_joins(&room, base, joins).await?;
    let first_token = async |nth: usize| token(&sync(&readers[nth], None).await?.body);
    let tokens = all(readers.len(), first_token).await?;
    stage.remote.deliver(&room, &[last]).await?;
    // One device that keeps up, so that the worker has its copy before memory is first measured.
    check_joins(&sync(&readers[0], Some(&tokens[0])).await?.body, &room, joins)?;

    let ((), before) = with_peak_bytes(&worker, pause(Duration::from_millis(200))).await?;
    let stalling = async {
        let stalled = all(readers.len(), |nth| ask(&readers[nth], &tokens[nth])).await?;
        let ((), bystander) = stage.with_bystander(pause(STALL)).await?;
        Ok((stalled, bystander))
    };
    let ((stalled, bystander), peak) = with_peak_bytes(&worker, stalling).await?;

    let mut lengths = Vec::new();
    for stalled in stalled {
        let body = stalled.read_on().await?.0.body;
        if lengths.len() < PARSED {
            check_joins(&serde_json::from_slice(&body)?, &room, joins)?;
        }
        lengths.push(body.len() as u64);
    }
    let (shortest, longest) = lengths.iter().minmax().into_option().expect("there is a reader");
    ensure!(longest - shortest < 1000, "responses have from {shortest} to {longest} bytes");

    let mut figures = Figures::default();
    figures.mebibytes("all the responses", lengths.iter().sum());
    figures.mebibytes("the worker before", before);
    figures.mebibytes("the worker's growth", peak.saturating_sub(before));
    figures.times("a bystander's message", bystander);
    Ok(figures)
}

async fn pause(time: Duration) -> Result<()> {
    tokio::time::sleep(time).await;
    Ok(())
}

async fn ask(reader: &Device, since: &str) -> Result<Stalled> {
    let address = reader.homeserver.address(reader.route);
    let connection = Connection::open(&address, &reader.authorization(), false).await?;
    connection.get_head(&[&sync_path(reader, Some(since), Duration::ZERO)]).await
}

fn check_joins(synced: &Value, room: &str, expected: usize) -> Result<()> {
    let state = synced["rooms"]["join"][room]["state_after"]["events"].as_array();
    let keys = state.into_iter().flatten().filter_map(|event| text(event, "state_key").ok());
    let found = keys.filter(|user| user.starts_with("@member-")).unique().count();
    ensure!(found == expected, "a sync carries {found} of {expected} joins");
    Ok(())
}
