//! Events that come after a descendant which was shown across a gap.

use halyard_graph::testing::member;
use halyard_model::Cursor;
use halyard_protocol::{history::ReadTimeline, rooms::Source};
use ruma::RoomVersionId::V11;

use crate::*;

impl Scene {
    /// What `/messages` has from `first` on.
    fn listed_from(&self, first: &OwnedEventId) -> Vec<OwnedEventId> {
        let query = ReadTimeline {
            room: self.history.room.clone(),
            after: Cursor::START,
            before: Cursor::end_of(self.partition.position()),
            backwards: false,
            limit: 100,
        };
        let ids = self.partition.read(query).unwrap().entries.into_iter();
        ids.map(|entry| entry.event.event.id.clone()).skip_while(|id| id != first).collect()
    }
}

/// `join <- goodbye <- between <- shown <- Bob goes`, where the last two come first.
#[test]
fn a_message_in_a_gap_is_listed_although_its_sender_has_gone() {
    for (by, is_apart) in [(BOB, false), (BOB, true), (ADMIN, false), (ADMIN, true)] {
        let (mut scene, join) = Scene::joined(V11);
        let drafts = [
            message(BOB, "goodbye"),
            message(ADMIN, "between"),
            message(ADMIN, "shown"),
            member(by, BOB, "leave"),
        ];
        let events = drafts.map(|draft| scene.history.append(draft));
        let [goodbye, between, shown, gone] = &events;
        scene.receive(scene.claiming(shown, shown));
        scene.push(&[gone]);
        for some in [goodbye, between].chunks(if is_apart { 1 } else { 2 }) {
            assert!(scene.push(some).is_none_or(|commit| timeline(&commit).is_empty()));
        }
        assert_eq!(scene.listed_from(&join)[1..], events);
        assert_eq!(scene.tips(), json!([gone]));
    }
}

/// `rules <- {ban, spam <- citing}`. Only a member's gap could be filled with it by backfill too.
#[test]
fn a_banned_users_message_is_not_listed_for_a_knock_or_for_being_cited_afterwards() {
    const CARA: &str = "@cara:b.test";
    for is_knock in [false, true] {
        let (mut scene, _) = Scene::joined(V11);
        let rules = scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "knock"})));
        let ban = scene.remote(member(ADMIN, BOB, "ban"));
        let spam = scene.history.add(&[&rules], message(BOB, "spam"));
        let citing = if is_knock { member(CARA, CARA, "knock") } else { message(ADMIN, "hello") };
        let citing = scene.history.add(&[&ban, &spam], citing);
        if is_knock {
            scene.receive(scene.claiming(&citing, &citing));
        }
        scene.push(&[&spam]);
        scene.push(&[&citing]);
        assert_eq!(scene.listed_from(&rules), [rules, ban, citing]);
    }
}

/// `rules <- {Mal leaves <- ban <- knock, spam <- withdrawal}`, where the spam comes last.
#[test]
fn a_banned_users_message_is_not_listed_for_a_claim_that_a_knocker_is_joined() {
    const MAL: &str = "@mal:b.test";
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(MAL, MAL, "join"));
    let rules = scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "knock"})));
    let left = scene.remote(member(MAL, MAL, "leave"));
    let ban = scene.remote(member(ADMIN, BOB, "ban"));
    let knock = scene.remote(member(MAL, MAL, "knock"));
    let spam = scene.history.add(&[&rules], message(BOB, "spam"));
    let withdrawal = scene.history.add(&[&spam], member(MAL, MAL, "leave"));
    scene.receive(scene.claiming(&withdrawal, &withdrawal));
    scene.push(&[&spam]);
    assert_eq!(scene.listed_from(&rules), [rules, left, ban, knock, withdrawal]);
}

/// `join <- goodbye <- Bob leaves`, where he is his server's last member and the leave comes first.
#[test]
fn a_message_in_the_gap_behind_its_senders_leave_is_listed() {
    let (mut scene, join) = Scene::joined(V11);
    let goodbye = scene.history.append(message(BOB, "goodbye"));
    let leave = scene.history.append(member(BOB, BOB, "leave"));
    scene.receive(scene.claiming(&leave, &leave));
    scene.push(&[&goodbye]);
    assert_eq!(scene.listed_from(&join), [join, goodbye, leave]);
}

/// `said <- Ann leaves <- {redaction, two messages <- Ann rejoins}`, where the redaction comes last.
#[test]
fn a_redaction_that_crosses_our_rejoin_is_synced() {
    let (mut scene, _) = Scene::joined(V11);
    let said = scene.remote(message(BOB, "oops"));
    let leave = scene.remote(member(ANN, ANN, "leave"));
    let redaction = scene.history.append(redaction(BOB, &said));
    scene.history.add(&[&leave], message(ADMIN, "one"));
    scene.history.append(message(ADMIN, "two"));
    let rejoin = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&rejoin));
    let commit = scene.push(&[&redaction]).unwrap();
    assert!(scene.is_redacted(&said));
    assert_eq!(timeline(&commit), [&redaction]);
}

/// Bob redacts while we are away. His demotion, and maybe a ban, follows that or `is_beside` it.
#[test]
fn a_redaction_in_a_gap_acts_although_its_sender_has_been_demoted_or_banned() {
    for case in 0..8 {
        let [is_beside, is_banned, is_sent] = [1, 2, 4].map(|bit| case & bit != 0);
        let (mut scene, _) = Scene::joined(V11);
        scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
        let said = scene.remote(message(ADMIN, "oops"));
        let leave = scene.remote(member(ANN, ANN, "leave"));
        let redaction = scene.history.append(redaction(BOB, &said));
        let parent = if is_beside { &leave } else { &redaction };
        let between = scene.history.add(&[parent], message(ADMIN, "between"));
        let mut changes = vec![scene.history.append(scene.history.power_levels(ADMIN, &[]))];
        changes.extend(is_banned.then(|| scene.history.append(member(ADMIN, BOB, "ban"))));
        let last = scene.history.last();
        let merge = scene.history.add(&[&last, &redaction], message(ADMIN, "merge"));
        let rejoin = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&rejoin));
        let gap = Vec::from_iter([&redaction, &between, &merge].into_iter().chain(&changes));
        let source = if is_sent { Source::Transaction } else { Source::Backfill(rejoin) };
        scene.receive(ReceiveEvents { source, ..scene.history.push(&gap) });
        assert!(scene.is_redacted(&said), "case {case}");
    }
}
