//! Thousands join a room while its members keep polling.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{try_join, try_join_all};
use serde_json::json;
use tokio::time::sleep;

use super::{
    Args, Figures,
    stage::{FOUR_WORKERS, Stage, all, check_latest, public_room, sync, timed, token},
};
use crate::{Device, Dialect};

const NEWCOMERS: usize = 2000;
const SPEAKERS: usize = 20;

pub async fn hidden_history(args: &Args) -> Result<Figures> {
    run(args, 100, 0).await
}

/// Each message has the members' answers look for its sender among all the joins.
pub async fn busy_room(args: &Args) -> Result<Figures> {
    run(args, 500, SPEAKERS).await
}

/// Each of the `speakers` sends a message a second.
async fn run(args: &Args, members: usize, speakers: usize) -> Result<Figures> {
    let stage = Stage::open(args, FOUR_WORKERS).await?;
    let host = stage.account("host".into()).await?;
    let room = public_room(&host).await?;
    let hidden = json!({"history_visibility": "joined"});
    host.set_state(&room, "m.room.history_visibility", "", hidden).await?;
    let members = stage.accounts("member", args.shrunk(members)).await?;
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
    let speak = async |member: &Device| -> Result<()> {
        loop {
            sleep(Duration::from_secs_f64(rand::random_range(0.0..2.0))).await;
            member.say(&room, "Hello").await?;
        }
    };
    let speaking = try_join_all(members.iter().take(speakers).map(speak));
    let arriving = async {
        tokio::select! {
            done = try_join(timed(all(newcomers.len(), arrive)), following) => done,
            Err(error) = speaking => Err(error),
        }
    };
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
        let section = &synced["rooms"]["join"][room];
        ensure!(section.is_object(), "a member hears of no more joins");
        if section["summary"]["m.joined_member_count"] == everyone {
            return Ok(());
        }
    }
}
