//! The body of a request. Clients repeat all of it every time, so a parsed one is shared.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{Error, Hint, Result};
use ruma::{OwnedRoomId, RoomId};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::{
    Dialect, ListFilter, Wants,
    connection::Mark,
    fingerprint,
    repeats::{self, Subscriptions},
    selection::{Selection, Selections},
    wants::RoomExtensions,
};

/// Of lists, which a [`ListSet`](super::ListSet) must hold, and of subscriptions.
const MOST_SELECTIONS: usize = 100;
/// A parked poll holds its request. Element X's takes a quarter of this with 100 subscriptions.
const HEAVIEST: usize = 64 << 10;

#[derive(Debug)]
pub struct Request {
    pub dialect: Dialect,
    /// Of `conn_id`.
    pub(super) connection: u32,
    /// Of all that decides what is sent. While it stays the same, only a change is news.
    pub(super) shape: u64,
    pub(super) txn_id: Option<String>,
    pub lists: Vec<ListRequest>,
    /// Sorted by room.
    pub subscriptions: Vec<Subscription>,
    /// Each subscription's hint and place, sorted, so that a search follows no pointer.
    by_hint: Vec<(Hint, u32)>,
    /// Of the subscriptions, sorted.
    pub(super) marks: Vec<Mark>,
    pub account_data: bool,
    pub e2ee: bool,
    pub typing: bool,
    /// The most messages to send, if the extension is on.
    pub to_device: Option<usize>,
    pub to_device_since: Option<String>,
    /// Roughly the memory that it takes.
    pub weight: usize,
}

#[derive(Debug)]
pub struct ListRequest {
    pub(super) name: String,
    /// How many of the most recently active rooms are wanted.
    pub size: usize,
    /// Empty if it wants all of those. Otherwise where each range starts and ends, in order.
    pub edges: Vec<usize>,
    pub filter: ListFilter,
    pub wants: Wants,
    /// Of all but its size.
    pub(super) fingerprint: u64,
}

#[derive(Debug)]
pub struct Subscription {
    pub room: OwnedRoomId,
    pub wants: Arc<Wants>,
    pub(super) mark: Mark,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Body<'a> {
    conn_id: Option<String>,
    txn_id: Option<String>,
    #[serde(borrow)]
    lists: BTreeMap<String, &'a RawValue>,
    room_subscriptions: Subscriptions<'a>,
    extensions: Extensions,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Extensions {
    account_data: Extension,
    e2ee: Extension,
    receipts: Extension,
    to_device: Extension,
    typing: Extension,
    #[serde(rename = "org.matrix.msc4354.sticky_events")]
    sticky: Extension,
}

#[derive(Default, Deserialize)]
struct Extension {
    enabled: Option<bool>,
    lists: Option<Vec<String>>,
    rooms: Option<Vec<String>>,
    limit: Option<usize>,
    since: Option<String>,
}

impl Extension {
    fn is_on(&self) -> bool {
        self.enabled == Some(true)
    }
}

impl Extensions {
    /// Leaves nothing whose meaning depends on the dialect.
    fn normalize(&mut self, dialect: Dialect) -> Result<()> {
        if !dialect.is_stable() {
            let scoped =
                [&mut self.account_data, &mut self.receipts, &mut self.typing, &mut self.sticky];
            for scope in scoped.into_iter().flat_map(|it| [&mut it.lists, &mut it.rooms]) {
                scope.take_if(|names| names.iter().any(|name| name == "*"));
            }
        } else if self.to_device.limit == Some(0) {
            return Err(Error::bad_json("The limit of to_device must be at least 1"));
        }
        Ok(())
    }

    /// Those that apply to the list or subscription `name`, by the `scope` that each gives.
    fn of(&self, name: &str, scope: fn(&Extension) -> &Option<Vec<String>>) -> RoomExtensions {
        let is_named = |names: &Vec<String>| names.iter().any(|it| it == name);
        let [account_data, receipts, typing, sticky] =
            [&self.account_data, &self.receipts, &self.typing, &self.sticky].map(|extension| {
                extension.is_on() && scope(extension).as_ref().is_none_or(is_named)
            });
        RoomExtensions { account_data, receipts, typing, sticky }
    }
}

impl Request {
    /// Some fields of a body, which may be empty.
    pub fn decode<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T> {
        let fields = serde_json::from_slice(if json.is_empty() { b"{}" } else { json });
        fields.map_err(|error| match error.is_data() {
            true => Error::bad_json(error),
            false => Error::refused(400, "M_NOT_JSON", error),
        })
    }

    pub fn parse(dialect: Dialect, json: &[u8], selections: &Selections) -> Result<Self> {
        let (rest, taken_out) = repeats::split(json).unzip();
        let Body { conn_id, txn_id, lists, room_subscriptions, mut extensions } =
            Self::decode(rest.as_deref().unwrap_or(json))?;
        let room_subscriptions = taken_out.unwrap_or(room_subscriptions);
        extensions.normalize(dialect)?;
        if lists.len().max(room_subscriptions.len()) > MOST_SELECTIONS {
            return Err(Error::invalid_param(format!(
                "A request may have {MOST_SELECTIONS} lists and {MOST_SELECTIONS} subscriptions"
            )));
        }
        let lists = lists.into_iter().map(|(name, list)| {
            ListRequest::new(name, &*selections.get(dialect, list)?, &extensions)
        });
        let lists = lists.collect::<Result<Vec<_>>>()?;
        let mut weight = size_of::<Self>();
        weight += lists.iter().map(ListRequest::weight).sum::<usize>();

        let mut subscriptions = Vec::<Subscription>::with_capacity(room_subscriptions.len());
        let mut last: Option<(Arc<Selection>, Arc<Wants>)> = None;
        for (room, text) in room_subscriptions {
            let extensions = extensions.of(room.as_str(), |extension| &extension.rooms);
            let selection = selections.get(dialect, text)?;
            let wants = match last {
                Some((same, wants))
                    if same.asks_as(&selection) && wants.extensions == extensions =>
                {
                    wants
                }
                _ => {
                    let wants = selection.wants(extensions);
                    weight += wants.weight();
                    Arc::new(wants)
                }
            };
            let mark = Mark::of(selection.fingerprint(&room, &wants));
            last = Some((selection, wants.clone()));
            weight += size_of::<Subscription>() + room.as_str().len();
            subscriptions.push(Subscription { room, wants, mark });
        }

        let Extensions { account_data, e2ee, to_device, typing, .. } = extensions;
        weight += txn_id.iter().chain(&to_device.since).map(String::len).sum::<usize>();
        if weight > HEAVIEST {
            return Err(Error::too_large("The lists and subscriptions ask for too much state"));
        }
        let (account_data, e2ee, typing) = (account_data.is_on(), e2ee.is_on(), typing.is_on());
        let most_messages = to_device.is_on().then(|| to_device.limit.unwrap_or(usize::MAX).max(1));
        let mut marks = Vec::from_iter(subscriptions.iter().map(|subscription| subscription.mark));
        let of_edges = |edges: &[usize]| if edges.is_empty() { 0 } else { fingerprint(&edges) };
        let sizes = Vec::from_iter(
            lists.iter().map(|list| (list.fingerprint ^ of_edges(&list.edges), list.size)),
        );
        let shape = fingerprint(&(sizes, &marks, account_data, e2ee, most_messages.is_some()));
        marks.sort_unstable();
        let hints = subscriptions.iter().map(|it| Hint::of(it.room.as_str()));
        let mut by_hint = Vec::from_iter(hints.zip(0..));
        by_hint.sort_unstable();
        Ok(Self {
            dialect,
            connection: fingerprint(&conn_id) as u32,
            shape,
            by_hint,
            marks,
            txn_id,
            lists,
            subscriptions,
            account_data,
            e2ee,
            typing,
            to_device: most_messages,
            to_device_since: to_device.since.filter(|_| most_messages.is_some()),
            weight,
        })
    }

    /// Whether the very same body is likely to come again.
    pub fn repeats(&self) -> bool {
        self.txn_id.is_none() && self.to_device_since.is_none()
    }

    pub fn wants_rooms(&self) -> bool {
        !self.lists.is_empty() || !self.subscriptions.is_empty()
    }

    /// `hint` is the room's.
    pub fn subscription(&self, room: &RoomId, hint: Hint) -> Option<&Subscription> {
        let from = &self.by_hint[self.by_hint.partition_point(|it| it.0 < hint)..];
        let alike = from.iter().take_while(|it| it.0 == hint);
        alike.map(|it| &self.subscriptions[it.1 as usize]).find(|it| it.room == room)
    }
}

/// Each takes up to 20 bytes of a `pos`.
const MOST_RANGES: usize = 8;

fn edges_of(ranges: &[(usize, usize)]) -> Result<Vec<usize>> {
    let (mut ranges, mut edges) = (ranges.to_vec(), Vec::new());
    ranges.sort_unstable();
    for (first, last) in ranges {
        match edges.last_mut() {
            Some(end) if first <= *end => *end = last.saturating_add(1).max(*end),
            _ => edges.extend([first, last.saturating_add(1)]),
        }
    }
    if edges.len() > 2 * MOST_RANGES {
        return Err(Error::invalid_param(format!(
            "A list may have {MOST_RANGES} ranges that lie apart"
        )));
    }
    Ok(if matches!(edges[..], [0, _]) { Vec::new() } else { edges })
}

impl ListRequest {
    fn new(name: String, list: &Selection, extensions: &Extensions) -> Result<Self> {
        if list.ranges.iter().any(|(first, last)| first > last) {
            return Err(Error::invalid_param("A range must not end before it starts"));
        }
        let size = list.ranges.iter().map(|(_, last)| last.saturating_add(1)).max().unwrap_or(0);
        let filter = list.filter.clone().unwrap_or_default().checked()?;
        let extensions = extensions.of(&name, |extension| &extension.lists);
        let wants = list.wants(extensions);
        let edges = edges_of(&list.ranges)?;
        let fingerprint = match edges.is_empty() {
            true => list.fingerprint((&name, &filter), &wants),
            false => {
                let starts = Vec::from_iter(edges.iter().step_by(2));
                list.fingerprint((&name, &filter, starts), &wants)
            }
        };
        Ok(Self { fingerprint, name, size, edges, filter, wants })
    }

    fn weight(&self) -> usize {
        size_of::<Self>() + self.name.len() + self.wants.weight() + self.filter.weight()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn parse(body: Value) -> Result<Request> {
        Request::parse(Dialect::Unstable, body.to_string().as_bytes(), &Selections::default())
    }

    #[test]
    fn a_request_that_moves_any_end_of_a_range_is_another() {
        let shape = |ranges| {
            parse(json!({"lists": {"l": {"ranges": ranges, "timeline_limit": 1}}})).unwrap().shape
        };
        assert_ne!(shape([[0, 1], [8, 9]]), shape([[0, 5], [8, 9]]));
    }

    #[test]
    fn each_refusal_names_its_cause() {
        let many = Vec::from_iter((0..300).map(|n| (n.to_string(), "")));
        let lists = BTreeMap::from_iter((0..101).map(|n| (n, json!({}))));
        let heavy =
            BTreeMap::from_iter((0..9).map(|n| (n, json!({"required_state": many[..200]}))));
        for (body, cause) in [
            (json!({"lists": heavy}), "too much"),
            (json!({"lists": {"a": {"ranges": [[2, 1]]}}}), "end before"),
            (json!({"lists": {"a": {"ranges": [[-1, 1]]}}}), "invalid value"),
            (json!({"lists": {"a": {"filters": {"spaces": vec!["!x:h"; 101]}}}}), "100 spaces"),
            (json!({"lists": {"a": {"filters": {"tags": vec!["x"; 33]}}}}), "32 tags"),
            (json!({"lists": {"a": {"required_state": many}}}), "256"),
            (json!({"lists": lists}), "100 lists"),
            (json!({"room_subscriptions": {"nonsense": {}}}), "sigil"),
        ] {
            let error = parse(body).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
        assert!(parse(json!({"extensions": {"unknown": 1}})).is_ok());
    }

    #[test]
    fn each_refusal_of_the_stable_dialect_names_its_cause() {
        let many = vec![json!({}); 200];
        let state = |state| json!({"lists": {"a": {"required_state": state}}});
        for (body, cause) in [
            (json!({"lists": {"a": {"range": [2, 1]}}}), "end before"),
            (state(json!([["m.room.name", ""]])), "`include`"),
            (state(json!({"include": many, "exclude": many})), "256"),
            (json!({"extensions": {"to_device": {"enabled": true, "limit": 0}}}), "at least 1"),
        ] {
            let error = Request::parse(
                Dialect::Stable,
                body.to_string().as_bytes(),
                &Selections::default(),
            )
            .unwrap_err();
            assert!(error.to_string().contains(cause), "{error}");
        }
    }

    #[test]
    fn a_subscription_is_parsed_once_for_all_rooms_and_devices_of_one_dialect() {
        let selections = Selections::default();
        let parse = |dialect, rooms: std::ops::Range<u32>| {
            let each = |nth| (format!("!{nth}:h"), json!({"required_state": [["x", ""]]}));
            let body = json!({"room_subscriptions": BTreeMap::from_iter(rooms.map(each))});
            Request::parse(dialect, body.to_string().as_bytes(), &selections)
        };
        let [one, other] = [0..30, 30..60].map(|rooms| parse(Dialect::Unstable, rooms).unwrap());
        let is_shared =
            |it: &Subscription| Arc::ptr_eq(&it.wants.state, &one.subscriptions[0].wants.state);
        assert!(one.subscriptions.iter().chain(&other.subscriptions).all(is_shared));
        assert_ne!(one.marks, other.marks);
        assert!(parse(Dialect::Stable, 0..1).is_err(), "it has no pairs");
    }

    #[test]
    fn an_extension_applies_to_the_lists_and_subscriptions_that_it_names() {
        let request = parse(json!({
            "lists": {"a": {}, "b": {}},
            "room_subscriptions": {"!a:h": {}, "!b:h": {}},
            "extensions": {"typing": {"enabled": true, "lists": ["b"], "rooms": ["!a:h"]}},
        }));
        let Request { lists, subscriptions, .. } = request.unwrap();
        let wants =
            lists.iter().map(|it| &it.wants).chain(subscriptions.iter().map(|it| &*it.wants));
        let typing = Vec::from_iter(wants.map(|wants| wants.extensions.typing));
        assert_eq!(typing, [false, true, true, false]);
    }
}
