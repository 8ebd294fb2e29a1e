//! Keeps other servers' invites from filling an answer.
//!
//! Any server can make any number of them, and each brings a preview. Refusing them would refuse honest
//! ones too. So if one answer has too many, their servers take turns in it, each with its newest first.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
};

use halyard_answer::Few;
use halyard_model::{Membership, Position};
use ruma::ServerName;

use crate::cache::memberships::OwnRoom;

/// With full previews, these still fit an answer that is not streamed.
const MOST_INVITES: usize = 10_000;

fn most_invites() -> usize {
    fail::fail_point!("answers.smaller", |_| 64);
    MOST_INVITES
}

/// When and from where a stranger to the room was invited, if that is how they stand at `upto`.
fn invited(room: &OwnRoom, upto: Position) -> Option<(Position, &ServerName)> {
    let mut changes = room.standing.memberships.iter().filter(|it| it.position <= upto);
    let last = changes.next_back().filter(|it| it.value == Some(Membership::Invite))?;
    changes.all(|it| it.value != Some(Membership::Join)).then_some(())?;
    let inviter = room.standing.inviters.iter().rfind(|it| it.position == last.position)?;
    Some((last.position, inviter.value.server_name()))
}

pub fn leave_out_excess(rooms: &mut Few<OwnRoom>, us: &ServerName, upto: Position) {
    if rooms.len() <= most_invites() {
        return;
    }
    let all = rooms.iter().enumerate().filter_map(|(nth, room)| Some((invited(room, upto)?, nth)));
    let mut foreign = Vec::from_iter(all.filter(|((_, server), _)| *server != us));
    foreign.sort_unstable_by_key(|&((at, _), nth)| (Reverse(at), nth));
    let mut counts = HashMap::<_, usize>::new();
    let mut turns = Vec::from_iter(foreign.into_iter().map(|((_, server), nth)| {
        (*counts.entry(server).and_modify(|count| *count += 1).or_default(), nth)
    }));
    turns.sort_by_key(|(turn, _)| *turn);
    let excess: HashSet<_> = turns.into_iter().skip(most_invites()).map(|(_, nth)| nth).collect();
    let mut places = 0..;
    rooms.retain(|_| places.next().is_some_and(|nth| !excess.contains(&nth)));
}
