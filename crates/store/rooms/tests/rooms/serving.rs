//! What other servers are sent, and what they may ask for.

use halyard_graph::testing::{LOCAL_SERVER, member};
use halyard_model::CommitNo;
use halyard_protocol::{
    forks::ReadOutline,
    outgoing::{Addressees, ReadQueue},
    rooms::{
        AdmitServer, FindEvent, FindUnknown, GraphEvents, PrepareEvent, ReadGraph, ReadRoomVersion,
        ReceiveEvents, Source, Walk,
    },
};
use ruma::RoomVersionId::{V10, V11};
use serde_json::{Value, json};

use crate::*;

impl Scene {
    /// A state is also asked for by its ids, which must be the same, or refused alike.
    pub fn ask(&self, server: &str, walk: Walk) -> Result<GraphEvents> {
        let read = |walk| {
            let (room, server) = (self.history.room.clone(), server.try_into().unwrap());
            self.partition.read(ReadGraph { room, server, walk })
        };
        if let Walk::StateBefore(event) = &walk {
            let ids = |found: GraphEvents| {
                [found.events, found.auth_chain]
                    .map(|all| Vec::from_iter(all.into_iter().map(|it| it.id)))
            };
            assert_eq!(
                read(Walk::StateIdsBefore(event.clone())).map(ids),
                read(walk.clone()).map(ids)
            );
        }
        read(walk)
    }

    fn pdu_for(&self, server: &str, event: &OwnedEventId) -> Result<Value> {
        Ok(self.ask(server, Walk::Event(event.clone()))?.events[0].pdu.parse().unwrap())
    }

    pub fn pdu(&self, event: &OwnedEventId) -> Value {
        self.pdu_for(LOCAL_SERVER, event).unwrap()
    }

    /// The events that have been queued for a server.
    pub fn sent_to(&self, server: &str) -> Vec<Value> {
        let addressed_to =
            Addressees::Behind([(server.try_into().unwrap(), Default::default())].into());
        let page = self.partition.read(ReadQueue { after: CommitNo(0), addressed_to }).unwrap();
        let payloads = page
            .rows
            .into_iter()
            .flat_map(|(_, parcels)| parcels)
            .flat_map(|parcel| parcel.payloads);
        payloads.map(|payload| payload.json().parse().unwrap()).collect()
    }

    /// What the next local event would cite.
    pub fn tips(&mut self) -> Value {
        let room = self.history.room.clone();
        let prepare = PrepareEvent { room, draft: message(ANN, ""), member_of: Vec::new() };
        let template: Value = self.partition.write(prepare).unwrap().1.parse().unwrap();
        json!(halyard_identity::cited_ids(&template["prev_events"]).unwrap())
    }
}

#[test]
fn a_server_sees_history_only_as_far_as_its_users_may() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(setting(ADMIN, "history_visibility", json!({"history_visibility": "joined"})));
    let before = scene.remote(message(BOB, "before"));
    assert_eq!(status(scene.pdu_for("c.test", &before)), 403);

    scene.remote(member("@cara:c.test", "@cara:c.test", "join"));
    let during = scene.remote(message(BOB, "during"));
    assert_eq!(scene.pdu_for("c.test", &before).unwrap()["content"], json!({}));

    scene.remote(member(ADMIN, "@cara:c.test", "ban"));
    let after = scene.remote(message(BOB, "after"));
    assert_eq!(scene.pdu_for("c.test", &during).unwrap()["content"]["body"], "during");
    assert_eq!(status(scene.pdu_for("c.test", &after)), 403);
}

#[test]
fn state_is_served_whole_whatever_the_history_visibility() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(setting(ADMIN, "history_visibility", json!({"history_visibility": "joined"})));
    let fork = scene.history.last();
    let topic = scene.remote(setting(ADMIN, "topic", json!({"topic": "plans"})));
    let join = scene.history.add(&[&fork], member("@cara:c.test", "@cara:c.test", "join"));
    scene.receive(ReceiveEvents { source: Source::Handshake, ..scene.history.push(&[&join]) });
    assert_eq!(scene.sent_to("c.test"), [scene.pdu(&join), scene.pdu(&topic)]);
    assert_eq!(scene.pdu_for("c.test", &topic).unwrap(), scene.pdu(&topic));
}

#[test]
fn what_began_and_ended_in_a_hidden_time_is_served_pruned() {
    let (mut scene, _) = Scene::joined(V11);
    let cara = |membership| member("@cara:c.test", "@cara:c.test", membership);
    let topic = |topic: &str| setting(ADMIN, "topic", json!({ "topic": topic }));
    scene.remote(setting(ADMIN, "history_visibility", json!({"history_visibility": "joined"})));
    scene.remote(cara("join"));
    let seen = scene.remote(message(BOB, "seen"));
    scene.remote(cara("leave"));
    let content = json!({ "redacts": seen, "reason": "secret" });
    let redaction = scene.remote(draft(BOB, "m.room.redaction", None, content));
    let [secret, at_her_join] = ["secret", "plans"].map(|it| scene.remote(topic(it)));
    scene.remote(cara("join"));
    scene.remote(topic("news"));
    let content = |id| scene.pdu_for("c.test", id).unwrap()["content"].take();
    assert_eq!((content(&secret), content(&at_her_join)), (json!({}), json!({"topic": "plans"})));
    assert_eq!(content(&redaction), json!({ "redacts": seen }));
}

#[test]
fn the_state_at_a_hidden_event_is_as_hidden_as_its_events() {
    let (mut scene, _) = Scene::joined(V11);
    let topic = |topic: &str| setting(ADMIN, "topic", json!({ "topic": topic }));
    scene.remote(setting(ADMIN, "history_visibility", json!({"history_visibility": "joined"})));
    let first = scene.remote(topic("secret"));
    let second = scene.remote(topic("plans"));
    let join = scene.history.append(member("@cara:c.test", "@cara:c.test", "join"));
    let third = scene.history.add(&[&second], topic("concurrent"));
    let merge = scene.history.add(&[&join, &third], message(BOB, "merge"));
    // Her server cannot choose a state by an event that we do not take either.
    let closing = setting(ADMIN, "join_rules", json!({"join_rule": "invite"}));
    let closing = scene.history.append(closing);
    let backdated = scene.history.add(&[&first], member("@cy:c.test", "@cy:c.test", "join"));
    scene.push(&[&join, &third, &merge, &closing]);
    scene.push(&[&backdated]);
    let state = |server, at: &OwnedEventId| {
        format!("{:?}", scene.ask(server, Walk::StateBefore(at.clone())).unwrap())
    };
    for hidden in [&second, &backdated] {
        assert!(state("c.test", hidden).contains(first.as_str()));
        assert!(!state("c.test", hidden).contains("secret"));
    }
    assert!(state("b.test", &second).contains("secret"));
    assert!(state("c.test", &join).contains("plans"));
}

/// In version 10, what is left of a hidden redaction names no target.
#[test]
fn a_redaction_is_served_whole_to_whoever_could_see_its_target() {
    let (mut scene, _) = Scene::joined(V10);
    let cara = |membership| member("@cara:c.test", "@cara:c.test", membership);
    scene.remote(setting(ADMIN, "history_visibility", json!({"history_visibility": "joined"})));
    let unseen = scene.remote(message(BOB, "unseen"));
    scene.remote(cara("join"));
    let seen = scene.remote(message(BOB, "seen"));
    scene.remote(cara("leave"));
    let [of_unseen, of_seen] = [&unseen, &seen].map(|it| scene.remote(redaction(BOB, it)));
    scene.remote(cara("join"));
    assert_eq!(scene.pdu_for("c.test", &of_seen).unwrap(), scene.pdu(&of_seen));
    assert!(scene.pdu_for("c.test", &of_unseen).unwrap()["redacts"].is_null());
}

#[test]
fn walks_stop_where_they_are_told_to() {
    let (mut scene, join) = Scene::joined(V11);
    let line = ["1", "2", "3", "4"].map(|body| scene.remote(message(BOB, body)));
    let ids = |walk| {
        Vec::from_iter(scene.ask("b.test", walk).unwrap().events.into_iter().map(|event| event.id))
    };
    let missing = |limit| Walk::Missing {
        earliest: vec![join.clone()],
        latest: vec![line[3].clone()],
        limit,
        min_depth: 0,
    };
    assert_eq!(ids(missing(10)), line[..3]);
    assert_eq!(ids(missing(2)), line[1..3]);
    assert_eq!(
        ids(Walk::Backfill { from: vec![line[1].clone()], limit: 2 }),
        [&*line[1], &line[0]]
    );
    assert_eq!(ids(Walk::StateBefore(join.clone())).len(), scene.history.state_before(&join).len());
    assert_eq!(ids(Walk::AuthChain(join)).len(), 4);
}

#[test]
fn the_server_acl_shuts_a_member_server_out() {
    let (mut scene, join) = Scene::joined(V11);
    scene.remote(setting(ADMIN, "server_acl", json!({"allow": ["*", 7], "deny": ["b.*"]})));
    let admit = |server: &str| {
        scene.partition.read(AdmitServer {
            room: scene.history.room.clone(),
            server: server.try_into().unwrap(),
        })
    };
    assert_eq!(admit("a.test").unwrap(), Some(V11));
    assert_eq!(status(admit("b.test:8448")), 403);
    assert_eq!(status(scene.pdu_for("b.test", &join)), 403);
}

#[test]
fn a_server_is_sent_the_kick_of_its_last_member_and_nothing_after() {
    let (mut scene, _) = Scene::joined(V11);
    scene.remote(scene.history.power_levels(ADMIN, &[(ANN, 50)]));
    let kick = scene.send(member(ANN, BOB, "leave")).unwrap();
    let after = scene.send(message(ANN, "he has gone")).unwrap();
    assert_eq!(scene.sent_to("b.test"), [scene.pdu(&kick)]);
    assert_eq!(scene.sent_to("a.test"), [scene.pdu(&kick), scene.pdu(&after)]);
    assert!(scene.sent_to(LOCAL_SERVER).is_empty());
}

#[test]
fn a_join_that_we_host_is_passed_on_and_its_server_gets_what_it_missed() {
    let (mut scene, fork) = Scene::joined(V11);
    let meanwhile = scene.remote(message(BOB, "between make_join and send_join"));
    let join = scene.history.add(&[&fork], member("@cara:c.test", "@cara:c.test", "join"));
    scene.receive(ReceiveEvents { source: Source::Handshake, ..scene.history.push(&[&join]) });
    assert_eq!(scene.sent_to("b.test"), [scene.pdu(&join)]);
    assert_eq!(scene.sent_to("c.test"), [scene.pdu(&join), scene.pdu(&meanwhile)]);
}

#[test]
fn the_graph_reads_at_every_position_as_it_did_then() {
    let mut scene = Scene::outside(V11);
    let join = scene.history.append(member(ANN, ANN, "join"));
    let first = scene.history.append(message(BOB, "1"));
    let drafts = [
        message(BOB, "2"),
        message(BOB, "3"),
        redaction(BOB, &first),
        message(BOB, "4"),
        setting(ADMIN, "topic", json!({})),
        member(ADMIN, BOB, "ban"),
        message(ADMIN, "5"),
        setting(ADMIN, "server_acl", json!({"allow": ["a.test"]})),
        message(ADMIN, "6"),
    ];
    let mut events = vec![first];
    events.extend(drafts.map(|draft| scene.history.append(draft)));
    let read = |scene: &Scene, at| {
        let (store, room) = (&scene.partition, || scene.history.room.clone());
        let unknown = FindUnknown { room: room(), events: events.clone(), as_parents: true };
        let mut seen = vec![
            format!("{:?}", store.read_at(at, ReadRoomVersion { room: room() })),
            format!("{:?}", store.read_at(at, ReadOutline { room: room(), around: None })),
            format!("{:?}", store.read_at(at, unknown)),
        ];
        for event in &events {
            let (server, walk) = ("b.test".try_into().unwrap(), Walk::Event(event.clone()));
            seen.push(format!("{:?}", store.read_at(at, ReadGraph { room: room(), server, walk })));
            seen.push(format!("{:?}", store.read_at(at, FindEvent { event: event.clone() })));
        }
        seen
    };

    let mut past = vec![(scene.seen, read(&scene, scene.seen))];
    let mut steps = vec![scene.history.join(&join)];
    steps.extend([0..1, 1..3].map(|some| scene.history.push(&Vec::from_iter(&events[some]))));
    steps.extend(events[3..].iter().map(|event| scene.history.push(&[event])));
    for step in steps {
        scene.receive(step).unwrap();
        past.push((scene.seen, read(&scene, scene.seen)));
        past.iter().for_each(|(at, then)| assert_eq!(read(&scene, *at), *then, "at {at}"));
    }
}

/// The invitee's server may have kept either of two invites, and takes only a removal that cites it.
#[test]
fn a_kick_ends_every_invite_that_was_offered() {
    const CARA: &str = "@cara:c.test";
    for is_added in [true, false] {
        let (mut scene, _) = Scene::joined(V11);
        scene.remote(scene.history.power_levels(ADMIN, &[(ANN, 50)]));
        let invite = |reason| {
            draft(
                ANN,
                "m.room.member",
                Some(CARA),
                json!({"membership": "invite", "reason": reason}),
            )
        };
        let first = scene.send(invite("first")).unwrap();
        let mut second = OwnedEventId::try_from("$lost").unwrap();
        if is_added {
            second = scene.send(invite("second")).unwrap();
        } else {
            let (room, invite) = (scene.history.room.clone(), second.clone());
            let (inviter, invitee) = (ANN.try_into().unwrap(), CARA.try_into().unwrap());
            let lost = halyard_protocol::errands::WithdrawInvite { room, invite, inviter, invitee };
            scene.partition.write(lost).unwrap();
        }
        assert!(scene.sent_to("c.test").is_empty());
        scene.send(member(ANN, CARA, "leave")).unwrap();
        let sent = scene.sent_to("c.test");
        for invite in [first, second] {
            let cites =
                |it: &&Value| it["auth_events"].as_array().unwrap().contains(&json!(invite));
            assert_eq!(sent.iter().filter(cites).count(), 1);
        }
    }
}

/// `said <- {Cara joins <- the room closes, redaction}`, where the merge undoes her join.
#[test]
fn a_redaction_that_tells_a_server_that_it_is_out_still_names_its_target() {
    let (mut scene, _) = Scene::joined(RoomVersionId::V10);
    let said = scene.remote(message(BOB, "oops"));
    scene.remote(member("@cara:c.test", "@cara:c.test", "join"));
    scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "invite"})));
    let redaction = scene.history.add(&[&said], redaction(BOB, &said));
    scene.push(&[&redaction]);
    assert_eq!(scene.sent_to("c.test").last().unwrap()["redacts"], json!(said));
}

/// `old <- Cara joins <- base <- {hers, lacked <- newest}`
#[test]
fn missing_events_end_where_the_askers_tips_or_join_have_passed() {
    let (mut scene, _) = Scene::joined(RoomVersionId::V11);
    let cara = "@cara:c.test";
    let old = scene.remote(message(BOB, "old"));
    scene.remote(member(cara, cara, "join"));
    let [base, lacked, newest] =
        ["base", "lacked", "newest"].map(|it| scene.remote(message(BOB, it)));
    let hers = scene.history.add(&[&base], message(cara, "hers"));
    let missing = |scene: &Scene, latest: &OwnedEventId| {
        let (earliest, latest) = (vec![hers.clone()], vec![latest.clone()]);
        let page = scene.ask("c.test", Walk::Missing { earliest, latest, limit: 10, min_depth: 0 });
        Vec::from_iter(page.unwrap().events.into_iter().map(|it| it.id))
    };
    assert_eq!(missing(&scene, &newest), [base.clone(), lacked.clone()]);
    scene.push(&[&hers]);
    assert_eq!(missing(&scene, &newest), [lacked]);
    assert!(missing(&scene, &base).contains(&old));
}

/// `Ann joins <- {goodbye <- Bob is kicked <- secret <- Amy joins, Bob is renamed}`. The rename cites a join
/// that we hold only as state, so what was said while he was out is sealed against his server.
#[test]
fn a_server_that_is_sealed_out_can_still_place_what_follows() {
    let (mut scene, fork) = Scene::joined(V11);
    scene.remote(message(ADMIN, "goodbye"));
    let kick = scene.remote(member(ADMIN, BOB, "leave"));
    let secret = scene.send(message(ANN, "secret")).unwrap();
    scene.commit();
    let amy = format!("@amy:{LOCAL_SERVER}");
    let join = scene.send(member(&amy, &amy, "join")).unwrap();
    scene.commit();
    let renamed = json!({ "membership": "join", "displayname": "B" });
    let rename = scene.history.add(&[&fork], draft(BOB, "m.room.member", Some(BOB), renamed));
    scene.push(&[&rename]);

    let (earliest, latest) = (vec![kick], vec![join]);
    for walk in
        [Walk::Missing { earliest, latest, limit: 10, min_depth: 0 }, Walk::Event(secret.clone())]
    {
        let served = scene.ask("b.test", walk).unwrap().events;
        assert_eq!(Vec::from_iter(served.iter().map(|it| &it.id)), [&secret]);
        assert!(!served[0].pdu.as_str().contains("secret"));
    }
    let history = scene.ask("b.test", Walk::Backfill { from: vec![secret], limit: 1 });
    assert!(history.unwrap().events.is_empty());
}
