//! Replies in threads, and the check that `/relations` lists them.
//!
//! A slice replies only to messages that it sent itself, so it knows all of a thread's replies. One whose
//! request it has given up may have landed or not, and is known by its stamp.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use parking_lot::Mutex;
use serde_json::{Value, json, value::to_raw_value};

use super::world::{World, each};
use crate::{checks::Promise, escape, report::Counter, stamp::Stamp, text, workload::Write};

/// By each slice.
const THREADS_CHECKED: usize = 500;
/// Replies go to one message of the main timeline in so many, so that threads grow.
const MESSAGES_PER_ROOT: u64 = 4;

/// By root: its room, a member, and its replies.
#[derive(Default)]
pub struct Threads(Mutex<HashMap<String, (Write, Replies)>>);

#[derive(Debug, Default)]
struct Replies {
    acknowledged: BTreeSet<String>,
    given_up: Vec<Stamp>,
}

impl Replies {
    /// Whether each acknowledged reply is listed once, each other at most once, and nothing else is.
    fn are_listed_by(&self, listed: &[(String, Option<Stamp>)]) -> bool {
        let (mut owed, mut allowed) = (self.acknowledged.clone(), self.given_up.clone());
        let is_expected = |(id, stamp): &(String, Option<Stamp>)| {
            owed.remove(id) || {
                let place = allowed.iter().position(|it| Some(*it) == *stamp);
                place.map(|place| allowed.swap_remove(place)).is_some()
            }
        };
        listed.iter().all(is_expected) && owed.is_empty()
    }
}

impl Threads {
    fn note(&self, root: String, write: &Write, note: impl FnOnce(&mut Replies)) {
        let mut threads = self.0.lock();
        if threads.len() < THREADS_CHECKED || threads.contains_key(&root) {
            note(&mut threads.entry(root).or_insert((*write, Replies::default())).1);
        }
    }
}

/// Makes the content a reply, if the write is one and the room has a root. Gives that root.
pub fn reply(world: &World, write: &Write, content: &mut Value) -> Option<String> {
    let root = write.is_in_thread.then(|| world.rooms[write.room].thread_root.lock().clone())??;
    content["m.relates_to"] = json!({
        "rel_type": "m.thread",
        "event_id": root,
        "is_falling_back": true,
        "m.in_reply_to": {"event_id": root},
    });
    Some(root)
}

/// Notes a message that was acknowledged, with what [`reply`] gave for it.
pub fn sent(world: &World, write: &Write, root: Option<String>, event_id: String) {
    let Some(root) = root else {
        let mut root = world.rooms[write.room].thread_root.lock();
        if root.is_none() || write.at.is_multiple_of(MESSAGES_PER_ROOT) {
            *root = Some(event_id);
        }
        return;
    };
    world.stats.local().count(Counter::ThreadReplies, 1);
    world.threads.note(root, write, |replies| replies.acknowledged.extend([event_id]));
}

/// Notes a message whose request has failed, with what [`reply`] gave for it.
pub fn given_up(world: &World, write: &Write, root: Option<String>, stamp: Stamp) {
    if let Some(root) = root {
        world.threads.note(root, write, |replies| replies.given_up.push(stamp));
    }
}

/// Once every write is acknowledged or given up.
pub async fn check(world: &World) -> Result<()> {
    let threads = std::mem::take(&mut *world.threads.0.lock());
    let checks = threads.into_iter().map(async |(root, (write, replies))| {
        let (room, reader) = (world.rooms[write.room].id(), world.session(write.sender));
        let reader = reader.expect("this slice sent the reply");
        let path = format!("/_matrix/client/v1/rooms/{}/relations/{}", escape(room), escape(&root));
        let (mut listed, mut from) = (Vec::new(), String::new());
        loop {
            let page = reader.get(&format!("{path}/m.thread?limit=100{from}")).await?;
            for event in page["chunk"].as_array().into_iter().flatten() {
                let stamp = Stamp::find(&to_raw_value(&event["content"])?);
                listed.push((text(event, "event_id")?, stamp));
            }
            let Some(next) = page["next_batch"].as_str() else { break };
            from = format!("&from={}", escape(next));
        }
        if !replies.are_listed_by(&listed) {
            let detail = format!("{room}: the thread of {root} lists {listed:?} for {replies:?}");
            world.stats.violated(Promise::Durable.broken(detail));
        }
        world.stats.local().count(Counter::ComparedThreads, 1);
        Ok(())
    });
    each(&world.plan, checks).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stamp::Mark;

    #[test]
    fn only_a_reply_that_was_given_up_may_be_listed_or_not() {
        let stamp = |number| Stamp { mark: Mark::Number(number), scheduled: 7 };
        let acknowledged = BTreeSet::from(["$1", "$2"].map(String::from));
        let replies = Replies { acknowledged, given_up: vec![stamp(3)] };
        let passes = |listed: &[(&str, u32)]| {
            let listed = listed.iter().map(|(id, number)| (id.to_string(), Some(stamp(*number))));
            replies.are_listed_by(&Vec::from_iter(listed))
        };
        let (one, two, three) = (("$1", 1), ("$2", 2), ("$3", 3));
        assert!(passes(&[two, one]));
        assert!(passes(&[three, two, one]), "it landed");
        assert!(!passes(&[one]), "one is lost");
        assert!(!passes(&[three, one]), "one is lost, and another makes up the count");
        assert!(!passes(&[two, one, one]), "one is listed twice");
        assert!(!passes(&[("$4", 2), two, one]), "one landed twice");
        assert!(!passes(&[("$4", 3), three, two, one]), "the one that was given up landed twice");
        assert!(!passes(&[("$4", 4), two, one]), "one was never sent");
    }
}
