//! The rules for each room that some rule names. Each has all the general ones too, so rooms whose own
//! rules are alike share one copy.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{Condition, CountingRule, CountingRules};
use ruma::RoomId;

use super::encoded;
use crate::glob::lower_case;

/// All copies together have at most so many rules for each that the account has, and [`FREE`] more. Rooms
/// beyond that count by the general rules.
const COPIED_FOR_EACH: usize = 16;
const FREE: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ByRoom {
    by_id: BTreeMap<String, Arc<CountingRules>>,
    /// In lower case.
    by_pattern: BTreeMap<String, Arc<CountingRules>>,
}

/// A room's rule, after its place among all rules and the number of general ones before it.
type Own<'a> = (usize, usize, &'a CountingRule);

impl ByRoom {
    pub fn new(rules: &[(Option<Condition>, CountingRule)], general: &CountingRules) -> Self {
        let (mut by_id, mut by_pattern) = (BTreeMap::new(), BTreeMap::new());
        let mut before = 0;
        for (place, (only, rule)) in rules.iter().enumerate() {
            let own: &mut Vec<Own> = match only {
                Some(Condition::Room(id)) => by_id.entry(id.to_string()).or_default(),
                Some(Condition::Matches { pattern, .. }) => {
                    by_pattern.entry(pattern.to_string()).or_default()
                }
                _ => {
                    before += 1;
                    continue;
                }
            };
            own.push((place, before, rule));
        }
        let mut copies =
            Copies { general, made: BTreeMap::new(), left: COPIED_FOR_EACH * rules.len() + FREE };
        let by_id = by_id.into_iter().filter_map(|(id, own)| {
            let matched = by_pattern.get(&lower_case(&id)).map_or(&[][..], Vec::as_slice);
            Some((id, copies.with([&own, matched])?))
        });
        let by_id = by_id.collect();
        let by_pattern = by_pattern
            .into_iter()
            .filter_map(|(pattern, own)| Some((pattern, copies.with([&own, &[]])?)));
        Self { by_id, by_pattern: by_pattern.collect() }
    }

    pub fn get(&self, room: &RoomId) -> Option<&Arc<CountingRules>> {
        let has_patterns = !self.by_pattern.is_empty();
        let matched = || self.by_pattern.get(&has_patterns.then(|| lower_case(room.as_str()))?);
        self.by_id.get(room.as_str()).or_else(matched)
    }
}

struct Copies<'a> {
    general: &'a CountingRules,
    made: BTreeMap<Vec<u8>, Arc<CountingRules>>,
    left: usize,
}

impl Copies<'_> {
    fn with(&mut self, own: [&[Own]; 2]) -> Option<Arc<CountingRules>> {
        self.left = self.left.checked_sub(own[0].len() + own[1].len())?;
        let mut own = own.concat();
        own.sort_unstable_by_key(|(place, ..)| *place);
        let own = Vec::from_iter(own.into_iter().map(|(_, before, rule)| (before, rule)));
        let key = encoded(&own);
        if let Some(made) = self.made.get(&key) {
            return Some(made.clone());
        }
        let general = &self.general.rules;
        self.left = self.left.checked_sub(general.len())?;
        let (mut rules, mut copied) = (Vec::with_capacity(general.len() + own.len()), 0);
        for (before, rule) in own {
            rules.extend(general[copied..before].iter().chain([rule]).cloned());
            copied = before;
        }
        rules.extend_from_slice(&general[copied..]);
        let made = Arc::new(CountingRules { ignored: self.general.ignored.clone(), rules });
        Some(self.made.entry(key).or_insert(made).clone())
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{Traits, Urgency};

    use super::*;
    use crate::counting::is_about;

    /// Every third rule is general, and the others name a room by its id or by a pattern. No two are alike.
    fn rules(count: u32, rooms: u32) -> (Vec<(Option<Condition>, CountingRule)>, CountingRules) {
        let rule = |nth: u32| {
            let room = nth % rooms;
            let only = match nth % 3 {
                0 => None,
                1 => Some(Condition::Room(format!("!R{room}:a").try_into().unwrap())),
                _ => Some(Condition::Matches {
                    path: vec!["room_id".into()],
                    pattern: format!("!r{room}:a"),
                }),
            };
            (only, CountingRule::new(Traits(nth), Urgency::Silent))
        };
        let all = Vec::from_iter((0..count).map(rule));
        let general = all.iter().filter(|it| it.0.is_none()).map(|it| it.1.clone()).collect();
        (all, CountingRules { ignored: Arc::default(), rules: general })
    }

    #[test]
    fn a_room_has_its_own_rules_and_the_general_ones_in_their_order() {
        let (all, general) = rules(60, 7);
        let by_room = ByRoom::new(&all, &general);
        for room in ["!R0:a", "!r0:a", "!R6:a", "!r6:A", "!other:a"] {
            let room = RoomId::parse(room).unwrap();
            let wanted = all.iter().filter(|it| is_about(&it.0, &room)).map(|it| &it.1);
            assert!(by_room.get(&room).map_or(&general, |it| it).rules.iter().eq(wanted));
        }
    }

    #[test]
    fn rooms_that_all_differ_do_not_multiply_the_general_rules() {
        let (all, general) = rules(6000, 6000);
        let ByRoom { by_id, by_pattern } = ByRoom::new(&all, &general);
        let copied: usize =
            by_id.values().chain(by_pattern.values()).map(|it| it.rules.len()).sum();
        assert!(copied < 20 * all.len());
    }
}
