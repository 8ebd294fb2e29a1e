//! Each sender's writes to one key of a room's state keep their order.

use halyard_model::{Error, MEMBER, Result, SignedEvent};
use halyard_partition::Txn;
use halyard_protocol::rooms::{CheckOrder, Draft};
use serde::Deserialize;

fn key(draft: &Draft) -> Option<[&str; 3]> {
    Some([draft.sender.as_str(), &draft.kind, draft.state_key.as_ref()?])
}

pub fn of_draft(txn: &mut Txn, draft: &Draft) -> Result<()> {
    key(draft).map_or(Ok(()), |key| txn.in_order(&key))
}

/// For a member event that was made together with another server.
pub fn of_handshake(txn: &mut Txn, event: &SignedEvent) -> Result<()> {
    #[derive(Deserialize)]
    struct Member {
        sender: String,
        state_key: Option<String>,
    }

    let Member { sender, state_key } = event.pdu.parse().map_err(Error::bad_json)?;
    state_key.map_or(Ok(()), |target| txn.in_order(&[&sender, MEMBER, &target]))
}

pub fn check(txn: &mut Txn, CheckOrder { draft, is_write, .. }: CheckOrder) -> Result<()> {
    match is_write {
        true => of_draft(txn, &draft),
        false => key(&draft).map_or(Ok(()), |key| txn.check_order(&key)),
    }
}
