//! A list or a subscription, as each dialect spells it.

use halyard_model::{Error, MEMBER, Result};
use serde::{Deserialize, Serialize};

use super::{
    ListFilter, Wants, fingerprint,
    wants::{Patterns, RoomExtensions, WantedState},
};

const ANY: &str = "*";
const OWN: &str = "$ME";
const LAZY: &str = "$LAZY";
const MOST_STATE_PATTERNS: usize = 256;

pub struct Selection {
    pub ranges: Vec<(usize, usize)>,
    pub filter: Option<ListFilter>,
    pub config: RoomConfig,
}

#[derive(PartialEq, Serialize)]
pub struct RoomConfig {
    timeline_limit: usize,
    state: RequiredState,
}

#[derive(PartialEq, Serialize)]
#[serde(untagged)]
enum RequiredState {
    /// Types and keys, sorted.
    Pairs(Vec<(String, String)>),
    Rules(Rules),
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, expecting = "an object with `include`, `exclude` and `lazy_members`")]
struct Rules {
    include: Vec<Element>,
    exclude: Vec<Element>,
    lazy_members: bool,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(expecting = "an object with `type` and `state_key`, in `include` or `exclude`")]
struct Element {
    #[serde(rename = "type")]
    kind: Option<String>,
    state_key: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct UnstableSelection {
    ranges: Vec<(usize, usize)>,
    filters: Option<ListFilter>,
    required_state: Vec<(String, String)>,
    timeline_limit: usize,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct StableSelection {
    range: Option<(usize, usize)>,
    filters: Option<ListFilter>,
    required_state: Rules,
    timeline_limit: usize,
}

impl From<UnstableSelection> for Selection {
    fn from(spelt: UnstableSelection) -> Self {
        let UnstableSelection { ranges, filters, mut required_state, timeline_limit } = spelt;
        required_state.sort_unstable();
        required_state.dedup();
        let config = RoomConfig { timeline_limit, state: RequiredState::Pairs(required_state) };
        Self { ranges, filter: filters, config }
    }
}

impl From<StableSelection> for Selection {
    fn from(spelt: StableSelection) -> Self {
        let StableSelection { range, filters, required_state, timeline_limit } = spelt;
        let config = RoomConfig { timeline_limit, state: RequiredState::Rules(required_state) };
        Self { ranges: vec![range.unwrap_or((0, usize::MAX))], filter: filters, config }
    }
}

impl RoomConfig {
    pub fn wants(&self, extensions: RoomExtensions) -> Result<Wants> {
        if self.state.len() > MOST_STATE_PATTERNS {
            let message = format!("required_state may have {MOST_STATE_PATTERNS} entries");
            return Err(Error::invalid_param(message));
        }
        Ok(Wants::new(self.timeline_limit, self.state.meaning(), extensions))
    }

    /// Of its `wants` for `subject`. Clients hold it in their `pos`, so what goes in must never change.
    pub fn fingerprint(&self, subject: impl Serialize, wants: &Wants) -> u64 {
        fingerprint(&(subject, self, wants.extensions, wants.state.all_members))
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
