//! Delayed events go out once, in order, and never after they were cancelled.

use halyard_model::{Added, Format, Json, now_ms};
use halyard_protocol::{
    Disorder,
    delayed::{
        CancelDelayed, Claim, ClaimDelayed, DelayId, FindDelayed, FinishDelayed, Outcome,
        Privileges, ReadDelayClaim, RestartDelayed, ScheduleDelayed,
    },
    rooms::Draft,
};
use ruma::owned_event_id;

use super::*;

fn id(name: &str) -> DelayId {
    DelayId { user: ann(), name: name.into() }
}

fn order(name: &str, room: &str, delay_ms: u64) -> ScheduleDelayed {
    let draft =
        Draft { sender: ann(), kind: "a".into(), state_key: None, content: Json::empty_object() };
    let (room, privileges) = (room.try_into().unwrap(), Added::default());
    ScheduleDelayed { id: id(name), room, draft, delay_ms, sticky_ms: None, privileges }
}

fn claim(store: &mut MemoryPartition, name: &str) -> Claim {
    store.write(ClaimDelayed { id: id(name), even_if_early: false }).unwrap()
}

#[test]
fn an_event_waits_only_for_those_of_its_room_that_fell_due_before() {
    let mut store = with_devices(&[]);
    store.write(order("not due", "!a:b", 3_600_000)).unwrap();
    for (name, room) in [("z", "!a:b"), ("y", "!a:b"), ("elsewhere", "!c:d")] {
        store.write(order(name, room, 0)).unwrap();
    }
    assert!(matches!(claim(&mut store, "elsewhere"), Claim::Granted(_)));
    for _ in ["scheduled", "claimed"] {
        assert!(matches!(claim(&mut store, "y"), Claim::Early { .. }));
        assert!(matches!(claim(&mut store, "z"), Claim::Granted(_)));
    }
    store
        .write(FinishDelayed { id: id("z"), outcome: Outcome::Sent(owned_event_id!("$z")) })
        .unwrap();
    assert!(matches!(claim(&mut store, "y"), Claim::Granted(_)));
}

#[test]
fn a_worker_that_takes_over_learns_the_first_claim_and_the_privileges() {
    let mut store = with_devices(&[]);
    store.finalize();
    let timestamp = Some(now_ms());
    let privileges =
        Added::if_allowed(Format::NEWEST, Privileges { timestamp, is_unlimited: true });
    store.write(ScheduleDelayed { privileges, ..order("a", "!a:b", 0) }).unwrap();
    claim(&mut store, "a");
    let first = store.position();
    log_in(&mut store, "LATER");
    assert!(
        matches!(claim(&mut store, "a"), Claim::GrantedFreely(it) if it.timestamp == timestamp)
    );
    assert_eq!(store.read(ReadDelayClaim { id: id("a") }).unwrap().unwrap().position, first);
}

#[test]
fn no_retry_revives_a_cancelled_event() {
    let mut store = with_devices(&[]);
    store.finalize();
    let names = Vec::from_iter((0..110).map(|it| it.to_string()));
    for name in &names {
        store.write(order(name, "!a:b", 1)).unwrap();
        store.write(CancelDelayed { id: id(name) }).unwrap();
    }
    names.iter().for_each(|name| _ = store.write(order(name, "!a:b", 1)).unwrap());
    assert_eq!(store.read(FindDelayed { slots: (0..64).collect() }).unwrap(), []);
}

#[test]
fn no_late_action_undoes_a_restart() {
    let mut store = with_devices(&[]);
    store.write(order("a", "!a:b", 1)).unwrap();
    store.write_as_of(1, RestartDelayed { id: id("a") }).unwrap();
    let cancel = store.write_as_of(0, CancelDelayed { id: id("a") }).unwrap_err();
    let send = store.write_as_of(0, ClaimDelayed { id: id("a"), even_if_early: true }).unwrap_err();
    assert!([cancel, send].iter().all(|error| Disorder::of(error).is_some()));
}
