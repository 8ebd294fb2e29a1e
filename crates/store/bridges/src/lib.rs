//! The registry of bridges, and each partition's queue of what they are owed.
//!
//! Each commit is looked at once, as it is decided. What a bridge must hear of it goes into that
//! bridge's queue in the same commit, so no crash comes between the two. `halyard-bridges` reads the
//! queues in the order of the log.

mod aliases;
mod followers;
mod items;
mod queue;
mod registry;

use std::sync::Arc;

use halyard_model::{Commit, Result};
use halyard_partition::{Builder, Txn};
use halyard_protocol::bridges::Registry;

use crate::registry::Copies;

pub fn register(builder: &mut Builder) {
    let copies = Arc::<Copies>::default();
    aliases::register(builder, &copies);
    followers::register(builder, copies.clone());
    queue::register(builder);
    registry::register(builder);
    builder.consume_commits(move |txn| {
        let is_of_alias = txn.owner().starts_with('#');
        match (is_of_alias || !matches!(txn.body(), Commit::Silent))
            .then(|| copies.of(txn))
            .flatten()
        {
            Some((edition, registry)) => consume(txn, edition, &registry),
            None => Ok(()),
        }
    });
}

fn consume(txn: &mut Txn, edition: registry::Edition, registry: &Registry) -> Result<()> {
    match txn.body().clone() {
        Commit::Room(commit) => {
            let interests = followers::update(txn, edition, registry, &commit)?;
            for ((number, bridge), interest) in registry.numbered().zip(interests) {
                queue::push(txn, number, items::of_room(bridge, interest, &commit));
            }
        }
        Commit::Account(commit) => {
            for (number, bridge) in registry.numbered() {
                let has_token = |device: &_| halyard_accounts::has_token(txn, &commit.user, device);
                let items = items::of_account(bridge, &commit, has_token);
                queue::push(txn, number, items);
            }
        }
        Commit::Silent => {
            if let Ok(alias) = txn.owner().try_into() {
                aliases::review(txn, registry, alias);
            }
        }
    }
    Ok(())
}
