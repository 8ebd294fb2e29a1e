//! The remote servers' writes: forks whose outcome is known without a resolver, and notes.
//!
//! ```text
//! join <- promote <- base <- overwrite <- add <- kick <- invite    (by the new moderator)
//!                     ^----- demote <- message <- message          (by the admin)
//! ```
//!
//! When the demotion arrives, resolution drops the moderator's branch: one key reverts to `base`
//! and the other is deleted, and so are two local users' memberships. The next round cites both
//! branches. Each round has a new moderator, so that no later promotion brings an old branch back.

use std::{slice::from_ref, time::Duration};

use anyhow::Result;
use halyard_sim::{Device, Draft, Method, RemoteServer, escape};
use rand::RngExt;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{
    PATIENCE, Run,
    caller::{Caller, SILENCE},
    writers::{late_retry, note_content, set},
};
use crate::{
    REMOTE_NAMES,
    record::{
        INVITE, JOIN, Key, LEAVE, MEMBER, Message, NEVER, Note, NoteId, Notice, Span, Version,
    },
};

const POWER_LEVELS: &str = "m.room.power_levels";
const PAUSE_AFTER_202: Duration = Duration::from_millis(100);

pub struct Forker {
    remote: RemoteServer,
    room: String,
    admin: String,
    /// The local user who is kicked, and the one who is invited.
    pawns: [String; 2],
    power_levels: Value,
    tips: Vec<String>,
}

impl Forker {
    pub async fn join(
        remote: &RemoteServer,
        creator: &Device,
        room: &str,
        pawns: &[Device],
    ) -> Result<Self> {
        let (admin, tips) =
            (remote.user("admin"), vec![join_as_admin(remote, creator, room).await?]);
        let path = format!("/rooms/{}/state/{POWER_LEVELS}/", escape(room));
        let mut power_levels = creator.get(&path).await?;
        power_levels["invite"] = json!(50);
        let pawns = [0, 1].map(|index| pawns[index].user_id.clone());
        Ok(Self { remote: remote.clone(), room: room.into(), admin, pawns, power_levels, tips })
    }

    /// The pawn who is to be kicked joined before the run.
    pub fn first_version(&self) -> Version {
        let key = Key::new(&self.room, MEMBER, &self.pawns[0]);
        Version { key, value: Some(JOIN.into()), span: Span { start: 0, end: 0 } }
    }

    pub async fn run(mut self, mut caller: Caller) {
        while caller.run.is_writing() {
            if let Err(error) = self.round(&mut caller).await {
                caller.run.break_down(format!("a fork in {}: {error:#}", self.room));
            }
        }
    }

    async fn round(&mut self, caller: &mut Caller) -> Result<()> {
        let moderator = self.remote.user(&caller.run.label());
        let [first, second, third] = [(); 3].map(|()| Some(caller.run.label()));
        let set =
            |sender, name, value| Draft::state(sender, Key::STATE, name, json!({"value": value}));
        let power = |level: u8| {
            let mut content = self.power_levels.clone();
            content["users"][&moderator] = level.into();
            Draft::state(&self.admin, POWER_LEVELS, "", content)
        };

        let join = self.send(caller, Draft::join(&moderator).after(&self.tips), &[]).await?;
        let promote = self.send(caller, power(50).after([join]), &[]).await?;
        let base = set(&self.admin, "reverted", &first).after([promote]);
        let base = self.send(caller, base, &[("reverted", &first)]).await?;
        let overwrite = set(&moderator, "reverted", &second).after([&base]);
        let overwrite = self.send(caller, overwrite, &[("reverted", &second)]).await?;
        let add = set(&moderator, "deleted", &third).after([overwrite]);
        let add = self.send(caller, add, &[("deleted", &third)]).await?;
        let ([member, stranger], [joined, invited]) =
            (&self.pawns, [JOIN, INVITE].map(|m| Some(m.into())));
        let kick = Draft::member(&moderator, member, LEAVE).after([add]);
        let kick = self.send(caller, kick, &[(member, &None)]).await?;
        let invite = Draft::member(&moderator, stranger, INVITE).after([kick]);
        let invite = self.send(caller, invite, &[(stranger, &invited)]).await?;
        let undone =
            [("reverted", &first), ("deleted", &None), (member, &joined), (stranger, &None)];
        let demote = self.send(caller, power(0).after([base]), &undone).await?;
        // It fails softly, so it must never be shown.
        let content = json!({"value": "hidden", "body": "hidden"});
        let hidden = Draft::state(&moderator, Key::STATE, "deleted", content).after([invite]);
        let hidden = self.send(caller, hidden, &[]).await?;
        self.tips = vec![hidden, self.say_twice(caller, demote).await?];
        Ok(())
    }

    /// Delivers an event, and records the values that it must lead to.
    async fn send(
        &self,
        caller: &mut Caller,
        draft: Draft,
        outcomes: &[(&str, &Option<String>)],
    ) -> Result<String> {
        caller.pause(150).await;
        let id = self.remote.build(&self.room, draft).await?;
        let (span, delivered) = deliver(&caller.run, &self.remote, &self.room, from_ref(&id)).await;
        caller.run.record().versions.extend(outcomes.iter().map(|&(name, value)| Version {
            key: Key::new(
                &self.room,
                if name.starts_with('@') { MEMBER } else { Key::STATE },
                name,
            ),
            value: value.clone(),
            span,
        }));
        delivered.map(|()| id)
    }

    /// Half the time, only the second message is sent, and the server has to fetch the first.
    async fn say_twice(&self, caller: &mut Caller, parent: String) -> Result<String> {
        let (mut ids, labels) = (vec![parent], [(); 2].map(|()| caller.run.label()));
        for label in &labels {
            let draft = Draft::message(&self.admin, label).after(ids.last());
            ids.push(self.remote.build(&self.room, draft).await?);
        }
        let sent = &ids[caller.rng.random_range(1..=2)..];
        let (span, delivered) = deliver(&caller.run, &self.remote, &self.room, sent).await;
        let cited = [None, Some(labels[0].clone())];
        caller.run.record().messages.extend(labels.into_iter().zip(cited).map(|(label, after)| {
            Message { room: self.room.clone(), label, after, event_ids: [].into(), span }
        }));
        delivered.map(|()| ids.swap_remove(2))
    }
}

/// Returns the event that gave the remote user power.
pub async fn join_as_admin(remote: &RemoteServer, creator: &Device, room: &str) -> Result<String> {
    let admin = remote.user("admin");
    remote.join(room, &admin).await?;
    let promotion = creator.set_power(room, &[(&admin, 100)]).await?;
    remote.pdu(room, &promotion).await.map(|_| promotion)
}

/// The caller keeps joining. Each time, one transaction brings its kick and then a message.
pub async fn evictions(mut caller: Caller, remote: RemoteServer, room: String) {
    let (admin, user) = (remote.user("admin"), caller.device.user_id.clone());
    let key = Key::new(&room, MEMBER, &user);
    let evict = async |caller: &mut Caller| {
        let join = (
            Method::POST,
            format!("/rooms/{}/join", escape(&room)),
            json!({"reason": caller.run.label()}),
        );
        set(caller, (key.clone(), Some(JOIN)), join).await;
        let joined = caller.device.state_id(&room, MEMBER, &user).await?;
        let kick = remote.build(&room, Draft::member(&admin, &user, LEAVE).after([joined])).await?;
        let label = caller.run.label();
        let secret = remote.build(&room, Draft::message(&admin, &label).after([&kick])).await?;
        let (span, delivered) = deliver(&caller.run, &remote, &room, &[kick, secret]).await;
        let mut record = caller.run.record();
        record.versions.push(Version { key: key.clone(), value: None, span });
        record.secrets.insert((user.clone(), label.clone()));
        let event_ids = [].into();
        record.messages.push(Message { room: room.clone(), label, after: None, event_ids, span });
        delivered
    };
    while caller.pause(1500).await {
        if let Err(error) = evict(&mut caller).await {
            caller.run.break_down(format!("kicking {user}: {error:#}"));
        }
    }
}

/// Sends a message whose parent cannot be fetched, and then that parent.
pub async fn gaps(mut caller: Caller, remote: RemoteServer, room: String, mut tip: String) {
    let user = remote.user("admin");
    let mut leave_gap = async |run: &Run| {
        let [late, early] = [(); 2].map(|()| run.label());
        let parent = remote.build(&room, Draft::message(&user, &late).after([&tip])).await?;
        tip = remote.build(&room, Draft::message(&user, &early).after([&parent])).await?;
        remote.set_hidden(&room, &parent, true)?;
        let (span, first) = deliver(run, &remote, &room, from_ref(&tip)).await;
        remote.set_hidden(&room, &parent, false)?;
        let (Span { end, .. }, second) = deliver(run, &remote, &room, from_ref(&parent)).await;
        let message = |label, after, span| Message {
            room: room.clone(),
            label,
            after,
            event_ids: [].into(),
            span,
        };
        let mut record = run.record();
        record.after_gaps.insert(early.clone());
        record.messages.extend([
            message(late.clone(), None, Span { end, ..span }),
            message(early, Some(late), span),
        ]);
        first.and(second)
    };
    while caller.pause(1500).await {
        if let Err(error) = leave_gap(&caller.run).await {
            caller.run.break_down(format!("leaving a gap: {error:#}"));
        }
    }
}

/// Sends to-device messages, now and then more in one transaction than one answer can carry.
pub async fn notes(mut caller: Caller, remote: RemoteServer, recipient: Device) {
    let (sender, mut next) = (remote.user("admin"), 0);
    let mut sent = Vec::new();
    let send = async |run: &Run, edus: Vec<Value>| {
        let for_no_device = mail(&remote, &run.label(), json!({&recipient.user_id: {"NONE": {}}}));
        transact(run, &remote, (Vec::new(), edus), Some(vec![for_no_device])).await
    };
    while caller.pause(300).await {
        let count = if caller.rng.random_bool(0.05) { 100 } else { 2 };
        let id = |number| NoteId {
            sender: sender.clone(),
            recipient: recipient.user_id.clone(),
            number,
        };
        let ids: Vec<_> = (next..next + count).map(id).collect();
        let edus =
            ids.iter().map(|id| mail(&remote, &caller.run.label(), note_content(id, &recipient)));
        let edus: Vec<_> = edus.collect();
        let (span, mut outcome) = send(&caller.run, edus.clone()).await;
        caller.run.record().notes.extend(ids.into_iter().map(|id| Note { id, span }));
        sent.push(edus);
        if let Some(edus) = late_retry(&mut caller, &sent) {
            outcome = outcome.and(send(&caller.run, edus.clone()).await.1);
        }
        if let Err(error) = outcome {
            caller.run.break_down(format!("remote to-device messages: {error:#}"));
        }
        next += count;
    }
}

pub async fn deliver(
    run: &Run,
    remote: &RemoteServer,
    room: &str,
    ids: &[String],
) -> (Span, Result<()>) {
    let pdus = match remote.built(room, ids) {
        Ok(pdus) => pdus,
        Err(error) => return (Span { start: run.now(), end: NEVER }, Err(error)),
    };
    // The receipt of someone who is not in the room has no effect. Only mail is sure to see a spool.
    let read = json!({remote.user("nobody"): {"event_ids": [ids[0]], "data": {"ts": 1}}});
    let receipt = json!({"edu_type": "m.receipt", "content": {room: {"m.read": read}}});
    let trailer = vec![receipt, mail(remote, &run.label(), json!({}))];
    transact(run, remote, (pdus, Vec::new()), Some(trailer)).await
}

fn mail(remote: &RemoteServer, id: &str, messages: Value) -> Value {
    json!({"edu_type": "m.direct_to_device", "content": {
        "sender": remote.user("admin"), "type": Key::STATE, "message_id": id, "messages": messages,
    }})
}

/// Talks on a branch of its own, and changes its keys. A flaky server also goes offline.
pub async fn chatter(mut caller: Caller, remote: RemoteServer, room: String, mut tip: String) {
    let (user, is_flaky) = (remote.user("admin"), remote.name() == REMOTE_NAMES[1]);
    let mut chat = async |caller: &mut Caller, number: u64| {
        let label = caller.run.label();
        tip = remote.build(&room, Draft::message(&user, &label).after([&tip])).await?;
        let (span, delivered) = deliver(&caller.run, &remote, &room, from_ref(&tip)).await;
        let message =
            Message { room: room.clone(), label, after: None, event_ids: [].into(), span };
        caller.run.record().messages.push(message);
        let content = json!({"user_id": user, "device_id": "FAR", "stream_id": number});
        let edu = json!({"edu_type": "m.device_list_update", "content": content});
        // Nothing goes behind a change of keys, so only its repeat can tell when it has been announced.
        let (span, sent) = transact(&caller.run, &remote, (Vec::new(), vec![edu]), None).await;
        caller.run.record().key_changes.push(Notice {
            room: room.clone(),
            user: user.clone(),
            span,
        });
        delivered.and(sent)
    };
    for number in 1.. {
        if is_flaky && number % 8 == 0 {
            remote.set_offline(true);
            caller.pause(2000).await;
            remote.set_offline(false);
        }
        if !caller.pause(600).await {
            return;
        }
        if let Err(error) = chat(&mut caller, number).await {
            caller.run.break_down(format!("{} talking: {error:#}", remote.name()));
        }
    }
}

/// Sends PDUs and EDUs, and again after a silence, since a power cut drops connections without closing them.
///
/// After 202 it repeats them only half the time. Otherwise it goes on as Synapse does, so that only the spool
/// has them. It then sends `trailer`, which goes behind them, and takes its 200 for theirs.
async fn transact(
    run: &Run,
    remote: &RemoteServer,
    mut load: (Vec<Value>, Vec<Value>),
    trailer: Option<Vec<Value>>,
) -> (Span, Result<()>) {
    let start = run.now();
    let mut trailer = trailer.filter(|_| rand::random());
    let answered = async {
        let mut id = rand::random();
        loop {
            let (remote, (pdus, edus), sent) = (remote.clone(), load.clone(), run.now());
            let offer = async move { remote.offer(id, &pdus, &edus).await };
            match run.wait_or_watch("a transaction", SILENCE, offer).await.transpose()? {
                Some(Some(answer)) => return RemoteServer::ensure_none_is_refused(&answer),
                Some(None) => run.record().spooled.push(Span { start: sent, end: run.now() }),
                None => {
                    id = rand::random();
                    continue;
                }
            }
            if let Some(edus) = trailer.take() {
                (id, load) = (rand::random(), (Vec::new(), edus));
            }
            sleep(PAUSE_AFTER_202).await;
        }
    };
    let outcome = timeout(PATIENCE, answered).await.unwrap_or_else(|late| Err(late.into()));
    (Span { start, end: if outcome.is_ok() { run.now() } else { NEVER } }, outcome)
}
