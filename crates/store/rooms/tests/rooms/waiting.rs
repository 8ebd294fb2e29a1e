//! Events that wait for their signer's key while the room goes on.

use halyard_protocol::{
    errands::{JoinRoom, PassOver},
    history::ReadEvent,
    rooms::Source,
};
use ruma::RoomVersionId::V11;

use crate::*;

const CARA: &str = "@cara:c.test";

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
    let (mut scene, join, closing) = passed_over();
    let request =
        ReceiveEvents { source: Source::Backfill(closing), ..scene.history.push(&[&join]) };
    assert_eq!(deltas(&scene.receive(request).unwrap()), [(CARA, Some(&join))]);
}

#[test]
fn a_join_that_was_passed_over_counts_thousands_of_events_later() {
    let (mut scene, join, _) = passed_over();
    let said = Vec::from_iter((0..2100).map(|_| scene.history.append(message(BOB, "hello"))));
    scene.push(&Vec::from_iter(&said));
    assert_eq!(deltas(&scene.push(&[&join]).unwrap()), [(CARA, Some(&join))]);
    let hello = scene.history.append(message(CARA, "hello"));
    assert_eq!(timeline(&scene.push(&[&hello]).unwrap()), [&hello]);
}

impl Scene {
    /// Delivers `child`, whose only parent `waiting` cannot be checked, and nor can `others`.
    fn pass_over(
        &mut self,
        waiting: &OwnedEventId,
        others: &[&OwnedEventId],
        child: &OwnedEventId,
    ) {
        let is_checked = |id: &OwnedEventId| id != waiting && !others.contains(&id);
        let mut request = self.history.push(&[child]);
        self.history.bridge_gap(&mut request, child);
        request.outliers.retain(|event| is_checked(&event.id));
        request.state_before[0].1.retain(is_checked);
        self.receive(request);
        let (room, events) = (self.history.room.clone(), vec![self.history.signed(waiting)]);
        self.partition.write(PassOver { room, events }).unwrap();
        self.commit();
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
    let join = scene.history.append(member(ANN, ANN, "join"));
    let mut receive = scene.history.join(&join);
    receive.outliers.retain(|event| event.id != ban);
    receive.state_before[0].1.retain(|id| *id != ban);
    let (user, signed) = (ANN.try_into().unwrap(), scene.history.signed(&ban));
    let (omitted, omitted_state) = (vec![signed.pdu.clone()], vec![ban.clone()]);
    scene
        .partition
        .write(JoinRoom { user, receive, omitted, omitted_state, guards: Vec::new() })
        .unwrap();
    scene.commit();
    scene.send(member(BEN, BEN, "join")).unwrap();
    scene.commit();
    let request = ReceiveEvents { outliers: vec![signed], ..scene.history.push(&[]) };
    assert_eq!(deltas(&scene.receive(request).unwrap()), [(BEN, Some(&ban))]);
}

/// `first <- second <- later`, where the two that waited come back one at a time.
#[test]
fn what_waited_behind_another_waiting_event_is_listed_in_its_place() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(CARA, CARA, "join"));
    let [first, second] = ["one", "two"].map(|body| scene.history.append(message(CARA, body)));
    let later = scene.history.append(message(BOB, "later"));
    scene.receive(scene.claiming(&later, &later));
    let room = scene.history.room.clone();
    let events = [&second, &first].map(|id| scene.history.signed(id)).into();
    scene.partition.write(PassOver { room: room.clone(), events }).unwrap();
    scene.commit();
    assert_eq!([&first, &second].map(|id| scene.push(&[id])), [None, None]);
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
