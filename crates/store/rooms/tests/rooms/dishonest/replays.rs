//! Events that come again, or first come out of their place.

use super::*;

/// The levels' parent is given a state in which their sender has left.
#[test]
fn an_accepted_outlier_stays_a_valid_auth_event() {
    let mut scene = Scene::outside(V11);
    scene.history.append(member(ADMIN, ADMIN, "leave"));
    let while_away = scene.history.append(member(ADMIN, ADMIN, "join"));
    let parent = scene.history.append(message(BOB, "parent"));
    let levels = scene.history.append(scene.history.power_levels(ADMIN, &[(BOB, 1)]));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));

    scene.receive(scene.claiming(&parent, &while_away));
    scene.push(&[&levels]);
    let next = scene.history.append(message(ADMIN, "next"));
    assert_eq!(timeline(&scene.push(&[&next]).unwrap()), [&next]);
}

#[test]
fn an_outlier_enters_no_state_that_forbids_it() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
    let demotion = scene.remote(scene.history.power_levels(ADMIN, &[]));
    let (state, in_power) = (scene.state(), scene.history.state_before(&demotion).clone());
    let topic = setting(BOB, "topic", json!({"topic": "mine"}));
    let topic = scene.history.add_claiming(&[&demotion], topic, in_power);
    let last = scene.history.append(message(BOB, "last"));
    let outliers = vec![scene.history.signed(&topic)];
    scene.receive(ReceiveEvents { outliers, ..scene.history.push(&[]) });
    scene.push(&[&topic, &last]);
    assert_eq!(scene.state(), state);
}

#[test]
fn an_event_that_first_came_as_an_outlier_still_counts_when_it_is_news() {
    let (mut scene, _) = Scene::joined(V11);
    let ban = scene.history.append(member(ADMIN, BOB, "ban"));
    let outliers = vec![scene.history.signed(&ban)];
    scene.receive(ReceiveEvents { outliers, ..scene.history.push(&[]) });
    assert_eq!(deltas(&scene.push(&[&ban]).unwrap()), [(BOB, Some(&ban))]);
}

#[test]
fn a_replay_of_what_came_before_our_join_makes_no_tip() {
    for version in ROOM_VERSIONS {
        let (mut scene, old) = Scene::closed_since_we_joined(version);
        let before = (scene.state(), scene.tips());
        for event in scene.history.events.clone().into_iter().take(5) {
            scene.push(&[&event]);
            assert_eq!((scene.state(), scene.tips()), before);
        }
        scene.push(&[&old]);
        assert_eq!((scene.state(), scene.tips()), before);
    }
}

#[test]
fn a_replay_across_a_gap_of_what_came_before_our_join_makes_no_tip() {
    let (mut scene, old) = Scene::closed_since_we_joined(V11);
    let before = (scene.state(), scene.tips());
    scene.receive(scene.claiming(&old, &old));
    assert_eq!((scene.state(), scene.tips()), before);
}

#[test]
fn a_replay_of_what_we_missed_while_away_makes_no_tip() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(ANN, ANN, "leave"));
    let [missed, _] = ["1", "2"].map(|body| scene.history.append(message(BOB, body)));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    scene.push(&[&missed]);
    assert_eq!(scene.tips(), json!([join]));
}

#[test]
fn events_that_first_came_as_outliers_are_still_shown_with_their_parents() {
    let (mut scene, _) = Scene::joined(V11);
    let parent = scene.history.append(message(ADMIN, "parent"));
    let topic = scene.history.append(setting(ADMIN, "topic", json!({"topic": "new"})));
    let said = scene.history.append(message(ADMIN, "hello"));
    let outliers = vec![scene.history.signed(&topic), scene.history.signed(&said)];
    scene.receive(ReceiveEvents { outliers, ..scene.history.push(&[]) });
    let all = [&parent, &topic, &said];
    assert_eq!(timeline(&scene.push(&all).unwrap()), all);
}

/// `old <- Cara joins <- 1 <- 2 <- 3`, beside `old <- Ann joins`.
#[test]
fn a_branch_from_before_our_join_counts_once_it_goes_on() {
    let mut scene = Scene::outside(V11);
    let old = scene.history.append(message(BOB, "old"));
    let cara = scene.history.append(member(CARA, CARA, "join"));
    let said = ["1", "2", "3"].map(|body| scene.history.append(message(CARA, body)));
    scene.history.add(&[&old], message(BOB, "a"));
    scene.history.append(message(BOB, "b"));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));

    let mut request = scene.claiming(&cara, &cara);
    request.events.extend(said.iter().map(|event| scene.history.signed(event)));
    let commit = scene.receive(request).unwrap();
    assert_eq!(timeline(&commit), [&cara, &said[0], &said[1], &said[2]]);
    assert_eq!(deltas(&commit), [(CARA, Some(&cara))]);
}

#[test]
fn a_handshake_can_be_repeated_only_while_it_stands() {
    let endings = [
        ("knock", member(ADMIN, CARA, "ban")),
        ("knock", setting(ADMIN, "join_rules", json!({"join_rule": "invite"}))),
        ("join", member(ADMIN, CARA, "leave")),
    ];
    for (membership, ending) in endings {
        let (mut scene, _) = Scene::joined(V11);
        if membership == "knock" {
            scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "knock"})));
        }
        let event = scene.history.append(member(CARA, CARA, membership));
        let request = ReceiveEvents { source: Source::Handshake, ..scene.history.push(&[&event]) };
        assert!(scene.receive(request.clone()).is_some());
        assert_eq!(scene.receive(request.clone()), None);
        scene.remote(ending);
        assert_eq!(status(scene.partition.write(request)), 403);
    }
}

#[test]
fn a_handshake_brings_back_no_join_from_before_ours() {
    let (mut scene, _) = Scene::closed_since_we_joined(V11);
    let before = (scene.state(), scene.tips());
    let past = scene.history.events.clone();
    scene.push(&Vec::from_iter(&past[..4]));
    let bobs_join = scene.history.push(&[&past[4]]);
    scene.receive(ReceiveEvents { source: Source::Handshake, ..bobs_join });
    assert_eq!((scene.state(), scene.tips()), before);
}

#[test]
fn a_rejected_event_is_refused_each_time_that_it_comes() {
    let (mut scene, _) = Scene::joined(V11);
    let event = scene.history.append(message(CARA, "no member"));
    for _ in 0..2 {
        assert_eq!(scene.refused(scene.history.push(&[&event])), [&*event]);
    }
}
