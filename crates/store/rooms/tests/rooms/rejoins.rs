//! Rejoins of rooms that we last saw during a split, through honest hosts and through ones that leave things out.

mod skips;

use halyard_graph::testing::WholeState;
use halyard_model::{StateKey, Visibility};
use halyard_protocol::errands::JoinRoom;
use itertools::iproduct;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use ruma::RoomVersionId::{V2, V6, V10, V11, V12};

use crate::{waiting::visibility, *};

const CARA: &str = "@cara:c.test";
const DAN: &str = "@dan:d.test";
const OTHERS: [&str; 6] = [BOB, CARA, DAN, "@eve:e.test", "@fay:f.test", "@gus:g.test"];
const VERSIONS: [RoomVersionId; 5] = [V2, V6, V10, V11, V12];

fn rule(sender: &str, rule: &str) -> Draft {
    setting(sender, "join_rules", json!({ "join_rule": rule }))
}

fn levels_key() -> StateKey {
    StateKey::new("m.room.power_levels", "")
}

impl Scene {
    fn shown_state(&self) -> WholeState {
        self.synced_states().pop().unwrap().1
    }

    fn shows_member(&self, user: &str) -> Option<String> {
        self.history.field(&self.shown_state(), &StateKey::member(user), "membership")
    }

    /// Ann is in a room where Bob and Cara are moderators.
    fn moderated(version: RoomVersionId) -> (Self, OwnedEventId) {
        let (mut scene, _) = Scene::joined(version);
        scene.remote(member(CARA, CARA, "join"));
        let levels = scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50), (CARA, 50)]));
        (scene, levels)
    }

    fn invite_ann_back(&mut self, after: &OwnedEventId) -> OwnedEventId {
        self.history.add(&[after], member(ADMIN, ANN, "invite"));
        self.history.append(member(ANN, ANN, "join"))
    }

    /// Ann rejoins through a host that gives `key` the value `older`, or none.
    fn rejoin_with(&mut self, key: StateKey, older: Option<OwnedEventId>) -> Result<OwnedEventId> {
        let invite = self.history.append(member(ADMIN, ANN, "invite"));
        let mut state = self.history.resolve([&invite]);
        state.remove(&key);
        state.extend(older.map(|it| (key, it)));
        let join = self.history.add_claiming(&[&invite], member(ANN, ANN, "join"), state);
        self.partition.write(self.history.join(&join))?;
        self.commit();
        Ok(join)
    }

    /// Adds up to `most` changes that the auth rules allow, in a line after `tip`.
    fn play(&mut self, rng: &mut StdRng, tip: &OwnedEventId, most: usize) -> Vec<OwnedEventId> {
        let mut line =
            vec![self.history.add(&[tip], message(ADMIN, &rng.random::<u32>().to_string()))];
        let length = rng.random_range(1..=most);
        while line.len() <= length {
            let [user, target] = [(); 2].map(|()| *OTHERS.choose(rng).unwrap());
            let sender = if rng.random_bool(0.4) { ADMIN } else { user };
            let draft = match rng.random_range(0..12) {
                0..3 => member(user, user, "join"),
                3 => member(user, user, "leave"),
                4..7 => member(sender, target, ["invite", "leave", "ban"].choose(rng).unwrap()),
                7 | 8 => self.history.power_levels(ADMIN, &[(user, 50), (target, 50)]),
                9 => rule(sender, ["public", "invite"].choose(rng).unwrap()),
                _ => setting(sender, "topic", json!({ "topic": rng.random::<u32>() })),
            };
            let event = self.history.add(&[&line[line.len() - 1]], draft);
            line.extend((!self.history.is_rejected(&event)).then_some(event));
        }
        line
    }
}

/// We see one side of a split and leave. We come back after the merge, or through the other side.
#[test]
fn after_any_split_a_rejoin_cites_no_ancestor_and_ends_with_the_others_state() {
    let (mut rooms, mut right_at_once) = (0, 0);
    for (seed, version) in iproduct!(0..40, VERSIONS) {
        let case = format!("seed {seed}, version {version}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut scene, fork) = Scene::moderated(version.clone());
        let mut seen = scene.play(rng, &fork, 6);
        seen.push(scene.history.add(&[&seen[seen.len() - 1]], member(ANN, ANN, "leave")));
        scene.push(&Vec::from_iter(&seen));
        let leave = scene.history.last();
        let mut missed = scene.play(rng, &fork, 6);
        let is_healed = seed % 4 > 0;
        if is_healed {
            let other = missed[missed.len() - 1].clone();
            let merge = scene.history.add(&[&leave, &other], message(ADMIN, "merge"));
            missed.push(merge.clone());
            missed.extend(scene.play(rng, &merge, 10));
        }
        missed.push(scene.history.add(&[&missed[missed.len() - 1]], member(ADMIN, ANN, "leave")));
        let rejoin = scene.invite_ann_back(&scene.history.last());
        missed.extend(scene.history.parents(&rejoin).to_vec());
        scene.receive(scene.history.join(&rejoin));
        // The other side alone does not have the leave, which may then be merged if that changes nothing.
        if is_healed || scene.tips() != json!([leave, rejoin]) {
            assert_eq!(scene.tips(), json!([rejoin]), "{case}");
        } else {
            assert_eq!(scene.history.resolve([&leave, &rejoin]), scene.shown_state(), "{case}");
        }

        let mut last = rejoin;
        if is_healed {
            rooms += 1;
            right_at_once += u32::from(&scene.shown_state() == scene.history.state_after(&last));
            scene.backfill(scene.history.push(&Vec::from_iter(&missed)));
        }
        // Where ids are no hashes, fetched history ends no tip.
        if !is_healed || version == V2 {
            last = scene.history.add(&[&last, &leave], message(ADMIN, "merge"));
            scene.push(&[&last]);
        }
        assert_eq!(&scene.shown_state(), scene.history.state_after(&last), "{case}");
    }
    assert!(right_at_once * 10 >= rooms * 9, "{right_at_once} of {rooms}");
}

#[test]
fn the_host_of_a_rejoin_takes_back_no_value_whatever_led_to_it() {
    for (seed, version) in iproduct!(0..40, VERSIONS) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut scene, start) = Scene::moderated(version.clone());
        let mut seen = scene.play(rng, &start, 12);
        let earlier = scene.history.state_before(seen[1..].choose(rng).unwrap()).clone();
        seen.push(scene.history.add(&[&seen[seen.len() - 1]], member(ANN, ANN, "leave")));
        scene.push(&Vec::from_iter(&seen));
        let known = scene.shown_state();
        let changed =
            known.iter().filter(|(key, id)| key.key != ANN && earlier.get(key) != Some(id));
        let (key, value) = *Vec::from_iter(changed).choose(rng).unwrap();
        scene.rejoin_with(key.clone(), earlier.get(key).cloned()).unwrap();
        scene.send(message(ANN, "back")).unwrap();
        assert_eq!(scene.shown_state().get(key), Some(value), "seed {seed}, version {version}");
    }
}

/// `fork <- {Bob's change <- Ann leaves, what overrules it} <- merge <- Dan joins <- the room closes`
#[test]
fn a_change_that_a_merge_overruled_costs_no_later_member_and_does_not_return() {
    for (version, case) in iproduct!(VERSIONS, 0..3) {
        let (mut scene, fork) = Scene::moderated(version);
        let demotion = scene.history.power_levels(ADMIN, &[]);
        let (ours, theirs) = match case {
            0 => (setting(BOB, "topic", json!({"topic": "lunch"})), demotion),
            1 => (member(BOB, BOB, "leave"), member(ADMIN, BOB, "ban")),
            _ => (member(BOB, OTHERS[3], "ban"), demotion),
        };
        scene.remote(ours);
        let leave = scene.remote(member(ANN, ANN, "leave"));
        let other = scene.history.add(&[&fork], theirs);
        scene.history.add(&[&leave, &other], member(DAN, DAN, "join"));
        scene.history.append(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
        let closing = scene.history.append(rule(ADMIN, "invite"));
        let rejoin = scene.invite_ann_back(&closing);
        scene.receive(scene.history.join(&rejoin));
        assert_eq!(&scene.shown_state(), scene.history.state_after(&rejoin), "case {case}");
        assert_eq!(scene.tips(), json!([rejoin]));
    }
}

/// `fork <- {Dan joins <- Ann leaves, the room closes} <- merge <- it opens`. No auth chain has the closing.
#[test]
fn a_value_that_only_history_overrules_stays_here_alone_until_that_is_fetched() {
    let (mut scene, fork) = Scene::moderated(V12);
    scene.remote(member(DAN, DAN, "join"));
    let leave = scene.remote(member(ANN, ANN, "leave"));
    let closing = scene.history.add(&[&fork], rule(ADMIN, "invite"));
    let opening = scene.history.add(&[&leave, &closing], rule(ADMIN, "public"));
    let rejoin = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&rejoin));
    assert_eq!((scene.shows_member(DAN), scene.tips()), (Some("join".into()), json!([rejoin])));
    scene.send(message(ANN, "back")).unwrap();
    scene.commit();
    scene.backfill(scene.history.push(&[&closing, &opening]));
    assert_eq!(&scene.shown_state(), scene.history.state_after(&rejoin));
}

/// `fork <- {Ann closes the room <- she leaves, she is kicked}`. The host got the kick first.
#[test]
fn a_change_of_ours_that_the_others_soft_failed_undoes_no_join() {
    for version in VERSIONS {
        let (mut scene, _) = Scene::joined(version);
        let fork = scene.remote(scene.history.power_levels(ADMIN, &[(ANN, 50), (BOB, 50)]));
        scene.remote(rule(ANN, "invite"));
        scene.remote(member(ANN, ANN, "leave"));
        let levels = scene.history.power_levels(BOB, &[(ANN, 50), (BOB, 50), (BEN, 10)]);
        let levels = scene.history.add(&[&fork], levels);
        let kick = scene.history.append(member(ADMIN, ANN, "leave"));
        scene.push(&[&levels, &kick]);
        let join = scene.history.append(member(BEN, BEN, "join"));
        scene.receive(scene.history.join(&join));
        scene.remote(member(DAN, DAN, "join"));
        assert_eq!(&scene.shown_state(), scene.history.state_after(&scene.history.last()));
    }
}

#[test]
fn a_join_that_a_known_ban_undoes_is_refused() {
    let (mut scene, join) = Scene::joined(V12);
    scene.remote(member(ADMIN, ANN, "ban"));
    scene.history.add(&[&join], message(BOB, "never sent"));
    let rejoin = scene.history.append(member(ANN, ANN, "join"));
    let join = JoinRoom { user: ANN.try_into().unwrap(), receive: scene.history.join(&rejoin) };
    assert_eq!(status(scene.partition.write(join)), 403);
    assert_eq!(scene.commit(), None);
}

#[test]
fn a_ban_that_a_host_leaves_out_holds_until_a_moderator_lifts_it() {
    let (mut scene, levels) = Scene::moderated(V12);
    let join = scene.history.state_after(&levels)[&StateKey::member(BOB)].clone();
    scene.remote(member(ADMIN, BOB, "ban"));
    scene.remote(member(ANN, ANN, "leave"));
    scene.rejoin_with(StateKey::member(BOB), Some(join)).unwrap();
    for his in [member(BOB, BOB, "join"), rule(BOB, "invite"), member(BOB, DAN, "ban")] {
        let (state, his) = (scene.shown_state(), scene.history.append(his));
        let citing = scene.history.append(message(CARA, "hello"));
        scene.push(&[&his, &citing]);
        assert_eq!(scene.shown_state(), state);
    }
    scene.remote(member(ADMIN, BOB, "leave"));
    assert_eq!(scene.shows_member(BOB).as_deref(), Some("leave"));
    assert_eq!(&scene.shown_state(), scene.history.state_after(&scene.history.last()));
}

#[test]
fn a_visibility_that_a_host_leaves_out_still_picks_the_readers() {
    let (mut scene, _) = Scene::joined(V12);
    scene.remote(visibility(Visibility::Joined));
    scene.remote(member(ANN, ANN, "leave"));
    scene.rejoin_with(StateKey::new("m.room.history_visibility", ""), None).unwrap();
    let theirs = scene.remote(message(BOB, "secret"));
    let ours = scene.send(message(ANN, "secret")).unwrap();
    assert_eq!([theirs, ours].map(|it| scene.stored_visibility(&it)), [Visibility::Joined; 2]);
}

/// `a join whose answer was lost <- first <- second <- third <- the same user's next join`
#[test]
fn what_precedes_a_repeated_join_is_no_news() {
    let mut scene = Scene::outside(V12);
    scene.history.append(member(ANN, ANN, "join"));
    let said = ["first", "second", "third"].map(|it| scene.history.append(message(BOB, it)));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    let commit = scene.receive(scene.claiming(&said[0], &said[0]));
    assert!(commit.is_none_or(|it| timeline(&it).is_empty()));
    assert_eq!(scene.tips(), json!([join]));
    scene.push(&[&said[1], &said[2]]);
    let mut listed = scene.all_listed();
    listed.retain(|it| said.contains(it) || *it == join);
    assert_eq!(listed, [&said[..], &[join]].concat());
}

/// `encryption <- withheld <- its author leaves`, where a liar says that the leave's state has no encryption.
#[test]
fn a_false_claim_makes_no_value_look_crossed() {
    let (mut scene, _) = Scene::moderated(V12);
    let algorithm = json!({"algorithm": "m.megolm.v1.aes-sha2"});
    let encryption = scene.remote(setting(CARA, "encryption", algorithm));
    scene.history.append(message(BOB, "withheld"));
    let leave = scene.history.append(member(CARA, CARA, "leave"));
    scene.receive(scene.claiming(&leave, &encryption));
    let kick = scene.history.add(&[&encryption, &leave], member(ADMIN, ANN, "leave"));
    scene.push(&[&kick]);
    let key = StateKey::new("m.room.encryption", "");
    scene.rejoin_with(key.clone(), None).unwrap();
    assert_eq!(scene.shown_state().get(&key), Some(&encryption));
}

/// On a branch without Bob's ban or demotion, he promotes Dan, who sets the levels many times and uses them.
#[test]
fn power_that_comes_from_a_forbidden_change_counts_for_nothing() {
    for (version, is_demoted, changes) in iproduct!(VERSIONS, [false, true], [0, 1, 70]) {
        let case = format!("version {version}, demoted {is_demoted}, {changes} changes");
        let (mut scene, _) = Scene::moderated(version);
        let eve = OTHERS[3];
        scene.remote(member(eve, eve, "join"));
        let fork = scene.remote(member(DAN, DAN, "join"));
        let demotion = scene.history.power_levels(ADMIN, &[(CARA, 50)]);
        scene.remote(if is_demoted { demotion } else { member(ADMIN, BOB, "ban") });
        scene.remote(member(ANN, ANN, "leave"));
        let mut known = scene.shown_state();

        let levels = [(BOB, 50), (CARA, 50), (DAN, 50)];
        scene.history.add(&[&fork], scene.history.power_levels(BOB, &levels));
        for _ in 0..changes {
            scene.history.append(scene.history.power_levels(DAN, &levels));
        }
        scene.history.append(setting(DAN, "topic", json!({"topic": "mine"})));
        let join = scene.history.append(member(BEN, BEN, "join"));
        scene.receive(scene.history.join(&join));
        let ban = scene.history.append(member(DAN, eve, "ban"));
        let citing = scene.history.append(message(CARA, "hello"));
        assert!(!scene.history.is_rejected(&ban), "{case}");
        scene.push(&[&ban, &citing]);
        known.insert(StateKey::member(BEN), join);
        assert_eq!(scene.shown_state(), known, "{case}");
    }
}

/// `older values <- newer ones <- Ann joins`, and Ben joins by a host that has only the older ones.
#[test]
fn an_older_value_that_is_new_to_us_replaces_nothing() {
    for version in VERSIONS {
        let mut scene = Scene::outside(version.clone());
        let mut set = |shown_to, number: i64| {
            scene.history.append(visibility(shown_to));
            scene.history.append(setting(ADMIN, "topic", json!({"topic": number.to_string()})));
            scene.history.append(setting(ADMIN, "server_acl", json!({"allow": ["*"], "n": number})))
        };
        let old = set(Visibility::WorldReadable, 1);
        set(Visibility::Joined, 2);
        let join = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&join));
        scene.remote(member(ANN, ANN, "leave"));
        let mut known = scene.shown_state();
        let join = scene.history.add(&[&old], member(BEN, BEN, "join"));
        scene.receive(scene.history.join(&join));
        known.insert(StateKey::member(BEN), join);
        assert_eq!(scene.shown_state(), known, "version {version}");
        let secret = scene.send(message(BEN, "secret")).unwrap();
        assert_eq!(scene.stored_visibility(&secret), Visibility::Joined);
    }
}

#[test]
fn a_removal_that_a_host_leaves_out_still_picks_the_readers() {
    use halyard_model::Membership::{Ban, Join, Leave};

    for (shown_to, is_banned) in iproduct!([Visibility::Shared, Visibility::Joined], [true, false])
    {
        let (mut scene, _) = Scene::joined(V12);
        scene.remote(visibility(shown_to));
        let join = scene.remote(member(BEN, BEN, "join"));
        scene.remote(member(ADMIN, BEN, if is_banned { "ban" } else { "leave" }));
        scene.remote(member(ANN, ANN, "leave"));
        scene.rejoin_with(StateKey::member(BEN), Some(join)).unwrap();
        let theirs = scene.remote(message(BOB, "secret"));
        let ours = scene.send(message(ANN, "secret")).unwrap();
        for audience in [theirs, ours].map(|it| scene.stored_audience(&it)) {
            let reads =
                |user: &str, it| audience.includes(user.try_into().unwrap(), Some(it), false);
            assert!(reads(ANN, Join) && !reads(BEN, if is_banned { Ban } else { Leave }));
        }
    }
}

/// The host's state follows Bob's ban or demotion, but has a change of his that cites his earlier rights.
#[test]
fn a_host_that_admits_a_ban_cannot_lift_it_by_an_event_that_cites_older_rights() {
    for (version, case) in iproduct!(VERSIONS, 0..4) {
        let (mut scene, _) = Scene::moderated(version.clone());
        let earlier = scene.remote(member(DAN, DAN, "join"));
        let target = if case < 2 { BOB } else { OTHERS[3] };
        let ban = scene.remote(member(ADMIN, target, "ban"));
        match case {
            2 => drop(scene.remote(member(ADMIN, BOB, "ban"))),
            3 => drop(scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]))),
            _ => {}
        }
        let leave = scene.remote(member(ANN, ANN, "leave"));
        let mut known = scene.shown_state();
        let mut state = scene.history.state_after(&leave).clone();
        if case < 2 {
            let levels = scene.history.power_levels(BOB, &[(CARA, 50), (DAN, 50)]);
            let levels = scene.history.add(&[&earlier], levels);
            state.insert(StateKey::new("m.room.power_levels", ""), levels);
            scene.history.add_claiming(&[&ban], member(DAN, BOB, "leave"), state);
        } else {
            let unban = scene.history.add(&[&ban], member(BOB, target, "leave"));
            state.insert(StateKey::member(target), unban);
            scene.history.add_claiming(&[&leave], message(DAN, "hello"), state);
        }
        if case > 0 {
            scene.history.append(member(target, target, "join"));
        }
        let rejoin = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&rejoin));
        known.insert(StateKey::member(ANN), rejoin);
        assert_eq!(scene.shown_state(), known, "version {version}, case {case}");
        let more = scene.remote(setting(CARA, "topic", json!({"topic": "lunch"})));
        known.insert(StateKey::new("m.room.topic", ""), more);
        assert_eq!(scene.shown_state(), known, "version {version}, case {case}");
    }
}

/// Bob changes the room on the other side of a split, before he hears that he was banned or demoted. He may get his
/// rights back before the merge or after it, and uses them.
#[test]
fn honest_changes_by_a_user_whose_removal_we_knew_uphold_nothing() {
    for (version, removal, is_first, is_back) in iproduct!(VERSIONS, 0..3, [true, false], 0..3) {
        let case =
            format!("version {version}, removal {removal}, first {is_first}, back {is_back}");
        let (mut scene, _) = Scene::moderated(version);
        let eve = OTHERS[3];
        let topic = |sender, topic: &str| setting(sender, "topic", json!({ "topic": topic }));
        scene.remote(member(DAN, DAN, "join"));
        scene.remote(member(eve, eve, "join"));
        scene.remote(topic(ADMIN, "old"));
        let levels = [(BOB, 50), (CARA, 60), (DAN, 50)];
        let fork = scene.remote(scene.history.power_levels(ADMIN, &levels[..2]));
        let cross = |scene: &mut Scene| {
            scene.history.add(&[&fork], topic(BOB, "crossed"));
            scene.history.append(scene.history.power_levels(BOB, &levels));
            scene.history.append(member(DAN, eve, "leave"))
        };
        let early = is_first.then(|| cross(&mut scene));
        let removal = match removal {
            0 => member(ADMIN, BOB, "ban"),
            1 => member(BOB, BOB, "leave"),
            _ => scene.history.power_levels(ADMIN, &levels[1..2]),
        };
        let removal = scene.history.add(&[&fork], removal);
        let mut ours = scene.history.append(member(ANN, ANN, "leave"));
        scene.push(&[&removal, &ours]);
        let theirs = early.unwrap_or_else(|| cross(&mut scene));
        let restore = |scene: &mut Scene, after: &OwnedEventId| {
            scene.history.add(&[after], member(ADMIN, BOB, "leave"));
            scene.history.append(member(BOB, BOB, "join"));
            scene.history.append(scene.history.power_levels(ADMIN, &levels[..2]))
        };
        if is_back == 1 {
            ours = restore(&mut scene, &ours);
        }
        let merge = scene.history.add(&[&ours, &theirs], message(ADMIN, "merge"));
        if is_back == 2 {
            restore(&mut scene, &merge);
            scene.history.append(scene.history.power_levels(BOB, &levels));
            scene.history.append(member(DAN, eve, "ban"));
            scene.history.append(topic(BOB, "back"));
        }
        let rejoin = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&rejoin));
        assert_eq!(&scene.shown_state(), scene.history.state_after(&rejoin), "{case}");
    }
}

/// Bob is banned, and promotes Dan by his earlier rights. We store that as an auth event, or at a first rejoin.
#[test]
fn power_levels_that_we_only_stored_give_a_host_no_power() {
    for (version, is_twice, by) in iproduct!(VERSIONS, [false, true], [ADMIN, ANN]) {
        let (mut scene, _) = Scene::moderated(version.clone());
        scene.remote(scene.history.power_levels(ADMIN, &[(ANN, 60), (BOB, 50), (CARA, 50)]));
        let earlier = scene.remote(member(DAN, DAN, "join"));
        let ban = scene.remote(member(by, BOB, "ban"));
        let known = scene.shown_state();
        let levels = scene.history.power_levels(BOB, &[(ANN, 60), (CARA, 50), (DAN, 50)]);
        let mut state = known.clone();
        state.insert(levels_key(), scene.history.add(&[&earlier], levels));
        let citing = scene.history.add_claiming(&[&ban], message(CARA, "hello"), state.clone());
        if !is_twice {
            let mut request = scene.claiming(&citing, &citing);
            request.state_before.clear();
            scene.receive(request);
        }
        scene.history.add_claiming(&[&ban], member(DAN, BOB, "leave"), state);
        let (theirs, mut ours) = (scene.history.append(member(BOB, BOB, "join")), ban);
        assert!(!scene.history.is_rejected(&theirs));
        for _ in 0..=u8::from(is_twice) {
            let leave = scene.history.add(&[&ours], member(ANN, ANN, "leave"));
            scene.push(&[&leave]);
            let mut state = scene.history.state_after(&theirs).clone();
            state.insert(StateKey::member(ANN), leave.clone());
            let withheld = scene.history.add_claiming(&[&leave], message(DAN, "withheld"), state);
            ours = scene.history.add(&[&withheld], member(ANN, ANN, "join"));
            scene.receive(scene.history.join(&ours));
            for key in [StateKey::member(BOB), levels_key()] {
                assert_eq!(scene.shown_state()[&key], known[&key], "{version}, twice {is_twice}");
            }
        }
    }
}

#[test]
fn what_an_upheld_demotion_left_out_stays_out_when_the_levels_are_set_again() {
    for version in VERSIONS {
        let (mut scene, _) = Scene::moderated(version.clone());
        let fork = scene.remote(member(DAN, DAN, "join"));
        scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
        scene.remote(member(ANN, ANN, "leave"));
        let mut known = scene.shown_state();
        scene.history.add(&[&fork], setting(BOB, "topic", json!({"topic": "mine"})));
        scene.history.append(member(BOB, DAN, "ban"));
        let join = scene.history.append(member(BEN, BEN, "join"));
        scene.receive(scene.history.join(&join));
        let levels = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 40)]));
        known.extend([(StateKey::member(BEN), join), (levels_key(), levels)]);
        assert_eq!(scene.shown_state(), known, "version {version}");
    }
}

#[test]
fn a_banned_moderator_sets_no_new_key_through_a_rejoin() {
    for version in VERSIONS {
        let (mut scene, fork) = Scene::moderated(version.clone());
        scene.remote(member(ADMIN, BOB, "ban"));
        let leave = scene.remote(member(ANN, ANN, "leave"));
        let mut known = scene.shown_state();
        let policy =
            scene.history.add(&[&fork], setting(BOB, "retention", json!({"max_lifetime": 1})));
        let topic = scene.history.add(&[&leave], setting(CARA, "topic", json!({"topic": "new"})));
        let join = scene.rejoin_with(StateKey::new("m.room.retention", ""), Some(policy)).unwrap();
        known.extend([(StateKey::member(ANN), join), (StateKey::new("m.room.topic", ""), topic)]);
        assert_eq!(scene.shown_state(), known, "version {version}");
        scene.send(message(ANN, "back")).unwrap();
        assert_eq!(scene.shown_state(), known, "version {version}");
    }
}
