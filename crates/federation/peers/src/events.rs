//! The first checks on a received event: its form, its signatures and its content hash.
//!
//! An event that fails the first two is dropped, and one with a wrong hash or too deep a content
//! is redacted. The auth rules are the room's business.
//! Large batches are checked on every core, off the async threads.

use std::{
    collections::{BTreeMap, HashMap},
    slice,
    sync::Arc,
};

use futures::{StreamExt, future::join_all, stream};
use halyard_budget::{check_tree_of_event, contain};
use halyard_identity::{Object, cited_ids, named, nests_too_deeply, pruned};
use halyard_model::{Error, MEMBER, Membership, Result, SignedEvent};
use halyard_protocol::outgoing::ServerKey;
use ruma::{
    OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, SigningKeyAlgorithm, UserId,
    room_version_rules::RoomVersionRules,
    serde::{Base64, base64::Standard},
    signatures::verify_canonical_json_bytes,
};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{
    Peers,
    keys::{Need, all_met},
};

/// A batch this small is checked sooner than it is handed to another thread.
const CHECKED_IN_PLACE: usize = 2;
/// Few enough that one transaction of 50 is spread over several cores.
const EVENTS_A_TASK: usize = 10;
const KEY_FETCHES_AT_ONCE: usize = 64;
/// More than a server's name and a few keys' ids.
const MAX_AWAITED_CHARS: usize = 400;

/// An event that passed, or yet may, with the fields that federation needs.
#[derive(Clone, Debug)]
pub struct Pdu {
    pub signed: SignedEvent,
    pub sender: OwnedUserId,
    pub kind: String,
    pub state_key: Option<String>,
    pub prev_events: Vec<OwnedEventId>,
    pub auth_events: Vec<OwnedEventId>,
    /// Its content is not what was signed, so it is redacted.
    pub fails_hash: bool,
    /// A signer and its keys, if none of those could be had. The event is then [unchecked](Checked::unchecked).
    pub awaits: Option<String>,
}

impl Pdu {
    /// Whether an event that is yet to be checked came without the content that its hash is of.
    pub fn is_pruned(raw: &RawValue) -> bool {
        Object::parse(raw.get()).is_ok_and(|event| event.is_whole() != Some(true))
    }

    /// Whose membership it sets, and to what, if it is a member event.
    pub fn membership(&self) -> Option<(&UserId, Membership)> {
        #[derive(Deserialize)]
        struct Member {
            membership: Membership,
        }

        let target = self.state_key.as_deref().filter(|_| self.kind == MEMBER)?.try_into().ok()?;
        let Content { content } = self.signed.pdu.parse().ok()?;
        Some((target, serde_json::from_str::<Member>(content.get()).ok()?.membership))
    }
}

#[derive(Debug, Default)]
pub struct Checked {
    /// In the order given.
    pub passed: Vec<Pdu>,
    /// With the id, if the event is sound enough to have one.
    pub dropped: Vec<(Option<OwnedEventId>, Error)>,
    /// Those of the dropped that lack only a key, which may yet be had some day.
    pub unchecked: Vec<Pdu>,
    /// Set if such a key may soon be had.
    pub postponed: Option<Error>,
    /// Set if our own archive of keys failed.
    pub failure: Option<Error>,
}

impl Checked {
    /// For callers that would rather try again than do without an event.
    pub fn settled(mut self) -> Result<Self> {
        self.failure.take().or(self.postponed.take()).map_or(Ok(self), Err)
    }
}

#[derive(Deserialize)]
struct Fields {
    #[serde(rename = "content")]
    _content: serde::de::IgnoredAny,
    room_id: Option<OwnedRoomId>,
    sender: OwnedUserId,
    #[serde(rename = "type")]
    kind: String,
    state_key: Option<String>,
    origin_server_ts: i64,
    #[serde(deserialize_with = "cited_ids")]
    prev_events: Vec<OwnedEventId>,
    #[serde(deserialize_with = "cited_ids")]
    auth_events: Vec<OwnedEventId>,
    signatures: BTreeMap<String, BTreeMap<String, serde::de::IgnoredAny>>,
}

#[derive(Deserialize)]
struct Content<'a> {
    #[serde(borrow)]
    content: &'a RawValue,
}

/// A well-formed event, and the signatures that it must have.
struct Unverified {
    pdu: Pdu,
    needs: Vec<(OwnedServerName, Need)>,
}

impl Unverified {
    fn awaited_key(&self, keys: &Keys) -> Option<String> {
        let mut needs = self.needs.iter();
        let (server, need) =
            needs.find(|(server, it)| !all_met(slice::from_ref(it), &keys[server]))?;
        let Need::Event { keys, .. } = need else { return None };
        Some(format!("{server} {keys:?}").chars().take(MAX_AWAITED_CHARS).collect())
    }
}

type Dropped = (Option<OwnedEventId>, Error);
type Keys = HashMap<OwnedServerName, Arc<[ServerKey]>>;

impl Peers {
    pub async fn check_events(
        &self,
        room: &RoomId,
        rules: &RoomVersionRules,
        events: Vec<Box<RawValue>>,
    ) -> Checked {
        let mut checked = Checked::default();
        let (room, its_rules) = (room.to_owned(), rules.clone());
        let mut sound = Vec::new();
        for outcome in self.on_cores(events, move |raw| parse(&raw, &room, &its_rules)).await {
            match outcome {
                Ok(event) => sound.push(event),
                Err(dropped) => checked.dropped.push(dropped),
            }
        }
        let keys = self.keys_for(&sound, &mut checked).await;
        let unchecked = sound.iter().filter_map(|event| {
            Some(Pdu { awaits: Some(event.awaited_key(&keys)?), ..event.pdu.clone() })
        });
        checked.unchecked = unchecked.collect();
        let rules = rules.clone();
        for outcome in self.on_cores(sound, move |event| verify(event, &keys, &rules)).await {
            match outcome {
                Ok(pdu) => checked.passed.push(pdu),
                Err(dropped) => checked.dropped.push(dropped),
            }
        }
        metrics::counter!("halyard_federation_events_dropped_total")
            .increment(checked.dropped.len() as u64);
        checked
    }

    pub async fn check_event(
        &self,
        room: &RoomId,
        rules: &RoomVersionRules,
        event: Box<RawValue>,
    ) -> Result<Pdu> {
        let mut checked = self.check_events(room, rules, vec![event]).await.settled()?;
        checked.passed.pop().ok_or_else(|| checked.dropped.remove(0).1)
    }

    async fn keys_for(&self, events: &[Unverified], checked: &mut Checked) -> Keys {
        let mut needs = HashMap::<_, Vec<_>>::new();
        for (server, need) in events.iter().flat_map(|event| &event.needs) {
            needs.entry(server.clone()).or_default().push(need.clone());
        }
        let mut lookups = stream::iter(needs)
            .map(|(server, needs)| async move { (self.look_up(&server, &needs).await, server) })
            .buffer_unordered(KEY_FETCHES_AT_ONCE);
        let mut keys = Keys::new();
        while let Some((found, server)) = lookups.next().await {
            let (found, postponed) = found.unwrap_or_else(|error| {
                checked.failure = Some(error);
                (self.keys_at_hand(&server), None)
            });
            checked.postponed = checked.postponed.take().or(postponed);
            keys.insert(server, found);
        }
        keys
    }

    /// Maps `items` in order. A batch waits for cores one task at a time, so that batches alternate,
    /// and a huge one delays a small one by a single task.
    async fn on_cores<T: Send + 'static, U: Send + 'static>(
        &self,
        items: Vec<T>,
        work: impl Fn(T) -> Result<U, Dropped> + Send + Sync + 'static,
    ) -> Vec<Result<U, Dropped>> {
        let work = move |item| contain("event", || work(item)).map_err(|error| (None, error))?;
        if items.len() <= CHECKED_IN_PLACE {
            return items.into_iter().map(work).collect();
        }
        let (work, mut items, mut tasks) = (Arc::new(work), items.into_iter(), Vec::new());
        while items.len() > 0 {
            let core = self.0.cores.clone().acquire_owned().await.expect("never closed");
            let (work, chunk): (_, Vec<T>) =
                (work.clone(), items.by_ref().take(EVENTS_A_TASK).collect());
            tasks.push(tokio::task::spawn_blocking(move || {
                let _core = core;
                chunk.into_iter().map(&*work).collect::<Vec<_>>()
            }));
        }
        let done = join_all(tasks).await;
        done.into_iter().flat_map(|chunk| chunk.expect("checking does not panic")).collect()
    }
}

fn parse(raw: &RawValue, room: &RoomId, rules: &RoomVersionRules) -> Result<Unverified, Dropped> {
    check_tree_of_event(raw.get()).map_err(|error| (None, error))?;
    let mut object = Object::parse(raw.get()).map_err(|error| (None, error))?;
    // Nothing vouches for it, so it is neither kept nor passed on.
    object.remove("unsigned");
    let mut signed = named(&object, rules).map_err(|error| (None, error))?;
    let malformed = |why: String| (Some(signed.id.clone()), Error::bad_json(why));
    let mut fields: Fields =
        signed.pdu.parse_strictly().map_err(|error| malformed(error.to_string()))?;
    let in_room = match &fields.room_id {
        Some(id) => id == room,
        // From version 12, a room is named after its create event.
        None => fields.kind == "m.room.create" && signed.id.as_str()[1..] == room.as_str()[1..],
    };
    if !in_room {
        return Err(malformed(format!("the event is not in {room}")));
    }
    let signers_of = |event: &Object| event.signers(rules).map_err(|it| malformed(it.to_string()));
    let mut signers = signers_of(&object)?;
    let is_whole = object.is_whole().ok_or_else(|| malformed("the event has no hash".into()))?;
    let fails_hash = !is_whole;
    if fails_hash || is_too_deep(&object) {
        let pruned = pruned(&object, rules).filter(|it| !is_too_deep(it));
        let pruned = pruned.ok_or_else(|| {
            let why = "the event nests too deeply, even when redacted";
            (Some(signed.id.clone()), Error::forbidden(why))
        })?;
        // A third-party invite needs no signature, but redaction can make an ordinary one of it.
        signers.extend(signers_of(&pruned)?);
        signed.pdu = pruned.to_json();
    }
    let needs = signers.into_iter().map(|server| {
        let keys = fields.signatures.remove(server.as_str()).unwrap_or_default();
        if keys.is_empty() {
            let unsigned = Error::forbidden(format!("{server} has not signed the event"));
            return Err((Some(signed.id.clone()), unsigned));
        }
        // Before room version 5, a key vouches for events of any date.
        let at_ms = fields.origin_server_ts.try_into().ok().filter(|_| rules.enforce_key_validity);
        let at_ms = at_ms.unwrap_or(0);
        let need = Need::Event { keys: keys.into_keys().collect(), at_ms };
        Ok((server, need))
    });
    let needs = needs.collect::<Result<_, _>>()?;
    let Fields { sender, kind, state_key, prev_events, auth_events, .. } = fields;
    let pdu =
        Pdu { signed, sender, kind, state_key, prev_events, auth_events, fails_hash, awaits: None };
    Ok(Unverified { pdu, needs })
}

/// Each signer must have signed with a key that was valid, and no such signature may be false.
fn verify(event: Unverified, keys: &Keys, rules: &RoomVersionRules) -> Result<Pdu, Dropped> {
    let Unverified { pdu, needs } = event;
    // Parsed again, because 80,000 parsed events would take much more memory than their text.
    let object = Object::of_canonical(pdu.signed.pdu.as_str()).expect("we wrote it");
    let text = object.signed_text(rules).expect("it has a type");
    let signatures = object.child("signatures").unwrap_or_default();
    for (server, need) in &needs {
        let theirs = signatures.child(server.as_str()).unwrap_or_default();
        let holds = |key: &ServerKey| {
            theirs.get::<Base64<Standard>>(&key.id).is_some_and(|signature| {
                let ed25519 = &SigningKeyAlgorithm::Ed25519;
                verify_canonical_json_bytes(ed25519, &key.public, signature.as_bytes(), &text)
                    .is_ok()
            })
        };
        let valid = keys[server].iter().filter(|key| need.is_met_by(key));
        let mut valid = valid.filter(|key| key.id.starts_with("ed25519:")).peekable();
        if valid.peek().is_none() || !valid.all(holds) {
            let why =
                format!("the event's signature does not hold: none of {server}'s keys made it");
            return Err((Some(pdu.signed.id), Error::forbidden(why)));
        }
    }
    Ok(pdu)
}

/// One such event would stop every client in the room from parsing its sync.
fn is_too_deep(event: &Object) -> bool {
    event.get::<&RawValue>("content").is_some_and(|it| nests_too_deeply(it.get().as_bytes()))
}
