//! Whose command runs next. An owner's commands run one at a time, in the order of arrival, and
//! owners take turns, so that a busy or slow one delays only itself.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use foldhash::HashMap;
use halyard_budget::Gate;
use halyard_model::Result;
use halyard_protocol::{Command, absences::AwaitTurns};
use tokio::time::Instant;

use super::{callers::Caller, line::Line, serve::overloaded};
use crate::Txn;

type Decide = Box<dyn Fn(&mut Txn) -> Result<Bytes> + Send>;

pub struct Task {
    /// The command's.
    pub name: &'static str,
    pub owner: Arc<str>,
    pub request: u128,
    pub tells_repeats: bool,
    pub settles: bool,
    pub decide: Decide,
    pub caller: Caller,
}

impl Task {
    fn refuse(self) {
        self.caller.answer(Err(overloaded()));
    }
}

#[derive(Default)]
pub struct Turns {
    /// An owner is here while it has a turn under way or a task waiting.
    waiting: HashMap<Arc<str>, Line<Task>>,
    /// Empty lines that have just refused. A flood must not begin anew whenever its line runs out.
    flooded: HashMap<Arc<str>, Line<Task>>,
    /// Owners with a task waiting and no turn under way.
    ready: VecDeque<Arc<str>>,
    begun: u64,
    /// Each [`AwaitTurns`], with the owners whose turns it still waits for.
    following: Vec<(Task, HashSet<Arc<str>>)>,
}

impl Turns {
    pub fn push(&mut self, task: Task) {
        let mut under_way = HashSet::new();
        if task.name == AwaitTurns::NAME {
            under_way.extend(self.waiting.keys().cloned());
            self.ready.iter().for_each(|owner| _ = under_way.remove(owner));
        }
        if under_way.is_empty() { self.queue(task) } else { self.following.push((task, under_way)) }
    }

    fn queue(&mut self, task: Task) {
        let line = self.waiting.entry(task.owner.clone()).or_insert_with(|| {
            self.ready.push_back(task.owner.clone());
            self.flooded.remove(&task.owner).unwrap_or_default()
        });
        let deadline = task.caller.deadline();
        line.push(Instant::now(), task, deadline).unwrap_or_else(Task::refuse);
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The owner's next task waits until [`Self::end`].
    pub fn begin(&mut self) -> Option<Task> {
        let owner = self.ready.pop_front()?;
        self.begun += 1;
        self.waiting.get_mut(&owner)?.pop(Instant::now(), Task::refuse)
    }

    /// A wait for the leader's time is the partition's delay. One for the owner's last command is not.
    pub fn show_to(&self, gate: &Gate) {
        gate.note_line(self.begun, self.ready.len());
    }

    pub fn end(&mut self, owner: &Arc<str>) {
        if self.waiting[owner].is_empty() {
            let now = Instant::now();
            if let Some(line) = self.waiting.remove(owner).filter(|it| it.is_overloaded(now)) {
                self.flooded.retain(|_, line| line.is_overloaded(now));
                self.flooded.insert(owner.clone(), line);
            }
        } else {
            self.ready.push_back(owner.clone());
        }
        let due = self.following.extract_if(.., |(_, left)| left.remove(owner) && left.is_empty());
        Vec::from_iter(due).into_iter().for_each(|(task, _)| self.queue(task));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_for_turns_follows_those_under_way_and_holds_up_no_later_one() {
        let task = |name, owner: &str| Task {
            name,
            owner: owner.into(),
            request: 0,
            tells_repeats: true,
            settles: false,
            decide: Box::new(|_| Ok(Bytes::new())),
            caller: Caller::task().0,
        };
        let mut turns = Turns::default();
        turns.push(task("slow", "!a"));
        let slow = turns.begin().unwrap();
        turns.push(task(AwaitTurns::NAME, "the partition"));
        turns.push(task("beside", "!b"));
        turns.push(task("next", "!a"));
        let begun =
            |turns: &mut Turns| Vec::from_iter(std::iter::from_fn(|| Some(turns.begin()?.name)));
        assert_eq!(begun(&mut turns), ["beside"]);
        turns.end(&slow.owner);
        assert_eq!(begun(&mut turns), ["next", AwaitTurns::NAME]);
    }
}
