//! An unchecked event may be anyone's forgery, so it must give nobody a power that they lack.

use std::collections::BTreeSet;

use halyard_graph::testing::{Place, unsigned_event};
use halyard_model::{Membership, SignedEvent};
use halyard_protocol::rooms::Walk;
use itertools::iproduct;
use ruma::{
    RoomVersionId::{V11, V12},
    room_version_rules::RoomVersionRules,
};

use crate::*;

const CARA: &str = "@cara:c.test";
const GHOST: &str = "@ghost:gone.test";

impl Scene {
    /// Delivers `events` one by one, and then the keys of those that `wait`.
    fn wait_and_check(&mut self, events: &[&OwnedEventId], waits: impl Fn(&OwnedEventId) -> bool) {
        for event in events {
            self.receive(without_keys(self.history.push(&[event]), Credit::Unknown, &waits));
        }
        self.receive(self.history.copies(events));
        self.finish_review();
    }

    fn event_citing(
        &self,
        draft: &Draft,
        parent: &OwnedEventId,
        auth: &[OwnedEventId],
    ) -> SignedEvent {
        let place = Place { parents: std::slice::from_ref(parent), auth, depth: 50, ts: 50 };
        unsigned_event(&RoomVersionRules::V11, Some(&self.history.room), draft, place)
    }

    /// Cara joins, gets power, and bans a user whose made-up join has `cited` as its auth event.
    fn ban_a_ghost_who_cites(&mut self, cited: OwnedEventId) -> OwnedEventId {
        let join = self.remote(member(CARA, CARA, "join"));
        let levels = self.remote(self.history.power_levels(ADMIN, &[(CARA, 50)]));
        let ghost = self.event_citing(&member(GHOST, GHOST, "join"), &levels, &[cited]);
        let auth = [self.history.events[0].clone(), levels.clone(), join, ghost.id.clone()];
        let ban = self.event_citing(&member(CARA, GHOST, "ban"), &levels, &auth);
        let (id, events, outliers) = (ban.id.clone(), vec![ban], vec![ghost]);
        let request = ReceiveEvents { events, outliers, ..self.history.push(&[]) };
        let commit = self.receive(without_keys(request, Credit::Unknown, |it| *it != id));
        assert_eq!(deltas(&commit.unwrap()), [(GHOST, Some(&id))]);
        id
    }
}

#[test]
fn an_unchecked_event_brings_no_message_into_an_auth_chain_that_we_serve() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(setting(ADMIN, "history_visibility", json!({"history_visibility": "joined"})));
    let secret = scene.remote(message(BOB, "secret"));
    let ban = scene.ban_a_ghost_who_cites(secret.clone());
    let chain = scene.ask("c.test", Walk::AuthChain(ban)).unwrap().events;
    assert!(!chain.is_empty() && chain.iter().all(|event| event.id != secret));
}

#[test]
fn an_unchecked_event_brings_no_message_into_a_resolution() {
    let (mut scene, _) = Scene::joined(V11);
    let said = scene.remote(message(BOB, "hello"));
    scene.ban_a_ghost_who_cites(said);
    let topic = scene.history.append(setting(ADMIN, "topic", json!({"topic": "a fork"})));
    assert_eq!(deltas(&scene.push(&[&topic]).unwrap()), [("", Some(&topic))]);
}

/// An honest server lists her ban in the state of her own branch, and so vouches for it.
#[test]
fn an_unchecked_ban_on_an_old_branch_loses_to_its_senders_demotion_or_ban() {
    for (version, is_banned) in [(V11, false), (V11, true), (V12, false), (V12, true)] {
        let (mut scene, _) = Scene::joined(version);
        scene.remote(member(CARA, CARA, "join"));
        let fork = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
        scene.remote(match is_banned {
            true => member(ADMIN, CARA, "ban"),
            false => scene.history.power_levels(ADMIN, &[]),
        });
        let ban = scene.history.add(&[&fork], member(CARA, ANN, "ban"));
        let child = scene.history.append(message(BOB, "hello"));
        scene.push_behind(&[&ban, &child], vouched_by(ADMIN));
        scene.send(message(ANN, "still here")).unwrap();
    }
}

#[test]
fn an_unchecked_ban_holds_through_a_fork_although_its_senders_return_waits_too() {
    for version in [V11, V12] {
        let (mut scene, _) = Scene::joined(version);
        scene.remote(member(CARA, CARA, "join"));
        scene.remote(member(CARA, CARA, "leave"));
        let fork = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
        scene.remote(setting(ADMIN, "topic", json!({"topic": "a fork"})));
        let join = scene.history.add(&[&fork], member(CARA, CARA, "join"));
        let ban = scene.history.append(member(CARA, BOB, "ban"));
        let child = scene.history.append(message(ADMIN, "thanks"));
        let commit = scene.push_behind(&[&join, &ban, &child], vouched_by(ADMIN));
        assert_eq!(deltas(&commit.unwrap()), [(BOB, Some(&ban))]);
    }
}

/// Cara's server vouches for a change in the admin's name, which crosses something of his.
#[test]
fn a_restriction_that_a_moderator_forged_falls_wherever_her_own_would() {
    let closed = json!({"history_visibility": "joined"});
    let changes: [&dyn Fn(&str) -> Draft; 3] =
        [&|sender| member(sender, ANN, "ban"), &|sender| member(sender, BOB, "leave"), &|sender| {
            setting(sender, "history_visibility", closed.clone())
        }];
    let crossings: [&dyn Fn(&History) -> Draft; 6] = [
        &|history| history.power_levels(ADMIN, &[]),
        &|history| history.power_levels(ADMIN, &[(CARA, 50), (ANN, 50), (BOB, 50)]),
        &|_| member(ADMIN, CARA, "ban"),
        &|_| member(ADMIN, CARA, "leave"),
        &|_| member(CARA, CARA, "leave"),
        &|_| setting(ADMIN, "topic", json!({"topic": "harmless"})),
    ];
    let mut outcomes = BTreeSet::new();
    for (version, change, crossing) in iproduct!([V11, V12], changes, crossings) {
        let [own, forged] = [CARA, ADMIN].map(|sender| {
            let (mut scene, _) = Scene::joined(version.clone());
            scene.remote(member(CARA, CARA, "join"));
            let fork = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
            let change = scene.history.append(change(sender));
            let child = scene.history.append(message(CARA, "hello"));
            let request = scene.history.push(&[&change, &child]);
            let is_forged = |id: &OwnedEventId| sender == ADMIN && *id == change;
            let commit = scene.receive(without_keys(request, vouched_by(CARA), is_forged));
            assert_eq!(deltas(&commit.unwrap())[0].1, Some(&change));
            let crossing = scene.history.add(&[&fork], crossing(&scene.history));
            let merge = scene.history.add(&[&crossing, &child], message(ADMIN, "merge"));
            scene.push(&[&crossing, &merge]);
            scene.synced_states().pop().unwrap().1.values().any(|id| *id == change)
        });
        assert_eq!(forged, own, "{version}, {:?}", change(CARA));
        outcomes.insert(own);
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn a_moderator_cannot_vouch_for_a_ban_at_a_place_where_she_had_no_power() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(CARA, CARA, "join"));
    let before = scene.history.last();
    let promotion = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
    let forged = scene.history.add(&[&before], member(ADMIN, ANN, "ban"));
    let child = scene.history.add(&[&forged, &promotion], message(CARA, "hello"));
    scene.push_behind(&[&forged, &child], vouched_by(CARA));
    scene.send(message(ANN, "still here")).unwrap();
}

/// `fork <- {Cara is banned, she speaks}`, where neither can be checked.
#[test]
fn a_waiting_message_soft_fails_if_its_senders_waiting_ban_came_first() {
    for waits in [false, true] {
        let (mut scene, _) = Scene::joined(V11);
        let fork = scene.remote(member(CARA, CARA, "join"));
        let [ban, said] = [member(ADMIN, CARA, "ban"), message(CARA, "hello")]
            .map(|draft| scene.history.add(&[&fork], draft));
        let merge = scene.history.add(&[&ban, &said], message(BOB, "merge"));
        scene.wait_and_check(&[&ban, &said, &merge], |id| waits && *id != merge);
        assert!(!scene.lists(said));
    }
}

/// `fork <- {Cara speaks, she is banned}`, and her key comes before anything cites her message.
#[test]
fn a_waiting_message_is_shown_if_it_came_before_its_senders_ban() {
    for waits in [false, true] {
        let (mut scene, _) = Scene::joined(V11);
        let fork = scene.remote(member(CARA, CARA, "join"));
        let [said, ban] = [message(CARA, "hello"), member(ADMIN, CARA, "ban")]
            .map(|draft| scene.history.add(&[&fork], draft));
        scene.wait_and_check(&[&said, &ban], |id| waits && *id == said);
        let merge = scene.history.add(&[&ban, &said], message(BOB, "merge"));
        scene.push(&[&merge]);
        assert!(scene.lists(said));
    }
}

impl Scene {
    /// Cara is a moderator, and promotes Bob. Returns that change.
    fn let_cara_set_levels(&mut self) -> OwnedEventId {
        self.history.append(member(CARA, CARA, "join"));
        self.history.append(self.history.power_levels(ADMIN, &[(CARA, 75)]));
        self.history.append(self.history.power_levels(CARA, &[(CARA, 75), (BOB, 50)]))
    }

    fn join_unable_to_check(&mut self, waits: &OwnedEventId) -> Result<Received> {
        let join = self.history.append(member(ANN, ANN, "join"));
        let request = without_keys(self.history.join(&join), Credit::Hosted, |id| id == waits);
        let received = self.partition.write(request);
        self.commit();
        received
    }
}

#[test]
fn a_room_can_be_joined_while_power_levels_of_its_past_wait_for_their_key() {
    for version in [V11, V12] {
        let mut scene = Scene::outside(version);
        let hers = scene.let_cara_set_levels();
        scene.history.append(scene.history.power_levels(ADMIN, &[]));
        scene.history.append(setting(ADMIN, "join_rules", json!({"join_rule": "public"})));
        scene.join_unable_to_check(&hers).unwrap();
        let due = scene.history.state_after(&scene.history.last());
        assert_eq!(&scene.synced_states().pop().unwrap().1, due);
        scene.send(message(ANN, "hello")).unwrap();
    }
}

#[test]
fn power_levels_that_our_join_could_not_check_stop_nobody_and_grant_nothing() {
    let mut scene = Scene::outside(V11);
    let hers = scene.let_cara_set_levels();
    scene.join_unable_to_check(&hers).unwrap();
    let [topic, said] = [setting(BOB, "topic", json!({"topic": "new"})), message(BOB, "hello")]
        .map(|draft| scene.history.append(draft));
    let commit = scene.push(&[&topic, &said]).unwrap();
    assert_eq!((timeline(&commit), deltas(&commit)), (vec![&said], Vec::new()));
    scene.receive(scene.history.copies(&[&hers]));
    assert_eq!(&scene.synced_states().pop().unwrap().1, scene.history.state_after(&said));
}

/// The review that the rejoin starts takes several turns to reach the join rules that it needs.
#[test]
fn a_room_can_be_rejoined_while_power_levels_of_our_last_stay_wait_for_their_key() {
    let (mut scene, _) = Scene::joined(V11);
    let known = scene.history.events.len();
    let hers = scene.let_cara_set_levels();
    scene.history.append(scene.history.power_levels(ADMIN, &[]));
    (0..1_100).for_each(|_| drop(scene.history.append(message(BOB, "hello"))));
    scene.history.append(setting(ADMIN, "join_rules", json!({"join_rule": "public"})));
    let request = scene.history.push(&Vec::from_iter(&scene.history.events[known..]));
    scene.receive(without_keys(request, Credit::Unknown, |id| *id == hers));
    let before = scene.history.parents(&hers)[0].clone();
    let leave = scene.history.add(&[&before], member(ANN, ANN, "leave"));
    scene.push(&[&leave]);
    let last = scene.history.events[scene.history.events.len() - 2].clone();
    scene.history.add(&[&leave, &last], message(BOB, "merge"));
    scene.join_unable_to_check(&hers).unwrap();
    scene.finish_review();
    let due = scene.history.state_after(&scene.history.last());
    assert_eq!(&scene.synced_states().pop().unwrap().1, due);
}

/// A limit. Nothing that can be checked says that the room is open.
#[test]
fn a_room_cannot_be_joined_while_its_join_rules_wait_for_their_key() {
    let mut scene = Scene::outside(V11);
    scene.let_cara_set_levels();
    let rules = scene.history.append(setting(CARA, "join_rules", json!({"join_rule": "public"})));
    assert_eq!(status(scene.join_unable_to_check(&rules)), 403);
}

/// `fork <- {Dan joins, Cara closes the room} <- Ann is kicked <- it opens <- she rejoins`.
/// While the closing waits we keep Dan, so the rejoin seems to take his join back. If our old tip stayed,
/// or we cited it, its join rules would win once the key has come.
#[test]
fn a_late_key_does_not_undo_our_rejoin() {
    const DAN: &str = "@dan:d.test";
    for (waits, speaks) in iproduct!([false, true], [false, true]) {
        let (mut scene, _) = Scene::joined(V11);
        let rule = |sender, rule: &str| setting(sender, "join_rules", json!({"join_rule": rule}));
        scene.remote(member(CARA, CARA, "join"));
        let fork = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
        let crossing = scene.remote(member(DAN, DAN, "join"));
        let closing = scene.history.add(&[&fork], rule(CARA, "invite"));
        let kick = scene.history.add(&[&crossing, &closing], member(ADMIN, ANN, "leave"));
        scene.history.append(rule(ADMIN, "public"));
        let rejoin = scene.history.append(member(ANN, ANN, "join"));
        let request = scene.history.push(&[&closing, &kick]);
        scene.receive(without_keys(request, Credit::Unknown, |id| waits && *id == closing));
        scene.receive(scene.history.join(&rejoin));
        let tip = if speaks { scene.send(message(ANN, "hello")).unwrap() } else { rejoin };
        scene.commit();
        scene.receive(scene.history.copies(&[&closing]));
        scene.finish_review();
        assert_eq!(scene.tips(), json!([tip]));
        scene.send(message(ANN, "back again")).unwrap();
    }
}

/// A limit: `fork <- {Cara is banned, she sets the topic}`, where only the ban waits, and nobody vouches for it.
#[test]
fn an_event_stays_listed_although_its_senders_waiting_ban_came_first() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(CARA, CARA, "join"));
    let fork = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
    let [ban, topic] =
        [member(ADMIN, CARA, "ban"), setting(CARA, "topic", json!({"topic": "mine"}))]
            .map(|draft| scene.history.add(&[&fork], draft));
    scene.wait_and_check(&[&ban, &topic], |id| *id == ban);
    assert!(scene.lists(topic));
    assert_eq!(scene.tips(), json!([ban]));
}

/// `fork <- {Bob sets the topic, Cara demotes him} <- Ann is kicked <- she rejoins`. While the demotion waits,
/// the host seems to have taken the topic back. A limit: we keep the topic meanwhile.
#[test]
fn a_rejoin_keeps_a_change_that_a_waiting_event_undid_until_the_key_comes() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(CARA, CARA, "join"));
    let fork = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 75), (BOB, 50)]));
    let topic = scene.remote(setting(BOB, "topic", json!({"topic": "new"})));
    let demotion = scene.history.add(&[&fork], scene.history.power_levels(CARA, &[(CARA, 75)]));
    let kick = scene.history.add(&[&topic], member(ADMIN, ANN, "leave"));
    scene.history.add(&[&kick, &demotion], message(ADMIN, "merge"));
    scene.history.append(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
    let rejoin = scene.history.append(member(ANN, ANN, "join"));
    scene.push_behind(&[&demotion, &kick], Credit::Unknown);
    scene.receive(without_keys(scene.history.join(&rejoin), Credit::Hosted, |id| *id == demotion));
    let has_topic =
        |scene: &Scene| scene.synced_states().pop().unwrap().1.values().any(|it| *it == topic);
    assert_eq!((has_topic(&scene), scene.tips()), (true, json!([rejoin])));
    scene.receive(scene.history.copies(&[&demotion]));
    assert_eq!((has_topic(&scene), scene.tips()), (false, json!([rejoin])));
}

/// `fork <- {Cara speaks, Ben joins <- he leaves} <- merge`, and her message comes while he is there.
#[test]
fn a_waiting_message_is_shared_with_one_who_was_in_the_room_when_it_came() {
    let (mut scene, _) = Scene::joined(V11);
    let fork = scene.remote(member(CARA, CARA, "join"));
    let join = scene.history.append(member(BEN, BEN, "join"));
    let leave = scene.history.append(member(BEN, BEN, "leave"));
    let said = scene.history.add(&[&fork], message(CARA, "hello"));
    let merge = scene.history.add(&[&leave, &said], message(BOB, "merge"));
    scene.wait_and_check(&[&join, &said, &leave, &merge], |id| *id == said);
    let (ben, audience) = (BEN.try_into().unwrap(), scene.stored_audience(&said));
    assert!(audience.includes(ben, Some(Membership::Leave), false));
}
