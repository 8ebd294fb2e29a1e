//! After a loss of history, has other servers fetch the keys of all our users again, and asks
//! them for the events of our users' rooms. Those rooms, which may have gone back further than an
//! account, are also told again of its deactivation, its profile and its watches.
//!
//! They may hold changes that we have lost, and nothing here says which. Each partition goes
//! through its accounts once for each loss, a page at a time.

use halyard_cluster::Cluster;
use halyard_model::{Added, Membership, Result, StateKey};
use halyard_partition::{Builder, Job, Txn};
use halyard_protocol::{
    accounts::{FollowRoom, Likeness, RetellKeys},
    history::{MemberRoom, ReadServers, ReadState},
    outgoing::fetch_keys_again,
};
use ruma::{OwnedUserId, ServerName};
use serde::{Deserialize, Serialize};

use crate::{
    announcements::{LeaveRooms, SHARING, job, other_servers, tell_servers, write_each},
    profile_sync,
    tables::{ACCOUNTS, PROFILE_CHANGES, RETOLD},
    watches,
    whereabouts::{Whereabouts, with_any},
};

const USERS_A_PAGE: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct RetellUser(OwnedUserId);

impl Job for RetellUser {
    const NAME: &'static str = "RetellUser";
}

/// Since format 7.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct RetellProfile {
    user: OwnedUserId,
    changed_ms: u64,
}

impl Job for RetellProfile {
    const NAME: &'static str = "RetellProfile";
    const RUNS_APART: bool = true;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct RetellMore(RetellKeys);

impl Job for RetellMore {
    const NAME: &'static str = "RetellMore";
    const IS_OF_PARTITION: bool = true;
}

pub fn register(builder: &mut Builder, us: &ServerName) {
    builder
        .slow_command(begin_page)
        .job(job(us, retell))
        .job(job(us, retell_profile))
        .job(|cluster: Cluster, RetellMore(next)| async move { cluster.write(next).await });
}

fn begin_page(txn: &mut Txn, command: RetellKeys) -> Result<()> {
    if RETOLD.get(txn, command.loss.0).is_some_and(|begun| command.after <= begun) {
        return Ok(());
    }
    RETOLD.put(txn, command.loss.0, &command.after);
    let users = Vec::from_iter(ACCOUNTS.users(txn, command.after.as_deref()).take(USERS_A_PAGE));
    let after = users.get(USERS_A_PAGE - 1).cloned();
    for user in users {
        if ACCOUNTS.get(txn, &user).is_some_and(|it| it.credentials.deactivated) {
            txn.enqueue(&LeaveRooms { user: user.clone() });
        } else {
            watches::announce_again(txn, &user);
            if let Some(changed_ms) = PROFILE_CHANGES.get(txn, &user).and_then(Added::into_inner) {
                txn.enqueue(&RetellProfile { user: user.clone(), changed_ms });
            }
        }
        txn.enqueue(&RetellUser(user));
    }
    if after.is_some() {
        txn.enqueue(&RetellMore(RetellKeys { after, ..command }));
    }
    Ok(())
}

async fn retell(finder: Whereabouts, RetellUser(user): RetellUser) -> Result<()> {
    let frontier = finder.cluster.frontier().await?;
    let rooms = finder.rooms_of(&frontier, &user, &SHARING).await?;
    let follow = async |MemberRoom { room, .. }: &MemberRoom| {
        let servers = finder.cluster.read(&frontier, ReadServers { room: room.clone() }).await?;
        if servers.iter().all(|it| *it == finder.us) {
            return Ok(());
        }
        finder.cluster.write(FollowRoom { room: room.clone(), us: finder.us.clone() }).await
    };
    let joined = rooms.iter().filter(|room| room.membership() == Some(Membership::Join));
    write_each(joined.map(follow).collect()).await?;
    let servers = other_servers(&finder, &frontier, &user, rooms).await?;
    tell_servers(&finder.cluster, &user, servers, &[fetch_keys_again(user.as_str(), 0)]).await
}

/// A log that has lost commits orders them anew, so a change's stamp may now pass a later name for
/// one room. So only a member event that is dated before the change is put to that stamp.
async fn retell_profile(finder: Whereabouts, job: RetellProfile) -> Result<()> {
    let (cluster, user) = (&finder.cluster, &job.user);
    let frontier = &*cluster.frontier().await?;
    let account = profile_sync::read(cluster, frontier, vec![user.clone()]).await?.pop();
    let Some(likeness @ Likeness::Profile(_)) = &account.map(|(_, it)| it.likeness) else {
        return Ok(());
    };
    let show = async |MemberRoom { room, .. }| {
        let own = ReadState {
            room: room.clone(),
            at: frontier.position,
            non_members: false,
            members: false,
            keys: vec![StateKey::member(user)],
            deleted: false,
        };
        match cluster.read(frontier, own).await?.events.pop() {
            Some(own) if own.origin_server_ts < job.changed_ms => {
                profile_sync::show(cluster, frontier, room, user, likeness).await
            }
            _ => Ok(()),
        }
    };
    let into_rooms =
        |rooms| write_each(with_any(&[Membership::Join], rooms).into_iter().map(&show).collect());
    finder.try_everywhere(frontier, user, false, into_rooms).await
}

#[cfg(test)]
mod tests {
    use halyard_model::Era;
    use halyard_partition::testing::MemoryPartition;
    use halyard_protocol::accounts::{Credentials, Profile};
    use ruma::{UserId, server_name};

    use super::*;
    use crate::tables::AccountRow;

    fn account() -> AccountRow {
        let credentials = Credentials { password_hash: None, deactivated: false };
        AccountRow { credentials, profile: Profile::default() }
    }

    #[test]
    fn each_account_is_retold_once_for_a_loss_however_often_that_is_asked_for() {
        let mut store = MemoryPartition::new(|builder| register(builder, server_name!("hs.test")));
        let users = (0..600).map(|number| UserId::parse(format!("@u{number:03}:hs.test")).unwrap());
        let users = Vec::from_iter(users);
        for user in &users {
            let create = |txn: &mut Txn| {
                ACCOUNTS.put(txn, user, &account());
                Ok(())
            };
            store.transact(user.as_str(), create).unwrap();
        }
        for era in [7, 3] {
            for _ in 0..4 {
                let first = RetellKeys { queue: "queue".into(), loss: Era(era), after: None };
                let further = store.jobs::<RetellMore>().into_iter().map(|job| job.0);
                further.chain([first]).for_each(|page| store.write(page).unwrap());
            }
        }
        let retold = Vec::from_iter(store.jobs::<RetellUser>().into_iter().map(|job| job.0));
        assert_eq!(retold, [users.clone(), users].concat());
    }

    /// A known issue. This fails once it is fixed.
    #[test]
    fn a_profile_whose_change_has_no_date_is_not_sent_again() {
        let mut store = MemoryPartition::new(|builder| register(builder, server_name!("hs.test")));
        for (user, date) in [("@old:hs.test", Added::default()), ("@new:hs.test", Added::new(1))] {
            let user = UserId::parse(user).unwrap();
            let change = |txn: &mut Txn| {
                ACCOUNTS.put(txn, &user, &account());
                PROFILE_CHANGES.put(txn, &user, &date);
                Ok(())
            };
            store.transact(user.as_str(), change).unwrap();
        }
        store.write(RetellKeys { queue: "queue".into(), loss: Era(1), after: None }).unwrap();
        let retold = Vec::from_iter(store.jobs::<RetellProfile>().into_iter().map(|job| job.user));
        assert_eq!(retold, ["@new:hs.test"]);
    }
}
