//! Splits a user's push rules into what their rooms must watch for, and what counting then does.
//!
//! Most rules need no watch: the default ones with any actions, and those that silence a room or a
//! sender. These apply to all that is unread. A watch applies to the events from when it was set.

mod by_room;

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{
    AccountWatch, Condition, CountingRule, CountingRules, Event, Ignored, Reach, Traits, Urgency,
    Watch, WatchId,
};
use ruma::{RoomId, UserId};
use sha2::{Digest, Sha256};

use self::by_room::ByRoom;
use crate::{
    PushRules,
    glob::{WILDCARDS, is_same},
    push_rules::PushRule,
    traits::{take_traits, traits_given},
    watchlist::keyword,
};

/// How many watches of one account a room finds by looking them up: plain keywords, and senders.
const MOST_KEYWORDS: usize = 256;
/// How many passes over an event its other watches may take: one for each condition, and one more
/// for each [`BYTES_A_PASS`] of that.
const MOST_PASSES: usize = 64;
const BYTES_A_PASS: usize = 64;
/// What the quota takes a display name to be. A longer one is not watched for.
pub const MOST_NAME_BYTES: usize = 256;

/// One account's rules for unread counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counting {
    /// Each with the condition that names its room, if it is for only one.
    rules: Vec<(Option<Condition>, CountingRule)>,
    /// For the rooms that no rule names.
    general: Arc<CountingRules>,
    is_general_default: bool,
    by_room: ByRoom,
    /// No rule was left out for the quota.
    is_whole: bool,
}

impl Default for Counting {
    fn default() -> Self {
        let rules = CountingRules::or_default(None).rules.iter();
        Self::of(rules.map(|rule| (None, rule.clone())).collect(), Arc::default(), true)
    }
}

impl Counting {
    pub fn with_rules(&self, rules: &PushRules) -> Self {
        let Split { rules, used, wanted, .. } = Split::of(rules);
        Self::of(rules, self.general.ignored.clone(), used == wanted)
    }

    pub fn with_ignored(&self, ignored: Arc<Ignored>) -> Self {
        Self::of(self.rules.clone(), ignored, self.is_whole)
    }

    fn of(
        rules: Vec<(Option<Condition>, CountingRule)>,
        ignored: Arc<Ignored>,
        is_whole: bool,
    ) -> Self {
        let general = rules.iter().filter(|(room, _)| room.is_none()).map(|(_, rule)| rule.clone());
        let general = Arc::new(CountingRules { ignored, rules: general.collect() });
        let is_general_default = *general == *CountingRules::or_default(None);
        let by_room = ByRoom::new(&rules, &general);
        Self { rules, general, is_general_default, by_room, is_whole }
    }

    /// Whether the event's traits alone show that the account's push rules do not notify of it. That
    /// costs a fraction of trying them, and settles most events of a muted room.
    pub fn silences(&self, user: &UserId, event: &Event, room: &RoomId, joined: u32) -> bool {
        let (traits, named) = traits_given(event, joined, || true);
        let is_special = traits.has(Traits::ROOM_MENTION)
            || named.contains(user)
            || event.state_key.as_deref() == Some(user.as_str());
        // A rule that silences only if its watch is met leaves the matter to the later ones.
        let may_decide = |(only, rule): &&(Option<Condition>, CountingRule)| {
            traits.has(rule.traits)
                && !rule.names_reader
                && (rule.watch.is_none() || rule.urgency != Urgency::Silent)
                && rule.sender.as_ref().is_none_or(|sender| *sender == event.sender)
                && is_about(only, room)
        };
        let first = || self.rules.iter().find(may_decide);
        self.is_whole && !is_special && first().is_none_or(|it| it.1.urgency == Urgency::Silent)
    }

    /// `None` if the default rules apply there.
    pub fn in_room(&self, room: &RoomId) -> Option<Arc<CountingRules>> {
        self.by_room.get(room).or((!self.is_general_default).then_some(&self.general)).cloned()
    }

    /// What the account's rooms must watch for.
    pub fn watches(rules: &PushRules) -> BTreeSet<AccountWatch> {
        Split::of(rules).watches
    }

    /// Says which quota `new` would go beyond. Rules that were moved in, or set under an earlier
    /// release, may be beyond it already, and can be edited in any way that takes no more.
    pub fn check_quota(new: &PushRules, old: impl FnOnce() -> PushRules) -> Result<(), String> {
        let wanted = Split::of(new).wanted;
        if wanted.keywords <= MOST_KEYWORDS && wanted.passes <= MOST_PASSES {
            return Ok(());
        }
        let before = Split::of(&old()).wanted;
        if wanted.keywords > before.keywords.max(MOST_KEYWORDS) {
            Err(format!("An account has at most {MOST_KEYWORDS} keywords and senders who notify"))
        } else if wanted.passes > before.passes.max(MOST_PASSES) {
            Err(format!(
                "An account's push rules have at most {MOST_PASSES} conditions other than plain \
                 keywords, and each {BYTES_A_PASS} bytes of one count as another"
            ))
        } else {
            Ok(())
        }
    }
}

/// Whether a rule or a watch applies in `room`, given the condition that names its own.
pub fn is_about(only: &Option<Condition>, room: &RoomId) -> bool {
    match only {
        Some(Condition::Room(named)) => named == room,
        Some(Condition::Matches { pattern, .. }) => is_same(room.as_str(), pattern),
        _ => true,
    }
}

fn names_a_room(condition: &Condition) -> bool {
    match condition {
        Condition::Matches { path, pattern } => {
            *path == ["room_id"] && !pattern.contains(WILDCARDS)
        }
        _ => matches!(condition, Condition::Room(_)),
    }
}

#[derive(Default, PartialEq)]
struct Usage {
    keywords: usize,
    passes: usize,
}

#[derive(Default)]
struct Split {
    rules: Vec<(Option<Condition>, CountingRule)>,
    watches: BTreeSet<AccountWatch>,
    /// By the watches that fit the quota.
    used: Usage,
    /// By all of them.
    wanted: Usage,
    /// An earlier rule takes every member event.
    silences_members: bool,
}

impl Split {
    fn of(rules: &PushRules) -> Self {
        let mut split = Self::default();
        // Joining reads everything, so a member has no unread invite.
        let counted = rules.rules.iter().filter(|rule| rule.id != ".m.rule.invite_for_me");
        counted.for_each(|rule| split.add(&rules.user, rule));
        split
    }

    fn add(&mut self, user: &UserId, written: &PushRule) {
        let mut conditions = written.conditions.clone();
        let room = conditions.iter().position(names_a_room).map(|found| conditions.remove(found));
        let mut rest = conditions.clone();
        let mut rule = CountingRule::new(take_traits(&mut rest), written.actions.urgency);
        match &rest[..] {
            [] => {}
            [Condition::Sender(sender)] => rule.sender = Some(sender.clone()),
            _ if written.id == ".m.rule.is_user_mention" => rule.names_reader = true,
            _ => rule.watch = Some(watch_id(user, &conditions)),
        }
        let always_has_alert = rule.traits.may_notify() || rule.names_reader;
        let reach = match rule.urgency == Urgency::Silent || always_has_alert {
            true => Reach::Alerts,
            false if self.silences_members => Reach::AllButMembers,
            false => Reach::All,
        };
        if rule.watch.is_some() || reach != Reach::Alerts {
            let watch = Watch { id: rule.watch, conditions, reach };
            if self.take_from_quota(&watch) {
                self.watches.insert(AccountWatch { room: room.clone(), watch });
            } else if rule.watch.is_some() {
                return;
            }
        }
        self.silences_members |=
            room.is_none() && rule == CountingRule::new(Traits::MEMBER, Urgency::Silent);
        self.rules.push((room, rule));
    }

    fn take_from_quota(&mut self, watch: &Watch) -> bool {
        let passes = |condition: &Condition| match condition {
            Condition::HasDisplayName(_) => 1 + MOST_NAME_BYTES / BYTES_A_PASS,
            _ => 1 + encoded(condition).len() / BYTES_A_PASS,
        };
        let (used, wanted, needed, most) = match keyword(watch).is_some()
            || matches!(watch.conditions[..], [Condition::Sender(_)])
        {
            true => (&mut self.used.keywords, &mut self.wanted.keywords, 1, MOST_KEYWORDS),
            false => {
                let needed = watch.conditions.iter().map(passes).sum();
                (&mut self.used.passes, &mut self.wanted.passes, needed, MOST_PASSES)
            }
        };
        *wanted += needed;
        let fits = *used + needed <= most;
        *used += if fits { needed } else { 0 };
        fits
    }
}

/// It is stored, and nobody must be able to find other conditions for another's id.
fn watch_id(user: &UserId, conditions: &[Condition]) -> WatchId {
    let is_personal = conditions.iter().any(|it| matches!(it, Condition::HasDisplayName(_)));
    let hash = Sha256::digest(encoded(&(conditions, is_personal.then_some(user))));
    WatchId(u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes")))
}

fn encoded<T: serde::Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a condition can be stored")
}

#[cfg(test)]
mod tests {
    use halyard_model::Json;
    use ruma::{push::Ruleset, room_id, user_id};
    use serde_json::{Value, json};

    use super::*;
    use crate::{Effort, Subject};

    fn defaults_with(kind: &str, own: impl Iterator<Item = (String, Value)>) -> PushRules {
        let ann = user_id!("@ann:a");
        let mut rules = json!(Ruleset::server_default(ann));
        let rule = |(id, actions)| json!({ "rule_id": id, "pattern": id, "default": false, "enabled": true, "actions": actions });
        rules[kind] = own.map(rule).collect();
        PushRules::new(ann, &serde_json::from_str(&rules.to_string()).unwrap())
    }

    #[test]
    fn muting_a_room_needs_no_watch_and_leaves_the_default_rules_elsewhere() {
        let rules = defaults_with("room", [("!muted:a".into(), json!([]))].into_iter());
        let counting = Counting::default().with_rules(&rules);
        assert_eq!(Counting::watches(&rules), BTreeSet::new());
        assert_eq!(counting.in_room(room_id!("!other:a")), None);
        assert!(counting.in_room(room_id!("!muted:a")).is_some());
    }

    #[test]
    fn rooms_that_are_muted_alike_share_one_copy_of_many_other_rules() {
        let rooms = Vec::from_iter((0..3000).map(|nth| format!("!{nth}:a")));
        let mut rules = defaults_with("room", rooms.iter().map(|it| (it.clone(), json!([]))));
        let senders = (0..3000).map(|nth| (format!("@{nth}:a"), json!([])));
        rules.rules.extend(defaults_with("sender", senders).rules);
        let counting = Counting::default().with_rules(&rules);
        let in_room = |room: &String| counting.in_room(&RoomId::parse(room).unwrap()).unwrap();
        let first = in_room(&rooms[0]);
        assert_eq!(first.rules.len(), counting.general.rules.len() + 1);
        assert!(rooms.iter().all(|room| Arc::ptr_eq(&in_room(room), &first)));
    }

    #[test]
    fn only_what_the_rules_leave_silent_is_sifted_out() {
        let (ann, muted) = (user_id!("@ann:a"), room_id!("!muted:a"));
        let own = |kind, id: &str, actions| defaults_with(kind, [(id.into(), actions)].into_iter());
        let beyond_quota = (0..300).map(|nth| (format!("word{nth}"), json!(["notify"])));
        let mut sifted = Vec::new();
        for rules in [
            own("room", muted.as_str(), json!([])),
            own("sender", "@bob:a", json!([])),
            own("content", "cake", json!([])),
            own("content", "cake", json!(["notify"])),
            defaults_with("content", beyond_quota),
        ] {
            let (counting, mut count) = (Counting::default().with_rules(&rules), 0);
            for kind in ["m.room.message", "m.room.encrypted", "m.room.member", "m.reaction"] {
                for content in [
                    json!({ "body": "hi" }),
                    json!({ "body": "cake" }),
                    json!({ "body": "word299" }),
                    json!({ "m.mentions": { "user_ids": [ann] } }),
                    json!({ "m.mentions": { "room": true } }),
                ] {
                    let (sender, content) = (user_id!("@bob:a").into(), Json::of(&content));
                    let base = Event::purged(ruma::owned_event_id!("$e"));
                    let event = Event { kind: kind.into(), sender, content, ..(*base).clone() };
                    let effort = Effort::unlimited();
                    let mut subject = Subject::new(&event, muted, 3, &|_| None, &effort);
                    let notifies = rules
                        .actions(&mut subject, "")
                        .is_some_and(|it| it.urgency != Urgency::Silent);
                    let is_sifted = counting.silences(ann, &event, muted, 3);
                    assert!(!(notifies && is_sifted), "{event:?}");
                    count += usize::from(is_sifted);
                }
            }
            sifted.push(count);
        }
        assert_eq!(sifted, [12, 12, 6, 6, 0]);
    }

    #[test]
    fn keywords_and_wildcards_each_have_a_quota() {
        let patterns = (0..1000).flat_map(|nth| [format!("*word{nth}"), format!("word{nth}")]);
        let rules = defaults_with("content", patterns.map(|it| (it, json!(["notify"]))));
        assert_eq!(Counting::watches(&rules).len(), MOST_KEYWORDS + MOST_PASSES);
    }

    #[test]
    fn rules_that_are_beyond_a_quota_may_change_but_not_grow() {
        let rules = |words, wildcards| {
            let words = (0..words).map(|nth| format!("word{nth}"));
            let patterns = words.chain((0..wildcards).map(|nth| format!("*word{nth}")));
            defaults_with("content", patterns.map(|it| (it, json!(["notify"]))))
        };
        for ((words, wildcards), old, is_taken) in [
            ((256, 64), (0, 0), true),
            ((257, 0), (256, 0), false),
            ((0, 65), (0, 64), false),
            ((299, 0), (300, 0), true),
            ((300, 1), (300, 0), true),
            ((301, 0), (300, 0), false),
            ((299, 65), (300, 64), false),
        ] {
            let checked = Counting::check_quota(&rules(words, wildcards), || rules(old.0, old.1));
            assert_eq!(checked.is_ok(), is_taken, "from {old:?} to {words} and {wildcards}");
        }
    }

    #[test]
    fn one_accounts_rules_leave_most_of_an_events_effort_to_others() {
        let (mut rules, name) =
            (defaults_with("content", [].into_iter()), "a".repeat(MOST_NAME_BYTES));
        let rule = |nth| PushRule {
            id: format!("{nth}"),
            conditions: vec![Condition::HasDisplayName(String::new()); nth],
            actions: crate::Actions::read(halyard_model::Part::NULL),
        };
        rules.rules.extend((1..MOST_PASSES).map(rule));
        let event = json!({ "content": { "body": format!("{} {name}", "a".repeat(60_000)) } });
        let effort = Effort::quick();
        let (whole, mut subject) = (effort.left(), Subject::of_json(event, 2, &|_| None, &effort));
        for _ in Counting::watches(&rules).iter().flat_map(|it| &it.watch.conditions) {
            subject.meets(&Condition::HasDisplayName(name.clone()));
        }
        assert!((whole / 2..whole).contains(&effort.left()), "{} of {whole}", effort.left());
    }
}
