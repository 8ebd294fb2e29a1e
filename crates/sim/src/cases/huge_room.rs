//! A local user joins a huge room that only a remote server has, and then many more do.

use anyhow::{Result, ensure};
use serde_json::Value;

use super::{
    Args, Figures,
    stage::{Stage, all, sync, timed, token},
};
use crate::{Draft, Topology};

const MEMBERS: usize = 8000;
const JOINERS: usize = 1000;
const LATECOMERS: usize = 10;

pub async fn run(args: &Args) -> Result<Figures> {
    let stage = Stage::open(args, Topology::Serve).await?;
    let (members, founder) = (args.scaled(MEMBERS), stage.remote.user("founder"));
    let room = stage.remote.create_room(&founder, "11", "public")?;
    let welcome = stage.remote.build(&room, Draft::message(&founder, "Welcome")).await?;
    stage.build_joins(&room, welcome, members).await?;
    let mut figures = Figures::default();

    let first = stage.account("first".into()).await?;
    let since = token(&sync(&first, None).await?.body)?;
    let joining = async {
        let (_, took) = timed(first.join_via(&room, stage.remote.name())).await?;
        Ok((took, sync(&first, Some(&since)).await?))
    };
    let ((took, synced), bystander) = stage.with_bystander(joining).await?;
    let mut joined = members + 2;
    check_joined(&synced.body, &room, joined)?;
    figures.time("the first join", took);
    figures.time("the sync after it", synced.took);
    figures.times("a bystander's message", bystander);

    let joiners = stage.accounts("joiner", args.shrunk(JOINERS)).await?;
    let (_, took) = timed(all(joiners.len(), |nth| joiners[nth].join(&room))).await?;
    figures.add("many at once, joins/s", joiners.len() as f64 / took.as_secs_f64());
    joined += joiners.len();

    let (mut joins, mut syncs) = (Vec::new(), Vec::new());
    for latecomer in stage.accounts("latecomer", LATECOMERS).await? {
        let since = token(&sync(&latecomer, None).await?.body)?;
        joins.push(timed(latecomer.join(&room)).await?.1);
        let synced = sync(&latecomer, Some(&since)).await?;
        joined += 1;
        check_joined(&synced.body, &room, joined)?;
        syncs.push(synced.took);
    }
    figures.times("a later join", joins);
    figures.times("the sync after a later join", syncs);
    Ok(figures)
}

fn check_joined(synced: &Value, room: &str, expected: usize) -> Result<()> {
    let count = &synced["rooms"]["join"][room]["summary"]["m.joined_member_count"];
    ensure!(*count == expected, "a sync counts {count} members, not {expected}");
    Ok(())
}
