//! Tells a server that has fetched a list of keys when that list is out of date.
//!
//! It is told even if it shares no room with the user now. It may enter another before it hears that
//! the last was left, and then never drops its copy.
//!
//! Synapse fetches nothing for an update that comes while it is fetching that user's list. It then
//! keeps the list that it gets, which may be from before the change. And when it gets an empty one it tells
//! its clients nothing, so that is followed by an update which it can apply.

use std::time::Duration;

use halyard_model::Result;
use halyard_partition::{Builder, Job, Txn};
use halyard_protocol::{
    accounts::{CheckCopies, NoteCopy},
    outgoing::{confirm_keys, fetch_keys_again},
};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::tables::{ACCOUNTS, CHECKING_COPIES, COPIES, CopyRow, KEY_STREAMS};

/// Since the fetch. By the last, a server has either got the list or stopped waiting for it.
const TOLD_AFTER_MS: [u64; 4] = [1_000, 4_000, 16_000, 75_000];
/// A server has then had ample time to store an empty list.
const CONFIRMED_AFTER_MS: u64 = 4_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct AwaitCheck(OwnedUserId);

impl Job for AwaitCheck {
    const NAME: &'static str = "AwaitCopyCheck";
    const RUNS_APART: bool = true;
    const DELAY: Duration = Duration::from_secs(1);
}

pub fn register(builder: &mut Builder) {
    builder
        .command(|txn, copy: NoteCopy| {
            note(txn, copy, now_ms());
            Ok(())
        })
        .slow_command(|txn, CheckCopies { user }| check(txn, &user, now_ms()))
        .job(|cluster, AwaitCheck(user)| async move { cluster.write(CheckCopies { user }).await });
}

fn now_ms() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}

/// A server fetches one list of a user at a time, so this one replaces any earlier.
fn note(txn: &mut Txn, NoteCopy { user, server, stream_id, is_empty }: NoteCopy, now_ms: u64) {
    if !ACCOUNTS.contains(txn, &user) {
        return;
    }
    // Only once for a list, since a server that cannot apply the update fetches it again.
    let earlier = COPIES.get(txn, (&user, &server)).filter(|it| it.stream_id == stream_id);
    let is_unconfirmed = earlier.map_or(is_empty, |it| it.is_unconfirmed);
    let copy = CopyRow { stream_id, fetched_ms: now_ms, times_told: 0, is_unconfirmed };
    COPIES.put(txn, (&user, &server), &copy);
    if is_unconfirmed || stream_id != KEY_STREAMS.get(txn, &user).unwrap_or(0) {
        start_checking(txn, &user);
    }
}

/// For a commit that changes the user's keys.
pub fn outdate(txn: &mut Txn, user: &UserId) {
    if COPIES.scan(txn, (user,)).next().is_some() {
        start_checking(txn, user);
    }
}

fn start_checking(txn: &mut Txn, user: &UserId) {
    if !CHECKING_COPIES.contains(txn, user) {
        CHECKING_COPIES.put(txn, user, &());
        txn.enqueue(&AwaitCheck(user.into()));
    }
}

fn check(txn: &mut Txn, user: &UserId, now_ms: u64) -> Result<()> {
    if !CHECKING_COPIES.contains(txn, user) {
        return Ok(());
    }
    let stream_id = KEY_STREAMS.get(txn, user).unwrap_or(0);
    let (mut behind, mut empty, mut goes_on) = (Vec::new(), Vec::new(), false);
    for row in Vec::from_iter(COPIES.scan(txn, (user,))) {
        let ((_, server), copy) = (row.key, row.value);
        let age_ms = now_ms.abs_diff(copy.fetched_ms);
        let due_at = |age_ms| TOLD_AFTER_MS.partition_point(|after| *after <= age_ms);
        if copy.stream_id == stream_id {
            if copy.is_unconfirmed && age_ms >= CONFIRMED_AFTER_MS {
                COPIES.put(txn, (user, &server), &CopyRow { is_unconfirmed: false, ..copy });
                empty.push(server);
            } else {
                goes_on |= copy.is_unconfirmed;
            }
        } else if due_at(age_ms) == TOLD_AFTER_MS.len() {
            COPIES.delete(txn, (user, &server));
            behind.push(server);
        } else {
            goes_on = true;
            if due_at(age_ms) > copy.times_told {
                COPIES.put(txn, (user, &server), &CopyRow { times_told: due_at(age_ms), ..copy });
                behind.push(server);
            }
        }
    }
    match goes_on {
        true => txn.enqueue(&AwaitCheck(user.into())),
        false => CHECKING_COPIES.delete(txn, user),
    }
    halyard_outgoing::send_edu(txn, behind, &fetch_keys_again(user.as_str(), stream_id))?;
    halyard_outgoing::send_edu(txn, empty, &confirm_keys(user.as_str(), stream_id))
}

#[cfg(test)]
mod tests {
    use halyard_model::{CommitNo, Json};
    use halyard_partition::testing::MemoryPartition;
    use halyard_protocol::{
        accounts::CreateAccount,
        outgoing::{Addressees, Payload, ReadQueue, UNSENT_STREAM_ID},
    };
    use ruma::{owned_server_name, owned_user_id};

    use super::*;

    enum Step {
        Fetch { is_empty: bool },
        Change,
    }
    use Step::*;

    /// Plays each step in its second. Returns when an update is queued, and whether a server can apply it.
    fn updates(steps: &[(u64, Step)]) -> Vec<(u64, bool)> {
        let mut store = MemoryPartition::new(|builder| {
            crate::accounts::register(builder);
            halyard_outgoing::register(builder);
        });
        let (ann, far) = (owned_user_id!("@ann:hs.test"), owned_server_name!("far.test"));
        store.write(CreateAccount { user: ann.clone(), password_hash: None, login: None }).unwrap();
        let (mut updates, mut after) = (Vec::new(), CommitNo(0));
        for second in 0..300 {
            let play = |txn: &mut Txn| {
                for (_, step) in steps.iter().filter(|(at, _)| *at == second) {
                    let stream_id = KEY_STREAMS.get(txn, &ann).unwrap_or(0);
                    if let Fetch { is_empty } = *step {
                        let (user, server) = (ann.clone(), far.clone());
                        note(txn, NoteCopy { user, server, stream_id, is_empty }, second * 1000);
                    } else {
                        KEY_STREAMS.put(txn, &ann, stream_id + 1);
                        start_checking(txn, &ann);
                    }
                }
                check(txn, &ann, second * 1000)?;
                Ok(CHECKING_COPIES.contains(txn, &ann))
            };
            let goes_on = store.transact(ann.as_str(), play).unwrap();
            assert!(!goes_on || second < 200);
            let read = ReadQueue {
                after,
                addressed_to: Addressees::Behind([(far.clone(), after)].into()),
            };
            let page = store.read(read).unwrap();
            after = page.upto;
            let can_apply = |edu: &Json| !edu.as_str().contains(&UNSENT_STREAM_ID.to_string());
            for payload in page.rows.iter().flat_map(|row| &row.1).flat_map(|it| &it.payloads) {
                updates.push((second, matches!(payload, Payload::Edu(edu) if can_apply(edu))));
            }
        }
        updates
    }

    const FETCH: Step = Fetch { is_empty: false };

    #[test]
    fn a_server_is_told_again_until_it_fetches_again_or_its_fetch_is_over() {
        assert_eq!(updates(&[(0, FETCH), (0, Change)]), [1, 4, 16, 75].map(|it| (it, false)));
        assert_eq!(updates(&[(0, FETCH), (0, Change), (10, FETCH)]), [(1, false), (4, false)]);
    }

    #[test]
    fn an_old_copy_is_told_of_one_change_whether_or_not_a_room_is_shared() {
        assert_eq!(updates(&[(0, FETCH), (75, Change), (100, Change)]), [(75, false)]);
        assert_eq!(updates(&[(0, FETCH), (100, Change), (100, FETCH)]), []);
    }

    #[test]
    fn an_empty_list_is_confirmed_once() {
        const EMPTY: Step = Fetch { is_empty: true };
        let steps = [(0, EMPTY), (10, EMPTY), (100, Change), (100, EMPTY)];
        assert_eq!(updates(&steps), [(4, true), (104, true)]);
    }
}
