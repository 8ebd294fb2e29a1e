//! The words for which a user's own push rules highlight a message.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    Effort, Event,
    glob::{Extent, Text},
};

/// A few milliseconds, in which the longest message is tried against some dozens of words.
const MOST_STEPS_AN_EVENT: usize = 1 << 19;
/// Apart from its passes over the text.
const STEPS_A_KEYWORD: usize = 32;

/// A user's enabled content rules, in their order. The last one highlights.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keywords(Vec<Keyword>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Keyword {
    pattern: String,
    highlights: bool,
}

impl Keywords {
    pub const NONE: Self = Self(Vec::new());

    /// From the `content` of a ruleset. The server's own rule there is replaced by `m.mentions`.
    pub fn in_rules(rules: &Value) -> Self {
        let rules = rules.as_array().into_iter().flatten();
        let own = rules.filter(|rule| rule["enabled"] == true && rule["default"] != true);
        let keyword = |rule: &Value| {
            let actions = rule["actions"].as_array()?;
            let is_highlight = |it: &Value| it["set_tweak"] == "highlight" && it["value"] != false;
            let highlights =
                actions.iter().any(|it| it == "notify") && actions.iter().any(is_highlight);
            Some(Keyword { pattern: rule["pattern"].as_str()?.to_owned(), highlights })
        };
        let mut keywords = Vec::from_iter(own.filter_map(keyword));
        while keywords.pop_if(|last| !last.highlights).is_some() {}
        Self(keywords)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the first that the event's body has is one that highlights. `None` if `effort` has run out.
    pub fn highlight(&self, event: &Event, effort: &Effort) -> Option<bool> {
        #[derive(Deserialize)]
        struct Content {
            body: String,
        }
        let first = |effort: &Effort| {
            (!self.is_empty() && effort.spend(event.content.as_str().len())).then_some(())?;
            let body = Text::new(&event.content.parse::<Content>().ok()?.body);
            let mut keywords = self.0.iter().take_while(|_| effort.spend(STEPS_A_KEYWORD));
            keywords.find(|it| body.matches(&it.pattern, Extent::Words, effort))
        };
        let first = effort.at_most(MOST_STEPS_AN_EVENT, first);
        (!effort.has_run_out()).then(|| first.is_some_and(|it| it.highlights))
    }
}
