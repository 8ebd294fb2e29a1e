//! One account or server floods a cluster with costly requests, one kind after another, while
//! bystanders chat. The flooder keeps many requests under way, and waits out each 429.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde_json::{Map, Value, json};
use tokio::time::timeout;

use super::{
    Args, Figures,
    stage::{Stage, all, count_rooms, public_room, room_path},
};
use crate::Topology;

const AT_ONCE: usize = 100;
const SECONDS: usize = 8;
const MEMBERS: usize = 2000;
const ROOMS: usize = 200;
const ITEMS: usize = 1000;

pub async fn run(args: &Args) -> Result<Figures> {
    let stage = Stage::open(args, Topology::CLUSTER).await?;
    let flooder = stage.account("flooder".into()).await?;
    let others = stage.accounts("other", args.shrunk(ITEMS)).await?;
    let rooms = all(args.shrunk(ROOMS), |_| public_room(&flooder)).await?;
    let (hall, members) = (&rooms[0], args.shrunk(MEMBERS));
    let mut last = stage.remote.join(hall, &stage.remote.user("first")).await?;
    last = stage.build_joins(hall, last, members).await?;
    stage.remote.deliver(hall, &[&last]).await?;
    let mut floods = Floods { args, stage: &stage, figures: Figures::default() };

    floods.play("nothing", std::future::pending).await?;
    let list_members = async || {
        let listed = flooder.get(&room_path(hall, "members")).await?;
        let count = listed["chunk"].as_array().map_or(0, Vec::len);
        ensure!(count == members + 2, "{count} members were listed");
        Ok(())
    };
    floods.play("/members", list_members).await?;
    let sync_all = async || {
        let count = count_rooms(&flooder.get("/sync").await?);
        ensure!(count == rooms.len(), "an initial sync has {count} rooms");
        Ok(())
    };
    floods.play("initial syncs", sync_all).await?;

    let notes = others.iter().map(|other| (other.user_id.clone(), json!({"*": {"n": 1}})));
    let notes = json!({ "messages": notes.collect::<Map<_, _>>() });
    let send_notes = async || {
        let path = format!("/sendToDevice/note/{}", rand::random::<u64>());
        flooder.put(&path, notes.clone()).await.map(drop)
    };
    floods.play("/sendToDevice", send_notes).await?;

    let send_receipts = async || {
        let read = json!({"event_ids": [format!("${}", rand::random::<u64>())], "data": {"ts": 1}});
        let member = |nth| (stage.remote.user(&format!("member-{nth}")), read.clone());
        let read = json!({ hall: { "m.read": (0..members).map(member).collect::<Map<_, _>>() } });
        let edu = json!({"edu_type": "m.receipt", "content": read});
        stage.remote.transaction(Vec::new(), vec![edu]).await.map(drop)
    };
    floods.play("a peer's receipts", send_receipts).await?;

    let state = |nth| json!({"type": "item", "state_key": format!("{nth}"), "content": {}});
    let settings = json!({ "initial_state": (0..others.len()).map(state).collect::<Value>() });
    floods
        .play("createRoom", async || flooder.create_room(settings.clone()).await.map(drop))
        .await?;
    Ok(floods.figures)
}

struct Floods<'a> {
    args: &'a Args,
    stage: &'a Stage,
    figures: Figures,
}

impl Floods<'_> {
    async fn play<Request: Future<Output = Result<()>>>(
        &mut self,
        name: &str,
        request: impl Fn() -> Request,
    ) -> Result<()> {
        let time = Duration::from_secs_f64(SECONDS as f64 * self.args.scale.min(1.0));
        let served = std::cell::Cell::new(0);
        let repeat = async |_| -> Result<()> {
            loop {
                request().await?;
                served.update(|count| count + 1);
            }
        };
        let flood = try_join_all((0..self.args.scaled(AT_ONCE)).map(repeat));
        let flooding = async { timeout(time, flood).await.unwrap_or(Ok(Vec::new())) };
        let (stage, mut figures) = (self.stage, Figures::default());
        let (_, forked) = stage.with_forked_bystander(stage.watch(&mut figures, flooding)).await?;
        figures.waits("a message in a forked room", forked);
        figures.add("served/s", f64::from(served.get()) / time.as_secs_f64());
        self.figures.nest(name, figures);
        Ok(())
    }
}
