//! Events that come after a descendant which was shown across a gap.

use halyard_graph::testing::member;
use halyard_model::Cursor;
use halyard_protocol::{
    gaps::{AdoptSides, ReadHoles},
    history::ReadTimeline,
    push::ReadToPush,
    rooms::Source,
};
use ruma::RoomVersionId::V11;

use crate::*;

impl Scene {
    /// Ann joins after the last event.
    pub fn enter(&mut self) -> OwnedEventId {
        let join = self.history.append(member(ANN, ANN, "join"));
        self.receive(self.history.join(&join));
        join
    }

    /// What `/messages` has.
    pub fn all_listed(&self) -> Vec<OwnedEventId> {
        let (room, before) = (self.history.room.clone(), Cursor::end_of(self.partition.position()));
        let query =
            ReadTimeline { room, after: Cursor::START, before, backwards: false, limit: 1000 };
        let entries = self.partition.read(query).unwrap().entries.into_iter();
        entries.map(|entry| entry.event.event.id.clone()).collect()
    }

    fn listed_from(&self, first: &OwnedEventId) -> Vec<OwnedEventId> {
        self.all_listed().into_iter().skip_while(|id| id != first).collect()
    }

    pub fn holes(&self) -> Vec<OwnedEventId> {
        let (room, before) = (self.history.room.clone(), Cursor::end_of(self.partition.position()));
        let query = ReadHoles {
            room,
            after: Cursor::START,
            before,
            backwards: false,
            limit: 100,
            also_purged: false,
        };
        self.partition.read(query).unwrap().into_iter().map(|hole| hole.event).collect()
    }
}

/// `fork <- {shallow, chat <- chat <- join}`, where the first chat may cite `shallow` too.
#[test]
fn a_shallow_event_becomes_a_tip_only_once_history_has_passed_it_by() {
    for is_ancestor in [false, true] {
        let mut scene = Scene::outside(V11);
        let fork = scene.history.append(message(BOB, "fork"));
        let shallow = scene.history.append(message(BOB, "shallow"));
        let first =
            scene.history.add(&[if is_ancestor { &shallow } else { &fork }], message(BOB, "1"));
        let second = scene.history.append(message(BOB, "2"));
        let join = scene.enter();
        let tips_when_decided = |scene: &mut Scene| {
            scene.partition.write(AdoptSides { room: scene.history.room.clone() }).unwrap();
            scene.commit();
            scene.tips().as_array().unwrap().len()
        };
        scene.receive(scene.claiming(&shallow, &shallow));
        scene.backfill(scene.claiming(&second, &second));
        assert_eq!((tips_when_decided(&mut scene), scene.tips()), (1, json!([join])));
        scene.backfill(scene.claiming(&first, &first));
        assert_eq!(tips_when_decided(&mut scene), if is_ancestor { 1 } else { 2 });
    }
}

/// `join <- ban <- cover <- lie`, where the lie's claim lacks the ban, and we fetch that before it is sent.
#[test]
fn a_ban_that_a_claim_left_out_counts_although_it_was_fetched() {
    const CARA: &str = "@cara:b.test";
    for coverer in [BOB, CARA] {
        let (mut scene, _) = Scene::joined(V11);
        scene.remote(member(CARA, CARA, "join"));
        let ban = scene.history.append(member(ADMIN, CARA, "ban"));
        let cover = scene.history.append(message(coverer, "cover"));
        let lie = scene.history.append(message(BOB, "lie"));
        scene.receive(scene.claiming(&lie, &ban));
        let page =
            ReceiveEvents { source: Source::Backfill, ..scene.history.push(&[&ban, &cover]) };
        assert_eq!(deltas(&scene.receive(page).unwrap()), [(CARA, Some(&ban))]);
    }
}

/// `target <- between <- redaction <- join`, where the target is in the older page.
#[test]
fn a_redaction_that_was_fetched_before_its_target_is_listed_in_its_place() {
    let mut scene = Scene::outside(V11);
    let [target, between] = ["oops", "between"].map(|it| scene.history.append(message(BOB, it)));
    let redaction = scene.history.append(redaction(BOB, &target));
    let next = scene.history.append(message(BOB, "next"));
    let join = scene.enter();
    for page in [&[&between, &redaction, &next][..], &[&target]] {
        let mut request = scene.history.push(page);
        scene.history.bridge_gap(&mut request, page[0]);
        scene.backfill(request);
    }
    assert_eq!(scene.all_listed(), [target, between, redaction, next, join]);
}

/// Anyone can raise a room's depth to the maximum, where it stays, or claim less than a parent has.
#[test]
fn history_keeps_its_order_whatever_depths_it_claims() {
    const MAX: u64 = (1 << 53) - 1;
    for depths in [[MAX; 7], [6, 7, 1, 2, 3, 4, 5], [900, 80, 70, 60, 500, 4, 0]] {
        let mut scene = Scene::outside(V11);
        for depth in depths {
            scene.history.append_at_depth(message(BOB, "hello"), depth);
        }
        let earlier = scene.history.events.clone();
        let join = scene.history.append_at_depth(member(ANN, ANN, "join"), depths[6]);
        scene.receive(scene.history.join(&join));
        for page in earlier.rchunks(2) {
            let mut request = scene.history.push(&Vec::from_iter(page));
            scene.history.bridge_gap(&mut request, &page[0]);
            scene.backfill(request);
        }
        assert_eq!(scene.all_listed(), scene.history.events, "{depths:?}");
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
        let source = if is_sent { Source::Transaction } else { Source::Backfill };
        scene.receive(ReceiveEvents { source, ..scene.history.push(&gap) });
        assert!(scene.is_redacted(&said), "case {case}");
    }
}

#[test]
fn a_message_that_is_sent_after_its_child_makes_the_timeline_limited_at_once() {
    for is_finalized in [false, true] {
        let (mut scene, _) = Scene::joined(RoomVersionId::V11);
        if is_finalized {
            scene.partition.finalize();
            scene.commit();
        }
        let [late, child] = ["late", "child"].map(|body| scene.history.append(message(BOB, body)));
        scene.receive(scene.claiming(&child, &child));
        let (room, after) =
            (scene.history.room.clone(), Cursor::end_of(scene.partition.position()));
        let told = scene.push(&[&late]).unwrap();
        assert!(told.gap);
        assert_eq!((told.timeline.len(), told.totals.late_listings), (0, 1));

        let next = scene.history.append(message(BOB, "next"));
        assert!(!scene.push(&[&next]).unwrap().gap);
        let before = Cursor::end_of(scene.partition.position());
        let query = ReadToPush(ReadTimeline { room, after, before, backwards: false, limit: 1 });
        let (page, _) = scene.partition.read(query).unwrap();
        assert_eq!((page.entries[0].event.event.late_messages(), page.more), (vec![late], true));
    }
}

/// A known issue. This fails once it is fixed.
#[test]
fn a_message_that_is_sent_after_its_child_is_never_unread() {
    let (mut scene, _) = Scene::joined(RoomVersionId::V11);
    scene.partition.finalize();
    scene.commit();
    let [late, child] = ["late", "child"].map(|body| scene.history.append(message(BOB, body)));
    let before = scene.receive(scene.claiming(&child, &child)).unwrap().totals.tally;
    assert_eq!(scene.push(&[&late]).unwrap().totals.tally, before);
}

/// `fork <- {five messages <- join, topic <- between <- side <- late}`, where `between` comes last. Returns
/// the first three of that branch, and the order in which they are listed.
fn side_in_pieces(is_built_on: bool) -> ([OwnedEventId; 3], Vec<OwnedEventId>) {
    let mut scene = Scene::outside(V11);
    let fork = scene.history.last();
    let topic = scene.history.append(setting(ADMIN, "topic", json!({ "topic": "new" })));
    let [between, side] = ["between", "side"].map(|it| scene.history.append(message(BOB, it)));
    scene.history.add(&[&fork], message(BOB, "1"));
    ["2", "3", "4", "5"].into_iter().for_each(|body| _ = scene.history.append(message(BOB, body)));
    scene.enter();
    scene.receive(scene.claiming(&topic, &topic));
    let late = scene.history.add(&[&side], message(BOB, "late"));
    let mut request = scene.claiming(&side, &side);
    request.events.extend(is_built_on.then(|| scene.history.signed(&late)));
    scene.receive(request);
    scene.backfill(scene.history.push(&[&between]));
    let (branch, mut listed) = ([topic, between, side], scene.all_listed());
    listed.retain(|id| branch.contains(id));
    (branch, listed)
}

#[test]
fn an_old_event_that_news_builds_on_stays_news_if_its_state_has_news() {
    let (branch, listed) = side_in_pieces(true);
    assert_eq!(listed, branch);
}

/// A known issue. This fails once it is fixed.
#[test]
fn a_side_from_before_our_join_that_is_sent_in_pieces_is_listed_out_of_order() {
    let ([topic, between, side], listed) = side_in_pieces(false);
    assert_eq!(listed, [between, side, topic]);
}

/// `join <- early <- between <- link <- shown`, where `early` is sent while `link` is a hole. A known
/// issue. This fails once it is fixed.
#[test]
fn an_event_that_is_sent_before_the_hole_that_leads_to_it_is_fetched_follows_its_descendant() {
    let (mut scene, _) = Scene::joined(V11);
    let [early, _, link, shown] =
        ["early", "between", "link", "shown"].map(|it| scene.history.append(message(BOB, it)));
    scene.receive(scene.claiming(&shown, &shown));
    assert!(scene.holes().contains(&link));
    scene.push(&[&early]);
    assert_eq!(scene.listed_from(&shown), [shown, early]);
}
