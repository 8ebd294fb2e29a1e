//! What a search asks for, and the token with which it goes on.

use std::collections::{BTreeSet, HashSet};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use halyard_answer::EventFilter;
use halyard_http::check_choice;
use halyard_model::{Error, Result};
use halyard_protocol::search::{Key, Precedence, Wanted};
use ruma::{
    OwnedUserId,
    api::client::filter::{RoomEventFilter, UrlFilter},
};
use serde::{Deserialize, Serialize};

use crate::people::search_term;

const DEFAULT_RESULTS: usize = 10;
const MOST_RESULTS: usize = 100;
const MOST_EVENTS_A_SIDE: u32 = 20;

#[derive(Deserialize)]
pub struct Body {
    search_categories: Categories,
}

#[derive(Deserialize)]
struct Categories {
    room_events: Option<RoomEvents>,
}

#[derive(Deserialize)]
struct RoomEvents {
    search_term: String,
    keys: Option<Vec<String>>,
    filter: Option<RoomEventFilter>,
    order_by: Option<String>,
    event_context: Option<Around>,
    include_state: Option<bool>,
    groupings: Option<Groupings>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(default)]
pub struct Around {
    pub before_limit: u32,
    pub after_limit: u32,
    pub include_profile: bool,
}

impl Default for Around {
    fn default() -> Self {
        Self { before_limit: 5, after_limit: 5, include_profile: false }
    }
}

#[derive(Deserialize)]
struct Groupings {
    #[serde(default)]
    group_by: Vec<GroupBy>,
}

#[derive(Deserialize)]
struct GroupBy {
    key: Option<Grouping>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grouping {
    RoomId,
    Sender,
}

/// A `next_batch`. It gives no right: any other only begins the page elsewhere.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub below: Precedence,
    /// It goes on within this room or sender.
    pub group: Option<(Grouping, String)>,
}

impl Batch {
    pub fn print(&self) -> String {
        URL_SAFE_NO_PAD.encode(postcard::to_stdvec(self).expect("it has a binary form"))
    }

    fn parse(text: &str) -> Result<Self> {
        let batch = URL_SAFE_NO_PAD.decode(text).ok().and_then(|bytes| {
            let (batch, rest) = postcard::take_from_bytes(&bytes).ok()?;
            rest.is_empty().then_some(batch)
        });
        batch.ok_or_else(not_a_batch)
    }
}

fn not_a_batch() -> Error {
    Error::invalid_param("`next_batch` is not from a search of this server")
}

pub struct Criteria {
    term: String,
    keys: Vec<Key>,
    is_ranked: bool,
    below: Option<Precedence>,
    /// Narrowed to `group`.
    pub filter: RoomEventFilter,
    pub group: Option<(Grouping, String)>,
    pub limit: usize,
    pub around: Option<Around>,
    pub includes_state: bool,
    pub groupings: BTreeSet<Grouping>,
}

impl Criteria {
    /// `None` if the body names no category that there is.
    pub fn parse(body: Body, batch: Option<&str>) -> Result<Option<Self>> {
        let Some(asked) = body.search_categories.room_events else { return Ok(None) };
        if search_term(&asked.search_term)?.is_empty() {
            return Err(Error::invalid_param("`search_term` is empty"));
        }
        check_choice("order_by", asked.order_by.as_ref(), &["rank", "recent"])?;
        for key in asked.keys.iter().flatten() {
            check_choice("keys", Some(key), &Key::ALL.map(Key::path))?;
        }
        let is_asked =
            |key: &Key| asked.keys.as_ref().is_none_or(|it| it.contains(&key.path().into()));
        let mut filter = asked.filter.unwrap_or_default();
        let limit =
            filter.limit.map_or(DEFAULT_RESULTS, |it| it.try_into().unwrap_or(MOST_RESULTS));
        let (below, group) =
            batch.map(Batch::parse).transpose()?.map(|it| (it.below, it.group)).unzip();
        match group.as_ref().and_then(Option::as_ref) {
            Some((Grouping::RoomId, room)) => narrow(&mut filter.rooms, room)?,
            Some((Grouping::Sender, user)) => narrow(&mut filter.senders, user)?,
            None => {}
        }
        Ok(Some(Self {
            keys: Key::ALL.into_iter().filter(is_asked).collect(),
            term: asked.search_term,
            is_ranked: asked.order_by.is_none_or(|order| order != "recent"),
            below,
            filter,
            group: group.flatten(),
            limit: limit.min(MOST_RESULTS),
            around: asked.event_context.map(|around| Around {
                before_limit: around.before_limit.min(MOST_EVENTS_A_SIDE),
                after_limit: around.after_limit.min(MOST_EVENTS_A_SIDE),
                ..around
            }),
            includes_state: asked.include_state.unwrap_or(false),
            groupings: asked
                .groupings
                .iter()
                .flat_map(|it| &it.group_by)
                .flat_map(|it| it.key)
                .collect(),
        }))
    }

    /// It asks for one more than a page, which shows whether there is another.
    pub async fn wanted(&self, ignored: HashSet<OwnedUserId>) -> Wanted {
        let filter = EventFilter::from(self.filter.clone());
        let (mut sieve, mut keys) = (filter.sieve(), Vec::new());
        for key in &self.keys {
            keys.extend(sieve.allows_type(key.kind()).await.then_some(*key));
        }
        Wanted {
            term: self.term.clone(),
            keys,
            senders: self.filter.senders.as_deref().map(Into::into),
            not_senders: self.filter.not_senders.as_slice().into(),
            ignored: ignored.into_iter().collect(),
            has_url: self.filter.url_filter.map(|it| it == UrlFilter::EventsWithUrl),
            is_ranked: self.is_ranked,
            below: self.below,
            limit: self.limit as u32 + 1,
        }
    }
}

fn narrow<Id: PartialEq + std::str::FromStr>(only: &mut Option<Vec<Id>>, id: &str) -> Result<()> {
    let id = id.parse().or(Err(not_a_batch()))?;
    let is_allowed = only.as_ref().is_none_or(|only| only.contains(&id));
    *only = Some(is_allowed.then_some(id).into_iter().collect());
    Ok(())
}
