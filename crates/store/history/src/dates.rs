//! Finds a date in a room's timeline by halving it, so no event needs a row for that.
//!
//! Dates rise along a timeline, except where an author's clock is wrong. Each step goes by the median of
//! several events, so a few such do not lead it astray.

use halyard_model::{CommitNo, Cursor, Result};
use halyard_partition::View;
use halyard_protocol::history::FindDate;

use crate::{events::Place, purging, timeline};

const EVENTS_COMPARED: usize = 7;

fn number_of(Place { commit, index }: Place) -> u128 {
    u128::from(commit.0) << 64 | u128::from(index.abs_diff(i64::MIN))
}

fn place_of(number: u128) -> Place {
    let index = i64::MIN.wrapping_add_unsigned(number as u64);
    Place { commit: CommitNo((number >> 64) as u64), index }
}

pub fn find(view: &View, FindDate { room, ts }: FindDate) -> Result<Cursor> {
    let mut low = purging::floor(view, &room).map_or(0, |floor| number_of(floor.place));
    let mut high = number_of(Place { commit: view.upto(), index: i64::MAX });
    while low < high {
        let middle = low.midpoint(high);
        let next =
            Vec::from_iter(timeline::after(view, &room, place_of(middle)).take(EVENTS_COMPARED));
        let earlier = next.iter().filter(|it| it.shown.event.origin_server_ts < ts).count();
        match 2 * earlier > next.len() {
            true => low = number_of(next[0].place),
            false => high = middle,
        }
    }
    let Place { commit, index } = place_of(low);
    let position = view.position_of(commit).unwrap_or(view.horizon.position);
    Ok(Cursor { position, index })
}
