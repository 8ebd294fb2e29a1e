//! A few users who are in hundreds of encrypted rooms are banned from all of them at once. Every
//! member must then be told to stop tracking their devices, and nobody else should notice.

use std::{collections::HashSet, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;

use super::{
    Args, Figures,
    stage::{FOUR_WORKERS, Stage, all, encrypted_room, timed},
};
use crate::{Dialect, Syncer};

const ROOMS: usize = 300;
const PESTS: usize = 3;
/// There are as many members as rooms.
const ROOMS_OF_A_MEMBER: usize = 10;
const PATIENCE: Duration = Duration::from_secs(300);

pub async fn run(args: &Args) -> Result<Figures> {
    let stage = Stage::open(args, FOUR_WORKERS).await?;
    let (count, admin) = (args.scaled(ROOMS), stage.account("admin".into()).await?);
    let rooms = all(count, |_| encrypted_room(&admin)).await?;
    let (pests, members) =
        (stage.accounts("pest", PESTS).await?, stage.accounts("member", count).await?);
    all(count * PESTS, |nth| pests[nth % PESTS].join(&rooms[nth / PESTS])).await?;
    let enter = async |nth: usize| {
        for room in rooms.iter().cycle().skip(nth).take(ROOMS_OF_A_MEMBER.min(count)) {
            members[nth].join(room).await?;
        }
        anyhow::Ok(())
    };
    all(count, enter).await?;
    let begin = async |nth: usize| {
        let mut syncer = members[nth].via(nth).syncer(Dialect::StateAfter, true);
        syncer.sync().await.map(|_| syncer)
    };
    let syncers = all(count, begin).await?;

    let ban = |nth: usize| admin.moderate(&rooms[nth / PESTS], "ban", &pests[nth % PESTS].user_id);
    let told = try_join_all(syncers.into_iter().map(until_told));
    let banning = async { tokio::try_join!(timed(all(count * PESTS, ban)), timed(told)) };
    let mut figures = Figures::default();
    let ((_, banned), (_, told)) = stage.watch(&mut figures, banning).await?;
    figures.time("all bans", banned);
    figures.time("every member told", told);
    Ok(figures)
}

/// Polls until each pest is in `device_lists.left`, which must not be while a room is shared.
async fn until_told(mut syncer: Syncer) -> Result<()> {
    let (mut gone, began) = (HashSet::new(), std::time::Instant::now());
    while gone.len() < PESTS {
        ensure!(began.elapsed() < PATIENCE, "a member was told of {gone:?} only");
        let synced = syncer.poll(Duration::from_secs(30)).await?;
        for pest in synced["device_lists"]["left"].as_array().into_iter().flatten() {
            let (view, id) = (&syncer.view, pest.as_str().unwrap_or_default());
            let is_banned = |room: &String| view.membership(room, id).is_some_and(|it| it == "ban");
            ensure!(view.rooms.keys().all(is_banned), "{id} has left too early");
            gone.insert(id.to_owned());
        }
    }
    Ok(())
}
