//! Servers that lie about state, withhold parents, backdate and replay. `A <- B` means that B cites
//! A as a parent.

use halyard_graph::testing::{LOCAL_SERVER, Place, member, unsigned_event};
use halyard_identity::{ROOM_VERSIONS, rules_of};
use halyard_model::StateKey;
use halyard_protocol::{
    history::{ReadEvent, ReadState},
    rooms::{Source, Walk},
};
use ruma::RoomVersionId::{V10, V11, V12};

use crate::*;

const CARA: &str = "@cara:c.test";

impl Scene {
    fn state(&self) -> Vec<(StateKey, OwnedEventId)> {
        let query = ReadState {
            room: self.history.room.clone(),
            at: self.partition.position(),
            non_members: true,
            members: true,
            keys: Vec::new(),
            deleted: false,
        };
        let events = self.partition.read(query).unwrap().events;
        let mut state = Vec::from_iter(events.iter().map(|it| (it.slot().unwrap(), it.id.clone())));
        state.sort();
        state
    }

    /// Pushes `event` with the claim that the state before it was that before `like`.
    pub fn claiming(&self, event: &OwnedEventId, like: &OwnedEventId) -> ReceiveEvents {
        let mut request = self.history.push(&[event]);
        self.history.bridge_gap(&mut request, like);
        request.state_before[0].0 = event.clone();
        request
    }

    /// Takes one event's content out of a request.
    pub fn stripped(&self, mut request: ReceiveEvents, id: &OwnedEventId) -> ReceiveEvents {
        let rules = rules_of(&self.history.version).unwrap().redaction;
        let events = request.events.iter_mut().chain(&mut request.outliers);
        for event in events.filter(|event| event.id == *id) {
            let pruned = ruma::canonical_json::redact(event.pdu.parse().unwrap(), &rules, None);
            event.pdu = halyard_model::Json::of(&pruned.unwrap());
        }
        request
    }

    fn refused(&mut self, request: ReceiveEvents) -> Vec<OwnedEventId> {
        let Received::Done { rejected } = self.partition.write(request).unwrap() else {
            panic!("something is missing")
        };
        self.commit();
        rejected.into_iter().map(|(id, _)| id).collect()
    }

    fn backfill(&mut self, mut request: ReceiveEvents, before: &OwnedEventId) {
        request.source = Source::Backfill(before.clone());
        self.receive(request);
    }

    pub fn is_redacted(&self, event: &OwnedEventId) -> bool {
        let query = ReadEvent { room: self.history.room.clone(), event: event.clone() };
        self.partition.read(query).unwrap().unwrap().event.event.content.as_str() == "{}"
    }

    /// `Ann joins <- encryption <- ban`. Returns the first and the last.
    fn guarded(version: RoomVersionId) -> (Self, OwnedEventId, OwnedEventId) {
        let (mut scene, join) = Scene::joined(version);
        scene.remote(setting(ADMIN, "encryption", json!({"algorithm": "m.megolm.v1.aes-sha2"})));
        let tip = scene.remote(member(ADMIN, CARA, "ban"));
        (scene, join, tip)
    }

    /// Ann joined while the room was public, and it no longer is. Returns an older message.
    pub fn closed_since_we_joined(version: RoomVersionId) -> (Self, OwnedEventId) {
        let mut scene = Scene::outside(version);
        let old = scene.history.append(message(BOB, "before Ann came"));
        scene.history.append(message(BOB, "still before"));
        let join = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&join));
        scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "invite"})));
        (scene, old)
    }
}

#[test]
fn a_claimed_state_is_resolved_against_the_parents_that_we_have() {
    for version in ROOM_VERSIONS {
        let (mut scene, join, tip) = Scene::guarded(version);
        let state = scene.state();
        let unknown = scene.history.add(&[&join], message(BOB, "never sent"));
        let lie = scene.history.add(&[&tip, &unknown], message(BOB, "lie"));
        scene.receive(scene.claiming(&lie, &join));
        assert_eq!((scene.state(), scene.tips()), (state, json!([lie])));
    }
}

/// `tip <- withheld <- lie`, and `withheld` comes last.
#[test]
fn a_late_parent_hands_no_tip_over_to_a_false_claim() {
    for (version, by_backfill) in ROOM_VERSIONS.into_iter().cycle().zip([false, true, true, false])
    {
        let (mut scene, join, _) = Scene::guarded(version);
        let state = scene.state();
        let withheld = scene.history.append(message(BOB, "withheld"));
        let lie = scene.history.append(message(BOB, "lie"));
        scene.receive(scene.claiming(&lie, &join));
        match by_backfill {
            true => scene.backfill(scene.history.push(&[&withheld]), &lie),
            false => drop(scene.push(&[&withheld])),
        }
        scene.remote(message(BOB, "after the lie"));
        assert_eq!(scene.state(), state);
    }
}

/// `tip <- withheld <- lie <- last`, where `lie` soft-fails and `withheld` comes before or after `last`.
#[test]
fn a_false_claim_on_a_failed_event_displaces_no_tip() {
    for parent_is_first in [true, false] {
        let (mut scene, _) = Scene::joined(V11);
        scene.remote(member(CARA, CARA, "join"));
        let early = scene.remote(message(BOB, "early"));
        scene.remote(member(ADMIN, CARA, "ban"));
        let state = scene.state();
        let withheld = scene.history.append(message(BOB, "withheld"));
        let auth = scene.history.state_before(&early).clone();
        let lie = scene.history.add_claiming(&[&withheld], message(CARA, "lie"), auth);
        let last = scene.history.append(message(BOB, "last"));
        assert_eq!(scene.receive(scene.claiming(&lie, &early)), None);
        if parent_is_first {
            scene.push(&[&withheld]);
            // The lie has kept no place, so it is asked for again.
            let answer = scene.partition.write(scene.history.push(&[&last])).unwrap();
            assert!(
                matches!(answer, Received::Missing { parents, .. } if parents == [lie.clone()])
            );
            assert_eq!(scene.state(), state);
        }
        let mut request = scene.claiming(&lie, &early);
        request.events.push(scene.history.signed(&last));
        assert_eq!(timeline(&scene.receive(request).unwrap()), [&last]);
        assert_eq!(scene.state(), state);
        scene.push(&[&withheld]);
        assert_eq!(scene.state(), state);
    }
}

/// `tip <- first <- second <- lie`, where the claim for `second` is true.
#[test]
fn a_true_claim_behind_a_false_one_displaces_no_tip() {
    let (mut scene, join, _) = Scene::guarded(V11);
    let state = scene.state();
    let [first, second, lie] =
        ["first", "second", "lie"].map(|body| scene.history.append(message(BOB, body)));
    scene.receive(scene.claiming(&lie, &join));
    scene.backfill(scene.claiming(&second, &second), &lie);
    scene.backfill(scene.history.push(&[&first]), &lie);
    assert_eq!(scene.state(), state);
}

/// `tip <- topic <- second <- last`
#[test]
fn a_tip_ends_when_its_gap_is_filled() {
    for in_pages in [false, true] {
        let (mut scene, tip) = Scene::joined(V11);
        let topic = scene.history.append(setting(ADMIN, "topic", json!({"topic": "new"})));
        let [second, last] = ["2", "3"].map(|body| scene.history.append(message(BOB, body)));
        scene.receive(scene.claiming(&last, &last));
        if in_pages {
            scene.backfill(scene.claiming(&second, &second), &last);
        }
        assert_eq!(scene.tips(), json!([tip, last]));
        scene.backfill(scene.history.push(&[&topic, &second]), &last);
        assert_eq!(scene.tips(), json!([last]));
    }
}

#[test]
fn a_false_claim_rejects_no_event() {
    for version in ROOM_VERSIONS {
        let (mut scene, _) = Scene::joined(version);
        let [first_join, levels] = [1, 2].map(|at| scene.history.events[at].clone());
        let parent = scene.history.append(message(BOB, "on its way"));
        let new = scene.history.append(message(ADMIN, "on its way too"));
        for event in [&levels, &new] {
            assert_eq!(scene.refused(scene.claiming(event, &first_join)), [&**event]);
        }
        assert_eq!(timeline(&scene.push(&[&parent, &new]).unwrap()), [&parent, &new]);
    }
}

/// `tip <- withheld <- lie <- honest`, where the claim leaves out the sender of `honest`.
#[test]
fn a_false_claim_silences_nobody_who_builds_on_it() {
    for version in ROOM_VERSIONS {
        let (mut scene, join) = Scene::joined(version);
        scene.remote(member(CARA, CARA, "join"));
        scene.history.append(message(BOB, "withheld"));
        let lie = scene.history.append(message(BOB, "lie"));
        scene.receive(scene.claiming(&lie, &join));
        let honest = scene.history.append(message(CARA, "honest"));
        assert_eq!(timeline(&scene.push(&[&honest]).unwrap()), [&honest]);
    }
}

#[test]
fn a_false_claim_silences_nobody_however_much_follows_it() {
    for batch in [50, 400] {
        let (mut scene, join) = Scene::joined(V11);
        scene.remote(member(CARA, CARA, "join"));
        scene.history.append(message(BOB, "withheld"));
        let lie = scene.history.append(message(BOB, "lie"));
        scene.receive(scene.claiming(&lie, &join));
        let mut events = Vec::from_iter((0..300).map(|_| scene.history.append(message(BOB, ""))));
        events.push(scene.history.append(message(CARA, "honest")));
        for events in events.chunks(batch) {
            let events = Vec::from_iter(events);
            assert_eq!(timeline(&scene.push(&events).unwrap()), events);
        }
    }
}

/// `fork <- {Bob is removed, Bob invites Cara <- she joins <- she speaks}`
#[test]
fn a_gap_admits_nobody_whom_current_state_would_not() {
    for (version, removal) in ROOM_VERSIONS.into_iter().zip(["ban", "leave", "ban"]) {
        let (mut scene, _) = Scene::joined(version);
        let fork = scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "invite"})));
        scene.remote(member(ADMIN, BOB, removal));
        let state = scene.state();
        scene.history.add(&[&fork], member(BOB, CARA, "invite"));
        scene.history.append(member(CARA, CARA, "join"));
        let hello = scene.history.append(message(CARA, "hello"));
        assert_eq!(scene.receive(scene.claiming(&hello, &hello)), None);
        assert_eq!(scene.state(), state);
    }
}

/// `tip <- withheld <- knock <- again <- honest`. The claim for `knock` has a backdated member.
#[test]
fn an_honest_event_takes_on_no_claim_that_was_made_for_a_failed_one() {
    const MAL: &str = "@mal:c.test";
    for version in ROOM_VERSIONS {
        let (mut scene, fork) = Scene::joined(version);
        let [_, renamed] = ["join"; 2].map(|it| scene.history.append(member(MAL, MAL, it)));
        let closing = setting(ADMIN, "join_rules", json!({"join_rule": "knock"}));
        let closing = scene.history.add(&[&fork], closing);
        scene.push(&[&closing]);
        let mut claim = scene.history.resolve([&closing]);
        claim.insert(StateKey::member(MAL), renamed);
        let like = scene.history.add_claiming(&[&closing], message(BOB, "never sent"), claim);
        let withheld = scene.history.add(&[&closing], member(CARA, CARA, "knock"));
        let [knock, again] = ["knock"; 2].map(|it| scene.history.append(member(CARA, CARA, it)));
        let mut lie = scene.claiming(&knock, &like);
        lie.events.push(scene.history.signed(&again));
        lie.outliers.push(scene.history.signed(&withheld));
        assert_eq!(scene.receive(lie), None);

        let honest = scene.history.append(message(ADMIN, "honest"));
        let answer = scene.partition.write(scene.history.push(&[&honest])).unwrap();
        assert!(matches!(answer, Received::Missing { parents, .. } if parents == [again.clone()]));
        let commit = scene.push(&[&withheld, &knock, &again, &honest]).unwrap();
        assert_eq!(deltas(&commit), [(CARA, Some(&again))]);
        assert_eq!(timeline(&commit).last(), Some(&&honest));
    }
}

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
fn a_demoted_moderator_redacts_nothing_by_backdating() {
    for target_comes_first in [true, false] {
        let (mut scene, _) = Scene::joined(V10);
        let in_power = scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
        scene.remote(scene.history.power_levels(ADMIN, &[]));
        let target = scene.history.append(message(ADMIN, "new"));
        let redaction = scene.history.add(&[&in_power], redaction(BOB, &target));
        if target_comes_first {
            scene.push(&[&target]);
        }
        assert_eq!(scene.push(&[&redaction]), None);
        scene.push(&[&target]);
        assert!(!scene.is_redacted(&target));
    }
}

#[test]
fn a_redaction_that_waits_for_its_target_outlasts_its_senders_power() {
    let (mut scene, _) = Scene::joined(V10);
    let in_power = scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
    let target = scene.history.append(message(ADMIN, "spam"));
    let redaction = scene.history.add(&[&in_power], redaction(BOB, &target));
    scene.push(&[&redaction]);
    scene.remote(scene.history.power_levels(ADMIN, &[]));
    scene.push(&[&target]);
    assert!(scene.is_redacted(&target));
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

#[test]
fn someone_who_has_left_says_and_erases_nothing_by_dating_it_before_our_join() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
    let target = scene.remote(message(ADMIN, "not his"));
    let parents = [scene.remote(message(BOB, "goodbye"))];
    let cited = scene.history.references(&parents[0]).filter(|id| **id != target);
    let auth = Vec::from_iter(cited.cloned());
    scene.remote(member(BOB, BOB, "leave"));
    let rules = rules_of(&V11).unwrap();
    for draft in [message(BOB, "spam"), redaction(BOB, &target)] {
        let place = Place { parents: &parents, auth: &auth, depth: 1, ts: 0 };
        let events = vec![unsigned_event(&rules, Some(&scene.history.room), &draft, place)];
        let commit = scene.receive(ReceiveEvents { events, ..scene.history.push(&[]) });
        assert!(commit.is_none_or(|commit| commit.timeline.is_empty()));
    }
    assert!(!scene.is_redacted(&target));
}

/// The auth rules pass any join for the creator whose only parent is the create event.
#[test]
fn nobody_founds_a_room_a_second_time() {
    for (version, has_create) in ROOM_VERSIONS.into_iter().cycle().zip([true, false].repeat(3)) {
        let (mut scene, _) = Scene::closed_since_we_joined(version.clone());
        let create = scene.history.events[0].clone();
        if has_create {
            scene.push(&[&create]);
        }
        let before = (scene.state(), scene.tips());
        let rules = rules_of(&version).unwrap();
        let parents = [create.clone()];
        let auth = if version == V12 { &[][..] } else { &parents };
        let place = Place { parents: &parents, auth, depth: 100, ts: 100 };
        let join = member(CARA, ADMIN, "join");
        let join = unsigned_event(&rules, Some(&scene.history.room), &join, place);
        let state_before = vec![(join.id.clone(), vec![create])];
        let request = ReceiveEvents { events: vec![join], state_before, ..scene.history.push(&[]) };
        assert_eq!(scene.receive(request), None);
        assert_eq!((scene.state(), scene.tips()), before);
    }
}

#[test]
fn a_knock_brings_in_no_forged_founding_join() {
    for version in ROOM_VERSIONS {
        let (mut scene, _) = Scene::joined(version.clone());
        let start = scene.history.events.clone();
        scene.push(&Vec::from_iter(&start));
        let tip = scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "knock"})));
        let (state, rules) = (scene.state(), rules_of(&version).unwrap());
        let event = |draft, parents: &[_], auth: &[&OwnedEventId]| {
            let create = (version != V12).then_some(&start[0]);
            let auth = Vec::from_iter(auth.iter().copied().chain(create).cloned());
            let place = Place { parents, auth: &auth, depth: 100, ts: 100 };
            unsigned_event(&rules, Some(&scene.history.room), &draft, place)
        };
        let forged = event(member(CARA, ADMIN, "join"), &start[..1], &[&start[2]]);
        let old = forged.id.clone();
        let knock = event(member(CARA, CARA, "knock"), &[tip.clone(), old], &[&start[2], &tip]);
        scene.receive(ReceiveEvents { events: vec![forged, knock], ..scene.history.push(&[]) });
        let mut now = scene.state();
        now.retain(|(key, _)| key.key != CARA);
        assert_eq!(now, state);
    }
}

/// Ann joined while the room was public, so resolution against any older state puts her out.
#[test]
fn a_knock_that_cites_an_old_event_puts_nobody_out() {
    for (version, way) in
        ROOM_VERSIONS.into_iter().flat_map(|it| [0, 1, 2].map(|n| (it.clone(), n)))
    {
        let (mut scene, old) = Scene::joined(version);
        scene.remote(member(BEN, BEN, "join"));
        let tip = scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "knock"})));
        let mut state = scene.state();
        let knock = member(CARA, CARA, "knock");
        let request = match way {
            0 => {
                let knock = scene.history.add(&[&tip, &old], knock);
                scene.history.push(&[&knock])
            }
            1 => {
                let rejected = scene.history.add(&[&tip, &old], message(CARA, "no member"));
                let knock = scene.history.append(knock);
                scene.history.push(&[&rejected, &knock])
            }
            _ => {
                scene.history.add(&[&tip, &old], message(CARA, "withheld"));
                let knock = scene.history.append(knock);
                scene.claiming(&knock, &knock)
            }
        };
        let knock = scene.history.last();
        assert!(!scene.history.state_before(&knock).contains_key(&StateKey::member(BEN)));
        // Across the gap our tip stays, and version 12 resolves in its favour, so the knock is harmless.
        let is_harmless = way == 2 && scene.history.version == V12;
        assert_eq!(scene.receive(request).is_some(), is_harmless);
        state.extend(is_harmless.then(|| (StateKey::member(CARA), knock.clone())));
        state.sort();
        assert_eq!(scene.state(), state);
        scene.push(&[&scene.history.parents(&knock)[0].clone()]);
        assert_eq!(scene.state(), state);

        // A server that took the knock builds on it, and we follow.
        let cited = scene.history.add(&[&knock], message(ADMIN, "hello"));
        scene.receive(scene.claiming(&cited, &cited));
        assert!(scene.state().contains(&(StateKey::member(CARA), knock)));
    }
}

/// `fork <- {Bob sets the topic <- he is demoted, Cara knocks}`: the knock undoes the topic everywhere.
#[test]
fn a_knock_from_the_other_side_of_a_split_is_taken_whatever_it_undoes() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
    let fork = scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "knock"})));
    let sides = ["1", "2"].map(|body| scene.history.add(&[&fork], message(BOB, body)));
    let sides = Vec::from_iter(&sides);
    scene.push(&sides);
    let topic = scene.history.add(&sides, setting(BOB, "topic", json!({"topic": "his"})));
    scene.push(&[&topic]);
    scene.remote(scene.history.power_levels(ADMIN, &[]));
    let knock = scene.history.add(&sides, member(CARA, CARA, "knock"));
    assert_eq!(deltas(&scene.push(&[&knock]).unwrap()), [("", None), (CARA, Some(&knock))]);
}

/// `hello <- {Ann joins, Dan is invited <- he declines <- Cara knocks <- Dan knocks}`, or just the knocks.
#[test]
fn knocks_that_cross_our_join_are_taken() {
    const DAN: &str = "@dan:d.test";
    for (version, way) in
        ROOM_VERSIONS.into_iter().flat_map(|it| [0, 1, 2].map(|n| (it.clone(), n)))
    {
        let mut scene = Scene::outside(version);
        scene.history.append(setting(ADMIN, "join_rules", json!({"join_rule": "knock"})));
        scene.history.append(member(ADMIN, ANN, "invite"));
        let hello = scene.history.append(message(BOB, "hello"));
        let join = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&join));
        let mut parent = hello.clone();
        match way {
            0 => {}
            1 => drop(scene.receive(scene.claiming(&hello, &hello))),
            _ => {
                scene.history.add(&[&hello], member(ADMIN, DAN, "invite"));
                parent = scene.history.append(member(DAN, DAN, "leave"));
            }
        }
        let first = scene.history.add(&[&parent], member(CARA, CARA, "knock"));
        assert_eq!(timeline(&scene.receive(scene.claiming(&first, &first)).unwrap()), [&first]);
        let second = scene.remote(member(DAN, DAN, "knock"));
        assert!(scene.state().contains(&(StateKey::member(DAN), second)));
    }
}

/// Mal joins, is renamed and invites Cara, all in the public past. Her knock cites only her decline.
#[test]
fn a_knock_brings_in_nobody_by_its_auth_events() {
    const MAL: &str = "@mal:c.test";
    let (mut scene, fork) = Scene::joined(V11);
    let joins = [member(MAL, MAL, "join"), member(MAL, MAL, "join")];
    let invite = [member(MAL, CARA, "invite"), member(CARA, CARA, "leave")];
    let past = Vec::from_iter(joins.into_iter().chain(invite).map(|it| scene.history.append(it)));
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "knock"}));
    let closing = scene.history.add(&[&fork], closing);
    scene.push(&[&closing]);
    let mut auth = scene.history.resolve([&closing]);
    auth.insert(StateKey::member(CARA), past[3].clone());
    let knock = scene.history.add_claiming(&[&closing], member(CARA, CARA, "knock"), auth);
    let beside = scene.history.add(&[&closing], message(BOB, "beside"));
    scene.push(&Vec::from_iter(past.iter().chain([&knock, &beside])));
    assert!(scene.state().iter().all(|(key, _)| key.key != MAL));
}

/// Resolution takes the forged join, as it does on every server.
#[test]
fn a_forged_founding_join_does_not_rename_the_creator() {
    for (version, has_left) in ROOM_VERSIONS.into_iter().cycle().zip([false, true].repeat(3)) {
        let (mut scene, _) = Scene::joined(version.clone());
        let start = scene.history.events.clone();
        scene.push(&Vec::from_iter(&start));
        if has_left {
            scene.remote(member(ADMIN, ADMIN, "leave"));
        }
        let (tip, state) = (scene.history.last(), scene.state());
        let event = |draft, parents: &[_], auth: &[&OwnedEventId]| {
            let create = (version != V12).then_some(&start[0]);
            let auth = Vec::from_iter(auth.iter().copied().chain(create).cloned());
            let place = Place { parents, auth: &auth, depth: 100, ts: 100 };
            unsigned_event(&rules_of(&version).unwrap(), Some(&scene.history.room), &draft, place)
        };
        let content = json!({"membership": "join", "displayname": "a slur"});
        let forged = draft(BOB, "m.room.member", Some(ADMIN), content);
        let forged = event(forged, &start[..1], &[&start[2]]);
        let id = forged.id.clone();
        let said = event(message(BOB, "hello"), &[tip, id.clone()], &[&start[2], &start[4]]);
        let events = vec![forged, said];
        let commit = scene.receive(ReceiveEvents { events, ..scene.history.push(&[]) }).unwrap();
        assert!(!format!("{commit:?}").contains("a slur"));
        assert_eq!(scene.state() == state, !has_left);

        let ours = scene.send(member(BEN, BEN, "join")).unwrap();
        assert_eq!(deltas(&scene.commit().unwrap()), [(BEN, Some(&ours))]);
        let for_peers = scene.ask("b.test", Walk::StateBefore(ours)).unwrap().events;
        assert!(for_peers.iter().any(|event| event.id == id));
    }
}
