//! Delayed events go out once, in order, and never after they were cancelled.

use halyard_model::{Added, Format, Json, now_ms};
use halyard_partition::Job;
use halyard_protocol::{
    Disorder,
    delayed::{
        CancelDelayed, Claim, ClaimDelayed, DelayId, FindDelayed, FinishDelayed, Outcome,
        Privileges, ReadDelayClaim, RestartDelayed, ScheduleDelayed, SetInviteAside,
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
    ScheduleDelayed {
        id: id(name),
        room,
        draft,
        delay_ms,
        sticky_ms: None,
        privileges,
        by: Default::default(),
    }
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

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Announcement(DelayId);

impl Job for Announcement {
    const NAME: &'static str = "AnnounceDelayed";
}

/// The events that `work` has the worker look at again.
fn announced(store: &mut MemoryPartition, work: impl FnOnce(&mut MemoryPartition)) -> Vec<String> {
    let before = store.jobs::<Announcement>().len();
    work(store);
    store.jobs::<Announcement>().into_iter().skip(before).map(|it| it.0.name).collect()
}

/// Plays the worker, which claims an event when it is announced or its wait is over. Each sending takes 500 ms.
#[test]
fn events_that_fall_due_together_are_claimed_twice_each() {
    let mut store = with_devices(&[]);
    let mut asks_at = std::collections::BTreeMap::new();
    for name in (0..100).map(|nth| format!("{nth:02}")) {
        store.write(order(&name, "!a:b", 0)).unwrap();
        asks_at.insert(name, 0);
    }
    let (mut claims, mut sending) = (0, None::<String>);
    for now in (0..=50_000).step_by(500) {
        if let Some(name) = sending.take() {
            let finish =
                FinishDelayed { id: id(&name), outcome: Outcome::Sent(owned_event_id!("$a")) };
            for next in announced(&mut store, |it| it.write(finish).unwrap()) {
                asks_at.entry(next).and_modify(|at| *at = now);
            }
        }
        for (name, at) in asks_at.iter_mut().filter(|it| *it.1 <= now) {
            claims += 1;
            match claim(&mut store, name) {
                Claim::Early { by_ms } => *at = now + by_ms,
                _ => sending = Some(name.clone()),
            }
        }
        asks_at.retain(|name, _| Some(name) != sending.as_ref());
    }
    assert_eq!((asks_at.len(), claims), (0, 199));
}

#[test]
fn the_next_in_line_is_announced_when_the_first_is_restarted_or_set_aside() {
    let mut store = with_devices(&[]);
    let mut invite = order("invite", "!a:b", 0);
    invite.draft.kind = "m.room.member".into();
    for order in [invite, order("first", "!a:b", 0), order("second", "!a:b", 0)] {
        store.write(order).unwrap();
    }
    claim(&mut store, "invite");
    let aside = SetInviteAside { id: id("invite") };
    assert_eq!(announced(&mut store, |it| it.write(aside).unwrap()), ["first"]);
    let restart = RestartDelayed { id: id("first") };
    assert_eq!(announced(&mut store, |it| it.write(restart).unwrap()), ["second", "first"]);
}

#[test]
fn an_event_that_is_restarted_while_it_waits_in_line_is_announced() {
    let mut store = with_devices(&[]);
    for order in
        [order("first", "!a:b", 0), order("behind", "!a:b", 0), order("far", "!a:b", 3_600_000)]
    {
        store.write(order).unwrap();
    }
    assert!(matches!(claim(&mut store, "behind"), Claim::Early { .. }));
    let mut restart =
        |name| announced(&mut store, |it| it.write(RestartDelayed { id: id(name) }).unwrap());
    assert_eq!(restart("behind"), ["first", "behind"]);
    assert!(restart("far").is_empty());
}

#[test]
fn a_session_that_has_ended_leaves_no_event_device_or_file_behind() {
    use halyard_protocol::{accounts::*, files::Upload};

    let mut store = with_devices(&["PHONE"]);
    let attempts = |store: &mut MemoryPartition, name: &str| {
        let by = || AskingSession::new("PHONE".into(), [0; 32]);
        let (user, device) = (ann(), name.into());
        let keys =
            UploadKeys { user, device, device_keys: None, one_time: vec![], fallback: vec![] };
        let upload =
            Upload { id: name.into(), ts: 0, bytes: 1, content_type: "a/b".into(), name: None };
        [
            store.write(ScheduleDelayed { by: by(), ..order(name, "!a:b", 0) }).map(drop),
            store.write(Dehydrate {
                login: login(name, 1),
                data: Json::empty_object(),
                keys,
                by: by(),
            }),
            store.write(CountUpload { user: ann(), bytes: 1, quota_bytes: 9, upload, by: by() }),
        ]
    };
    store.finalize();
    assert_eq!(attempts(&mut store, "before"), [Ok(()), Ok(()), Ok(())]);
    store.write(DeleteDevices { user: ann(), checked: None, devices: Devices::All }).unwrap();
    assert_eq!(
        attempts(&mut store, "after"),
        [(); 3].map(|()| Err(halyard_model::AccessToken::unknown()))
    );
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
