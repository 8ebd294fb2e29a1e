//! A user who counts in several rooms at once, and is cut off in the middle.

use std::{cell::RefCell, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use halyard_sim::{Device, Dialect, Homeserver, escape};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::json;

const ROOMS: usize = 6;
const MESSAGES: usize = 60;

#[derive(Serialize, Deserialize)]
pub struct Writers {
    access_token: String,
    /// From before the first message.
    since: String,
    /// Each room, and how many of its messages were acknowledged.
    rooms: Vec<(String, usize)>,
}

async fn say(dan: &Device, room: &str, number: usize) -> Result<()> {
    let path = format!("/rooms/{}/send/m.room.message/{number}", escape(room));
    dan.put(&path, json!({ "body": "Counting", "number": number })).await.map(drop)
}

impl Writers {
    pub async fn cut_short(server: &Homeserver, kill: impl FnOnce()) -> Result<Self> {
        let dan = server.register("dan").await?;
        let rooms = try_join_all((0..ROOMS).map(|_| dan.create_room(json!({})))).await?;
        let sync = dan.get("/sync").await?;
        let since = sync["next_batch"].as_str().context("no sync token")?.to_owned();
        let said = RefCell::new([0; ROOMS]);
        let counting = try_join_all(rooms.iter().enumerate().map(async |(index, room)| {
            for number in 0.. {
                say(&dan, room, number).await?;
                said.borrow_mut()[index] += 1;
            }
            anyhow::Ok(())
        }));
        let killing = async {
            while said.borrow().iter().sum::<usize>() < MESSAGES {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            kill();
        };
        tokio::select! {
            counted = counting => drop(counted?),
            () = killing => {}
        }
        let rooms = rooms.into_iter().zip(said.into_inner()).collect();
        Ok(Self { access_token: dan.access_token, since, rooms })
    }

    /// Sends again what had no answer. The old token then brings every number once.
    pub async fn carry_on(self, server: &Homeserver) -> Result<()> {
        let mut dan = server.login("dan").await?;
        dan.access_token = self.access_token;
        try_join_all(self.rooms.iter().map(|(room, said)| say(&dan, room, *said))).await?;
        let mut syncer = dan.syncer(Dialect::StateAfter, false).with_limit(100);
        syncer.since = Some(self.since);
        let sync = syncer.sync().await?;
        ensure!(sync["org.halyard.reset"].is_null(), "the upgrade reset a token");
        for (room, said) in self.rooms {
            let events = sync["rooms"]["join"][&room]["timeline"]["events"].as_array();
            let numbers = events.into_iter().flatten().map(|event| &event["content"]["number"]);
            let numbers = numbers.collect_vec();
            ensure!(json!(numbers) == json!((0..=said).collect_vec()), "{said} gave {numbers:?}");
        }
        Ok(())
    }
}
