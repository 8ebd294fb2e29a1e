use super::*;

#[test]
fn new_keys_are_listed_after_each_token_that_came_before_them() {
    let listed_in = |polls: &[usize]| {
        broken_by(|r| {
            r.key_changes.push(Notice {
                room: ROOM.into(),
                user: VIC.into(),
                span: span(230, 240),
            });
            polls.iter().for_each(|&poll| answer(r, 0, poll).changed_users.push(VIC.into()));
        })
    };
    let (too_early, next, rewound) = (1, 2, 3);
    assert_eq!(listed_in(&[next, rewound]), []);
    assert_eq!(listed_in(&[next]), [Fresh]);
    assert_eq!(listed_in(&[too_early, rewound]), [Fresh]);
}
