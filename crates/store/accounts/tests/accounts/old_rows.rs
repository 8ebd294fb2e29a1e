//! Rows that disk formats 2 and 3 lacked, or had too many of.

use halyard_model::{AccountData, Json};
use halyard_partition::{Table, TableNo};
use halyard_protocol::accounts::SetAccountData;

use super::*;

#[test]
fn account_data_that_was_never_counted_is_counted_as_it_would_have_been() {
    const DATA_KIB: Table<OwnedUserId, u64> = Table::new(TableNo::DataKib);
    let mut store = with_devices(&[]);
    for (room, bytes) in [(None, 1500), (Some(ruma::owned_room_id!("!a:b")), 2500)] {
        let data = AccountData { room, kind: "x".into(), content: Json::of(&"a".repeat(bytes)) };
        store.write(SetAccountData { user: ann(), data }).unwrap();
    }
    let forgotten = store.transact(ann().as_str(), |txn| {
        let counted = DATA_KIB.get(txn, ann());
        DATA_KIB.delete(txn, ann());
        Ok(counted)
    });
    store.migrate("account-data-sizes").unwrap();
    let counted = DATA_KIB.get(&store.view_at(store.position()), ann());
    assert_eq!([forgotten.unwrap(), counted], [Some(5); 2]);
}

#[test]
fn the_order_in_which_deliveries_were_forgotten_is_deleted() {
    const ORDER: Table<(OwnedUserId, u64), (u128, u64)> = Table::new(TableNo::DeliveryOrder);
    let mut store = with_devices(&[]);
    let written = store.transact(ann().as_str(), |txn| {
        (0..600).for_each(|nth| ORDER.put(txn, (ann(), nth), &(nth.into(), nth)));
        Ok(())
    });
    written.and_then(|()| store.migrate("delivery-order")).unwrap();
    assert_eq!(ORDER.scan(&store.view_at(store.position()), (ann(),)).count(), 0);
}
