//! Thousands join a room whose history they may not see, while its members keep polling.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde_json::json;

use super::{
    Args, Figures,
    stage::{FOUR_WORKERS, Stage, all, check_latest, public_room, sync, timed, token},
};
use crate::{Device, Dialect};

const NEWCOMERS: usize = 2000;
const MEMBERS: usize = 100;

pub async fn run(args: &Args) -> Result<Figures> {
    let stage = Stage::open(args, FOUR_WORKERS).await?;
    let host = stage.account("host".into()).await?;
    let room = public_room(&host).await?;
    let hidden = json!({"history_visibility": "joined"});
    host.set_state(&room, "m.room.history_visibility", "", hidden).await?;
    let members = stage.accounts("member", args.shrunk(MEMBERS)).await?;
    all(members.len(), |nth| members[nth].join(&room)).await?;
    let secret = host.say(&room, "Before they came").await?;
    let newcomers = stage.accounts("newcomer", args.scaled(NEWCOMERS)).await?;
    let everyone = 1 + members.len() + newcomers.len();

    let arrive = async |nth: usize| {
        let device = newcomers[nth].via(nth);
        let since = token(&sync(&device, None).await?.body)?;
        device.join(&room).await?;
        let synced = sync(&device, Some(&since)).await?;
        let section = &synced.body["rooms"]["join"][&room];
        ensure!(section.is_object(), "a newcomer's sync lacks the room");
        ensure!(!section.to_string().contains(&secret), "a newcomer sees the history");
        Ok(synced.took)
    };
    let follow =
        |(nth, member): (usize, &Device)| until_all_are_in(member.via(nth), &room, everyone);
    let following = try_join_all(members.iter().enumerate().map(follow));
    let arriving = async { tokio::try_join!(timed(all(newcomers.len(), arrive)), following) };
    let mut figures = Figures::default();
    let ((syncs, took), _) = stage.watch(&mut figures, arriving).await?;
    figures.add("joins/s", newcomers.len() as f64 / took.as_secs_f64());
    figures.times("the sync after a join", syncs);
    let welcome = host.say(&room, "Welcome").await?;
    check_latest(&sync(&newcomers[0], None).await?.body, &room, &welcome)?;
    Ok(figures)
}

async fn until_all_are_in(member: Device, room: &str, everyone: usize) -> Result<()> {
    let mut syncer = member.syncer(Dialect::StateAfter, true);
    loop {
        let synced = syncer.poll(Duration::from_secs(60)).await?;
        let count = &synced["rooms"]["join"][room]["summary"]["m.joined_member_count"];
        ensure!(count.is_u64(), "a member hears of no more joins");
        if *count == everyone {
            return Ok(());
        }
    }
}
