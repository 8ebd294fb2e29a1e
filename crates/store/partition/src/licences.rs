//! Refuses the vouchers of barred licences. `halyard_cluster::licences` has the protocol.

use halyard_model::{AccountChange, Commit, Frontier, Result};
use halyard_protocol::licences::{Bar, Voucher};

use crate::{Table, TableNo, Txn};

/// For each process, the highest number that is barred. A row stays, since its process may only be paused.
const BARRED: Table<u64, u64> = Table::new(TableNo::BarredLicences);

pub(crate) fn bar(txn: &mut Txn, Bar(licences): Bar) -> Result<()> {
    for licence in licences {
        if BARRED.get(txn, licence.process()) < Some(licence.number()) {
            BARRED.put(txn, licence.process(), &licence.number());
        }
    }
    Ok(())
}

pub(crate) fn check(txn: &Txn, voucher: Voucher, log: &Frontier) -> Result<()> {
    voucher.require_valid(BARRED.get(txn, voucher.licence.process()), log)
}

impl Txn {
    /// Whether this commit allows a device's token less than before.
    pub(crate) fn ends_sessions(&self) -> bool {
        let restricts = |change: &AccountChange| match change {
            AccountChange::SessionEnded(device) => *device != "",
            AccountChange::Locked(is_so) | AccountChange::Suspended(is_so) => *is_so,
            _ => false,
        };
        matches!(self.body(), Commit::Account(body) if body.changes.iter().any(restricts))
    }
}
