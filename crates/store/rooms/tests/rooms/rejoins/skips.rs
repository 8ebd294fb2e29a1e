//! States that have a user's parting, and lack what she did before it.

use super::*;

/// How the author of a change comes to lack the power for it.
#[derive(Clone, Copy, Debug)]
enum Parting {
    Leaves,
    StepsDown,
}

impl Scene {
    /// Cara encrypts the room, bans Eve and Bob, promotes Dan and parts. Returns a state with her parting and none of those.
    fn parted(version: RoomVersionId, parting: Parting, we_hear: bool) -> (Self, WholeState) {
        let (mut scene, _) = Scene::joined(version);
        scene.remote(member(CARA, CARA, "join"));
        scene.remote(member(DAN, DAN, "join"));
        let fork = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
        scene.remote(setting(CARA, "encryption", json!({"algorithm": "m.megolm.v1.aes-sha2"})));
        scene.remote(member(CARA, OTHERS[3], "ban"));
        scene.remote(member(CARA, BOB, "ban"));
        scene.remote(scene.history.power_levels(CARA, &[(CARA, 50), (DAN, 50)]));
        let (key, draft) = match parting {
            Parting::Leaves => (StateKey::member(CARA), member(CARA, CARA, "leave")),
            Parting::StepsDown => (levels_key(), scene.history.power_levels(CARA, &[(DAN, 50)])),
        };
        let last = if we_hear { scene.remote(draft) } else { scene.history.append(draft) };
        let mut skipping = scene.history.state_after(&fork).clone();
        skipping.insert(key, last);
        (scene, skipping)
    }
}

/// Once Cara has stepped down, a true old branch drops the encryption and her ban of a member too.
fn assert_kept(scene: &Scene, known: &WholeState, parting: Parting, case: &str) {
    let encryption = StateKey::new("m.room.encryption", "");
    let keys = [StateKey::member(OTHERS[3]), levels_key(), StateKey::member(BOB), encryption];
    for key in &keys[..if matches!(parting, Parting::Leaves) { 4 } else { 2 }] {
        assert_eq!(scene.shown_state().get(key), known.get(key), "{case}: {key:?}");
    }
}

/// The liar then cites his lie together with our tip, and once more beside that merge.
#[test]
fn a_claim_that_has_a_parting_and_skips_what_preceded_it_drops_none_of_that() {
    let partings = [Parting::Leaves, Parting::StepsDown];
    for (version, parting, we_hear, is_fetched) in
        iproduct!(VERSIONS, partings, [true, false], [false, true])
    {
        let case = format!("version {version}, {parting:?}, heard {we_hear}, fetched {is_fetched}");
        let (mut scene, skipping) = Scene::parted(version, parting, we_hear);
        let tip = scene.history.last();
        let known = scene.history.state_after(&tip).clone();
        let withheld = scene.history.append(message(DAN, "withheld"));
        let lie = scene.history.add_claiming(&[&withheld], message(DAN, "lie"), skipping);
        let request = scene.claiming(&lie, &lie);
        if is_fetched {
            scene.backfill(request)
        } else {
            drop(scene.receive(request))
        }
        scene.push(&[&tip]);
        for (nth, parents) in [&[&lie][..], &[&lie, &tip], &[&lie]].into_iter().enumerate() {
            let next = scene.history.add(parents, message(DAN, &nth.to_string()));
            scene.push(&[&next]);
            assert_kept(&scene, &known, parting, &case);
        }
    }
}

/// A known issue.
#[test]
fn a_claim_that_skips_a_ban_before_we_hear_of_it_drops_it() {
    let (mut scene, _) = Scene::moderated(V11);
    let mut skipping = scene.shown_state();
    let ban = scene.history.append(member(CARA, DAN, "ban"));
    let leave = scene.history.append(member(CARA, CARA, "leave"));
    skipping.insert(StateKey::member(CARA), leave.clone());
    let withheld = scene.history.append(message(BOB, "withheld"));
    let lie = scene.history.add_claiming(&[&withheld], message(BOB, "lie"), skipping);
    scene.receive(scene.claiming(&lie, &lie));
    scene.push(&[&ban, &leave]);
    assert_eq!(scene.shows_member(DAN), None);
}

/// The host has another name for Dan than the one that we knew, so there is something to resolve.
#[test]
fn a_host_that_has_a_parting_and_skips_what_preceded_it_drops_none_of_that() {
    for (version, parting) in iproduct!(VERSIONS, [Parting::Leaves, Parting::StepsDown]) {
        let case = format!("version {version}, {parting:?}");
        let (mut scene, mut skipping) = Scene::parted(version, parting, true);
        let named = |name| {
            let content = json!({"membership": "join", "displayname": name});
            halyard_graph::testing::draft(DAN, "m.room.member", Some(DAN), content)
        };
        let fork = scene.history.last();
        scene.remote(named("one"));
        let leave = scene.remote(member(ANN, ANN, "leave"));
        let known = scene.shown_state();
        skipping.insert(StateKey::member(DAN), scene.history.add(&[&fork], named("two")));
        skipping.insert(StateKey::member(ANN), leave.clone());
        let withheld = scene.history.add_claiming(&[&leave], message(DAN, "withheld"), skipping);
        let rejoin = scene.history.add(&[&withheld], member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&rejoin));
        assert_kept(&scene, &known, parting, &case);
        // Then it has its state resolved against our former tip, in one step or in two.
        let beside = scene.history.add(&[&leave], message(DAN, "beside"));
        let both = scene.history.add(&[&rejoin, &leave], message(DAN, "both"));
        let merge = scene.history.add(&[&both, &beside], message(DAN, "merge"));
        for event in [both, beside, merge] {
            scene.push(&[&event]);
            assert_kept(&scene, &known, parting, &case);
        }
    }
}

/// `Cara's topic <- she leaves <- {Bob's topic, he is demoted} <- merge <- message`. The merge drops both topics.
#[test]
fn what_was_put_back_into_a_claim_goes_once_its_parents_bear_the_claim_out() {
    let (mut scene, _) = Scene::moderated(V11);
    scene.remote(member(DAN, DAN, "join"));
    let topic = scene.remote(setting(CARA, "topic", json!({"topic": "hers"})));
    let leave = scene.remote(member(CARA, CARA, "leave"));
    let crossed = scene.history.add(&[&leave], setting(BOB, "topic", json!({"topic": "his"})));
    let demotion = scene.history.add(&[&leave], scene.history.power_levels(ADMIN, &[(CARA, 50)]));
    let merge = scene.history.add(&[&crossed, &demotion], message(DAN, "merge"));
    let last = scene.history.append(message(DAN, "later"));
    let key = StateKey::new("m.room.topic", "");
    assert_eq!(scene.history.state_after(&last).get(&key), None);
    scene.receive(scene.claiming(&last, &last));
    assert_eq!(scene.shown_state().get(&key), Some(&topic));
    scene.push(&[&crossed, &demotion, &merge]);
    assert_eq!(&scene.shown_state(), scene.history.state_after(&last));
}

#[test]
fn an_invite_for_the_one_who_left_hides_no_skip() {
    for version in VERSIONS {
        let (mut scene, mut skipping) = Scene::parted(version.clone(), Parting::Leaves, true);
        let (tip, known) = (scene.history.last(), scene.shown_state());
        skipping.insert(StateKey::member(CARA), scene.history.append(member(DAN, CARA, "invite")));
        let invited = scene.history.append(message(DAN, "withheld"));
        let honest = scene.history.append(message(DAN, "honest"));
        scene.receive(scene.claiming(&honest, &honest));
        let merge = scene.history.add(&[&tip, &honest], message(DAN, "merge"));
        scene.push(&[&merge]);
        let lie = scene.history.add_claiming(&[&invited], message(DAN, "lie"), skipping);
        scene.receive(scene.claiming(&lie, &lie));
        assert_kept(&scene, &known, Parting::Leaves, &format!("version {version}"));
    }
}

/// `Bob sets the rule <- he leaves <- (missing) the admin closes the room <- (missing) <- message`
fn rule_after_an_honest_gap(version: RoomVersionId) -> Option<String> {
    let (mut scene, _) = Scene::moderated(version);
    scene.remote(setting(BOB, "join_rules", json!({"join_rule": "public", "by": "Bob"})));
    scene.remote(member(BOB, BOB, "leave"));
    scene.history.append(rule(ADMIN, "invite"));
    scene.history.append(message(CARA, "missing"));
    let last = scene.history.append(message(CARA, "later"));
    scene.receive(scene.claiming(&last, &last));
    scene.history.field(&scene.shown_state(), &StateKey::new("m.room.join_rules", ""), "join_rule")
}

#[test]
fn a_leavers_value_that_a_true_claim_replaces_is_not_put_back() {
    for version in [V2, V6, V10, V11] {
        assert_eq!(rule_after_an_honest_gap(version).as_deref(), Some("invite"));
    }
}

/// A known issue. In other versions it takes a Bob who stays.
#[test]
fn the_tip_before_a_gap_brings_back_a_weaker_users_join_rule() {
    assert_eq!(rule_after_an_honest_gap(V12).as_deref(), Some("public"));
}
