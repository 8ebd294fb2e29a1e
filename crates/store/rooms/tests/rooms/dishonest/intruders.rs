//! Ways in that are dated back to before they were shut.

use halyard_model::Membership;

use super::*;

fn levels(sender: &str, ann: u8, invite: u8) -> Draft {
    let users = json!({ ADMIN: 100, ANN: ann });
    setting(sender, "power_levels", json!({ "users": users, "invite": invite, "kick": 60 }))
}

fn closing() -> Draft {
    setting(ANN, "join_rules", json!({ "join_rule": "invite" }))
}

/// `fork <- {door <- secret, Cara's two events} <- merge`. Returns her membership for sync, and whether
/// her server gets the secret and the next message.
fn merged(
    ann: u8,
    door: Draft,
    way_in: Draft,
    came_first: bool,
) -> (Option<Membership>, [bool; 2]) {
    merge_in(&mut Scene::joined(V11).0, ann, door, way_in, came_first)
}

fn merge_in(
    scene: &mut Scene,
    ann: u8,
    door: Draft,
    way_in: Draft,
    came_first: bool,
) -> (Option<Membership>, [bool; 2]) {
    if way_in.sender != CARA {
        scene.remote(setting(ADMIN, "join_rules", json!({ "join_rule": "invite" })));
    }
    let fork = scene.remote(levels(ADMIN, ann, 0));
    let side = [way_in, member(CARA, CARA, "join")].map(|it| scene.history.append(it));
    if came_first {
        scene.push(&[&side[0]]);
    }
    let door = scene.history.add(&[&fork], door);
    scene.push(&[&door]);
    let secret = scene.remote(message(ADMIN, "secret"));
    let merge = scene.history.add(&[&secret, &side[1]], message(ADMIN, "merge"));
    let commit = scene.push(&[&side[0], &side[1], &merge]).unwrap();
    let delta = commit.deltas.iter().find(|it| it.key.key == CARA).unwrap();
    let next = scene.send(message(ANN, "next")).unwrap();
    let is_served = [secret, next].map(|it| {
        let served = scene.ask("c.test", Walk::Event(it));
        served.is_ok_and(|it| it.events.iter().any(|it| it.pdu.as_str().contains(r#""body""#)))
    });
    (delta.new.as_ref().unwrap().membership, is_served)
}

#[test]
fn whoever_gets_round_our_users_change_is_kicked_in_the_same_commit() {
    let cases = [
        (closing(), member(CARA, CARA, "join")),
        (levels(ANN, 60, 50), member(BOB, CARA, "invite")),
        (member(ANN, BOB, "ban"), member(BOB, CARA, "invite")),
    ];
    for (door, way_in) in cases {
        assert_eq!(merged(60, door, way_in, false), (Some(Membership::Leave), [false; 2]));
    }
}

#[test]
fn a_way_in_that_we_took_before_the_room_closed_costs_no_kick() {
    assert_eq!(merged(60, closing(), member(CARA, CARA, "join"), true).0, Some(Membership::Join));
}

#[test]
fn a_backdated_joiner_stays_if_no_user_of_ours_may_kick() {
    let outcome = merged(50, closing(), member(CARA, CARA, "join"), false);
    assert_eq!(outcome, (Some(Membership::Join), [false, true]));
}

#[test]
fn a_backdated_joiner_whom_no_user_of_ours_may_kick_is_reported() {
    for (ann, came_first, is_reported) in [(50, false, true), (50, true, false), (60, false, false)]
    {
        let (mut scene, _) = Scene::joined(V11);
        merge_in(&mut scene, ann, closing(), member(CARA, CARA, "join"), came_first);
        assert_eq!(scene.partition.contains("users may kick them"), is_reported);
    }
}

#[test]
fn an_invite_that_an_intruder_makes_in_the_commit_that_lets_her_in_ends_too() {
    let (mut scene, _) = Scene::joined(V11);
    let (fork, guest) = (scene.remote(levels(ADMIN, 60, 0)), "@guest:d.test");
    let side = ["join"; 2].map(|it| scene.history.append(member(CARA, CARA, it)));
    let door = scene.history.add(&[&fork], closing());
    scene.push(&[&door]);
    let merge = scene.history.add(&[&door, &side[1]], message(BOB, "merge"));
    let invite = scene.history.append(member(CARA, guest, "invite"));
    let commit = scene.push(&[&side[0], &side[1], &merge, &invite]).unwrap();
    let held = commit.deltas.iter().map(|it| it.new.as_ref().unwrap().membership);
    assert_eq!(Vec::from_iter(held), [Some(Membership::Leave); 2]);
}

#[test]
fn a_backdated_joiner_is_kicked_whoever_closed_the_room_and_by_whichever_rule() {
    for closer in [ANN, ADMIN] {
        for rule in ["invite", "knock", "restricted", "knock_restricted"] {
            let door = setting(closer, "join_rules", json!({ "join_rule": rule, "allow": [] }));
            let outcome = merged(60, door, member(CARA, CARA, "join"), false);
            assert_eq!(outcome, (Some(Membership::Leave), [false; 2]), "{closer}, {rule}");
        }
    }
}
