use halyard_model::{AccountData, Json};
use halyard_protocol::accounts::*;

use super::*;

fn data(kind: &str, value: u32) -> AccountData {
    let room = (kind == "m.fully_read").then(|| ruma::owned_room_id!("!room"));
    AccountData { room, kind: kind.into(), content: Json::of(&value) }
}

#[test]
fn every_range_has_the_last_write_of_each_piece_that_changed_in_it() {
    let mut store = with_devices(&[]);
    let mut history = Vec::new();
    let kinds = ["m.direct", "m.fully_read", "m.fully_read", "m.push_rules"];
    for (value, kind) in (0..).zip(kinds.iter().cycle().take(16)) {
        store.write(SetAccountData { user: ann(), data: data(kind, value) }).unwrap();
        history.push((store.position(), data(kind, value)));
    }
    for upto in 0..history.len() {
        for after in 0..=upto {
            let mut expected = Vec::<(Position, AccountData)>::new();
            for (position, written) in &history[after + 1..=upto] {
                expected.retain(|(_, earlier)| earlier.kind != written.kind);
                expected.push((*position, written.clone()));
            }
            let query = ReadAccountData { user: ann(), after: history[after].0, room: None };
            let found = store.read_at(history[upto].0, query).unwrap();
            let mut found: Vec<_> = found.into_iter().map(|at| (at.position, at.value)).collect();
            found.sort_by_key(|(position, _)| *position);
            assert_eq!(found, expected);
        }
        assert_eq!(load_at(&store, history[upto].0).data_changed, history[upto].0);
    }
}

#[test]
fn an_edit_of_stale_data_is_turned_back_with_the_current_data() {
    let mut store = with_devices(&[]);
    let mut swap = |value, expected| {
        store.write(SwapAccountData { user: ann(), data: data("m.push_rules", value), expected })
    };
    assert_eq!(swap(1, None), Ok(Ok(())));
    assert_eq!(swap(2, None), Ok(Err(Some(Json::of(&1)))));
    assert_eq!(swap(3, Some(Json::of(&1))), Ok(Ok(())));
    assert_eq!(load_at(&store, store.position()).settings, [data("m.push_rules", 3)]);
}

#[test]
fn storing_a_filter_again_makes_no_commit() {
    let mut store = with_devices(&[]);
    let command = StoreFilter { user: ann(), filter: Json::empty_object() };
    let id = store.write(command.clone()).unwrap();
    let stored = store.position();

    assert_eq!((store.write(command), store.position()), (Ok(id.clone()), stored));
    assert_eq!(store.read(ReadFilter { user: ann(), id }), Ok(Some(Json::empty_object())));
}

#[test]
fn an_account_holds_no_more_data_than_a_sync_can_carry() {
    let (mut store, filler) = (with_devices(&[]), Json::of(&"x".repeat(1_000_000)));
    let mut set = |kind: usize, content: &Json| {
        let data = AccountData { content: content.clone(), ..data(&kind.to_string(), 0) };
        store.write(SetAccountData { user: ann(), data })
    };
    let stored = (0..300).take_while(|kind| set(*kind, &filler).is_ok()).count();
    assert_eq!((stored, refusal(set(stored, &filler))), (268, "M_TOO_LARGE".into()));
    set(0, &Json::of(&"y".repeat(1_000_000))).unwrap();
    set(1, &Json::empty_object()).unwrap();
    set(stored, &filler).unwrap();
}

#[test]
fn a_piece_and_the_keys_are_read_as_they_were_however_many_writes_await_the_log() {
    let mut store = with_devices(&["PHONE"]);
    let mut horizon = Position(0);
    for value in 0..50 {
        store.is_log_full = value > 10;
        store.write(SetAccountData { user: ann(), data: data("m.direct", value) }).unwrap();
        store.write(keys::upload(Some(&keys::identity(&value.to_string())))).unwrap();
        if !store.is_log_full {
            horizon = store.position();
        }
    }
    let query = GetAccountData { user: ann(), room: None, kind: "m.direct".into() };
    assert_eq!(store.read_at(horizon, query), Ok(Some(Json::of(&10))));
    let keys = store.read_at(horizon, ReadKeys { users: vec![ann()], with_names: false });
    assert_eq!(keys.unwrap()[0].stream_id, 11);
    assert_eq!(load_at(&store, horizon).keys_changed, horizon);
}

#[test]
fn a_rooms_data_is_read_without_a_look_at_any_other() {
    let mut store = with_devices(&[]);
    let of_room = |kind: &str| AccountData { kind: kind.into(), ..data("m.fully_read", 1) };
    for kind in ["b", "a"] {
        store.write(SetAccountData { user: ann(), data: of_room(kind) }).unwrap();
    }
    let query = ReadAccountData { user: ann(), after: Position(0), room: of_room("a").room };
    let [few, many] = [0..10, 10..1000].map(|kinds| {
        for kind in kinds {
            store.write(SetAccountData { user: ann(), data: data(&kind.to_string(), 0) }).unwrap();
        }
        store.rows_read(query.clone())
    });
    assert!(many < 2 * few, "{few} and {many}");
    let found = store.read(query).unwrap().into_iter().map(|it| it.value);
    assert!(found.eq(["b", "a"].map(of_room)));
}
