//! Lets an answer be larger than memory.
//!
//! Such an answer is worked out as any other, at one position, but from events whose long contents are
//! *deferred*: each is a small placeholder. The contents are then fetched a page at a time, as the client takes
//! the answer. A placeholder bears the answer's own random tag, which no client sees, so no user's text can pass for one.

use halyard_model::Json;
use ruma::{OwnedEventId, OwnedRoomId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    Owned, Query,
    history::{ReadChanges, ReadState, ReadSticky, ReadTimeline},
    request,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deferring<Q> {
    pub tag: u64,
    pub query: Q,
}

pub trait Deferrable: Query + Owned {
    const DEFERRING: &'static str;
}

impl Deferrable for ReadState {
    const DEFERRING: &'static str = "Query.ReadStateDeferring";
}

impl Deferrable for ReadChanges {
    const DEFERRING: &'static str = "Query.ReadChangesDeferring";
}

impl Deferrable for ReadSticky {
    const DEFERRING: &'static str = "Query.ReadStickyDeferring";
}

impl Deferrable for ReadTimeline {
    const DEFERRING: &'static str = "Query.ReadTimelineDeferring";
}

impl<Q: Deferrable> Query for Deferring<Q> {
    const NAME: &'static str = Q::DEFERRING;
    type Reply = Q::Reply;

    fn is_long(&self) -> bool {
        true
    }
}

impl<Q: Deferrable> Owned for Deferring<Q> {
    fn owner(&self) -> &str {
        self.query.owner()
    }
}

/// An event's `content`, or its `prev_content`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Content {
    Own(OwnedEventId),
    Previous(OwnedEventId),
}

/// As JSON, it stands for a content.
#[derive(Serialize, Deserialize)]
pub struct Placeholder {
    /// First, for [`Self::opening`].
    pub tag: u64,
    pub room: OwnedRoomId,
    pub of: Content,
    /// What filters and bundles ask of any content.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<bool>,
    #[serde(rename = "m.relates_to", skip_serializing_if = "Option::is_none")]
    pub relation: Option<Value>,
}

impl Placeholder {
    pub fn opening(tag: u64) -> String {
        format!(r#"{{"tag":{tag},"#)
    }
}

/// As many of the first as fit in a small reply. Like any read, it shows what is redacted or purged by now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadContents {
    pub room: OwnedRoomId,
    pub wanted: Vec<Content>,
}
request!(Query ReadContents by room -> Vec<Json>);

/// With one more item of 64 KiB, a page needs no raised [allowance](crate::Allowance).
const PAGE_BYTES: usize = 180 << 10;

/// The first `items`, until they fill a page.
pub fn page_of<T>(items: impl Iterator<Item = T>, bytes: impl Fn(&T) -> usize) -> Vec<T> {
    let mut total = 0;
    let fits = |item: &T| {
        let before = total;
        total += bytes(item);
        before < PAGE_BYTES
    };
    items.take_while(fits).collect()
}
