//! Email addresses.

use std::sync::Arc;

use anyhow::Result;
use halyard_protocol::email::{AddAddress, Address, ListedAddress, Listing};
use itertools::Itertools;
use ruma::OwnedUserId;

use super::Taken;
use crate::{
    Pass,
    entries::{self, Entry},
    target::digest,
};

const NAME: &str = "email addresses";
const ADDRESSES: &str =
    "SELECT user_id, address, added_at, validated_at FROM user_threepids WHERE medium = 'email'";

pub async fn copy(pass: &Arc<Pass>, taken: &Taken) -> Result<()> {
    let mut rows: Vec<(OwnedUserId, String, u64, u64)> = match &pass.mas {
        Some(mas) => {
            mas.addresses().await?.into_iter().map(|(user, it, ts)| (user, it, ts, ts)).collect()
        }
        None => pass.database.rows(ADDRESSES, &[]).await?,
    };
    rows.retain(|(user, ..)| taken.get(user) == Some(&true));
    let mut sound = Vec::new();
    for (user, text, added_ts, validated_ts) in rows {
        let Ok(address) = Address::parse(&text) else {
            pass.report.changed(format!("{user} loses the address {text:?}, which is not valid"));
            continue;
        };
        let listing = Listing(digest(&(pass.target.pass, &user, &address)).cast_unsigned());
        let listed = ListedAddress { address, listing, added_ts, validated_ts };
        sound.push((listed.address.id(), AddAddress { user, checked: None, listed }));
    }
    let mut entries = Vec::new();
    for (id, mut claims) in sound.into_iter().into_group_map() {
        // Nothing says whose it is, and it would open that account.
        if !claims.iter().map(|it| &it.user).all_equal() {
            let (address, users) = (&claims[0].listed.address, claims.iter().map(|it| &it.user));
            pass.report
                .changed(format!("{} share {address}, so none keeps it", users.format(" and ")));
        } else if let Some(add) = claims.pop() {
            entries.push((Entry::Address(add.user.clone(), id), add));
        }
    }
    pass.report.brought(NAME, entries.len());
    entries::write(pass, entries).await
}
