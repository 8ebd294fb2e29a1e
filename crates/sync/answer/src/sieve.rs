//! The part of a filter that picks events by room, sender and type.
//!
//! A filter may list thousands of each. Names are looked up, not compared one by one. Only types
//! with a `*` must all be tried, so that is done once for each type, with pauses for other tasks.

use std::{collections::HashMap, sync::Arc};

use halyard_model::{AccountData, Event, Json};
use ruma::{
    OwnedRoomId, OwnedUserId, RoomId, UInt, UserId,
    api::client::filter::{self, RoomEventFilter, UrlFilter},
};
use serde::de::IgnoredAny;
use tokio::task::yield_now;
use wildmatch::WildMatchPattern;

use crate::{Merged, Shown, list::Style};

const WILDCARDS_BETWEEN_PAUSES: usize = 256;
/// Trying this many costs less than remembering the verdict.
const FEW_WILDCARDS: usize = 8;

/// An allow list, unless everything is allowed, and a deny list that wins. Both are sorted.
#[derive(Clone, Debug)]
pub(crate) struct Lists<T> {
    only: Option<Vec<T>>,
    never: Vec<T>,
}

impl<T> Default for Lists<T> {
    fn default() -> Self {
        Self { only: None, never: Vec::new() }
    }
}

/// The same on every node, and `start` if there are none.
pub(crate) fn hash_of_names(names: impl IntoIterator<Item: AsRef<str>>, start: u32) -> u32 {
    let mix = |hash: u32, name| hash.wrapping_mul(31).wrapping_add(name);
    names.into_iter().map(|name| halyard_model::Hint::of(name.as_ref()).0).fold(start, mix)
}

impl<T: AsRef<str>> Lists<T> {
    pub fn new(mut only: Option<Vec<T>>, mut never: Vec<T>) -> Self {
        for list in only.iter_mut().chain([&mut never]) {
            list.sort_unstable_by(|a, b| a.as_ref().cmp(b.as_ref()));
        }
        Self { only, never }
    }

    pub fn allow(&self, name: &str) -> bool {
        !has(&self.never, name) && self.only.as_ref().is_none_or(|only| has(only, name))
    }

    /// 0 if they allow all.
    pub fn hash(&self) -> u32 {
        let only = self.only.as_ref().map_or(0, |only| hash_of_names(only, 1));
        hash_of_names(&self.never, only.rotate_left(16))
    }

    pub fn allow_all(&self) -> bool {
        self.only.is_none() && self.never.is_empty()
    }
}

fn has(sorted: &[impl AsRef<str>], name: &str) -> bool {
    sorted.binary_search_by(|listed| listed.as_ref().cmp(name)).is_ok()
}

#[derive(Clone, Debug)]
pub struct EventFilter {
    rooms: Lists<OwnedRoomId>,
    senders: Lists<OwnedUserId>,
    types: Lists<String>,
    /// Each with the verdict on the types that it matches. Denials come first.
    wildcards: Vec<(WildMatchPattern<'*', '\0'>, bool)>,
    url: Option<UrlFilter>,
    style: Style,
    /// The caller's to apply.
    pub(crate) limit: usize,
}

impl Default for EventFilter {
    fn default() -> Self {
        let (rooms, senders, types, style) = Default::default();
        Self { rooms, senders, types, wildcards: Vec::new(), url: None, style, limit: usize::MAX }
    }
}

impl From<RoomEventFilter> for EventFilter {
    fn from(filter: RoomEventFilter) -> Self {
        let denied = filter.not_types.iter().map(|pattern| (pattern, false));
        let allowed = filter.types.iter().flatten().map(|pattern| (pattern, true));
        let wildcards = denied.chain(allowed).filter(|(pattern, _)| pattern.contains('*'));
        let limit = |limit: UInt| usize::try_from(limit).ok();
        Self {
            style: Style::of(Json::of(&filter).as_str()),
            wildcards: wildcards
                .map(|(text, verdict)| (WildMatchPattern::new(text), verdict))
                .collect(),
            rooms: Lists::new(filter.rooms, filter.not_rooms),
            senders: Lists::new(filter.senders, filter.not_senders),
            types: Lists::new(filter.types, filter.not_types),
            url: filter.url_filter,
            limit: filter.limit.and_then(limit).unwrap_or(usize::MAX),
        }
    }
}

impl From<filter::Filter> for EventFilter {
    fn from(global: filter::Filter) -> Self {
        let mut filter = RoomEventFilter::default();
        (filter.types, filter.not_types) = (global.types, global.not_types);
        filter.limit = global.limit;
        filter.into()
    }
}

impl EventFilter {
    pub fn sieve(&self) -> Sieve<'_> {
        Sieve { filter: self, verdicts: None }
    }

    pub(crate) fn allows_room(&self, room: &RoomId) -> bool {
        self.rooms.allow(room.as_str())
    }

    pub(crate) fn allows_sender(&self, sender: &UserId) -> bool {
        self.senders.allow(sender.as_str())
    }

    pub(crate) fn allows_content(&self, content: &Json) -> bool {
        self.url.is_none_or(|url| has_url(content) == (url == UrlFilter::EventsWithUrl))
    }

    /// Leaves in `state` what it lets through.
    pub(crate) async fn sift_state(&self, room: &RoomId, state: &mut Merged<Arc<Shown>>) {
        if self.allows_all(room) {
            return;
        }
        let mut sieve = self.sieve();
        for layer in state.layers() {
            let list = layer.list().clone();
            let left_out = match list.sifted(self.style) {
                Some(known) => known,
                None => {
                    let mut verdicts = Vec::new();
                    for shown in list.items() {
                        verdicts.push(sieve.allows(room, &shown.event).await);
                    }
                    list.sift(self.style, verdicts.into_iter())
                }
            };
            layer.leave_out_all(&left_out);
        }
    }

    /// Whether it lets every event of `room` through, so that none need be looked at.
    fn allows_all(&self, room: &RoomId) -> bool {
        self.allows_room(room) && self.allows_all_kinds() && self.senders.allow_all()
    }

    pub(crate) fn allows_all_kinds(&self) -> bool {
        self.types.allow_all() && self.url.is_none()
    }

    pub(crate) fn allows_all_sources(&self) -> bool {
        self.rooms.allow_all() && self.senders.allow_all()
    }

    /// The account data that it lets through, within its limit.
    pub(crate) async fn sift(&self, data: Vec<AccountData>) -> Vec<AccountData> {
        let (mut sieve, mut kept) = (self.sieve(), Vec::new());
        for data in data {
            if kept.len() < self.limit
                && self.allows_content(&data.content)
                && sieve.allows_type(&data.kind).await
            {
                kept.push(data);
            }
        }
        kept
    }

    /// Without a pause, for the few types that are judged once for each filter.
    pub(crate) fn allows_type(&self, kind: &str) -> bool {
        self.verdict(kind, first_match(&self.wildcards, kind))
    }

    fn verdict(&self, kind: &str, by_wildcard: Option<bool>) -> bool {
        match by_wildcard {
            Some(is_allowed) => is_allowed && !has(&self.types.never, kind),
            None => self.types.allow(kind),
        }
    }
}

fn first_match(wildcards: &[(WildMatchPattern<'*', '\0'>, bool)], kind: &str) -> Option<bool> {
    wildcards.iter().find(|(pattern, _)| pattern.matches(kind)).map(|(_, verdict)| *verdict)
}

/// One pass of a filter over some events.
pub struct Sieve<'a> {
    filter: &'a EventFilter,
    verdicts: Option<HashMap<String, bool>>,
}

impl Sieve<'_> {
    pub async fn allows(&mut self, room: &RoomId, event: &Event) -> bool {
        let filter = self.filter;
        filter.allows_room(room)
            && filter.allows_sender(&event.sender)
            && self.allows_type(&event.kind).await
            && filter.allows_content(&event.content)
    }

    pub async fn allows_type(&mut self, kind: &str) -> bool {
        if self.filter.wildcards.len() <= FEW_WILDCARDS {
            return self.filter.allows_type(kind);
        }
        Box::pin(self.try_many_wildcards(kind)).await
    }

    async fn try_many_wildcards(&mut self, kind: &str) -> bool {
        let verdicts = self.verdicts.get_or_insert_default();
        if let Some(known) = verdicts.get(kind) {
            return *known;
        }
        let mut by_wildcard = None;
        for wildcards in self.filter.wildcards.chunks(WILDCARDS_BETWEEN_PAUSES) {
            yield_now().await;
            by_wildcard = first_match(wildcards, kind);
            if by_wildcard.is_some() {
                break;
            }
        }
        *verdicts.entry(kind.to_owned()).or_insert(self.filter.verdict(kind, by_wildcard))
    }
}

fn has_url(content: &Json) -> bool {
    #[derive(serde::Deserialize)]
    struct Content {
        url: Option<IgnoredAny>,
    }
    content.parse::<Content>().is_ok_and(|content| content.url.is_some())
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;
    use serde_json::{from_value, json};

    use super::*;

    fn with_further_wildcards(count: usize) -> EventFilter {
        let never = (0..count).map(|n| format!("*.{n}.*"));
        let never = Vec::from_iter(never.chain(["*.topic".into(), "m.room.avatar".into()]));
        let filter = json!({"types": ["m.room.*", "a?", "x.topic"], "not_types": never});
        from_value::<RoomEventFilter>(filter).unwrap().into()
    }

    #[tokio::test]
    async fn a_star_matches_any_run_and_exclusion_wins() {
        for filter in [0, 2500].map(with_further_wildcards) {
            for kind in ["m.room.name", "a?"] {
                assert!(filter.sieve().allows_type(kind).await, "{kind}");
            }
            for kind in ["m.room.topic", "m.room.avatar", "x.topic", "ab"] {
                assert!(!filter.sieve().allows_type(kind).await, "{kind}");
            }
        }
    }

    #[tokio::test]
    async fn many_wildcards_are_tried_with_pauses_and_once_for_each_type() {
        let filter = with_further_wildcards(2500);
        let mut sieve = filter.sieve();
        for expected in [2502_usize.div_ceil(WILDCARDS_BETWEEN_PAUSES), 0] {
            let (mut judging, mut pauses) = (pin!(sieve.allows_type("m.room.name")), 0);
            while poll!(&mut judging).is_pending() {
                pauses += 1;
            }
            assert_eq!(pauses, expected);
        }
    }
}
