//! The side load: bridges, `/v4/sync`, purges, delayed events and sign-on.
//!
//! | Who | Does |
//! |---|---|
//! | A host and a member | Write, and poll `/v4/sync`, in six rooms. A remote server forks one, and another after a restore |
//! | A visitor and two pawns | Poll `/v4/sync`, and have a bridge each. The visitor also keeps being kicked from one room |
//! | A ghost | Is in all six, and never syncs. Its bridge is also sent to-device messages and device lists |
//! | An admin | Keeps purging the first forked room and the visited one |
//! | Three planners | Schedule messages and state, and cancel, restart or send some |
//! | Four browsers | Rename themselves on the account page, and log one device in by OAuth and out again |

mod bridges;
mod delayed;
mod purges;
mod sign_on;

use anyhow::Result;
use bridges::Bridge;
use futures::{FutureExt, future::try_join_all};
use halyard_sim::{Device, Homeserver, Remotes};
use itertools::Itertools;
use tokio::time::sleep;

use super::{
    Admin, Workload, create_room, exports,
    readers::STABLE_SLIDING,
    register,
    remote::{self, Forker},
    writers,
};
use crate::{CALM, record::Federation, rig::Rig};

pub struct Side {
    host: Device,
    admin: Device,
    /// A bridge's user.
    ghost: Device,
    purged: [String; 2],
    bridges: Vec<Bridge>,
    /// Each with a room of their own.
    planners: Vec<(Device, String)>,
    /// Waits for a restore, after which the other one would cite lost events.
    spare_forker: Option<Forker>,
}

impl Workload {
    /// Returns once there has been time for the first purges and delayed events.
    pub(crate) async fn start_side(
        server: &Homeserver,
        operator: Admin,
        remotes: &Remotes,
        seed: u64,
        rig: &Rig,
    ) -> Result<Self> {
        remotes.connect(server);
        let (users, remote) =
            (register(server, "side", 14, seed).await?, remotes.servers()[0].clone());
        let [host, member, ghost, visitor, admin] = [0, 1, 2, 3, 6].map(|nth| &users[nth]);
        let (lasting, guests, pawns) = (&users[..3], &users[3..6], &users[4..6]);
        let (planners, browsers) = users[7..].split_at(3);
        let mut load = Self::new(operator, remotes, seed, host, member)?;
        rig.admin(&["accounts", "make-admin", &admin.user_id]).await?;
        let rooms =
            try_join_all(["12", "11", "12", "11", "12", "11"].map(|it| create_room(lasting, it)))
                .await?;
        let [forked, forked_later, visited, hostile] = [0, 1, 2, 3].map(|nth| &rooms[nth]);
        load.rooms.extend(rooms.iter().map(|room| (host.clone(), room.clone())));
        load.expect(&remote, [Federation::stream("keys", &member.user_id)]);
        load.address(&remote, &[forked, forked_later, hostile]);
        let forkers = [forked_later, forked].map(async |room| {
            pawns[0].join(room).await?;
            Forker::join(&remote, host, room, pawns).await
        });
        let mut forkers = try_join_all(forkers).await?;
        load.run.record().versions.extend(forkers.iter().map(Forker::first_version));
        remote::join_as_admin(&remote, host, hostile).await?;
        let own_rooms = try_join_all(planners.chunks(1).map(|it| create_room(it, "12"))).await?;

        let readers = guests.iter().map(|guest| (guest, &rooms[..0]));
        let bridges = readers.clone().chain([(ghost, &rooms[..])]).map(|(user, lasting)| {
            Bridge::add(load.caller(user), lasting, (host, &rooms), admin, rig)
        });
        let bridges = try_join_all(bridges.collect_vec()).await?;
        for (reader, lasting) in readers.chain([host, member].map(|it| (it, &rooms[..]))) {
            load.read(reader, STABLE_SLIDING, false, lasting).await;
        }
        for room in [forked, visited].into_iter().chain(&rooms[4..]) {
            load.write(member, |caller| writers::messages(caller, room.clone(), 300));
            load.write(host, |caller| writers::state(caller, room.clone(), 500));
        }
        load.write(member, |caller| writers::notes(caller, ghost.clone()));
        load.write(host, |caller| writers::notes(caller, member.clone()));
        load.write(member, |caller| writers::key_changes(caller, forked.clone()));
        load.write(member, writers::account_data);
        load.write(visitor, |caller| writers::visits(caller, host.clone(), visited.clone()));
        load.write(visitor, |caller| remote::evictions(caller, remote, hostile.clone()));
        load.write(host, |caller| forkers.remove(1).run(caller));
        load.write(host, |caller| exports::collect(caller, remotes.servers().to_vec()));
        for browser in browsers {
            load.write(browser, |caller| sign_on::renames(caller, server.clone()).map(drop));
            load.write(browser, |caller| sign_on::logins(caller, server.clone()).map(drop));
        }
        let side = Side {
            host: host.clone(),
            admin: admin.clone(),
            ghost: ghost.clone(),
            purged: [forked.clone(), visited.clone()],
            bridges,
            planners: planners.iter().cloned().zip(own_rooms).collect(),
            spare_forker: forkers.pop(),
        };
        load.plan_and_purge(side);
        sleep(2 * CALM).await;
        Ok(load)
    }

    pub(super) fn resume_side(&mut self) {
        let Some(mut side) = self.side.take() else { return };
        self.write(&side.host, |caller| writers::notes(caller, side.ghost.clone()));
        if let Some(forker) = side.spare_forker.take() {
            self.write(&side.host, |caller| forker.run(caller));
        }
        self.plan_and_purge(side);
    }

    fn plan_and_purge(&mut self, side: Side) {
        for (planner, room) in &side.planners {
            for _ in 0..3 {
                self.write(planner, |caller| delayed::messages(caller, room.clone()));
            }
            self.write(planner, |caller| delayed::state(caller, room.clone()));
        }
        for room in &side.purged {
            let (member, room) = (side.host.clone(), room.clone());
            self.write(&side.admin, |caller| purges::run(caller, member, room));
        }
        self.side = Some(side);
    }

    /// For when the writers have ended.
    pub(super) async fn settle_side(&self) {
        let Some(side) = self.side.as_ref().filter(|_| !self.run.has_broken_down()) else { return };
        let delayed = side.planners.iter().map(|(by, room)| delayed::settle(&self.run, by, room));
        let bridges = side.bridges.iter().map(|bridge| bridge.settle());
        match tokio::try_join!(try_join_all(bridges), try_join_all(delayed)) {
            Ok((bridges, _)) => self.run.record().bridges = bridges,
            Err(error) => self.run.break_down(format!("{error:#}")),
        }
    }
}
