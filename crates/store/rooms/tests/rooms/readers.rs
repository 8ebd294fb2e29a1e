//! Who may read what, where another server's word is all that we have of a state.

use halyard_graph::testing::member;
use halyard_model::{
    Membership::{Join, Leave},
    StateKey, Visibility,
};
use halyard_protocol::{At, Viewer, history::ReadEvent, rooms::Walk};
use ruma::RoomVersionId::V11;

use crate::*;

const CARA: &str = "@cara:c.test";
const DAN: &str = "@dan:d.test";

fn visibility(value: &str) -> Draft {
    setting(ADMIN, "history_visibility", json!({ "history_visibility": value }))
}

impl Scene {
    /// Whether the commit's last event reaches a user whom the commit leaves joined.
    fn shows(commit: Option<Arc<RoomCommit>>, user: &str) -> bool {
        let commit = commit.unwrap();
        let audience = &commit.timeline.last().unwrap().audience;
        audience.includes(user.try_into().unwrap(), Some(Join), false)
    }

    fn is_served(&self, server: &str, event: &OwnedEventId) -> bool {
        let walks = [
            Walk::Event(event.clone()),
            Walk::Backfill { from: vec![self.history.last()], limit: 100 },
        ];
        let mut served = walks.into_iter().flat_map(|walk| self.ask(server, walk).unwrap().events);
        served.any(|it| it.id == *event && it.pdu.as_str().contains(r#""body""#))
    }

    /// `withheld <- lie`, where `lie` is claimed to have the state before `like`.
    fn lie(&mut self, like: &OwnedEventId) {
        self.history.append(message(BOB, "withheld"));
        let lie = self.history.append(message(BOB, "lie"));
        self.receive(self.claiming(&lie, like));
    }

    /// Bob, a moderator, is banned from a closed room, and Ann leaves. Returns the last event before
    /// the ban, a message after it, and the leave.
    fn left_after_a_ban() -> (Self, [OwnedEventId; 3]) {
        let (mut scene, _) = Scene::joined(V11);
        scene.remote(scene.history.power_levels(ADMIN, &[(BOB, 50)]));
        let fork = scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "invite"})));
        scene.remote(member(ADMIN, BOB, "ban"));
        let secret = scene.remote(message(ADMIN, "secret"));
        let leave = scene.remote(member(ANN, ANN, "leave"));
        (scene, [fork, secret, leave])
    }
}

#[test]
fn a_false_claim_hides_nothing_that_is_built_on_it_from_a_member() {
    let mut scene = Scene::outside(V11);
    scene.history.append(visibility("joined"));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    scene.lie(&join);
    for _ in 0..300 {
        let honest = scene.history.append(message(ADMIN, "honest"));
        assert!(Scene::shows(scene.push(&[&honest]), ANN));
    }
}

#[test]
fn a_false_claim_opens_nothing_to_those_who_join_later() {
    let (mut scene, _) = Scene::joined(V11);
    let closing = scene.remote(visibility("joined"));
    scene.lie(&closing);
    let honest = scene.history.append(message(ADMIN, "honest"));
    let commit = scene.push(&[&honest]).unwrap();
    assert_eq!(commit.timeline[0].audience.visibility, Visibility::Joined);
    scene.remote(member(CARA, CARA, "join"));
    assert!(scene.is_served("b.test", &honest) && !scene.is_served("c.test", &honest));
}

#[test]
fn a_false_claim_brings_back_no_reader_who_had_left() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(visibility("joined"));
    scene.remote(member(BEN, BEN, "join"));
    scene.remote(member(CARA, CARA, "join"));
    let first_leave = scene.remote(member(BEN, BEN, "leave"));
    scene.remote(member(CARA, CARA, "leave"));
    scene.lie(&first_leave);
    let honest = scene.history.append(message(ADMIN, "honest"));
    assert_eq!(scene.push(&[&honest]).unwrap().timeline[0].audience.exceptions, []);
    scene.remote(member(CARA, CARA, "join"));
    assert!(!scene.is_served("c.test", &honest));
}

/// `Ben leaves <- withheld <- lie <- honest`, and he is back before those two arrive.
#[test]
fn a_false_claim_shows_a_reader_who_is_back_nothing_of_the_time_between() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(visibility("joined"));
    scene.remote(member(BEN, BEN, "join"));
    let leave = scene.remote(member(BEN, BEN, "leave"));
    let [_, lie] = ["withheld", "lie"].map(|body| scene.history.append(message(BOB, body)));
    let honest = scene.history.append(message(ADMIN, "honest"));
    let back = scene.history.add(&[&leave], member(BEN, BEN, "join"));
    scene.push(&[&back]);
    scene.receive(scene.claiming(&lie, &leave));
    let commit = scene.push(&[&honest]);
    assert!(Scene::shows(commit.clone(), ANN) && !Scene::shows(commit, BEN));
}

/// `fork <- {Ann joins, crossing}`, where `crossing` is the later, and is hidden from our server.
#[test]
fn a_message_that_crosses_a_join_is_not_shown_to_the_joiner_without_its_content() {
    let mut scene = Scene::outside(V11);
    let fork = scene.history.append(visibility("joined"));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    let crossing = scene.history.add(&[&fork], message(BOB, "crossing"));
    let request = scene.stripped(scene.claiming(&crossing, &crossing), &crossing);
    assert!(!Scene::shows(scene.receive(request), ANN));
}

/// `fork <- {lost <- earlier, Ben joins}`
#[test]
fn a_true_claim_shows_nobody_what_was_written_before_they_joined() {
    let (mut scene, _) = Scene::joined(V11);
    let fork = scene.remote(visibility("joined"));
    scene.history.append(message(BOB, "lost"));
    let earlier = scene.history.append(message(BOB, "earlier"));
    let join = scene.history.add(&[&fork], member(BEN, BEN, "join"));
    scene.push(&[&join]);
    let commit = scene.receive(scene.claiming(&earlier, &earlier));
    assert!(Scene::shows(commit.clone(), ANN) && !Scene::shows(commit, BEN));
}

/// Bob backdates an invite for Cara, and her join or only the invite comes with our rejoin.
#[test]
fn a_rejoin_opens_what_we_held_to_nobody_whom_it_smuggles_in() {
    for joins_later in [false, true] {
        let (mut scene, [fork, secret, leave]) = Scene::left_after_a_ban();
        let mut smuggled = scene.history.add(&[&fork], member(BOB, CARA, "invite"));
        if !joins_later {
            smuggled = scene.history.append(member(CARA, CARA, "join"));
        }
        let invite = scene.history.add(&[&leave], member(ADMIN, ANN, "invite"));
        let mut state = scene.history.resolve([&invite]);
        state.insert(StateKey::member(CARA), smuggled);
        let join = scene.history.add_claiming(&[&invite], member(ANN, ANN, "join"), state);
        scene.receive(scene.history.join(&join));
        if joins_later {
            scene.remote(member(CARA, CARA, "join"));
        }
        scene.remote(member(CARA, DAN, "invite"));
        scene.remote(member(DAN, DAN, "join"));
        let news = scene.history.add(&[&scene.history.last(), &secret], message(ADMIN, "news"));
        scene.push(&[&news]);
        for server in ["c.test", "d.test"] {
            assert!(scene.is_served(server, &news) && !scene.is_served(server, &secret));
        }
        assert!(scene.is_served("a.test", &secret));
    }
}

#[test]
fn a_server_that_was_rightly_invited_while_we_were_away_reads_what_we_held() {
    let (mut scene, [_, secret, _]) = Scene::left_after_a_ban();
    for (inviter, user) in [(ADMIN, CARA), (CARA, DAN), (DAN, ANN)] {
        scene.history.append(member(inviter, user, "invite"));
        scene.history.append(member(user, user, "join"));
    }
    scene.receive(scene.history.join(&scene.history.last()));
    assert!(scene.is_served("d.test", &secret));
}

/// The claim has the present join rules, and Cara's join and change of name from before them.
#[test]
fn a_claim_opens_what_we_held_to_nobody_whom_it_smuggles_in() {
    let (mut scene, fork) = Scene::joined(V11);
    scene.history.append(member(CARA, CARA, "join"));
    let renamed = scene.history.append(member(CARA, CARA, "join"));
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    let closing = scene.history.add(&[&fork], closing);
    scene.push(&[&closing]);
    let secret = scene.remote(message(ADMIN, "secret"));
    let mut state = scene.history.resolve([&secret]);
    state.insert(StateKey::member(CARA), renamed.clone());
    let lie = scene.history.add_claiming(&[&secret, &renamed], message(BOB, "lie"), state);
    let commit = scene.receive(scene.claiming(&lie, &lie)).unwrap();
    assert_eq!(deltas(&commit), [(CARA, Some(&renamed))]);
    assert!(!scene.is_served("c.test", &secret));
}

/// `fork <- {closing <- secret, Cara joins <- she is renamed} <- knock <- cited`, all true to the rules.
#[test]
fn a_join_that_is_backdated_to_a_public_time_opens_nothing_that_we_held() {
    let (mut scene, fork) = Scene::joined(V11);
    let backdated = ["join", "join"].map(|it| scene.history.append(member(CARA, CARA, it)));
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "knock"}));
    let closing = scene.history.add(&[&fork], closing);
    scene.push(&[&closing]);
    let secret = scene.remote(message(ADMIN, "secret"));
    assert_eq!(scene.push(&[&backdated[0], &backdated[1]]), None);
    let knocker = "@knocker:c.test";
    let knock = scene.history.add(&[&secret, &backdated[1]], member(knocker, knocker, "knock"));
    assert_eq!(scene.push(&[&knock]), None);
    assert_eq!(status(scene.ask("c.test", Walk::Event(secret.clone()))), 403);
    let cited = scene.history.append(message(BOB, "from a server that took the knock"));
    assert!(deltas(&scene.push(&[&cited]).unwrap()).contains(&(CARA, Some(&backdated[1]))));
    assert!(!scene.is_served("c.test", &secret) && scene.is_served("b.test", &secret));
}

/// The same, and the commit goes on with events that the state after the merge accepts.
#[test]
fn a_backdated_join_opens_nothing_although_later_events_cover_it() {
    let covers = [
        ("c.test", vec![member(CARA, CARA, "join")]),
        (
            "d.test",
            vec![
                member(CARA, DAN, "invite"),
                member(DAN, DAN, "join"),
                member(CARA, CARA, "leave"),
            ],
        ),
    ];
    for (server, cover) in covers {
        let (mut scene, fork) = Scene::joined(V11);
        let mut events =
            ["join", "join"].map(|it| scene.history.append(member(CARA, CARA, it))).to_vec();
        let closing = setting(ADMIN, "join_rules", json!({"join_rule": "knock"}));
        let closing = scene.history.add(&[&fork], closing);
        scene.push(&[&closing]);
        let secret = scene.remote(message(ADMIN, "secret"));
        events.push(scene.history.add(&[&secret, &events[1]], message(BOB, "merge")));
        events.extend(cover.into_iter().map(|draft| scene.history.append(draft)));
        scene.push(&Vec::from_iter(&events));
        assert!(scene.is_served(server, &events[2]) && !scene.is_served(server, &secret));
    }
}

#[test]
fn a_replay_from_before_our_join_is_in_no_sync() {
    let (mut scene, old) = Scene::closed_since_we_joined(V11);
    assert_eq!(scene.receive(scene.claiming(&old, &old)), None);
    let query = ReadEvent { room: scene.history.room.clone(), event: old };
    assert!(scene.partition.read(query).unwrap().unwrap().cursor.index < 0);
}

#[test]
fn state_that_enters_the_timeline_with_its_redaction_loses_its_content() {
    let (mut scene, _) = Scene::joined(V11);
    let topic = scene.history.append(setting(ADMIN, "topic", json!({"topic": "secret"})));
    let after = scene.history.append(message(BOB, "after a gap"));
    scene.receive(scene.claiming(&after, &after));
    let redaction = scene.history.append(redaction(ADMIN, &topic));
    let commit = scene.push(&[&topic, &redaction]).unwrap();
    assert!(!format!("{commit:?}").contains("secret"));
    assert!(scene.is_redacted(&topic));
}

/// `base <- {Ben joins <- three messages <- kick, lost <- secret} <- merge`
#[test]
fn a_shallow_branch_shows_a_kicked_user_nothing_that_was_written_after_the_kick() {
    let (mut scene, _) = Scene::joined(V11);
    let base = scene.remote(visibility("joined"));
    scene.remote(member(BEN, BEN, "join"));
    ["1", "2", "3"].into_iter().for_each(|body| _ = scene.remote(message(ADMIN, body)));
    let kick = scene.remote(member(ADMIN, BEN, "leave"));
    scene.history.add(&[&base], message(BOB, "lost"));
    let secret = scene.history.append(message(BOB, "secret"));
    let merge = scene.history.add(&[&kick, &secret], message(ADMIN, "merge"));
    scene.receive(scene.claiming(&merge, &merge));
    scene.backfill(scene.claiming(&secret, &secret));

    let query = ReadEvent { room: scene.history.room.clone(), event: secret };
    let audience = scene.partition.read(query).unwrap().unwrap().event.audience;
    assert!(audience.includes(ANN.try_into().unwrap(), Some(Join), false));
    assert!(!audience.includes(BEN.try_into().unwrap(), Some(Leave), true));
}

/// `fork <- {Ben joins, beside}`, in shared history. A known issue. This fails once it is fixed.
#[test]
fn a_message_beside_a_join_tells_the_joiner_that_he_was_a_member() {
    let (mut scene, fork) = Scene::joined(V11);
    scene.remote(member(BEN, BEN, "join"));
    let memberships = [At { position: scene.seen, value: Some(Join) }];
    let event = scene.history.add(&[&fork], message(BOB, "beside"));
    scene.push(&[&event]);
    let query = ReadEvent { room: scene.history.room.clone(), event };
    let entry = scene.partition.read(query).unwrap().unwrap();
    let viewer = Viewer { user: BEN.try_into().unwrap(), memberships: &memberships };
    assert_eq!(viewer.membership_after(&entry), Some(Join));
}
