//! What we learn by asking, some time after a join or an invite. The server's clock is moved on.

#![cfg(target_os = "linux")]

use std::{fs, process::Command, time::Duration};

use anyhow::{Result, ensure};
use halyard_sim::{Draft, Launch, Topology};
use serde_json::json;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::{FAY, NED, Stage, pending::PATIENCE, removals::section};

const LATER: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t which, struct timespec *time) {
    long failed = syscall(SYS_clock_gettime, which, time);
    time->tv_sec += which == CLOCK_REALTIME ? SECONDS : 0;
    return failed;
}";
const MINUTE: Duration = Duration::from_secs(60);

struct Clock(TempDir);

impl Clock {
    async fn with_stage() -> Result<(Self, Stage)> {
        let folder = tempfile::tempdir()?;
        let library = folder.path().join("clock.so").display().to_string();
        let preload = r#"[ -f "$0" ] && export LD_PRELOAD="$0"; exec "$@""#;
        let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
        launch.wrapper = vec!["sh".into(), "-c".into(), preload.into(), library];
        Ok((Self(folder), Stage::launch(launch).await?))
    }

    /// Restarts the server, which then runs each errand at once.
    async fn skip(&self, s: &mut Stage, time: Duration) -> Result<()> {
        let [source, library] = ["clock.c", "clock.so"].map(|name| self.0.path().join(name));
        fs::write(&source, LATER.replace("SECONDS", &time.as_secs().to_string()))?;
        let mut cc = Command::new("cc");
        ensure!(cc.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status()?.success());
        s.server.restart().await
    }
}

impl Stage {
    /// Alice joins a room of `far`, in which [`NED`] has power. Returns it, and the tip before her join.
    async fn join_far(&self) -> Result<(String, String)> {
        let room = self.far.create_room(FAY, "11", "public")?;
        let levels = json!({ "users": { FAY: 100, NED: 50 } });
        self.far.build(&room, Draft::state(FAY, "m.room.power_levels", "", levels)).await?;
        let fork = self.near.build(&room, Draft::join(NED)).await?;
        self.alice.join_via(&room, self.far.name()).await?;
        Ok((room, fork))
    }

    /// Both servers answer as if the room had closed without Alice.
    fn shut_out(&self, room: &str) {
        for server in [&self.far, &self.near] {
            server.refuse(&self.leave_template(room));
            server.refuse(&self.join_template(room));
            server.forget(&format!("{}?ver=2", self.join_template(room)));
        }
    }
}

#[tokio::test]
async fn the_other_side_of_a_split_in_which_we_joined_is_fetched() -> Result<()> {
    let (clock, mut s) = Clock::with_stage().await?;
    let (room, fork) = s.join_far().await?;
    let topic = Draft::state(NED, "m.room.topic", "", json!({ "topic": "new" }));
    let topic = s.near.build(&room, topic.after([fork])).await?;
    clock.skip(&mut s, MINUTE).await?;
    let wait = async {
        while !s.alice.state(&room).await?.iter().any(|event| event["event_id"] == topic) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    };
    timeout(PATIENCE, wait).await?
}

/// Each room but the first lacks one reason to believe it.
#[tokio::test]
async fn our_only_member_leaves_a_room_if_every_other_server_has_undone_the_join() -> Result<()> {
    let (clock, mut s) = Clock::with_stage().await?;
    let mut rooms = Vec::new();
    for _ in 0..5 {
        rooms.push(s.join_far().await?.0);
    }
    let [undone, kept_by_one, open, denied, shared] = &rooms[..] else { unreachable!() };
    s.server.homeserver.register("bob").await?.join(shared).await?;
    rooms.iter().for_each(|room| s.shut_out(room));
    s.near.answer(&s.leave_template(kept_by_one), json!({ "event": { "auth_events": [] } }));
    s.far.answer(&s.join_template(open), json!({ "event": {} }));
    s.far.refuse(&format!("{}?ver=2", s.join_template(denied)));

    clock.skip(&mut s, MINUTE).await?;
    s.until_listed_under(undone, "leave").await?;
    tokio::time::sleep(Duration::from_secs(2)).await;
    for room in &rooms[1..] {
        assert_eq!(section(&s.alice, room).await?, "join");
    }
    Ok(())
}

#[tokio::test]
async fn an_invite_is_still_asked_about_after_a_week() -> Result<()> {
    let (clock, mut s) = Clock::with_stage().await?;
    let room = s.far.create_room(FAY, "11", "invite")?;
    s.far.invite(&room, FAY, &s.alice.user_id).await?;
    s.server.kill_all();
    s.far.refuse(&s.leave_template(&room));
    clock.skip(&mut s, 8 * 24 * 60 * MINUTE).await?;
    s.until_listed_under(&room, "leave").await
}
