//! Servers that have told us of no devices while they took us to be out of a room, and write nothing afterwards.

use anyhow::Result;
use halyard_sim::{Draft, Topology, escape};
use serde_json::json;

use crate::{FAY, NED, Stage, until};

impl Stage {
    /// Alice joins an encrypted room of `far`, of which `near` has not heard yet. Returns it, and her join.
    async fn join_unheard(&self, others: usize) -> Result<(String, String)> {
        let room = self.far.create_room(FAY, "11", "public")?;
        let levels = json!({ "users": { FAY: 100, NED: 50 } });
        self.far.build(&room, Draft::state(FAY, "m.room.power_levels", "", levels)).await?;
        let algorithm = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
        self.far.build(&room, Draft::state(FAY, "m.room.encryption", "", algorithm)).await?;
        for user in (0..others).map(|it| self.near.user(&format!("u{it}"))).chain([NED.into()]) {
            self.near.build(&room, Draft::join(&user)).await?;
        }
        self.near.refuse(&self.leave_template(&room));
        self.alice.join_via(&room, self.far.name()).await?;
        let join = self.far.tips(&room)?.remove(0);
        Ok((room, join))
    }

    /// `near` begins to give a template with Alice's `join` and these `tips`. She must then be told of
    /// its `count` members, and not before.
    async fn catch_up(&self, room: &str, join: &str, tips: &[&str], count: usize) -> Result<()> {
        let synced = self.alice.get("/sync").await?;
        let next = format!("/sync?since={}", escape(synced["next_batch"].as_str().unwrap()));
        let told = async || {
            let changed = self.alice.get(&next).await?["device_lists"]["changed"].take();
            let changed = changed.as_array().into_iter().flatten();
            anyhow::Ok(changed.filter(|it| it.as_str().unwrap().ends_with("near.test")).count())
        };
        let asked = self.near.hold_answer("/make_leave/");
        drop(tokio::time::timeout(crate::pending::PATIENCE, asked).await??);
        assert_eq!(told().await?, 0);
        let template = json!({ "event": { "auth_events": [join], "prev_events": tips } });
        self.near.answer(&self.leave_template(room), template);
        until(async || Ok(told().await? == count)).await
    }
}

#[tokio::test]
async fn all_devices_of_a_silent_server_are_asked_for_again_once_it_has_heard_of_our_join()
-> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, join) = s.join_unheard(105).await?;
    s.catch_up(&room, &join, &[&join], 106).await
}

/// `join <- {Fay demotes Ned, he kicks Alice}`. She never leaves here.
#[tokio::test]
async fn they_are_asked_for_again_once_it_has_heard_what_undid_our_kick() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, join) = s.join_unheard(0).await?;
    s.catch_up(&room, &join, &[&join], 1).await?;

    s.near.refuse(&s.leave_template(&room));
    let demotion = Draft::state(FAY, "m.room.power_levels", "", json!({ "users": { FAY: 100 } }));
    let demotion = s.far.send(&room, demotion).await?;
    let kick = Draft::member(NED, &s.alice.user_id, "leave").after([&join]);
    let kick = s.near.send(&room, kick).await?;
    // A server that has neither may yet get the kick first.
    s.catch_up(&room, &join, &[&join], 1).await?;
    s.catch_up(&room, &join, &[&demotion, &kick], 1).await
}
