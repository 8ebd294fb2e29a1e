//! Keeps what each account's [unanswered requests](halyard_protocol::unanswered) have made.

use halyard_model::{Result, now_ms};
use halyard_partition::{Builder, Table, TableNo, Txn};
use halyard_protocol::unanswered::{FindUnanswered, LeaveUnanswered, Made, TakeUnanswered};
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::tables::ACCOUNTS;

/// By request and attempt.
const UNANSWERED: Table<(OwnedUserId, String, u64), Note> = Table::new(TableNo::Unanswered);

#[derive(Serialize, Deserialize)]
struct Note {
    id: String,
    until_ms: u64,
    /// It stays, since it may be left a second time.
    is_taken: bool,
}

impl Note {
    fn is_open(&self) -> bool {
        !self.is_taken && self.until_ms > now_ms()
    }
}

const KEPT_MS: u64 = 5 * 60_000;
const MOST_KEPT: usize = 100;

pub fn register(builder: &mut Builder) {
    builder
        .command(leave)
        .command(|txn, TakeUnanswered { user, request, attempt }| {
            let key = (&user, &request, attempt);
            let Some(note) = UNANSWERED.get(txn, key).filter(Note::is_open) else {
                return Ok(false);
            };
            UNANSWERED.put(txn, key, &Note { is_taken: true, ..note });
            Ok(true)
        })
        .query(|view, FindUnanswered { user, request }| {
            let kept = UNANSWERED.scan(view, (&user, &request)).find(|row| row.value.is_open());
            Ok(kept.map(|row| Made { attempt: row.key.2, id: row.value.id }))
        });
}

fn leave(txn: &mut Txn, LeaveUnanswered { user, request, made }: LeaveUnanswered) -> Result<()> {
    let now = now_ms();
    let (kept, over): (Vec<_>, _) =
        UNANSWERED.scan(txn, (&user,)).partition(|it| it.value.until_ms > now);
    over.into_iter().for_each(|row| UNANSWERED.delete(txn, row.key));
    let key = (&user, &request, made.attempt);
    if ACCOUNTS.contains(txn, &user) && !UNANSWERED.contains(txn, key) {
        let oldest = kept.iter().min_by_key(|row| row.value.until_ms);
        if let Some(oldest) = oldest.filter(|_| kept.len() >= MOST_KEPT) {
            UNANSWERED.delete(txn, oldest.key.clone());
        }
        UNANSWERED.put(txn, key, &Note { id: made.id, until_ms: now + KEPT_MS, is_taken: false });
    }
    Ok(())
}
