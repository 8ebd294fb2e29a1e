use halyard_model::StateKey;
use ruma::RoomVersionId::V12;
use serde_json::json;

use crate::{
    StandardResolver,
    testing::{History, LOCAL_USERS, MemoryRoom, draft, local_server, member},
};

const ADMIN: &str = "@admin:a.test";
const BOB: &str = "@bob:b.test";
const DAN: &str = "@dan:d.test";

/// The room is that of the module's picture, with its head as release 0.6.0 left it.
#[test]
fn a_room_that_was_resolved_against_a_former_tip_gets_its_members_back() {
    let ann = LOCAL_USERS[0];
    let mut history = History::new(V12, ADMIN);
    history.append(member(BOB, BOB, "join"));
    let fork = history.append(history.power_levels(ADMIN, &[(BOB, 50)]));
    let join = history.append(member(ann, ann, "join"));
    let topic = history.append(draft(BOB, "m.room.topic", Some(""), json!({"topic": "lunch"})));
    let leave = history.append(member(ann, ann, "leave"));
    let demotion = history.add(&[&fork], history.power_levels(ADMIN, &[]));
    history.add(&[&leave, &demotion], member(DAN, DAN, "join"));
    history.append(draft(ADMIN, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    history.append(member(ADMIN, ann, "invite"));
    let rejoin = history.append(member(ann, ann, "join"));

    let mut room = MemoryRoom::new(local_server(StandardResolver), history.room.clone(), V12);
    for request in [history.join(&join), history.push(&[&topic, &leave]), history.join(&rejoin)] {
        room.turn(|graph| graph.receive(&request)).unwrap();
    }
    room.turn(|graph| {
        let tip = graph.find(&leave).unwrap();
        graph.head.tips.insert(tip.no, graph.state_after(&leave).unwrap());
        let states = [&leave, &rejoin].map(|it| graph.state_after(it).unwrap());
        graph.head.current = graph.resolve(states)?;
        graph.store((*tip).clone());
        Ok(())
    })
    .unwrap();
    assert!(!room.current_state().contains_key(&StateKey::member(DAN)));

    let (_, change) = room.turn(|graph| graph.mend_rejoin()).unwrap();
    assert!(change.deltas.iter().any(|delta| delta.key == StateKey::member(DAN)));
    assert_eq!(&room.current_state(), history.state_after(&rejoin));
    assert_eq!(room.tips(), [rejoin]);
}
