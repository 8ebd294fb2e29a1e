//! A list or a subscription, as each dialect spells it.
//!
//! Element X spells out the same subscription for each of thirty rooms, and so does every other device
//! that runs it. So each text is parsed once, and what it means is shared.

use std::sync::Arc;

use halyard_model::{Error, MEMBER, Result};
use quick_cache::{Weighter, sync::Cache};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Dialect, ListFilter, Request, Wants,
    wants::{Patterns, RoomExtensions, WantedState},
};

const ANY: &str = "*";
const OWN: &str = "$ME";
const LAZY: &str = "$LAZY";
const MOST_STATE_PATTERNS: usize = 256;
const KEPT_BYTES: u64 = 2 << 20;
const TYPICAL_BYTES: u64 = 4 << 10;

/// The selections that have been parsed lately, by their dialect and their text.
pub struct Selections([Cache<Box<str>, Arc<Selection>, ByWeight>; 2]);

#[derive(Clone)]
struct ByWeight;

pub struct Selection {
    pub ranges: Vec<(usize, usize)>,
    pub filter: Option<ListFilter>,
    /// With no extensions.
    wants: Wants,
    /// Its [`RoomConfig`], as that goes into a fingerprint.
    encoded: Box<[u8]>,
}

#[derive(Serialize)]
struct RoomConfig {
    timeline_limit: usize,
    state: RequiredState,
}

#[derive(Serialize)]
#[serde(untagged)]
enum RequiredState {
    /// Types and keys, sorted.
    Pairs(Vec<(String, String)>),
    Rules(Rules),
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, expecting = "an object with `include`, `exclude` and `lazy_members`")]
struct Rules {
    include: Vec<Element>,
    exclude: Vec<Element>,
    lazy_members: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(expecting = "an object with `type` and `state_key`, in `include` or `exclude`")]
struct Element {
    #[serde(rename = "type")]
    kind: Option<String>,
    state_key: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct UnstableSelection {
    ranges: Vec<(usize, usize)>,
    filters: Option<ListFilter>,
    required_state: Vec<(String, String)>,
    timeline_limit: usize,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct StableSelection {
    range: Option<(usize, usize)>,
    filters: Option<ListFilter>,
    required_state: Rules,
    timeline_limit: usize,
}

impl Weighter<Box<str>, Arc<Selection>> for ByWeight {
    fn weight(&self, text: &Box<str>, selection: &Arc<Selection>) -> u64 {
        let Selection { ranges, filter, wants, encoded } = &**selection;
        let filter = filter.as_ref().map_or(0, ListFilter::weight);
        let bytes = text.len() + size_of_val(&ranges[..]) + filter + wants.weight() + encoded.len();
        (size_of::<Selection>() + bytes) as u64
    }
}

impl Default for Selections {
    fn default() -> Self {
        let count = (KEPT_BYTES / TYPICAL_BYTES) as usize;
        Self([(); 2].map(|()| Cache::with_weighter(count, KEPT_BYTES, ByWeight)))
    }
}

impl Selections {
    pub(super) fn get(&self, dialect: Dialect, text: &RawValue) -> Result<Arc<Selection>> {
        let (known, text) = (&self.0[dialect as usize], text.get());
        if let Some(selection) = known.get(text) {
            return Ok(selection);
        }
        let selection = Arc::new(Selection::parse(dialect, text.as_bytes())?);
        known.insert(text.into(), selection.clone());
        Ok(selection)
    }
}

impl Selection {
    fn parse(dialect: Dialect, json: &[u8]) -> Result<Self> {
        let (ranges, filter, config) = match dialect {
            Dialect::Unstable => {
                let UnstableSelection { ranges, filters, mut required_state, timeline_limit } =
                    Request::decode(json)?;
                required_state.sort_unstable();
                required_state.dedup();
                let state = RequiredState::Pairs(required_state);
                (ranges, filters, RoomConfig { timeline_limit, state })
            }
            Dialect::Stable => {
                let StableSelection { range, filters, required_state, timeline_limit } =
                    Request::decode(json)?;
                let (range, state) =
                    (range.unwrap_or((0, usize::MAX)), RequiredState::Rules(required_state));
                (vec![range], filters, RoomConfig { timeline_limit, state })
            }
        };
        if config.state.len() > MOST_STATE_PATTERNS {
            let message = format!("required_state may have {MOST_STATE_PATTERNS} entries");
            return Err(Error::invalid_param(message));
        }
        let wants = Wants::new(config.timeline_limit, config.state.meaning(), Default::default());
        let encoded = postcard::to_stdvec(&config).expect("it has an encoding").into();
        Ok(Self { ranges, filter, wants, encoded })
    }

    /// Whether it asks the same of a room, however that is spelt.
    pub fn asks_as(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || self.wants == other.wants
    }

    pub fn wants(&self, extensions: RoomExtensions) -> Wants {
        let mut wants = self.wants.clone();
        wants.extensions = extensions;
        wants
    }

    /// Of its `wants` for `subject`. Clients hold it in their `pos`, so what goes in must never change.
    pub fn fingerprint(&self, subject: impl Serialize, wants: &Wants) -> u64 {
        let all =
            postcard::to_extend(&subject, SmallVec::<[u8; 1024]>::new()).and_then(|mut all| {
                all.extend_from_slice(&self.encoded);
                postcard::to_extend(&(wants.extensions, wants.state.all_members), all)
            });
        xxh3_64(&all.expect("they have an encoding"))
    }
}

impl RequiredState {
    fn len(&self) -> usize {
        match self {
            Self::Pairs(pairs) => pairs.len(),
            Self::Rules(rules) => rules.include.len() + rules.exclude.len(),
        }
    }

    fn meaning(&self) -> WantedState {
        match self {
            Self::Pairs(pairs) => {
                let part = |text: &String| (text != ANY).then(|| text.clone());
                let plain = pairs.iter().filter(|(_, key)| key != OWN && key != LAZY);
                let include = Patterns::from_iter(plain.map(|(kind, key)| (part(kind), part(key))));
                let own = pairs.iter().filter(|(_, key)| key == OWN);
                WantedState {
                    own: own.map(|(kind, _)| (part(kind), None)).collect(),
                    lazy_members: pairs.iter().any(|(kind, key)| kind == MEMBER && key == LAZY),
                    all_members: include.match_all_members(),
                    include,
                    exclude: Patterns::default(),
                }
            }
            Self::Rules(Rules { include, exclude, lazy_members }) => {
                let pattern = |it: &Element| (it.kind.clone(), it.state_key.clone());
                let [include, exclude] =
                    [include, exclude].map(|all| Patterns::from_iter(all.iter().map(pattern)));
                let all_members =
                    !lazy_members && include.match_all_members() && !exclude.match_all_members();
                let (own, lazy_members) = (Patterns::default(), *lazy_members);
                WantedState { include, exclude, own, lazy_members, all_members }
            }
        }
    }
}
