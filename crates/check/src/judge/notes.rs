//! Judges to-device messages: each sender's arrive in order, once, and none is skipped.
//!
//! Presenting a token lets the server delete what came before it, so a client that rewinds may
//! miss those messages, and only those.

use std::collections::HashMap;

use itertools::Itertools;

use super::{Promise, polls::Case};
use crate::record::{Note, NoteId, Record};

/// The specification's advice for how many one answer carries. A full answer may leave some over.
const FULL_ANSWER: usize = 100;

/// By recipient and sender.
pub struct Notes<'a>(HashMap<(&'a str, &'a str), Vec<&'a Note>>);

/// The number that is expected next from each sender.
#[derive(Clone, Default)]
pub struct Inbox<'a>(imbl::HashMap<&'a str, usize>);

const IN_DOUBT: usize = usize::MAX;

impl<'a> Inbox<'a> {
    /// As what is acknowledged, this lets the notes of `senders` be missed or repeated.
    pub fn doubting(senders: impl Iterator<Item = &'a str>) -> Self {
        Self(senders.map(|sender| (sender, IN_DOUBT)).collect())
    }

    fn next(&self, sender: &str) -> usize {
        self.0.get(sender).copied().unwrap_or(0)
    }

    pub fn receive(&mut self, note: &'a NoteId) {
        self.0.insert(&note.sender, self.next(&note.sender).max(note.number + 1));
    }

    pub fn absorb(&mut self, other: &Self) {
        for (sender, &next) in &other.0 {
            self.0.insert(sender, next.max(self.next(sender)));
        }
    }
}

impl<'a> Notes<'a> {
    pub fn new(record: &'a Record) -> Self {
        Self(record.notes.iter().into_group_map_by(|note| (&*note.id.recipient, &*note.id.sender)))
    }

    pub fn judge(&self, case: &mut Case<'a, '_>, inbox: &mut Inbox<'a>, acknowledged: &Inbox) {
        let Case { reader, answer, .. } = *case;
        for note in &answer.notes {
            let next = inbox.next(&note.sender);
            if note.recipient != reader.user {
                case.broken(Promise::Private, format!("got {note:?}"));
                continue;
            } else if note.number < next && acknowledged.next(&note.sender) != IN_DOUBT {
                case.broken(Promise::Once, format!("{note:?} is repeated or late"));
            } else if note.number > next.max(acknowledged.next(&note.sender)) {
                case.broken(Promise::Durable, format!("{note:?} came instead of number {next}"));
            }
            inbox.receive(note);
        }
        if answer.notes.len() >= FULL_ANSWER {
            return;
        }
        for ((_, sender), sent) in self.0.iter().filter(|((to, _), _)| *to == reader.user) {
            let next = sent.get(inbox.next(sender).max(acknowledged.next(sender)));
            if let Some(note) = next.filter(|note| note.span.end < case.complete_until) {
                case.lacks(note.span.end, format!("lacks {note:?}"));
            }
        }
    }
}
