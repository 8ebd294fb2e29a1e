//! Loners, who need few partitions, and so must be served while others have no majority.

use futures::future::join_all;
use halyard_sim::{Method, escape};
use serde_json::json;

use super::{
    Workload,
    caller::{Caller, Request},
    writers::message,
};
use crate::record::{Notice, Span};

const LONERS: usize = 24;

impl Workload {
    /// Each has a room to itself, and stays on one worker. Returns once all have synced there.
    pub async fn add_loners(&mut self) {
        let callers = [(); LONERS].map(|()| self.caller(&self.key_owner.clone()));
        let (admin, seed) = (&self.admin, self.seed);
        let arrivals = callers.map(async |mut caller| {
            caller.device = admin.newcomer(&mut caller, seed).await?;
            let created = caller.write(Method::POST, "/createRoom", &json!({})).await;
            let room = created.replies.last()?.body["room_id"].as_str()?.to_owned();
            caller.restlessness = 0.0;
            let mut loner = Loner { caller, room, since: String::new() };
            loner.echo().await.map(|()| loner)
        });
        for mut loner in join_all(arrivals).await.into_iter().flatten() {
            self.writers.spawn(async move {
                while loner.caller.pause(300).await && loner.echo().await.is_some() {}
            });
        }
    }
}

struct Loner {
    caller: Caller,
    room: String,
    since: String,
}

impl Loner {
    /// Says something, and syncs until that comes back.
    async fn echo(&mut self) -> Option<()> {
        let Self { caller, room, since } = self;
        let (start, label) = (caller.run.now(), caller.run.label());
        let (mut writer, write) = (caller.beside(), message(&caller.device, room, &label));
        let heard = async {
            loop {
                let path = format!("/sync?timeout=3000{since}");
                let request = Request::new(&caller.device, Method::GET, &path, None);
                // A repeat of the same request has all that the first answer had.
                let body = caller.demand(&request, &[200]).await.replies.pop()?.body;
                *since = format!("&since={}", escape(body["next_batch"].as_str()?));
                if body.to_string().contains(&format!("\"{label}\"")) {
                    return Some(());
                }
            }
        };
        let (heard, _) = tokio::join!(heard, writer.demand(&write, &[200]));
        let (user, span) = (caller.device.user_id.clone(), Span { start, end: caller.run.now() });
        caller.run.record().echoes.push(Notice { room: room.clone(), user, span });
        heard
    }
}
