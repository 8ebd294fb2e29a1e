//! Notes of what requests have made, whose clients were never told.

use halyard_protocol::unanswered::{FindUnanswered, LeaveUnanswered, Made};

use crate::{ann, with_devices};

#[test]
fn a_note_is_kept_however_many_came_before_it_and_their_number_is_bounded() {
    let mut store = with_devices(&[]);
    store.finalize();
    let find = |number: u64| FindUnanswered { user: ann(), request: number.to_string() };
    for attempt in 0..150 {
        let made = Made { attempt, id: "!room".into() };
        store.write(LeaveUnanswered { user: ann(), request: attempt.to_string(), made }).unwrap();
        assert!(store.read(find(attempt)).unwrap().is_some(), "note {attempt}");
    }
    assert_eq!((0..150).filter_map(|number| store.read(find(number)).unwrap()).count(), 100);
}
