//! A profile's fields besides its name and avatar.

use halyard_model::{Error, Json, Result};
use halyard_partition::{Builder, Table, TableNo, Txn};
use halyard_protocol::accounts::{ProfileFields, ReadProfileFields, SetProfileField};
use ruma::{OwnedUserId, UserId};

use crate::accounts::active;

pub const FIELDS: Table<OwnedUserId, ProfileFields> = Table::new(TableNo::ProfileFields).undoable();

/// As JSON. The spec allows a whole profile 64 KiB, and this leaves room for the name and the avatar.
const MOST_BYTES: usize = 60 << 10;

pub fn register(builder: &mut Builder) {
    builder.command(set).quick_query(|view, ReadProfileFields { user }| {
        Ok(FIELDS.get(view, user).unwrap_or_default())
    });
}

fn bytes(fields: &ProfileFields) -> usize {
    fields
        .iter()
        .map(|(name, value)| Json::of(name).as_str().len() + value.as_str().len() + 2)
        .sum()
}

fn set(txn: &mut Txn, SetProfileField { user, name, value }: SetProfileField) -> Result<()> {
    active(txn, &user)?;
    txn.in_order(&["profile fields"])?;
    let mut fields = FIELDS.get(txn, &user).unwrap_or_default();
    let before = bytes(&fields);
    match value {
        Some(value) => fields.insert(name, value),
        None => fields.remove(&name),
    };
    // One that was moved in may be larger, and can still shrink.
    if bytes(&fields) > MOST_BYTES.max(before) {
        let message = format!("A profile's further fields have at most {MOST_BYTES} bytes in all");
        return Err(Error::refused(400, "M_PROFILE_TOO_LARGE", message));
    }
    replace(txn, &user, fields)
}

pub fn replace(txn: &mut Txn, user: &UserId, fields: ProfileFields) -> Result<()> {
    if FIELDS.get(txn, user).unwrap_or_default() == fields {
        return Ok(());
    }
    match fields.is_empty() {
        true => FIELDS.delete(txn, user),
        false => FIELDS.put(txn, user, &fields),
    }
    Ok(())
}
