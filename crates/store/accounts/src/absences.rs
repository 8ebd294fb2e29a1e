//! Keeps each account's [absences](halyard_protocol::absences).

use halyard_model::Result;
use halyard_partition::{Builder, Table, TableNo, Txn};
use halyard_protocol::absences::{Absence, KeepAbsence, ReadAbsences};
use ruma::OwnedUserId;

use crate::tables::ACCOUNTS;

/// By user and partition.
const ABSENCES: Table<(OwnedUserId, u64), Absence> = Table::new(TableNo::Absences);

pub fn register(builder: &mut Builder) {
    builder.command(keep).quick_query(|view, ReadAbsences { user, partitions }| {
        Ok(partitions
            .iter()
            .filter_map(|id| ABSENCES.get(view, (&user, u64::from(id.0))))
            .collect())
    });
}

fn keep(txn: &mut Txn, KeepAbsence { user, absence }: KeepAbsence) -> Result<()> {
    let key = (&user, u64::from(absence.partition.0));
    let is_newer = ABSENCES.get(txn, key).is_none_or(|held| held.position < absence.position);
    if is_newer && ACCOUNTS.contains(txn, &user) {
        ABSENCES.put(txn, key, &absence);
    }
    Ok(())
}
