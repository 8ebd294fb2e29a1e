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
