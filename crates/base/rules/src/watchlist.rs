//! Finds which of a room's watches an event meets, without trying them one by one.
//!
//! A watch is filed under its *anchor*: text with which a field of the event, or a word of its
//! body, has to begin. The keyword `cake` and the pattern `cake*` both have the anchor `cake`. A
//! search looks up each field and each word, so it costs by the event's length and by what it finds.
//! Only watches without an anchor, such as `*cake`, are tried on every event.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Bound,
};

use halyard_model::{Condition, Reach, Watch};
use serde_json::Value;

use crate::{
    Effort, Subject,
    glob::{WILDCARDS, is_edge, lower_case},
    subject::{BODY, STEPS_A_TEST},
    traits::take_traits,
};

/// Longer anchors are cut, which bounds how many can begin one word.
const ANCHOR_BYTES: usize = 64;
/// What a watch takes in memory, besides its text.
const WATCH_BYTES: usize = 1024;

/// Watches, each with the number of members who have it.
type Filed = BTreeMap<Watch, usize>;

#[derive(Default)]
pub struct Watchlist {
    by_anchor: BTreeMap<String, Filed>,
    /// How many distinct watches have an id.
    with_ids: usize,
    bytes: usize,
}

impl Watchlist {
    pub fn add(&mut self, watch: Watch) {
        let entry = self.by_anchor.entry(anchor(&watch)).or_default().entry(watch);
        if let Entry::Vacant(new) = &entry {
            self.with_ids += usize::from(new.key().id.is_some());
            self.bytes += bytes(new.key());
        }
        *entry.or_default() += 1;
    }

    /// Undoes one [`add`](Self::add).
    pub fn remove(&mut self, watch: &Watch) {
        let Entry::Occupied(mut filed) = self.by_anchor.entry(anchor(watch)) else { return };
        let Some(members) = filed.get_mut().get_mut(watch) else { return };
        *members -= 1;
        if *members == 0 {
            self.with_ids -= usize::from(watch.id.is_some());
            self.bytes -= bytes(watch);
            filed.get_mut().remove(watch);
            if filed.get().is_empty() {
                filed.remove();
            }
        }
    }

    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether a search at this reach can change anything.
    pub fn may_matter(&self, reach: Reach) -> bool {
        if reach == Reach::Alerts { self.with_ids > 0 } else { !self.by_anchor.is_empty() }
    }

    /// The watches of at least that reach which the event meets. If the subject's effort runs out,
    /// it is those with the most conditions that go untried.
    pub fn search(&self, subject: &mut Subject, reach: Reach) -> Vec<&Watch> {
        let (mut begun, mut whole_words) = (BTreeSet::from([""]), BTreeSet::new());
        if let Some(body) = subject.body() {
            let body = body.as_str();
            for (start, _) in body.char_indices().filter(|(at, _)| is_edge(body, *at)) {
                for anchor in self.anchors_of(&body[start..], subject.effort) {
                    begun.insert(anchor);
                    whole_words.extend(is_edge(body, start + anchor.len()).then_some(anchor));
                }
            }
        }
        let mut values = vec![&subject.event];
        while let Some(value) = values.pop() {
            match value {
                Value::Object(fields) => values.extend(fields.values()),
                Value::Array(items) => values.extend(items),
                Value::String(text) => {
                    begun.extend(self.anchors_of(&start_of(text), subject.effort))
                }
                _ => {}
            }
        }
        let filed = begun.into_iter().filter_map(|anchor| self.by_anchor.get(anchor));
        let mut watches =
            Vec::from_iter(filed.flat_map(Filed::keys).filter(|it| it.reach >= reach));
        watches.sort_by_key(|watch| watch.conditions.len());
        watches.retain(|watch| match keyword(watch) {
            Some(word) => whole_words.contains(word),
            None => watch.conditions.iter().all(|condition| subject.meets(condition)),
        });
        watches
    }

    /// The anchors that `text` begins with. Each step finds one, or rules out the longer ones.
    fn anchors_of<'a>(&'a self, mut text: &str, effort: &Effort) -> impl Iterator<Item = &'a str> {
        std::iter::from_fn(move || {
            while !text.is_empty() && effort.spend(STEPS_A_TEST) {
                let before = (Bound::Unbounded, Bound::Included(text));
                let (anchor, _) = self.by_anchor.range::<str, _>(before).next_back()?;
                let shared = anchor.bytes().zip(text.bytes()).take_while(|(a, b)| a == b).count();
                let is_start = shared > 0 && shared == anchor.len();
                text = &text[..text.floor_char_boundary(shared - usize::from(is_start))];
                if is_start {
                    return Some(anchor.as_str());
                }
            }
            None
        })
    }
}

/// The words that a watch wants in the body, if that is all, and they are its anchor.
pub(crate) fn keyword(watch: &Watch) -> Option<&str> {
    let [Condition::Matches { path, pattern }] = &watch.conditions[..] else { return None };
    let is_plain = (1..=ANCHOR_BYTES).contains(&pattern.len()) && !pattern.contains(WILDCARDS);
    (*path == BODY && is_plain).then_some(pattern)
}

fn anchor(watch: &Watch) -> String {
    // Most events meet the conditions that traits stand for, so those would rule little out.
    let mut conditions = watch.conditions.clone();
    take_traits(&mut conditions);
    let anchors = conditions.iter().filter_map(|condition| match condition {
        Condition::Matches { pattern, .. } => pattern.split(WILDCARDS).next().map(start_of),
        Condition::Is { value, .. } | Condition::Contains { value, .. } => {
            serde_json::from_str::<String>(value).ok().map(|text| start_of(&text))
        }
        Condition::HasDisplayName(name) => Some(start_of(name)),
        Condition::Sender(sender) => Some(start_of(sender.as_str())),
        _ => None,
    });
    anchors.max_by_key(String::len).unwrap_or_default()
}

/// As much of a text as an anchor can have, in lower case.
fn start_of(text: &str) -> String {
    let mut start = lower_case(&text[..text.floor_char_boundary(size_of::<char>() * ANCHOR_BYTES)]);
    start.truncate(start.floor_char_boundary(ANCHOR_BYTES));
    start
}

fn bytes(watch: &Watch) -> usize {
    WATCH_BYTES + postcard::experimental::serialized_size(watch).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::json;

    use super::*;
    use crate::push_rules::matches;

    fn watch(condition: Condition) -> Watch {
        Watch { id: None, conditions: vec![condition], reach: Reach::All }
    }

    proptest! {
        #[test]
        fn a_search_finds_what_trying_each_watch_would(
            patterns in prop::collection::vec(("[abAİ *?-]{0,4}", 0..3), 1..40),
            text in "[abBiİ -]{0,12}",
        ) {
            let mut all = Vec::from_iter(patterns.into_iter().map(|(pattern, kind)| watch(match kind {
                0 => matches("content.body", &pattern),
                1 => matches("content.other", &pattern),
                _ => Condition::HasDisplayName(pattern),
            })));
            let (mut list, effort) = (Watchlist::default(), Effort::unlimited());
            all.iter().for_each(|watch| list.add(watch.clone()));
            all.drain(..all.len() / 4).for_each(|watch| list.remove(&watch));
            let event = json!({ "content": { "body": text, "other": text } });
            let mut subject = Subject::of_json(event, 2, &|_| None, &effort);
            let found = BTreeSet::from_iter(list.search(&mut subject, Reach::All));
            prop_assert_eq!(found, all.iter().filter(|it| subject.meets(&it.conditions[0])).collect());
        }
    }

    #[test]
    fn a_search_takes_about_as_many_steps_among_many_keywords_as_among_few() {
        let event =
            json!({ "content": { "body": "the word is not word7x, but word7. ".repeat(20) } });
        let steps_among = |members: usize| {
            let (mut list, effort) = (Watchlist::default(), Effort::unlimited());
            for pattern in
                (0..members).flat_map(|nth| [format!("word{nth}"), format!("name{nth}*")])
            {
                list.add(watch(matches("content.body", &pattern)));
            }
            let mut subject = Subject::of_json(event.clone(), 2, &|_| None, &effort);
            assert_eq!(list.search(&mut subject, Reach::All).len(), 1);
            usize::MAX - effort.left()
        };
        assert!(steps_among(20_000) < 2 * steps_among(10));
    }
}
