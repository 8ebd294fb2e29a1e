use halyard_model::now_ms;
use halyard_partition::testing::MemoryPartition;
use halyard_protocol::{
    accounts::{Devices, SetPassword},
    email::{AddAddress, Address, ListAddresses, ListedAddress, Listing, ResetPassword},
};

use crate::{ann, checked, with_devices};

/// The addresses that stay, of an old one and a new one.
fn kept_after(change: impl FnOnce(&mut MemoryPartition, SetPassword)) -> Vec<u64> {
    let mut store = with_devices(&["PHONE"]);
    store.finalize();
    for (nth, added_ts) in [(1, 0), (2, now_ms())] {
        let (address, listing) = (Address::parse(&format!("{nth}@a.test")).unwrap(), Listing(nth));
        let listed = ListedAddress { address, listing, added_ts, validated_ts: added_ts };
        store.write(AddAddress { user: ann(), checked: None, listed }).unwrap();
    }
    let (checked, password_hash) = (Some(checked()), "new".into());
    change(&mut store, SetPassword { user: ann(), checked, password_hash, log_out: Devices::All });
    store.read(ListAddresses { user: ann() }).unwrap().iter().map(|it| it.listing.0).collect()
}

#[test]
fn a_password_that_signs_devices_out_removes_addresses_in_the_same_commit() {
    let by_operator =
        kept_after(|store, set| store.write(SetPassword { checked: None, ..set }).unwrap());
    let by_mail = kept_after(|store, set| {
        store.write(ResetPassword { user: ann(), listing: Listing(2), set }).unwrap()
    });
    let by_old_password = kept_after(|store, set| store.write(set).unwrap());
    assert_eq!([by_operator, by_mail, by_old_password], [vec![], vec![2], vec![1]]);
    let log_out = Devices::These(Vec::new());
    let keeping = kept_after(|store, set| {
        store.write(SetPassword { checked: None, log_out, ..set }).unwrap()
    });
    assert_eq!(keeping.len(), 2);
}
