//! Keeps a write that was given up on, a job and a join under way, so that most faults meet them.

use rand::RngExt;

use super::*;

/// Longer than a failover, after which a job runs again.
const SETTLING: Duration = Duration::from_millis(1500);
/// The HTTP client closes a connection a moment after its request is dropped.
const HANGING_UP: Duration = Duration::from_millis(100);

pub async fn late_writes(mut caller: Caller, admin: Admin, seed: u64) {
    caller.restlessness = 1.0;
    while caller.pause(100).await {
        let Some(mut story) = ReadBack::begin(caller.beside(), &admin, seed).await else { return };
        story.write_over_late_writes().await;
    }
}

impl ReadBack {
    async fn write_over_late_writes(&mut self) -> Option<()> {
        let (host, guest) = (self.host.clone(), self.guest.clone());
        let user = escape(&guest.user_id);
        let (profile, data) =
            (format!("/profile/{user}/displayname"), format!("/user/{user}/account_data/late"));
        let own_room = escape(&self.create_room(&guest).await?);
        let member = format!("/rooms/{own_room}/state/{MEMBER}/{user}");

        let join = self.request(&guest, Method::POST, "/rooms/<room>/join", json!({}));
        let mut joiner = self.caller.another();
        let rename = self.write(&guest, Method::PUT, &profile, json!({"displayname": "first"}));
        tokio::join!(joiner.demand(&join, &[200]), rename).1?;
        self.await_member(&guest.user_id, "displayname", "first").await?;

        let early = self.request(&guest, Method::PUT, &data, json!({"displayname": "given up on"}));
        let patience = Duration::from_millis(1 << self.caller.rng.random_range(0..9));
        self.caller.attempt(&early, patience).await;
        sleep(HANGING_UP).await;
        let writes =
            [(&data, "kept"), (&profile, "second"), (&profile, "third"), (&member, "nick")];
        for (path, name) in writes {
            let body = json!({"membership": JOIN, "displayname": name});
            self.write(&guest, Method::PUT, path, body).await?;
        }
        self.await_member(&guest.user_id, "displayname", "third").await?;
        sleep(SETTLING).await;
        let shown = format!("/rooms/<room>/state/{MEMBER}/{user}");
        for (by, path, due) in
            [(&guest, data, "kept"), (&guest, member, "nick"), (&host, shown, "third")]
        {
            let found = self.get(by, &path).await?.body["displayname"].take();
            self.expect(Once, &format!("{path}, after later writes"), found, due);
        }
        Some(())
    }
}
