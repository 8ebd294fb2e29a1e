//! After a restart, a crowd of devices returns with tokens from before messages and departures in
//! their encrypted rooms. Those who are already back should not notice.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    Args, Figures,
    stage::{FOUR_WORKERS, Stage, all, check_latest, encrypted_room, sync, timed, token},
};

const DEVICES: usize = 2000;
const DEVICES_TO_A_ROOM: usize = 4;
const ROOMS_OF_A_DEVICE: usize = 5;
const RETURNING_AT_ONCE: usize = 1000;

pub async fn run(args: &Args) -> Result<Figures> {
    let mut stage = Stage::open(args, FOUR_WORKERS).await?;
    let devices = stage.accounts("device", args.scaled(DEVICES)).await?;
    let (host, leaver) =
        (stage.account("host".into()).await?, stage.account("leaver".into()).await?);
    let open = async |_| leaver.join(&encrypted_room(&host).await?).await;
    let rooms = all(devices.len().div_ceil(DEVICES_TO_A_ROOM), open).await?;
    let own = |nth| {
        (nth..).take(ROOMS_OF_A_DEVICE.min(rooms.len())).map(|room: usize| room % rooms.len())
    };
    let enter = async |nth: usize| {
        for room in own(nth) {
            devices[nth].join(&rooms[room]).await?;
        }
        token(&sync(&devices[nth], None).await?.body)
    };
    let tokens = all(devices.len(), enter).await?;
    let change = async |nth: usize| {
        leaver.leave(&rooms[nth]).await?;
        host.say(&rooms[nth], "While you were away").await
    };
    let latest = all(rooms.len(), change).await?;
    stage.server.restart().await?;

    let come_back = async |nth: usize| {
        let synced = sync(&devices[nth].via(nth), Some(&tokens[nth])).await?;
        own(nth).try_for_each(|room| check_latest(&synced.body, &rooms[room], &latest[room]))?;
        let left = &synced.body["device_lists"]["left"];
        ensure!(left[0] == leaver.user_id, "a device is told that {left} left");
        Ok(synced.took)
    };
    let returns = stream::iter(0..devices.len()).map(come_back).buffer_unordered(RETURNING_AT_ONCE);
    let mut figures = Figures::default();
    let (each, took) = stage.watch(&mut figures, timed(returns.try_collect::<Vec<_>>())).await?;
    figures.add("returns/s", devices.len() as f64 / took.as_secs_f64());
    figures.times("a return", each);
    Ok(figures)
}
