//! What a list or a subscription asks to be sent of each of its rooms.

use std::sync::Arc;

use halyard_model::MEMBER;
use ruma::UserId;
use serde::Serialize;

use crate::list::Style;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RoomExtensions {
    pub account_data: bool,
    pub receipts: bool,
    pub typing: bool,
    /// A request without it keeps the fingerprint that earlier releases gave it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub sticky: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wants {
    pub(super) timeline_limit: usize,
    pub(super) state: Arc<WantedState>,
    pub extensions: RoomExtensions,
    style: Style,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct WantedState {
    pub include: Patterns,
    /// From `include` only.
    pub exclude: Patterns,
    /// The types of which the user's own key is wanted.
    pub own: Patterns,
    pub lazy_members: bool,
    /// A whole room has all its members.
    pub all_members: bool,
}

/// A type and a key. `None` matches any.
type Pattern = (Option<String>, Option<String>);

/// Sorted.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Patterns(Box<[Pattern]>);

impl Wants {
    pub(super) fn new(
        timeline_limit: usize,
        state: WantedState,
        extensions: RoomExtensions,
    ) -> Self {
        Self { timeline_limit, style: Style::of(&state), state: Arc::new(state), extensions }
    }

    /// A lazy client is sent every member who changes, so that it never holds a stale one.
    /// The keys of [`Self::own_types`] come besides.
    pub(super) fn allows(&self, (kind, key): (&str, &str), user: &UserId) -> bool {
        let WantedState { include, exclude, lazy_members, .. } = &*self.state;
        (kind == MEMBER && *lazy_members)
            || (include.matches(kind, key) && !exclude.matches(kind, key))
            || (key == user.as_str() && self.wants_every_own_key())
    }

    pub(crate) fn allows_with_own(&self, key: (&str, &str), user: &UserId) -> bool {
        self.allows(key, user) || (key.1 == user.as_str() && self.own_types().any(|it| it == key.0))
    }

    /// The same for all of whom [`Self::allows`] says the same.
    pub(super) fn style(&self, user: &UserId) -> Style {
        if self.wants_every_own_key() { Style::of((self.style, user)) } else { self.style }
    }

    /// The types of which it asks for the user's own key.
    pub(super) fn own_types(&self) -> impl Iterator<Item = &str> {
        self.state.own.iter().filter_map(|(kind, _)| kind)
    }

    /// The members that it asks for by id.
    pub(super) fn named_members(&self) -> impl Iterator<Item = &str> {
        let named =
            self.state.include.iter().filter(|(kind, _)| kind.is_none_or(|it| it == MEMBER));
        named.filter_map(|(_, key)| key).filter(|key| key.starts_with('@'))
    }

    /// Whether whoever is sent this is also sent all that `other` asks for.
    pub(super) fn covers(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.extensions, other.extensions);
        self.timeline_limit >= other.timeline_limit
            && ours.account_data >= theirs.account_data
            && ours.receipts >= theirs.receipts
            && ours.typing >= theirs.typing
            && ours.sticky >= theirs.sticky
            && self.state.covers(&other.state)
    }

    /// Roughly the memory that it takes.
    pub(super) fn weight(&self) -> usize {
        let WantedState { include, exclude, own, .. } = &*self.state;
        let patterns = [include, exclude, own].into_iter().flat_map(Patterns::iter);
        let bytes = |part: Option<&str>| part.map_or(0, str::len);
        size_of::<Self>() + patterns.map(|(kind, key)| 64 + bytes(kind) + bytes(key)).sum::<usize>()
    }

    fn wants_every_own_key(&self) -> bool {
        self.state.own.has(None, None)
    }
}

impl WantedState {
    fn covers(&self, other: &Self) -> bool {
        self.lazy_members >= other.lazy_members
            && self.all_members >= other.all_members
            && self.include.has_all(&other.include)
            && self.own.has_all(&other.own)
            && other.exclude.has_all(&self.exclude)
    }
}

impl FromIterator<Pattern> for Patterns {
    fn from_iter<I: IntoIterator<Item = Pattern>>(patterns: I) -> Self {
        let mut patterns = Box::<[_]>::from_iter(patterns);
        patterns.sort_unstable();
        Self(patterns)
    }
}

impl Patterns {
    pub fn match_all_members(&self) -> bool {
        self.has_key(MEMBER, None)
    }

    fn matches(&self, kind: &str, key: &str) -> bool {
        self.has_key(kind, Some(key)) || self.has_key(kind, None)
    }

    fn has_all(&self, other: &Self) -> bool {
        other.iter().all(|(kind, key)| self.has(kind, key))
    }

    fn has_key(&self, kind: &str, key: Option<&str>) -> bool {
        self.has(Some(kind), key) || self.has(None, key)
    }

    fn has(&self, kind: Option<&str>, key: Option<&str>) -> bool {
        self.0.binary_search_by(|it| (it.0.as_deref(), it.1.as_deref()).cmp(&(kind, key))).is_ok()
    }

    fn iter(&self) -> impl Iterator<Item = (Option<&str>, Option<&str>)> {
        self.0.iter().map(|(kind, key)| (kind.as_deref(), key.as_deref()))
    }
}
