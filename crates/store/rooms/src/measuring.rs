//! Estimates how much of the disk each room's events take, and whose they are.
//!
//! A room's events are numbered without gaps. It is cut into equal stretches, and one event stands for each. So
//! nothing is counted as events are written, and the cost does not grow with a room's age.

use std::collections::BTreeMap;

use halyard_partition::{Builder, Rows};
use halyard_protocol::operating::{MeasureRooms, Measures};

use crate::nodes;

/// A room with no more events than the first is measured exactly.
const SAMPLES: [u32; 2] = [16, 1024];
const EVENTS_A_SAMPLE: u32 = 32;
const SAMPLES_A_PAGE: u32 = 2048;

pub fn register(builder: &mut Builder) {
    builder.query(|view, query| Ok(measure(view, query)));
}

fn measure(rows: &Rows, MeasureRooms { after }: MeasureRooms) -> Measures {
    let (mut rooms, mut senders, mut sampled) = (Vec::new(), BTreeMap::new(), 0);
    for room in rows.rooms(after.as_deref()) {
        let mut total = 0;
        for (no, weight) in sample(nodes::last(rows, &room).map_or(0, |last| last + 1)) {
            sampled += 1;
            let Some((id, in_graph)) = nodes::bytes(rows, &room, no) else { continue };
            let shown = halyard_history::sender_and_bytes(rows, &room, &id);
            let bytes = (in_graph + shown.as_ref().map_or(0, |it| it.1)) as u64 * u64::from(weight);
            total += bytes;
            if let Some((sender, _)) = shown {
                *senders.entry(sender).or_default() += bytes;
            }
        }
        rooms.push((room, total));
        sampled += 1;
        if sampled >= SAMPLES_A_PAGE {
            break;
        }
    }
    Measures { rooms, senders: senders.into_iter().collect() }
}

/// Numbers below `count`, each with how many it stands for.
fn sample(count: u32) -> impl Iterator<Item = (u32, u32)> {
    let stretches = u64::from((count / EVENTS_A_SAMPLE).clamp(SAMPLES[0], SAMPLES[1]).min(count));
    let start = move |nth: u64| (nth * u64::from(count) / stretches) as u32;
    (0..stretches).map(move |nth| {
        let length = start(nth + 1) - start(nth);
        // At one place in each, it would see only one of two senders who take turns.
        let scatter = (nth.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        (start(nth) + scatter % length, length)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_is_bounded_stands_for_every_event_and_follows_no_rhythm() {
        for count in [0, 1, 16, 17, 1000, 64_000, u32::MAX] {
            let taken = Vec::from_iter(sample(count));
            assert!(taken.len() <= 1024 && taken.iter().all(|it| it.0 < count));
            assert_eq!(taken.iter().map(|it| it.1).sum::<u32>(), count);
        }
        let odd = sample(65_536).filter(|it| it.0 % 2 == 1).count();
        assert!((450..574).contains(&odd), "{odd} of 1,024");
    }
}
