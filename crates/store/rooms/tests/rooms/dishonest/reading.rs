//! Servers that try to read on after a ban, or before a join.

use super::*;

#[test]
fn a_rejoin_through_a_banned_server_does_not_lift_its_ban() {
    for renames in [false, true] {
        let (mut scene, fork) = Scene::joined(V11);
        scene.remote(member(ADMIN, BOB, "ban"));
        let secret = scene.remote(message(ADMIN, "secret"));
        let leave = scene.remote(member(ANN, ANN, "leave"));
        let mut state = scene.history.resolve([&fork]);
        if renames {
            let renamed = scene.history.add(&[&fork], member(BOB, BOB, "join"));
            state = scene.history.resolve([&renamed]);
        }
        state.insert(StateKey::member(ANN), leave);
        let unknown = scene.history.add(&[&fork], message(BOB, "never sent"));
        let join = scene.history.add_claiming(&[&unknown], member(ANN, ANN, "join"), state);
        scene.receive(scene.history.join(&join));
        assert_eq!(status(scene.ask("b.test", Walk::Event(secret))), 403);
    }
}

#[test]
fn a_banned_server_reads_nothing_new_through_events_of_its_own() {
    let (mut scene, _) = Scene::joined(V11);
    let fork = scene.remote(message(BOB, "still here"));
    let ban = scene.remote(member(ADMIN, BOB, "ban"));
    scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "invite"})));
    let secret = scene.remote(message(ADMIN, "secret"));

    // Each claims, or inherits, a state in which Bob is joined.
    let joined = scene.history.state_before(&ban).clone();
    let unknown = scene.history.add(&[&fork], message(BOB, "never sent"));
    let lie = scene.history.add_claiming(&[&secret, &unknown], message(BOB, "lie"), joined);
    scene.receive(scene.claiming(&lie, &ban));
    let backdated = scene.history.add(&[&fork], message(BOB, "backdated"));
    scene.push(&[&backdated]);
    for anchor in [lie, backdated] {
        let walks = [
            Walk::Backfill { from: vec![anchor.clone()], limit: 10 },
            Walk::StateBefore(anchor.clone()),
            Walk::AuthChain(anchor),
        ];
        for walk in walks {
            assert_eq!(status(scene.ask("b.test", walk)), 403);
        }
    }
    let up_to_the_ban = Walk::Backfill { from: vec![ban.clone()], limit: 2 };
    let events = scene.ask("b.test", up_to_the_ban).unwrap().events;
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event.id)), [&ban, &fork]);
}

/// `fork <- {Bob is banned <- secret, invite <- join}`, and an event that cites both branches.
#[test]
fn a_server_that_joined_only_on_a_soft_failed_branch_reads_nothing() {
    let (mut scene, _) = Scene::joined(V11);
    let fork = scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "invite"})));
    scene.remote(member(ADMIN, BOB, "leave"));
    let secret = scene.remote(message(ADMIN, "secret"));
    let invite = scene.history.add(&[&fork], member(BOB, CARA, "invite"));
    let join = scene.history.append(member(CARA, CARA, "join"));
    let on_branch = scene.history.append(message(CARA, "on the branch"));
    let merge = scene.history.add(&[&on_branch, &secret], message(CARA, "merge"));
    scene.push(&[&invite, &join, &on_branch, &merge]);
    for anchor in [on_branch, merge] {
        let walk = Walk::Backfill { from: vec![anchor], limit: 10 };
        assert_eq!(status(scene.ask("c.test", walk)), 403);
    }
    assert!(scene.ask(LOCAL_SERVER, Walk::Event(secret)).is_ok());
}

/// The host makes the event up, and signs it with a key that the admin's server will never give.
#[test]
fn the_host_of_a_rejoin_loosens_no_setting_by_one_that_cannot_be_checked() {
    let cases = [
        ("history_visibility", "history_visibility", ["invited", "shared"], false),
        ("history_visibility", "history_visibility", ["invited", "joined"], true),
        ("encryption", "algorithm", ["m.megolm.v1.aes-sha2", "none"], false),
    ];
    for (kind, field, [ours, theirs], holds) in cases {
        let (mut scene, _) = Scene::joined(V11);
        let known = scene.remote(setting(ADMIN, kind, json!({field: ours})));
        scene.remote(member(ANN, ANN, "leave"));
        let unchecked = scene.history.append(setting(ADMIN, kind, json!({field: theirs})));
        let join = scene.history.append(member(ANN, ANN, "join"));
        let rejoin = scene.join_without(&join, &unchecked);
        scene.partition.write(rejoin).unwrap();
        scene.commit();
        let has = |scene: &Scene, id| scene.state().iter().any(|(_, held)| held == id);
        assert!(has(&scene, if holds { &unchecked } else { &known }), "{theirs}");

        let outliers = vec![scene.history.signed(&unchecked)];
        scene.receive(ReceiveEvents { outliers, ..scene.history.push(&[]) });
        assert!(has(&scene, &unchecked), "{theirs}");
    }
}
