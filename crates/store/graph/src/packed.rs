//! The form in which a node is stored.
//!
//! Most of a signed event is the same in all of them, or is known from elsewhere: the names of its
//! fields, its room, and hashes that take a third more as text. A message's content, sender, type and
//! time are also in the room's history. So a row holds only the rest, and the text is built again.
//!
//! An event is packed only if building it again gives exactly the bytes that were signed. Any other
//! is stored whole, as disk formats 2 to 4 stored them all.

use std::{collections::BTreeMap, fmt, sync::Arc};

use base64::{
    Engine,
    display::Base64Display,
    engine::general_purpose::{GeneralPurpose, STANDARD_NO_PAD, URL_SAFE_NO_PAD},
};
use halyard_model::{Event, Json, SignedEvent};
use ruma::{EventId, OwnedEventId, OwnedUserId, RoomId, UserId};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, IgnoredAny, SeqAccess},
};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use crate::{EventNo, Gist, Node, SlotNo, pdu::Pdu, status::Verdict, storage::States};

/// Stands where a whole node has its number, which is never this.
const PACKED: EventNo = 0;

/// An event's id in 32 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventHash([u8; 32]);

impl EventHash {
    /// `None` for most ids of room versions 1 to 3.
    pub fn of(id: &EventId) -> Option<Self> {
        decoded(&URL_SAFE_NO_PAD, id.as_str().strip_prefix('$')?).map(Self)
    }

    pub fn id(&self) -> OwnedEventId {
        self.to_string().try_into().expect("a hash makes an event id")
    }
}

impl fmt::Display for EventHash {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "${}", Base64Display::new(&self.0, &URL_SAFE_NO_PAD))
    }
}

fn decoded<const N: usize>(alphabet: &GeneralPurpose, text: &str) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    (alphabet.decode_slice(text, &mut bytes).ok()? == N).then_some(bytes)
}

#[derive(Debug)]
pub enum StoredNode {
    Whole(Arc<Node>),
    Packed(Box<Packed>),
}

/// A [`StoredNode`] read for its id alone.
#[derive(Serialize)]
pub struct StoredId(pub OwnedEventId);

#[derive(Debug, Serialize, Deserialize)]
pub struct Packed {
    /// First, for [`StoredId`].
    id: EventHash,
    auth: SmallVec<[EventNo; 4]>,
    slot: Option<SlotNo>,
    verdict: Verdict,
    states: Option<States>,
    redacted_by: Option<EventNo>,
    frame: Frame,
    /// `None` if history has the event as it was signed.
    own: Option<Own>,
}

/// What no client is shown.
#[derive(Debug, Serialize, Deserialize)]
struct Frame {
    prev_events: SmallVec<[EventHash; 1]>,
    depth: u64,
    content_hash: [u8; 32],
    /// Of the sender's server, with its key's id.
    signature: Option<(String, [[u8; 32]; 2])>,
    /// Older releases of Synapse name the sender's server.
    has_origin: bool,
}

/// What makes a row readable without any other.
#[derive(Debug, Serialize, Deserialize)]
struct Own {
    /// A purged message leaves them out, since its node has their numbers.
    auth_events: SmallVec<[EventHash; 4]>,
    sender: OwnedUserId,
    kind: String,
    state_key: Option<String>,
    origin_server_ts: u64,
    content: Json,
}

/// Where a packed message finds what it leaves out.
pub trait Surroundings {
    fn id_of(&self, no: EventNo) -> OwnedEventId;
    /// The event as history holds it.
    fn shown(&self, id: &EventId) -> Arc<Event>;
}

impl StoredNode {
    /// In a form that needs no other row.
    pub fn of(node: &Arc<Node>, room: &RoomId) -> Self {
        let fields = &node.pdu.fields;
        let packed = Packed::of(node, room).and_then(|mut packed| {
            packed.own = Some(Own {
                auth_events: hashes_of(&fields.auth_events)?,
                sender: fields.sender.clone(),
                kind: fields.kind.as_str().into(),
                state_key: fields.state_key.clone(),
                origin_server_ts: fields.origin_server_ts.get().into(),
                content: Json::from(&*fields.content),
            });
            Some(packed)
        });
        packed.map_or_else(|| Self::Whole(node.clone()), Self::Packed)
    }

    /// As [`Self::of`], but as small as can be.
    pub fn purged(node: &Arc<Node>, room: &RoomId, around: &impl Surroundings) -> Self {
        let mut stored = Self::of(node, room);
        let cited = node.auth.iter().map(|no| around.id_of(*no));
        if let Self::Packed(packed) = &mut stored
            && cited.eq(node.pdu.fields.auth_events.iter().cloned())
        {
            packed.own.iter_mut().for_each(|own| own.auth_events.clear());
        }
        stored
    }

    /// Without what history will hold as `shown`, if that is a message as it was signed. Before
    /// history changes its copy, the node must be stored again by [`Self::of`].
    ///
    /// State keeps its own copy: resolution and joins read it in bulk, and clients' copy of it changes in more ways.
    pub fn sharing(
        node: &Node,
        room: &RoomId,
        shown: &Event,
        has_id: impl Fn(EventNo, &EventId) -> bool,
    ) -> Option<Self> {
        let fields = &node.pdu.fields;
        let is_alike = (&fields.state_key, &shown.state_key) == (&None, &None)
            && (&fields.sender, fields.kind.as_str()) == (&shown.sender, &*shown.kind)
            && u64::from(fields.origin_server_ts.get()) == shown.origin_server_ts
            && fields.content.get() == shown.content.as_str()
            && node.auth.len() == fields.auth_events.len()
            && node.auth.iter().zip(&fields.auth_events).all(|(no, id)| has_id(*no, id));
        is_alike.then(|| Packed::of(node, room))?.map(Self::Packed)
    }

    pub fn is_sharing(&self) -> bool {
        matches!(self, Self::Packed(packed) if packed.own.is_none())
    }

    pub fn gist(self) -> Gist {
        match self {
            Self::Whole(node) => node.gist(),
            Self::Packed(packed) => Gist {
                id: packed.id.id(),
                is_state: packed.own.is_some_and(|own| own.state_key.is_some()),
                is_out_of_band: packed.verdict == Verdict::OutOfBand,
                has_place: packed.states.is_some(),
                auth: packed.auth,
            },
        }
    }

    pub fn unpack(self, no: EventNo, room: &RoomId, around: &impl Surroundings) -> Arc<Node> {
        let Packed { id, auth, slot, verdict, states, redacted_by, frame, own } = match self {
            Self::Whole(node) => return node,
            Self::Packed(packed) => *packed,
        };
        let (id, prev_events) = (id.id(), ids_of(&frame.prev_events));
        let auth_events =
            match own.as_ref().filter(|it| !it.auth_events.is_empty() || redacted_by != Some(no)) {
                Some(own) => ids_of(&own.auth_events),
                None => auth.iter().map(|no| around.id_of(*no)).collect(),
            };
        let shown;
        let parts = match &own {
            Some(own) => {
                let state_key = own.state_key.as_deref();
                (&own.sender, &own.kind, state_key, own.origin_server_ts, &own.content)
            }
            None => {
                shown = around.shown(&id);
                (&shown.sender, &shown.kind, None, shown.origin_server_ts, &shown.content)
            }
        };
        let (sender, kind, state_key, origin_server_ts, content) = parts;
        let content = content.parse().expect("a Json holds valid JSON");
        let (auth_events, prev_events) = (&auth_events[..], &prev_events[..]);
        let parts =
            Parts { auth_events, content, origin_server_ts, prev_events, sender, state_key, kind };
        let pdu = Pdu::parse(SignedEvent { id, pdu: frame.around(room, parts) });
        let pdu = Arc::new(pdu.expect("these bytes were parsed before they were packed"));
        Arc::new(Node { no, pdu, auth, slot, verdict, states, redacted_by })
    }
}

fn hashes_of<C: FromIterator<EventHash>>(ids: &[OwnedEventId]) -> Option<C> {
    ids.iter().map(|id| EventHash::of(id)).collect()
}

fn ids_of(hashes: &[EventHash]) -> Vec<OwnedEventId> {
    hashes.iter().map(EventHash::id).collect()
}

impl Packed {
    fn of(node: &Node, room: &RoomId) -> Option<Box<Self>> {
        let Node { no: _, pdu, auth, slot, verdict, states, redacted_by } = node;
        let (frame, fields) = (Frame::of(pdu)?, &pdu.fields);
        let parts = Parts {
            auth_events: &fields.auth_events,
            content: &fields.content,
            origin_server_ts: fields.origin_server_ts.get().into(),
            prev_events: &fields.prev_events,
            sender: &fields.sender,
            state_key: fields.state_key.as_deref(),
            kind: fields.kind.as_str(),
        };
        (frame.around(room, parts) == pdu.signed.pdu).then_some(())?;
        Some(Box::new(Self {
            id: EventHash::of(pdu.id())?,
            auth: auth.clone(),
            slot: *slot,
            verdict: verdict.clone(),
            states: *states,
            redacted_by: *redacted_by,
            frame,
            own: None,
        }))
    }
}

struct Parts<'a> {
    auth_events: &'a [OwnedEventId],
    content: &'a RawValue,
    origin_server_ts: u64,
    prev_events: &'a [OwnedEventId],
    sender: &'a UserId,
    state_key: Option<&'a str>,
    kind: &'a str,
}

#[derive(Serialize, Deserialize)]
struct Hashes<'a> {
    sha256: &'a str,
}

type Signatures<'a> = BTreeMap<&'a str, BTreeMap<&'a str, &'a str>>;

impl Frame {
    fn of(pdu: &Pdu) -> Option<Self> {
        #[derive(Deserialize)]
        struct Proofs<'a> {
            #[serde(borrow)]
            hashes: Hashes<'a>,
            #[serde(borrow, default)]
            signatures: Signatures<'a>,
            origin: Option<IgnoredAny>,
        }
        let Proofs { hashes, signatures, origin } = pdu.signed.pdu.parse().ok()?;
        let signature = match signatures.into_values().flatten().next() {
            Some((key, text)) => {
                let bytes = decoded::<64>(&STANDARD_NO_PAD, text)?;
                Some((key.to_owned(), bytes.as_chunks().0.try_into().ok()?))
            }
            None => None,
        };
        Some(Self {
            prev_events: hashes_of(&pdu.fields.prev_events)?,
            depth: pdu.fields.depth,
            content_hash: decoded(&STANDARD_NO_PAD, hashes.sha256)?,
            signature,
            has_origin: origin.is_some(),
        })
    }

    /// The signed text. Stored rows depend on it, so it never changes.
    fn around(&self, room: &RoomId, parts: Parts) -> Json {
        /// In canonical order.
        #[derive(Serialize)]
        struct Signed<'a> {
            auth_events: &'a [OwnedEventId],
            content: &'a RawValue,
            depth: u64,
            hashes: Hashes<'a>,
            #[serde(skip_serializing_if = "Option::is_none")]
            origin: Option<&'a str>,
            origin_server_ts: u64,
            prev_events: &'a [OwnedEventId],
            room_id: &'a RoomId,
            sender: &'a UserId,
            #[serde(skip_serializing_if = "Option::is_none")]
            signatures: Option<Signatures<'a>>,
            #[serde(skip_serializing_if = "Option::is_none")]
            state_key: Option<&'a str>,
            #[serde(rename = "type")]
            kind: &'a str,
        }
        let Parts { auth_events, content, origin_server_ts, prev_events, sender, state_key, kind } =
            parts;
        let server = sender.server_name().as_str();
        let signature = self.signature.as_ref();
        let signature = signature.map(|(key, it)| (key, STANDARD_NO_PAD.encode(it.as_flattened())));
        let signatures = signature.as_ref().map(|(key, text)| [(key.as_str(), text.as_str())]);
        Json::of(&Signed {
            auth_events,
            content,
            depth: self.depth,
            hashes: Hashes { sha256: &STANDARD_NO_PAD.encode(self.content_hash) },
            origin: self.has_origin.then_some(server),
            origin_server_ts,
            prev_events,
            room_id: room,
            sender,
            signatures: signatures.map(|by_key| [(server, by_key.into())].into()),
            state_key,
            kind,
        })
    }
}

impl Serialize for StoredNode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Whole(node) => node.serialize(serializer),
            Self::Packed(packed) => (PACKED, packed).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for StoredNode {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let whole = |no, (pdu, auth, slot, verdict, states, redacted_by)| {
            Self::Whole(Arc::new(Node { no, pdu, auth, slot, verdict, states, redacted_by }))
        };
        deserializer.deserialize_tuple(2, EitherForm { whole, packed: Self::Packed })
    }
}

impl<'de> Deserialize<'de> for StoredId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let forms = EitherForm { whole: |_, id| Self(id), packed: |it: EventHash| Self(it.id()) };
        deserializer.deserialize_tuple(2, forms)
    }
}

/// Reads a row's first number, and then a `W` or a `P`.
struct EitherForm<T, W, P> {
    whole: fn(EventNo, W) -> T,
    packed: fn(P) -> T,
}

impl<'de, T, W: Deserialize<'de>, P: Deserialize<'de>> de::Visitor<'de> for EitherForm<T, W, P> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a stored node")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut row: A) -> Result<T, A::Error> {
        let read = match row.next_element()? {
            Some(PACKED) => row.next_element()?.map(self.packed),
            Some(no) => row.next_element()?.map(|rest| (self.whole)(no, rest)),
            None => None,
        };
        read.ok_or_else(|| de::Error::custom("the row ends early"))
    }
}
