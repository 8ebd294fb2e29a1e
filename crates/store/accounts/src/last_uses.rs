//! When each device was last in use, as far as workers have said.

use halyard_model::{Result, now_ms};
use halyard_partition::{Builder, Table, TableNo, Txn};
use halyard_protocol::accounts::{ListUses, NoteUse};
use ruma::{OwnedDeviceId, OwnedUserId};

use crate::tables::DEVICES;

pub const LAST_USES: Table<(OwnedUserId, OwnedDeviceId), u64> =
    Table::new(TableNo::LastUses).undoable();

pub fn register(builder: &mut Builder) {
    builder.command(note).query(|view, ListUses { user }| {
        Ok(LAST_USES.scan(view, (user,)).map(|row| (row.key.1, row.value)).collect())
    });
}

/// A date in the future came from a wrong clock, and must not keep out the right ones.
fn note(txn: &mut Txn, NoteUse { user, device, ms }: NoteUse) -> Result<()> {
    let key = (&user, &device);
    let is_news = LAST_USES.get(txn, key).is_none_or(|last| last < ms || last > now_ms());
    if is_news && DEVICES.contains(txn, key) {
        LAST_USES.put(txn, key, &ms);
    }
    Ok(())
}
