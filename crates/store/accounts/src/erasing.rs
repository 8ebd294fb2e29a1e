//! Deletes the private data of an account that was deactivated with `erase`: its account data, filters and
//! key backups. Its rooms are told by [`profile_sync`](crate::profile_sync).

use halyard_partition::{Builder, Job, Txn};
use halyard_protocol::request;
use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{account_data, backup, tables::ERASED};

/// Of each kind.
const DELETED_A_COMMIT: usize = 100;

/// As a command, it deletes some and replies whether nothing was left.
#[derive(Clone, Serialize, Deserialize)]
struct ErasePrivateData {
    user: OwnedUserId,
}
halyard_protocol::ordered!(ByState: ErasePrivateData);
request!(Command ErasePrivateData by user -> bool);

impl Job for ErasePrivateData {
    const NAME: &'static str = "ErasePrivateData";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.slow_command(|txn, ErasePrivateData { user }| Ok(delete_some(txn, &user) == 0));
    builder.job(|cluster, job: ErasePrivateData| async move {
        while !cluster.write(job.clone()).await? {}
        Ok(())
    });
}

pub fn begin(txn: &mut Txn, user: &UserId) {
    ERASED.put(txn, user, &());
    txn.enqueue(&ErasePrivateData { user: user.to_owned() });
}

fn delete_some(txn: &mut Txn, user: &UserId) -> usize {
    account_data::erase(txn, user, DELETED_A_COMMIT) + backup::erase(txn, user, DELETED_A_COMMIT)
}

#[cfg(test)]
mod tests {
    use halyard_model::{AccountData, Json};
    use halyard_partition::testing::MemoryPartition;
    use halyard_protocol::accounts::{
        CheckedPassword, CreateAccount, CreateBackup, Deactivate, ReadBackup, ReadDataOf,
        ReadFilter, SetAccountData, StoreFilter,
    };
    use ruma::{owned_user_id, server_name};

    use super::*;

    #[test]
    fn private_data_outlasts_a_deactivation_only_without_erase() -> halyard_model::Result<()> {
        for erases in [false, true] {
            let mut store = MemoryPartition::new(|it| crate::register(it, server_name!("hs.test")));
            let (ann, empty) = (|| owned_user_id!("@ann:hs.test"), Json::empty_object);
            store.write(CreateAccount {
                user: ann(),
                password_hash: Some("x".into()),
                login: None,
            })?;
            for number in 0..=DELETED_A_COMMIT {
                let data = AccountData { room: None, kind: number.to_string(), content: empty() };
                store.write(SetAccountData { user: ann(), data })?;
            }
            let id = store.write(StoreFilter { user: ann(), filter: empty() })?;
            store.write(CreateBackup {
                user: ann(),
                algorithm: "a".into(),
                auth_data: empty(),
                step: std::num::NonZero::<u32>::MIN,
            })?;

            store.write(Deactivate {
                user: ann(),
                checked: CheckedPassword("x".into()),
                erases,
            })?;
            for job in store.jobs::<ErasePrivateData>() {
                while !store.write(job.clone())? {}
            }
            let are_gone = [
                store.read(ReadDataOf { user: ann(), rooms: vec![None] })?.is_empty(),
                store.read(ReadFilter { user: ann(), id })?.is_none(),
                store.read(ReadBackup { user: ann(), version: None }).is_err(),
            ];
            assert_eq!(are_gone, [erases; 3]);
        }
        Ok(())
    }
}
