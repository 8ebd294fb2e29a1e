//! A worker and its parent give each other what has reached them since their last call.
//!
//! A change may come twice or by two ways, and the table takes it once. So a worker that turns to another
//! parent only goes back a little in time, and nobody has to lead.
//!
//! That is enough after one failure. After several, each of the two may have missed older changes. So they also
//! [go through](Presence::audit_for) their whole tables once, at leisure.
//!
//! That needs both to have the same history. A worker that has just started has none, and copies that of
//! the first *elder* that it meets. Only when all have started together does one begin an empty table.

use std::sync::atomic::Ordering::SeqCst;

use serde::{Deserialize, Serialize};

use crate::{
    Presence,
    clock::{Micros, SECOND},
    entry::Change,
    table::{Cursor, Table},
};

/// Far longer than a change needs to the top of the tree, also round a parent that has just died.
pub const SLACK: Micros = 5 * SECOND;
/// After so long without a call, either worker may have forgotten a change that the other lacks.
const AUDITED_AFTER: Micros = 600 * SECOND;

#[derive(Debug, Serialize, Deserialize)]
pub struct Ask {
    from: Greeting,
    /// Where the asker is reached, should its table be the older.
    address: String,
    wish: Wish,
}

#[derive(Debug, Serialize, Deserialize)]
enum Wish {
    Greet,
    Swap { after: Cursor, changes: Vec<Change> },
    Copy { after: Cursor },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Greeting {
    process: u32,
    now: Micros,
    /// `None` while its table is not to be used.
    born: Option<Micros>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    from: Greeting,
    page: Option<Page>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Page {
    changes: Vec<Change>,
    upto: Cursor,
    /// See [`Table::complete`]. `None` if more follows.
    complete: Option<Micros>,
    forgotten_upto: Micros,
}

/// How far this worker has come with one other. A new one starts from the default.
#[derive(Default)]
pub struct Edge {
    /// The other's process and its table's birth, once it has answered.
    peer: Option<(u32, Option<Micros>)>,
    is_copy: bool,
    /// By the other's stamps.
    read: Cursor,
    /// By ours.
    sent: Cursor,
    /// How far the call that is under way sends, and whether that is all.
    sending: (Cursor, bool),
    /// When an audit was last asked for.
    level_at: Option<Micros>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Progress {
    /// Call again at once.
    Behind,
    Level,
    /// The other has no table to share yet.
    Refused,
}

impl Presence {
    pub(crate) fn publish(&self, table: &Table) {
        self.stamp.store(table.stamp, SeqCst);
        self.complete.store(table.complete, SeqCst);
        self.forgotten_upto.store(table.forgotten_upto, SeqCst);
        self.born.store(usable(table).unwrap_or(0), SeqCst);
    }

    fn greeting(&self, table: &Table) -> Greeting {
        Greeting { process: self.process, now: self.clock.now(), born: usable(table) }
    }

    /// The worker to call before any parent.
    pub fn elder(&self) -> Option<String> {
        self.table.read().elder.clone()
    }

    /// It does not answer. Another will turn up.
    pub fn give_up_elder(&self) {
        self.change(|table| table.elder = None);
    }

    /// Begins an empty table, unless there is one. For a worker that has met no elder in a while.
    pub fn found(&self) {
        self.change(|table| {
            if table.born.is_none() && table.elder.is_none() {
                (table.born, table.complete) = (Some(table.stamp), table.stamp);
            }
        });
    }

    /// For the worker that has no parent.
    pub fn note_on_top(&self) {
        self.change(|table| table.complete = table.stamp);
    }

    /// For each time that an edge has come level. If it is new or has long been idle, returns a second edge to the
    /// same worker, from the beginning of time.
    pub fn audit_for(&self, edge: &mut Edge) -> Option<Edge> {
        let now = self.clock.now();
        let is_due = edge.level_at.replace(now).is_none_or(|last| last + AUDITED_AFTER < now);
        is_due.then(|| Edge { peer: edge.peer, ..Edge::default() })
    }

    /// `address` is this worker's own.
    pub fn ask(&self, edge: &mut Edge, address: &str) -> Ask {
        let table = self.table.read();
        let wish = match edge.peer {
            Some((_, Some(_))) if edge.is_copy => Wish::Copy { after: edge.read },
            Some((process, born @ Some(_))) if born == usable(&table) => {
                let (changes, more) = table.page(edge.sent, Some(process));
                edge.sending = (edge.sent.then(more, &table), more.is_none());
                Wish::Swap { after: edge.read, changes }
            }
            _ => Wish::Greet,
        };
        Ask { from: self.greeting(&table), address: address.into(), wish }
    }

    pub fn answer(&self, Ask { from, address, wish }: Ask) -> Reply {
        self.clock.hear(from.now);
        let born = self.change(|table| {
            meet(table, from, address);
            usable(table)
        });
        let wanted = match wish {
            Wish::Swap { after, changes } if born.is_some() && born == from.born => {
                self.take_in(changes, from.process);
                Some((after, Some(from.process)))
            }
            Wish::Copy { after } if born.is_some() => Some((after, None)),
            _ => None,
        };
        let table = self.table.read();
        let page = wanted.map(|(after, reader)| {
            let (changes, more) = table.page(after, reader);
            let complete = more.is_none().then_some(table.complete);
            Page {
                changes,
                upto: after.then(more, &table),
                complete,
                forgotten_upto: table.forgotten_upto,
            }
        });
        Reply { from: self.greeting(&table), page }
    }

    /// `address` is that of the worker which has replied.
    pub fn hear(&self, edge: &mut Edge, address: &str, Reply { from, page }: Reply) -> Progress {
        self.clock.hear(from.now);
        let page = page.filter(|_| edge.peer == Some((from.process, from.born)));
        let Some(Page { changes, upto, complete, forgotten_upto }) = page else {
            return self.change(|table| begin_anew(table, edge, from, address));
        };
        edge.read = upto;
        if edge.is_copy {
            self.change(|table| {
                changes.into_iter().for_each(|change| table.merge_old(change, from.process));
                let Some(complete) = complete else { return };
                // What only this table has is newer than its birth, and is sent from there on.
                table.complete = complete.min(table.born.unwrap_or(complete));
                (table.born, table.elder) = (from.born, None);
                table.forgotten_upto = table.forgotten_upto.max(forgotten_upto);
                *edge = Edge::default();
            });
            return Progress::Behind;
        }
        self.take_in(changes, from.process);
        edge.sent = edge.sending.0;
        let Some(complete) = complete.filter(|_| edge.sending.1) else { return Progress::Behind };
        self.change(|table| table.complete = table.complete.max(complete));
        Progress::Level
    }

    fn take_in(&self, changes: Vec<Change>, from: u32) {
        if changes.is_empty() {
            return;
        }
        let locals = self.locals.lock();
        let concerned =
            Vec::from_iter(changes.iter().filter_map(|it| locals.get(&it.user).cloned()));
        drop(locals);
        self.change(|table| changes.into_iter().for_each(|change| _ = table.merge(change, from)));
        self.stirred.lock().extend(concerned);
    }
}

fn usable(table: &Table) -> Option<Micros> {
    table.born.filter(|_| table.elder.is_none())
}

/// Returns whether the other's table is the older.
fn meet(table: &mut Table, other: Greeting, address: String) -> bool {
    let is_elder = other.born.is_some_and(|theirs| table.born.is_none_or(|ours| theirs < ours));
    if is_elder {
        table.elder.get_or_insert(address);
    }
    is_elder
}

fn begin_anew(table: &mut Table, edge: &mut Edge, other: Greeting, address: &str) -> Progress {
    let is_copy = meet(table, other, address.into());
    let from = Cursor::at(if is_copy { 0 } else { table.complete.saturating_sub(SLACK) });
    let peer = Some((other.process, other.born));
    *edge = Edge { peer, is_copy, read: from, sent: from, sending: (from, false), level_at: None };
    let is_alike = other.born.is_some() && other.born == usable(table);
    if is_copy || is_alike { Progress::Behind } else { Progress::Refused }
}
