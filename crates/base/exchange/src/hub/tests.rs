use halyard_model::{ClusterMap, Epoch, Frontier, Position, ReignKind};

use super::*;
use crate::{Mark, Partitions};

/// Whether a hub follows a log that had position 9, and has begun a new reign at 5.
fn follows_a_loss(duty: Duty) -> bool {
    let now = Instant::now();
    let mut hub = Hub::new(duty, Arc::new(Schedule::new(Duration::ZERO, now)), now);
    hub.set_feeder(true);
    hub.set_sources(vec![Source { address: "log".into(), kind: SourceKind::Log, is_spare: false }]);
    let tail = &mut Tail::new(now);
    let Action::Open(line, _) = hub.poll(tail, now)[0] else { panic!("it looks for a source") };
    let map = Arc::new(ClusterMap { version: 1, ..ClusterMap::default() });
    let log = |at| Frontier { position: Position(at), ..Frontier::new(Epoch(1), map.clone()) };
    let answer = Answer::new(FIRST_TRIP, Some(Mark::from(&log(9))), Ok(Partitions::new()));
    hub.receive_down(line, answer.into(), tail, now);
    let mut rolled_back = log(4);
    rolled_back.advance(&Record::Reign(ReignKind::Ordinary.number(u32::MAX)));
    for frontier in [log(9), rolled_back] {
        let feed = Some(Stretch::Restart(Vec::new(), Arc::new(frontier)));
        hub.receive_down(line, Down { feed, ..Down::default() }, tail, now);
    }
    assert_eq!(tail.frontier.position, Position(if tail.is_ahead_of_log { 9 } else { 5 }));
    !tail.is_ahead_of_log
}

#[test]
fn only_a_mere_feeder_forgets_records_that_the_log_has_lost() {
    assert_eq!([Duty::AskOnly, Duty::Relay].map(follows_a_loss), [true, false]);
}
