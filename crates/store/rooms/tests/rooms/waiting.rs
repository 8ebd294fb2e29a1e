//! Events that wait for their signer's key while the room goes on.

use halyard_model::{
    Audience,
    Membership::{Invite, Join, Leave},
    Visibility::{self, Invited, Joined, Shared, WorldReadable},
};
use halyard_protocol::{
    errands::{AddErrand, Errand, JoinRoom, Task},
    history::ReadEvent,
    rooms::{Source, Walk},
    unchecked::ContinueReview,
};
use ruma::RoomVersionId::V11;

use crate::*;

const CARA: &str = "@cara:c.test";

pub fn visibility(value: Visibility) -> Draft {
    setting(ADMIN, "history_visibility", json!({ "history_visibility": value }))
}

/// `Cara joins <- the admin closes the room`, of which the join cannot be checked. Returns both.
fn passed_over() -> (Scene, OwnedEventId, OwnedEventId) {
    let (mut scene, _) = Scene::joined(V11);
    let join = scene.history.append(member(CARA, CARA, "join"));
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    let closing = scene.history.append(closing);
    scene.pass_over(&join, &[], &closing);
    (scene, join, closing)
}

#[test]
fn a_join_that_was_passed_over_counts_if_backfill_brings_it() {
    let (mut scene, join, _) = passed_over();
    let request = ReceiveEvents { source: Source::Backfill, ..scene.history.push(&[&join]) };
    assert_eq!(deltas(&scene.receive(request).unwrap()), [(CARA, Some(&join))]);
}

#[test]
fn a_join_that_was_passed_over_counts_thousands_of_events_later() {
    let (mut scene, join, _) = passed_over();
    let said = Vec::from_iter((0..2100).map(|_| scene.history.append(message(BOB, "hello"))));
    scene.push(&Vec::from_iter(&said));
    scene.push(&[&join]);
    // It comes while the states still lack her.
    let hello = scene.history.append(message(CARA, "hello"));
    assert_eq!(scene.push(&[&hello]), None);
    let commits = scene.finish_review();
    assert_eq!(Vec::from_iter(commits.iter().flat_map(|it| deltas(it))), [(CARA, Some(&join))]);
    assert_eq!(Vec::from_iter(commits.iter().flat_map(|it| timeline(it))), [&hello]);
}

impl Scene {
    /// Ann joins while `omitted` cannot be checked.
    pub fn join_lacking(&mut self, omitted: &OwnedEventId) {
        let join = self.history.append(member(ANN, ANN, "join"));
        self.enter_without(&join, &[omitted]);
    }

    fn enter_without(
        &mut self,
        join: &OwnedEventId,
        omitted: &[&OwnedEventId],
    ) -> Option<Arc<RoomCommit>> {
        let receive =
            without_keys(self.history.join(join), Credit::Unknown, |id| omitted.contains(&id));
        self.partition.write(JoinRoom { user: ANN.try_into().unwrap(), receive }).unwrap();
        self.commit()
    }

    /// Delivers `child` as a fetch would, while its parent `waiting` cannot be checked, and nor can `others`.
    pub fn pass_over(
        &mut self,
        waiting: &OwnedEventId,
        others: &[&OwnedEventId],
        child: &OwnedEventId,
    ) -> Option<Arc<RoomCommit>> {
        let lacks_key = |id: &OwnedEventId| id == waiting || others.contains(&id);
        let (mut request, all) =
            (self.history.push(&[waiting, child]), self.history.events.iter().cloned().collect());
        loop {
            request = without_keys(request, Credit::Unknown, lacks_key);
            let answer = self.partition.write(request.clone()).unwrap();
            if !self.history.bridge_missing(&mut request, &answer, &all) {
                return self.commit();
            }
        }
    }

    /// Delivers `events`, of which only the last can be checked.
    pub fn push_behind(
        &mut self,
        events: &[&OwnedEventId],
        credit: Credit,
    ) -> Option<Arc<RoomCommit>> {
        self.receive(without_keys(self.history.push(events), credit, |id| {
            Some(&id) != events.last()
        }))
    }

    /// Does the job of the room's review, and returns its commits.
    pub fn finish_review(&mut self) -> Vec<Arc<RoomCommit>> {
        let mut commits = Vec::new();
        loop {
            let is_left = self.partition.write(ContinueReview { room: self.history.room.clone() });
            commits.extend(self.commit());
            if !is_left.unwrap() {
                return commits;
            }
        }
    }
}

#[test]
fn an_event_is_judged_with_the_join_that_returns_beside_it() {
    let (mut scene, join, _) = passed_over();
    // Further than a rejection looks for a claim.
    let said = Vec::from_iter((0..300).map(|_| scene.history.append(message(BOB, "hello"))));
    scene.push(&Vec::from_iter(&said));
    let answer = scene.history.append(message(CARA, "thanks"));
    let last = scene.history.append(message(BOB, "anyone else?"));
    scene.pass_over(&answer, &[&join], &last);
    let received = scene.partition.write(scene.history.push(&[&join, &answer])).unwrap();
    assert!(
        matches!(&received, Received::Done { rejected } if rejected.is_empty()),
        "{received:?}"
    );
}

#[test]
fn our_invite_of_someone_whose_join_was_waiting_ends_when_it_returns() {
    let (mut scene, join, _) = passed_over();
    scene.send(member(ANN, CARA, "invite")).unwrap();
    scene.commit();
    assert_eq!(deltas(&scene.push(&[&join]).unwrap()), [(CARA, Some(&join))]);
}

#[test]
fn an_omitted_ban_that_did_not_stand_in_ends_a_join_that_was_made_meanwhile() {
    let mut scene = Scene::outside(V11);
    let ban = scene.history.append(member(ADMIN, BEN, "ban"));
    scene.join_lacking(&ban);
    scene.send(member(BEN, BEN, "join")).unwrap();
    scene.commit();
    let request =
        ReceiveEvents { outliers: vec![scene.history.signed(&ban)], ..scene.history.push(&[]) };
    assert_eq!(deltas(&scene.receive(request).unwrap()), [(BEN, Some(&ban))]);
}

/// `first <- second <- later`, where the two that waited come back one at a time.
#[test]
fn what_waited_behind_another_waiting_event_is_listed_in_its_place() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(CARA, CARA, "join"));
    let [first, second] = ["one", "two"].map(|body| scene.history.append(message(CARA, body)));
    let later = scene.history.append(message(BOB, "later"));
    scene.push_behind(&[&first, &second, &later], Credit::Unknown);
    let room = scene.history.room.clone();
    assert!([&first, &second].iter().all(|id| timeline(&scene.push(&[id]).unwrap()).is_empty()));
    let place = |event| scene.partition.read(ReadEvent { room: room.clone(), event }).unwrap();
    assert!([first, second, later].map(|id| place(id).unwrap().cursor).is_sorted());
}

/// A tip with the older rule would win, since the weaker sender's change is resolved last.
#[test]
fn a_change_that_was_overwritten_while_it_waited_does_not_come_back() {
    let (mut scene, _) = Scene::joined(V11);
    let rule = |sender, rule: &str| setting(sender, "join_rules", json!({"join_rule": rule}));
    scene.remote(member(CARA, CARA, "join"));
    scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
    let opening = scene.history.append(rule(CARA, "knock"));
    let closing = scene.history.append(rule(ADMIN, "invite"));
    scene.pass_over(&opening, &[], &closing);
    scene.remote(message(ADMIN, "keep it closed"));
    let change = scene.push(&[&opening]);
    assert_eq!(change.as_deref().map(deltas).unwrap_or_default(), []);
}

/// A message that crossed the join made a fetch find all this behind it.
#[test]
fn an_omitted_member_returns_although_the_history_before_our_join_was_waiting() {
    let mut scene = Scene::outside(V11);
    let join = scene.history.append(member(CARA, CARA, "join"));
    let earlier = scene.history.push(&Vec::from_iter(&scene.history.events));
    scene.join_lacking(&join);
    scene.receive(without_keys(earlier, Credit::Unknown, |id| *id == join));
    let outliers = vec![scene.history.signed(&join)];
    let request = ReceiveEvents { outliers, ..scene.history.push(&[]) };
    assert_eq!(deltas(&scene.receive(request).unwrap()), [(CARA, Some(&join))]);
}

#[test]
fn our_last_leave_goes_to_the_server_of_an_omitted_member() {
    for (omitted, expected) in [(member(CARA, CARA, "join"), 1), (member(ADMIN, CARA, "ban"), 0)] {
        let mut scene = Scene::outside(V11);
        let omitted = scene.history.append(omitted);
        scene.join_lacking(&omitted);
        scene.send(member(ANN, ANN, "leave")).unwrap();
        let leaves = |server| {
            scene.sent_to(server).iter().filter(|it| it["content"]["membership"] == "leave").count()
        };
        assert_eq!([leaves("a.test"), leaves("c.test")], [1, expected]);
    }
}

#[test]
fn a_redaction_that_was_passed_over_is_synced_if_it_erases_what_devices_hold() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(CARA, CARA, "join"));
    let secret = scene.remote(message(CARA, "a secret"));
    let erasing = scene.history.append(redaction(CARA, &secret));
    let sorry = scene.history.append(message(CARA, "sorry"));
    let later = scene.history.append(message(BOB, "later"));
    scene.push_behind(&[&erasing, &sorry, &later], Credit::Unknown);
    let room = scene.history.room.clone();
    assert_eq!(timeline(&scene.push(&[&erasing]).unwrap()), [&erasing]);
    assert!(timeline(&scene.push(&[&sorry]).unwrap()).is_empty());
    let place = |event| scene.partition.read(ReadEvent { room: room.clone(), event }).unwrap();
    assert!([secret, sorry, later].map(|id| place(id).unwrap().cursor).is_sorted());
}

/// Her join and ours have the same parent, which we do not hold.
#[test]
fn a_waiting_join_that_crossed_ours_counts_although_the_room_has_closed() {
    let mut scene = Scene::outside(V11);
    let parent = scene.history.append(message(BOB, "hello"));
    let crossing = scene.history.add(&[&parent], member(CARA, CARA, "join"));
    let join = scene.history.add(&[&parent], member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    let closing = scene.history.add(&[&join, &crossing], closing);
    scene.pass_over(&crossing, &[], &closing);
    let change = scene.receive(scene.claiming(&crossing, &crossing));
    assert_eq!(change.as_deref().map(deltas).unwrap_or_default(), [(CARA, Some(&crossing))]);
    assert_eq!(scene.tips(), json!([closing]));
}

/// The parent of both is then held on a state without her.
#[test]
fn an_omitted_members_change_that_crossed_our_join_counts_although_its_parent_came_first() {
    let mut scene = Scene::outside(V11);
    let omitted = scene.history.append(member(CARA, CARA, "join"));
    let parent = scene.history.append(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
    scene.join_lacking(&omitted);
    let join = scene.history.last();
    let crossing = scene.history.add(&[&parent], setting(CARA, "topic", json!({"topic": "new"})));
    let merge = scene.history.add(&[&join, &crossing], message(BOB, "hello"));
    scene.pass_over(&omitted, &[], &parent);
    scene.pass_over(&crossing, &[&omitted], &merge);
    let outliers = vec![scene.history.signed(&omitted)];
    let change = scene.receive(ReceiveEvents { outliers, ..scene.history.push(&[&crossing]) });
    assert!(deltas(&change.unwrap()).contains(&("", Some(&crossing))));
}

#[test]
fn no_tip_stays_behind_a_waiting_event_that_overwrites_a_key() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(setting(ADMIN, "topic", json!({"topic": "old"})));
    let topic = scene.history.append(setting(ADMIN, "topic", json!({"topic": "new"})));
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    let closing = scene.history.append(closing);
    let change = scene.pass_over(&topic, &[], &closing);
    assert_eq!(scene.tips(), json!([closing]));
    assert_eq!(deltas(&change.unwrap()), [("", Some(&closing))], "the old topic stands meanwhile");
    assert_eq!(deltas(&scene.push(&[&topic]).unwrap()), [("", Some(&topic))]);
}

/// No state of the first stay has her, and the history of our absence continues those.
#[test]
fn a_member_whom_a_whole_stay_lacked_is_heard_in_the_history_after_it() {
    let mut scene = Scene::outside(V11);
    let omitted = scene.history.append(member(CARA, CARA, "join"));
    scene.join_lacking(&omitted);
    scene.remote(member(ADMIN, ANN, "leave"));
    let said = scene.history.append(message(CARA, "while they were away"));
    let rejoin = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&rejoin));
    scene.receive(ReceiveEvents { source: Source::Backfill, ..scene.history.push(&[&said]) });
    let read = ReadEvent { room: scene.history.room.clone(), event: said };
    assert!(scene.partition.read(read).unwrap().is_some());
}

#[test]
fn an_omitted_member_stays_although_her_message_follows_one_that_returned_earlier() {
    const DAN: &str = "@dan:d.test";
    let mut scene = Scene::outside(V11);
    let omitted = scene.history.append(member(CARA, CARA, "join"));
    scene.join_lacking(&omitted);
    let [join, first, second] =
        [member(DAN, DAN, "join"), message(DAN, "one"), message(CARA, "two")]
            .map(|draft| scene.history.append(draft));
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    let closing = scene.history.append(closing);
    scene.push_behind(&[&join, &first, &second, &closing], Credit::Unknown);
    assert_eq!(deltas(&scene.push(&[&join, &first]).unwrap()), [(DAN, Some(&join))]);
    let outliers = vec![scene.history.signed(&omitted)];
    let change = scene.receive(ReceiveEvents { outliers, ..scene.history.push(&[&second]) });
    assert_eq!(change.as_deref().map(deltas).unwrap_or_default(), [(CARA, Some(&omitted))]);
}

/// The rejoin continues our own last event, whose state lacks her. Resolution would not let her in.
#[test]
fn a_member_whom_a_whole_stay_lacked_is_there_after_a_rejoin_that_continues_it() {
    let mut omitted = Scene::outside(V11);
    let join = omitted.history.append(member(CARA, CARA, "join"));
    omitted.join_lacking(&join);
    omitted.remote(setting(ADMIN, "join_rules", json!({"join_rule": "invite"})));
    for (mut scene, join, _) in [(omitted, join.clone(), join), passed_over()] {
        scene.remote(member(ADMIN, ANN, "leave"));
        let invite = scene.remote(member(ADMIN, ANN, "invite"));
        let rejoin = scene.history.append(member(ANN, ANN, "join"));
        let change = scene.enter_without(&rejoin, &[]).unwrap();
        assert_eq!(deltas(&change), [(ANN, Some(&rejoin)), (CARA, Some(&join))]);
        assert_eq!(timeline(&change), [&rejoin]);
        assert_eq!(scene.tips(), json!([rejoin]));
        let crossing = scene.history.add(&[&invite], message(CARA, "hello"));
        assert_eq!(timeline(&scene.push(&[&crossing]).unwrap()), [&crossing]);
    }
}

#[test]
fn our_last_leave_goes_to_the_server_of_a_waiting_join_that_a_member_sent() {
    for (sender, expected) in [("a.test", 1), ("stranger.test", 0)] {
        let (mut scene, _) = Scene::joined(V11);
        let join = scene.history.append(member(CARA, CARA, "join"));
        let errand = Errand::new(&scene.history.room, Task::Judge, sender);
        let items = vec![scene.history.signed(&join).pdu];
        scene.partition.write(AddErrand { errand, items }).unwrap();
        scene.send(member(ANN, ANN, "leave")).unwrap();
        assert_eq!(scene.sent_to("c.test").len(), expected, "{sender}");
    }
}

/// Our event then descends from her join, and is the only tip.
#[test]
fn what_we_sent_while_a_join_was_passed_over_goes_to_its_server_when_it_returns() {
    let (mut scene, _) = Scene::joined(V11);
    let [join, child] =
        [member(CARA, CARA, "join"), message(BOB, "welcome")].map(|it| scene.history.append(it));
    scene.pass_over(&join, &[], &child);
    scene.send(message(ANN, "hello")).unwrap();
    scene.commit();
    scene.push(&[&join]);
    let sent = scene.sent_to("c.test");
    assert_eq!(Vec::from_iter(sent.iter().map(|it| &it["content"]["body"])), ["hello"]);
}

impl Scene {
    pub fn stored_audience(&self, event: &OwnedEventId) -> Audience {
        let read = ReadEvent { room: self.history.room.clone(), event: event.clone() };
        self.partition.read(read).unwrap().unwrap().event.audience
    }

    pub fn stored_visibility(&self, event: &OwnedEventId) -> Visibility {
        self.stored_audience(event).visibility
    }

    /// The room has the setting `old`, and a change to `new` waits. Returns that, and its child.
    fn awaiting(old: Visibility, new: Visibility) -> (Self, OwnedEventId, OwnedEventId) {
        let (mut scene, _) = Scene::joined(V11);
        scene.remote(visibility(old));
        let change = scene.history.append(visibility(new));
        let child = scene.history.append(message(BOB, "first"));
        scene.pass_over(&change, &[], &child);
        (scene, change, child)
    }

    /// How many ways of asking give c.test the text of `event`, which `later` descends from.
    fn times_served(&self, event: &OwnedEventId, later: &OwnedEventId) -> usize {
        let latest = vec![later.clone()];
        let walks = [
            Walk::Event(event.clone()),
            Walk::Backfill { from: latest.clone(), limit: 100 },
            Walk::Missing { earliest: Vec::new(), latest, limit: 100, min_depth: 0 },
        ];
        let served = walks.into_iter().flat_map(|walk| self.ask("c.test", walk).unwrap().events);
        served.filter(|it| it.id == *event && it.pdu.as_str().contains(r#""body""#)).count()
    }
}

/// `setting <- on a claim <- its child <- ours`
#[test]
fn what_followed_a_waiting_stricter_visibility_gets_it_when_it_returns() {
    for (old, new) in [(Shared, Joined), (WorldReadable, Invited)] {
        let (mut scene, _) = Scene::joined(V11);
        scene.remote(visibility(old));
        let before = scene.remote(message(BOB, "before"));
        let change = scene.history.append(visibility(new));
        let first = scene.history.append(message(BOB, "first"));
        scene.pass_over(&change, &[], &first);
        let second = scene.remote(message(BOB, "second"));
        let ours = scene.send(message(ANN, "ours")).unwrap();
        scene.commit();
        let commit = scene.push(&[&change]).unwrap();
        let stored = [&before, &first, &second, &ours].map(|id| scene.stored_visibility(id));
        assert_eq!(stored, [old, new, new, new]);
        // Workers then drop what they hold of this event's commit, and of all before it.
        assert_eq!(Vec::from_iter(commit.redacted.iter().map(|it| &it.id)), [&ours]);
        let join = scene.remote(member(CARA, CARA, "join"));
        assert_eq!([&before, &first, &second].map(|id| scene.times_served(id, &join)), [3, 0, 0]);
    }
}

#[test]
fn a_looser_visibility_that_waited_opens_all_that_came_meanwhile_but_what_our_users_said() {
    for (old, new) in [(Joined, Shared), (Joined, Invited), (Invited, WorldReadable)] {
        let (mut scene, change, first) = Scene::awaiting(old, new);
        let second = scene.remote(message(BOB, "second"));
        let ours = scene.send(message(ANN, "ours")).unwrap();
        scene.commit();
        assert_eq!([&first, &second, &ours].map(|id| scene.stored_visibility(id)), [old; 3]);
        scene.push(&[&change]);
        let after = scene.send(message(ANN, "after")).unwrap();
        scene.commit();
        let said = [&first, &second, &ours, &after];
        assert_eq!(said.map(|id| scene.stored_visibility(id)), [new, new, old, new]);
        scene.remote(member(CARA, CARA, "join"));
        let last = scene.send(message(ANN, "last")).unwrap();
        scene.commit();
        let open = if new == Invited { 0 } else { 3 };
        assert_eq!(said.map(|id| scene.times_served(id, &last)), [open, open, 0, open]);
    }
}

/// `fork <- {Cara joins, world_readable <- said <- the room closes}`
#[test]
fn a_server_whose_join_is_undone_reads_nothing_of_ours_under_a_visibility_that_waited() {
    let (mut scene, change, _) = Scene::awaiting(Shared, WorldReadable);
    let said = scene.remote(message(ANN, "ours"));
    let fork = scene.history.parents(&change)[0].clone();
    let join = scene.history.add(&[&fork], member(CARA, CARA, "join"));
    scene.push(&[&join]);
    scene.push(&[&change]);
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    let closing = scene.history.add(&[&said], closing);
    assert!(deltas(&scene.push(&[&closing]).unwrap()).contains(&(CARA, None)));
    let walk =
        Walk::Missing { earliest: vec![fork], latest: vec![closing], limit: 9, min_depth: 0 };
    let served = scene.ask("c.test", walk).unwrap().events;
    let served = served.iter().find(|it| it.id == said).unwrap();
    assert!(!served.pdu.as_str().contains("ours"));
}

/// `fork <- {Cara joins, world_readable <- first <- the room closes}`
#[test]
fn a_server_whose_join_is_undone_reads_nothing_under_a_visibility_that_waits() {
    let (mut scene, change, said) = Scene::awaiting(Shared, WorldReadable);
    let fork = scene.history.parents(&change)[0].clone();
    let join = scene.history.add(&[&fork], member(CARA, CARA, "join"));
    scene.push(&[&join]);
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    let closing = scene.history.add(&[&said], closing);
    assert!(deltas(&scene.push(&[&closing]).unwrap()).contains(&(CARA, None)));
    let walk =
        Walk::Missing { earliest: vec![fork], latest: vec![closing], limit: 9, min_depth: 0 };
    let served = scene.ask("c.test", walk).unwrap().events;
    let served = served.iter().find(|it| it.id == said).unwrap();
    assert!(!served.pdu.as_str().contains("first"));
}

/// `joined <- unchecked <- first <- second <- shared <- our join`. The page that has the messages
/// begins with the unchecked setting, or after it.
#[test]
fn history_is_closed_while_its_visibility_waits_whatever_that_says() {
    for (value, start) in [WorldReadable, Shared, Invited].map(|it| [(it, 0), (it, 1)]).concat() {
        let mut scene = Scene::outside(V11);
        scene.history.append(visibility(Joined));
        let drafts = [visibility(value), message(BOB, "1"), message(BOB, "2"), visibility(Shared)];
        let events = drafts.map(|it| scene.history.append(it));
        let join = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&join));
        let mut page = scene.history.push(&Vec::from_iter(&events[start..]));
        scene.history.bridge_gap(&mut page, &events[start]);
        page.source = Source::Backfill;
        scene.receive(without_keys(page, Credit::Unknown, |id| *id == events[0]));
        let later = scene.remote(member(CARA, CARA, "join"));
        let readers = |scene: &Scene, said| {
            (scene.stored_visibility(said), scene.times_served(said, &later) > 0)
        };
        for said in &events[1..3] {
            assert_eq!(readers(&scene, said), (Joined, false), "{value:?} from {start}");
        }
        scene.receive(scene.history.copies(&[&events[0]]));
        scene.finish_review();
        for said in &events[1..3] {
            assert_eq!(readers(&scene, said), (value, value != Invited), "{value:?} from {start}");
        }
    }
}

/// `unchecked <- Bob's <- secret <- shared <- our join`. Bob cites the power that he has lost, and his
/// setting is accepted as an outlier before its place shows that.
#[test]
fn a_visibility_that_fails_at_its_place_opens_no_history_under_one_that_waits() {
    let mut scene = Scene::outside(V11);
    scene.history.append(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
    let demotion = scene.history.append(scene.history.power_levels(ADMIN, &[]));
    let unchecked = scene.history.append(visibility(Joined));
    let in_power = scene.history.state_before(&demotion).clone();
    let opening = Draft { sender: BOB.try_into().unwrap(), ..visibility(Shared) };
    let void = scene.history.add_claiming(&[&unchecked], opening, in_power);
    let before = scene.history.state_before(&unchecked).clone();
    let secret = scene.history.add_claiming(&[&void], message(BOB, "secret"), before);
    let last = scene.history.append(visibility(Shared));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    scene.receive(scene.history.copies(&[&void]));
    let mut page = scene.history.push(&[&unchecked, &void, &secret, &last]);
    scene.history.bridge_gap(&mut page, &unchecked);
    page.source = Source::Backfill;
    scene.receive(without_keys(page, Credit::Unknown, |id| *id == unchecked));
    assert_eq!(scene.stored_visibility(&secret), Joined);
}

/// `fork <- {world_readable <- our join, lost <- aside}`
#[test]
fn an_omitted_visibility_opens_no_side_branch_when_it_returns() {
    let mut scene = Scene::outside(V11);
    let fork = scene.history.append(message(BOB, "hello"));
    let omitted = scene.history.append(visibility(WorldReadable));
    scene.join_lacking(&omitted);
    let lost = scene.history.add(&[&fork], message(BOB, "lost"));
    let aside = scene.history.add(&[&lost], message(BOB, "aside"));
    scene.receive(scene.claiming(&aside, &aside));
    let outliers = vec![scene.history.signed(&omitted)];
    scene.receive(ReceiveEvents { outliers, ..scene.history.push(&[]) });
    assert_eq!(scene.stored_visibility(&aside), Shared);
}

#[test]
fn what_followed_an_omitted_stricter_visibility_gets_it_when_it_returns() {
    let mut scene = Scene::outside(V11);
    let omitted = scene.history.append(visibility(Joined));
    scene.join_lacking(&omitted);
    let said = scene.remote(message(BOB, "hello"));
    let outliers = vec![scene.history.signed(&omitted)];
    scene.receive(ReceiveEvents { outliers, ..scene.history.push(&[]) });
    assert_eq!(scene.stored_visibility(&said), Joined);
}

/// The message's commit leaves Ben in the room: it brings his entry too, or the two have crossed.
#[test]
fn a_visibility_that_waited_keeps_a_message_from_one_who_came_after_it() {
    let changes = [(Shared, Invited), (Shared, Joined), (WorldReadable, Joined), (Joined, Invited)];
    for (old, new) in changes {
        for (sender, entry, held) in [(ADMIN, "invite", Invite), (BEN, "join", Join)] {
            for crosses in [false, true] {
                let (mut scene, change, child) = Scene::awaiting(old, new);
                let secret = scene.history.append(message(BOB, "secret"));
                let parent = if crosses { &child } else { &secret };
                let entry = scene.history.add(&[parent], member(sender, BEN, entry));
                if crosses {
                    scene.push(&[&entry]);
                }
                scene.push(&[&secret, &entry]);
                scene.push(&[&change]);
                let audience = scene.stored_audience(&secret);
                let reads =
                    |user: &str, held| audience.includes(user.try_into().unwrap(), held, true);
                assert!(reads(ANN, Some(Join)));
                assert!(
                    !reads(BEN, Some(held)),
                    "{old:?} to {new:?}, {held:?}, crosses: {crosses}"
                );
            }
        }
    }
}

#[test]
fn a_visibility_that_waited_leaves_a_message_to_one_who_left_after_it() {
    let (mut scene, change, _) = Scene::awaiting(WorldReadable, Joined);
    scene.remote(member(BEN, BEN, "join"));
    let [said, leave] =
        [message(BOB, "bye"), member(BEN, BEN, "leave")].map(|it| scene.history.append(it));
    scene.push(&[&said, &leave]);
    scene.push(&[&change]);
    assert!(scene.stored_audience(&said).includes(BEN.try_into().unwrap(), Some(Leave), false));
}

#[test]
fn a_visibility_that_waited_keeps_out_later_members_even_in_a_very_large_batch() {
    let (mut scene, change, _) = Scene::awaiting(Shared, Invited);
    let users = Vec::from_iter((0..100).map(|no| BEN.replace(':', &format!("{no}:"))));
    let mut events = Vec::from_iter((0..201).map(|_| scene.history.append(message(BOB, "secret"))));
    events.extend(users.iter().map(|it| scene.history.append(member(ADMIN, it, "invite"))));
    scene.push(&Vec::from_iter(&events));
    scene.push(&[&change]);
    let user = users[0].as_str().try_into().unwrap();
    let reads = |at: usize| scene.stored_audience(&events[at]).includes(user, Some(Invite), false);
    assert_eq!([0, 199, 200].map(reads), [false; 3]);
}

#[test]
fn a_waiting_visibility_reaches_back_over_thousands_of_events() {
    let (mut scene, _) = Scene::joined(V11);
    let change = scene.history.append(visibility(Joined));
    let child = scene.history.append(message(BOB, "hello"));
    scene.pass_over(&change, &[], &child);
    let said = Vec::from_iter((0..2100).map(|_| scene.history.append(message(BOB, "hello"))));
    scene.push(&Vec::from_iter(&said));
    scene.push(&[&change]);
    scene.finish_review();
    assert!(said.iter().all(|id| scene.stored_visibility(id) == Joined));
}
