//! The registry of bridges, and each partition's queue of what they are owed.
//!
//! Each commit is looked at once, as it is decided. What a bridge must hear of it goes into that
//! bridge's queue in the same commit, so no crash comes between the two. `halyard-bridges` reads the
//! queues in the order of the log.

mod aliases;
mod briefing;
mod followers;
mod items;
mod late;
mod queue;
mod registry;
mod sight;

use std::sync::Arc;

use halyard_model::{Commit, Result};
use halyard_partition::{Builder, Txn};

use crate::registry::Copies;
pub use crate::registry::{amend, spread};

pub fn register(builder: &mut Builder) {
    let copies = Arc::<Copies>::default();
    aliases::register(builder, &copies);
    briefing::register(builder, copies.clone());
    followers::register(builder, copies.clone());
    queue::register(builder);
    registry::register(builder);
    builder.consume_commits(move |txn| consume(txn, &copies));
}

fn consume(txn: &mut Txn, copies: &Copies) -> Result<()> {
    match txn.body().clone() {
        Commit::Room(commit) => {
            let Some((edition, registry)) = copies.of(txn) else { return Ok(()) };
            let interests = followers::update(txn, edition, &registry, &commit)?;
            for ((number, bridge), interest) in registry.numbered().zip(interests) {
                let mut items = late::of_room(txn, bridge, &interest, &commit)?;
                let is_joined = |user: &_| followers::is_joined(txn, &commit.room, user);
                items.extend(items::of_room(bridge, &interest, &commit, is_joined));
                if interest.lacks_keys(bridge, &commit) {
                    followers::allow_for_members(txn, &commit)?;
                    items.extend(briefing::of_room(txn, &commit.room));
                }
                queue::push(txn, number, items);
            }
        }
        Commit::Account(commit) => {
            let Some((_, registry)) = copies.of(txn) else { return Ok(()) };
            for (number, bridge) in registry.numbered() {
                let has_token = |device: &_| halyard_accounts::has_token(txn, &commit.user, device);
                let items = items::of_account(bridge, &commit, has_token);
                queue::push(txn, number, items);
            }
        }
        Commit::Silent => {
            if let Ok(alias) = txn.owner().try_into() {
                let (_, registry) = copies.of(txn).unwrap_or_default();
                aliases::review(txn, &registry, alias);
            }
        }
    }
    Ok(())
}
