//! What a pass has brought, left behind and found wrong.

use std::{collections::BTreeMap, fmt};

use itertools::Itertools;
use parking_lot::Mutex;

pub struct Report(Mutex<Lists>);

#[derive(Default)]
struct Lists {
    brought: BTreeMap<&'static str, usize>,
    left_behind: BTreeMap<&'static str, usize>,
    settings: Vec<&'static str>,
    changed: Vec<String>,
    damage: Vec<String>,
    /// How many of each kind have been gone through, and of how many.
    progress: BTreeMap<&'static str, (usize, usize)>,
    compared: usize,
}

impl Report {
    pub(crate) fn new(settings: Vec<&'static str>) -> Self {
        Self(Mutex::new(Lists { settings, ..Lists::default() }))
    }

    pub fn has_damage(&self) -> bool {
        !self.0.lock().damage.is_empty()
    }

    pub(crate) fn brought(&self, what: &'static str, count: usize) {
        *self.0.lock().brought.entry(what).or_default() += count;
    }

    pub(crate) fn left_behind(&self, what: &'static str, count: usize) {
        *self.0.lock().left_behind.entry(what).or_default() += count;
    }

    /// For what comes, but not as it was.
    pub(crate) fn changed(&self, what: String) {
        self.0.lock().changed.push(what);
    }

    pub(crate) fn damaged(&self, what: impl fmt::Display, why: impl fmt::Display) {
        self.0.lock().damage.push(format!("{what}: {why:#}"));
    }

    /// The value, or else `None` and a line on damage.
    pub(crate) fn sound<T>(&self, what: impl fmt::Display, value: anyhow::Result<T>) -> Option<T> {
        value.inspect_err(|why| self.damaged(what, why)).ok()
    }

    pub(crate) fn agrees(&self) {
        self.0.lock().compared += 1;
    }

    pub(crate) fn advance(&self, what: &'static str, done: usize, found: usize) {
        let mut lists = self.0.lock();
        let (all_done, all_found) = lists.progress.entry(what).or_default();
        (*all_done, *all_found) = (*all_done + done, *all_found + found);
    }

    pub(crate) fn progress(&self) -> String {
        let lists = self.0.lock();
        let kinds =
            lists.progress.iter().map(|(what, (done, all))| format!("{done} of {all} {what}"));
        let events = lists.brought.get("events").map(|count| format!("{count} events"));
        format!("So far: {}", kinds.chain(events).format(", "))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let lists = self.0.lock();
        for (heading, counts) in
            [("Comes along", &lists.brought), ("Left behind", &lists.left_behind)]
        {
            let lines = counts.iter().filter(|(_, count)| **count > 0);
            section(out, heading, lines.map(|(what, count)| format!("{count:>10} {what}")))?;
        }
        section(out, "Settings that are not carried over", lists.settings.iter())?;
        section(out, "Changed", lists.changed.iter().sorted())?;
        section(out, "Damaged", lists.damage.iter().sorted().dedup())?;
        if lists.compared > 0 {
            writeln!(
                out,
                "{} rooms agree with Synapse in their events and state.",
                lists.compared
            )?;
        }
        Ok(())
    }
}

/// Ids come from any server, so their control characters must not reach a terminal.
fn section(
    out: &mut fmt::Formatter,
    heading: &str,
    lines: impl Iterator<Item = impl AsRef<str>>,
) -> fmt::Result {
    let lines = lines.map(|line| line.as_ref().replace(char::is_control, "\u{fffd}")).join("\n  ");
    if lines.is_empty() { Ok(()) } else { writeln!(out, "{heading}:\n  {lines}") }
}
