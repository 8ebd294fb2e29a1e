//! Bounds the list of one user's changes of membership in one room, which every load of theirs reads.
//!
//! What is left never makes the user joined or invited at a time when they were not. A device whose token
//! falls among the changes that went is sent the room as if it had returned, so it stays exact.

use halyard_model::{
    CommitNo,
    Membership::{self, Invite, Join},
};
use halyard_protocol::Viewer;

const RECENT_CHANGES: usize = 32;
const MOST_STAYS: usize = Viewer::MOST_STAYS;
/// Of a run of invites that has not ended. So an ignored user's repeats do not hide an earlier invite.
const FIRST_INVITES: usize = 8;

/// Of all but the recent changes, keeps the ends of the first and the latest stays, and the start of
/// an open invite.
pub fn thin(changes: &mut Vec<(CommitNo, Option<Membership>)>) {
    let Some(old @ RECENT_CHANGES..) = changes.len().checked_sub(RECENT_CHANGES) else { return };
    let count = |wanted| changes[..old].iter().filter(|(_, it)| *it == Some(wanted)).count();
    let dropped_stays = 2..=count(Join).saturating_sub(MOST_STAYS - 1);
    let invited_from = changes[..old].iter().rposition(|(_, it)| *it != Some(Invite));
    let invited_from = invited_from.map_or(0, |last_other| last_other + 1);
    let (mut places, mut stays, mut kept) = (0.., 0, None);
    changes.retain(|&(_, is)| {
        let place = places.next().unwrap_or_default();
        stays += usize::from(is == Some(Join));
        let is_kept = place >= old
            || is == Some(Join) && !dropped_stays.contains(&stays)
            || matches!(kept, Some(Join | Invite)) && is != kept
            || (invited_from..invited_from + FIRST_INVITES).contains(&place);
        kept = if is_kept { is } else { kept };
        is_kept
    });
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::{Membership::*, *};

    #[test]
    fn the_list_stays_short_and_grants_nothing_and_its_recent_part_is_exact() {
        let all = [Invite, Leave, Knock, Ban, Join].map(Some);
        for kinds in 1..=all.len() {
            let (mut rng, mut whole, mut thinned) =
                (StdRng::seed_from_u64(1), Vec::new(), Vec::new());
            while whole.len() < 5000 {
                let next = all[rng.random_range(..kinds)];
                if whole.last().is_none_or(|(_, last)| Membership::is_change(*last, next)) {
                    whole.push((CommitNo(whole.len() as u64), next));
                    thinned.extend(whole.last());
                    thin(&mut thinned);
                }
            }
            assert!(thinned.len() <= 3 * MOST_STAYS + 2 * RECENT_CHANGES);
            assert!(thinned.ends_with(&whole[whole.len() - RECENT_CHANGES..]));
            let mut later_stays = 0;
            for (commit, truth) in whole.into_iter().rev() {
                let kept = thinned.iter().rfind(|it| it.0 <= commit).and_then(|it| it.1);
                later_stays += usize::from(truth == Some(Join));
                let is_due = truth == Some(Join) && later_stays < MOST_STAYS || kinds == 1;
                assert!(kept == truth || !is_due && !matches!(kept, Some(Join | Invite)));
            }
        }
    }
}
