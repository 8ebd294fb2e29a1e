//! Who may change the power levels. [`Levels`] reads them.

use std::collections::BTreeMap;

use halyard_rules::Levels;
use ruma::{Int, UserId, events::room::power_levels::UserPowerLevel};

use crate::rules::{Check, require};

type Entries = BTreeMap<String, Int>;

/// Only values that are written count: adding `kick` does not alter its default of 50.
pub(crate) fn check_change(
    old: &Levels,
    new: &Levels,
    sender: &UserId,
    power: UserPowerLevel,
) -> Check {
    let sections = [
        (&old.named, &new.named),
        (&old.events, &new.events),
        (&old.notifications, &new.notifications),
        (&old.users, &new.users),
    ];
    let mut altered =
        sections.into_iter().flat_map(|(old, new)| not_kept(old, new).chain(not_kept(new, old)));
    require(
        altered.all(|(_, level)| power >= level),
        "the sender cannot change a level above their own",
    )?;
    require(
        not_kept(&old.users, &new.users).all(|(user, level)| user == sender || power > level),
        "the sender cannot change the level of an equal",
    )
}

fn not_kept<'a>(from: &'a Entries, to: &'a Entries) -> impl Iterator<Item = (&'a str, Int)> {
    let lost = from.iter().filter(|(key, level)| to.get(*key) != Some(level));
    lost.map(|(key, level)| (key.as_str(), *level))
}
