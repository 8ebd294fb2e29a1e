//! Tells a bridge anew of the keys that concern it, when it may have missed changes.

use std::sync::Arc;

use halyard_partition::{Builder, Rows, Txn};
use halyard_protocol::bridges::{BridgeNo, BriefBridge, FindUnbriefed, Item, Registration};
use ruma::{RoomId, UserId};

use crate::{items::Owed, queue, registry::Copies};

const OWNERS_A_PAGE: usize = 256;

pub fn register(builder: &mut Builder, copies: Arc<Copies>) {
    let registration =
        move |rows: &Rows, number: BridgeNo| copies.of(rows)?.1.get(number)?.registration.clone();
    let finding = registration.clone();
    builder
        .query(move |view, FindUnbriefed { bridge, after }| {
            let Some(bridge) = finding(view, bridge) else { return Ok(Default::default()) };
            let mut page = page_after(view, after.as_deref());
            let last = page.get(OWNERS_A_PAGE - 1).cloned();
            page.retain(|owner| concerns(view, &bridge, owner));
            Ok((page, last))
        })
        .slow_command(move |txn, BriefBridge { owner, bridge }| {
            if registration(txn, bridge).is_some_and(|it| concerns(txn, &it, &owner)) {
                let items = match <&UserId>::try_from(&*owner) {
                    Ok(user) => of_user(txn, user),
                    Err(_) => RoomId::parse(owner).map(|it| of_room(txn, &it)).unwrap_or_default(),
                };
                queue::push(txn, bridge, items);
            }
            Ok(())
        });
}

/// Rooms come before users.
fn page_after(rows: &Rows, after: Option<&str>) -> Vec<String> {
    let room = after.and_then(|it| <&RoomId>::try_from(it).ok());
    let user = after.and_then(|it| <&UserId>::try_from(it).ok());
    let rooms = rows.rooms(room).take_while(|_| user.is_none()).map(String::from);
    let users = halyard_accounts::users_after(rows, user).map(String::from);
    rooms.chain(users).take(OWNERS_A_PAGE).collect()
}

fn concerns(rows: &Rows, bridge: &Registration, owner: &str) -> bool {
    let is_own = |user: &UserId| bridge.has_user(user);
    let encrypts_in = |room: &RoomId| {
        halyard_history::empty_body(rows, room).totals.encrypted
            && halyard_history::count_joined(rows, room, is_own) > 0
    };
    <&UserId>::try_from(owner).is_ok_and(is_own)
        || <&RoomId>::try_from(owner).is_ok_and(encrypts_in)
}

/// Each joined or invited member counts as having changed their keys.
pub fn of_room(rows: &Rows, room: &RoomId) -> Vec<Owed> {
    let present = halyard_history::present_from(rows, room, 0);
    present.map(|(_, user)| Owed::keys_changed(room, user)).collect()
}

fn of_user(txn: &Txn, user: &UserId) -> Vec<Owed> {
    let counted = halyard_accounts::key_counts(txn, user).into_iter();
    let owed = |(device, counts)| Owed::new(Item::KeyCounts(user.to_owned(), device, counts), 0);
    counted.map(owed).collect()
}
