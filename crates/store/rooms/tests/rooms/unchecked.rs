//! An unchecked event may be anyone's forgery, so it must give nobody a power that they lack.

use halyard_graph::testing::{Place, unsigned_event};
use halyard_model::SignedEvent;
use halyard_protocol::rooms::Walk;
use ruma::{
    RoomVersionId::{V11, V12},
    room_version_rules::RoomVersionRules,
};

use crate::*;

const CARA: &str = "@cara:c.test";
const GHOST: &str = "@ghost:gone.test";

impl Scene {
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
        scene.push_behind(&[&ban, &child], Credit::Vouched);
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
        let commit = scene.push_behind(&[&join, &ban, &child], Credit::Vouched);
        assert_eq!(deltas(&commit.unwrap()), [(BOB, Some(&ban))]);
    }
}

/// A known issue. Had Cara banned Ann in her own name, the demotion would undo that.
#[test]
fn a_ban_that_a_moderator_forged_outlasts_her_demotion() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(member(CARA, CARA, "join"));
    let fork = scene.remote(scene.history.power_levels(ADMIN, &[(CARA, 50)]));
    let forged = scene.history.append(member(ADMIN, ANN, "ban"));
    let child = scene.history.append(message(CARA, "hello"));
    scene.push_behind(&[&forged, &child], Credit::Vouched);
    let demotion = scene.history.add(&[&fork], scene.history.power_levels(ADMIN, &[]));
    scene.push(&[&demotion]);
    assert!(scene.send(message(ANN, "still here")).is_err());
}
