//! Checks a reader's answers against the joins that were sent. No IO happens here.

use std::{collections::HashMap, io::read_to_string, time::Duration};

use anyhow::{Context, Result, ensure};

use super::reader::Reader;
use crate::{
    Dialect, MEMBER,
    client::{response::Response, sliding},
    clock::Micros,
};

pub struct Commit {
    /// With those of the commits before.
    pub joins: usize,
    pub sent_at: Micros,
    pub accepted_at: Micros,
}

pub struct Backlog {
    room: String,
    /// Each user's place among the joins, and their event.
    joins: HashMap<String, (usize, String)>,
    commits: Vec<Commit>,
}

impl Backlog {
    pub fn new(room: String, joins: Vec<(String, String)>, commits: Vec<Commit>) -> Self {
        let joins = joins.into_iter().enumerate().map(|(nth, (user, id))| (user, (nth, id)));
        Self { room, joins: joins.collect(), commits }
    }

    /// Each answer must bring the next joins, up to the end of a commit, and name their users' keys
    /// as changed. Returns the longest that a request waited after such a commit.
    pub fn judge(&self, Reader { syncer, answers, .. }: Reader) -> Result<Duration> {
        let (user, dialect) = (&syncer.device.user_id, syncer.view.dialect);
        let (mut held, mut longest) = (0, 0);
        for (asked_at, answer) in answers {
            let mut text = read_to_string(answer.plain())?;
            if dialect.slides() {
                text = sliding::as_sync(dialect, &text, user)?;
            }
            let added = self.added(&serde_json::from_str(&text)?, dialect, held);
            let upto = held + added.with_context(|| format!("{user}, {dialect:?}"))?;
            let covered = self.commits.iter().filter(|it| held < it.joins && it.joins <= upto);
            let due = covered.clone().next().map(|first| first.accepted_at.max(asked_at));
            longest = longest.max(due.map_or(0, |due| answer.head_at.saturating_sub(due)));
            let end = covered.map(|commit| commit.joins).next_back().unwrap_or(held);
            ensure!(end == upto, "{user} has a part of a commit");
            let next = self.commits.iter().find(|commit| commit.joins > upto);
            ensure!(next.is_none_or(|it| it.accepted_at > asked_at), "{user} has a stale answer");
            held = upto;
        }
        ensure!(held == self.joins.len(), "{user} has {held} of {} joins", self.joins.len());
        Ok(Duration::from_micros(longest))
    }

    /// How many joins `response` adds to the first `held`.
    fn added(&self, response: &Response, dialect: Dialect, held: usize) -> Result<usize> {
        let rooms = response.rooms().filter(|(id, ..)| *id == self.room);
        let mut places = Vec::new();
        for ((kind, user), event) in rooms.flat_map(|(_, _, room)| dialect.updates(room)) {
            let Some((place, id)) = self.joins.get(&user).filter(|_| kind == MEMBER) else {
                continue;
            };
            ensure!(event.is_some_and(|it| it.event_id == *id), "{user} has another event");
            places.push(*place);
        }
        let changed = response.device_lists.changed.iter();
        let changed = changed.filter_map(|user| Some(self.joins.get(user)?.0));
        let [places, changed] = [places, changed.collect()].map(|mut places| {
            places.sort_unstable();
            places.dedup();
            places
        });
        ensure!(
            places.iter().copied().eq(held..held + places.len()),
            "joins are skipped or repeated"
        );
        ensure!(changed == places, "device_lists.changed differs from the joins");
        Ok(places.len())
    }
}
