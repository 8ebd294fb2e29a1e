//! Judges timelines against each room's final history.
//!
//! A lasting member's timelines must spell out that history, with gaps only where `limited` says
//! so. A lurker's unread count is the length of that history so far. Anybody else may see only
//! what was sent while they were in the room.
//!
//! A device that is behind a purge is told so by `limited`. A bridge is just not sent what went.

use std::collections::{BTreeSet, HashMap};

use super::{Promise, polls::Case, values::Values};
use crate::record::{Answer, Message, Micros, NEVER, Record, RoomAnswer, TIMELINE_LIMIT};

pub struct Timelines<'a> {
    sent: HashMap<&'a str, &'a Message>,
    places: HashMap<&'a str, usize>,
    after_gaps: &'a BTreeSet<String>,
    /// For each place in a room's history, the earliest acknowledgement at or after it.
    due: HashMap<&'a str, Vec<Micros>>,
    secrets: &'a BTreeSet<(String, String)>,
    /// Each is a room, a time, and a place. From that time on, what precedes the place may be gone.
    floors: Vec<(&'a str, Micros, usize)>,
    /// Whether readers are told when they miss what is below a floor.
    marks_gaps: bool,
}

/// The place of the next message that a client expects in each room, and whether a gap may
/// come first.
pub type Cursors<'a> = imbl::HashMap<&'a str, (usize, bool, Excused)>;
/// The place after the last child whose late parent has excused a `limited` timeline.
type Excused = usize;

impl<'a> Timelines<'a> {
    pub fn new(record: &'a Record) -> Self {
        let sent: HashMap<_, _> = record.messages.iter().map(|m| (m.label.as_str(), m)).collect();
        let (mut places, mut due) = (HashMap::new(), HashMap::new());
        for (room, history) in &record.histories {
            let mut earliest = vec![NEVER; history.len() + 1];
            for (place, label) in history.iter().enumerate().rev() {
                places.insert(label.as_str(), place);
                let acknowledged = sent.get(label.as_str()).map_or(NEVER, |m| m.span.end);
                earliest[place] = earliest[place + 1].min(acknowledged);
            }
            due.insert(room.as_str(), earliest);
        }
        let floors = record.purges.iter().filter_map(|purge| {
            Some((&*purge.room, purge.span.start, places.get(&**purge.doomed.last()?)? + 1))
        });
        let (Record { after_gaps, secrets, .. }, floors) = (record, floors.collect());
        Self { sent, places, after_gaps, due, secrets, floors, marks_gaps: true }
    }

    /// What a restore kept, a bridge has had before it.
    pub fn for_bridges(record: &'a Record) -> Self {
        let mut timelines = Self { marks_gaps: false, ..Self::new(record) };
        let Some(restore) = &record.restore else { return timelines };
        for (room, history) in &record.histories {
            let sent = history.iter().filter_map(|label| timelines.sent.get(&**label));
            let restored = sent.take_while(|message| message.span.start < restore.at).count();
            timelines.floors.push((room, restore.at, restored));
        }
        timelines
    }

    fn floor(&self, room: &str, case: &Case) -> Option<usize> {
        let floors = self.floors.iter().filter(|it| it.0 == room && it.1 < case.poll.span.end);
        floors.map(|&(_, _, place)| place).max()
    }

    /// The first place from `next` on that the reader may not miss without being told.
    fn first_owed(&self, room: &str, case: &Case, next: usize) -> usize {
        if self.marks_gaps { next } else { next.max(self.floor(room, case).unwrap_or(0)) }
    }

    fn messages(&self, part: &RoomAnswer) -> impl Iterator<Item = &'a Message> {
        part.messages.iter().filter_map(|label| self.sent.get(label.as_str()).copied())
    }

    /// When the messages in this answer were sent.
    pub fn starts(&self, answer: &Answer) -> impl Iterator<Item = Micros> {
        answer.rooms.iter().flat_map(|part| self.messages(part)).map(|message| message.span.start)
    }

    pub fn judge(&self, case: &mut Case<'a, '_>, values: &Values, cursors: &mut Cursors<'a>) {
        let Case { reader, answer, .. } = *case;
        for part in &answer.rooms {
            if reader.rooms.contains(&part.room) {
                self.follow(case, part, cursors.entry(&part.room).or_default());
            } else {
                self.judge_visit(case, values, part);
            }
        }
        for room in &reader.rooms {
            let (next, after_gap, _) = cursors.get(room.as_str()).copied().unwrap_or_default();
            let next = self.first_owed(room, case, next);
            let due = self.due.get(room.as_str()).and_then(|due| due.get(next));
            if let Some(&due) = due.filter(|&&due| due < case.complete_until && !after_gap) {
                case.lacks(due, format!("{room} stops before place {next}, acknowledged at {due}"));
            }
        }
    }

    /// A parent that came after its child makes the next timeline `limited`, once.
    fn follows_late_parent(
        &self,
        case: &Case,
        part: &RoomAnswer,
        next: usize,
        excused: &mut Excused,
    ) -> bool {
        let first = part.messages.first().and_then(|label| self.places.get(&**label));
        let children = self.after_gaps.iter().filter_map(|label| self.sent.get(&**label));
        let after = children
            .filter(|child| child.room == part.room && child.span.start < case.poll.span.end)
            .filter_map(|child| Some(self.places.get(&*child.label)? + 1))
            .filter(|&after| next <= after && *excused < after)
            .filter(|&after| first.is_none_or(|&first| first == after))
            .min();
        after.inspect(|after| *excused = *after).is_some()
    }

    fn follow(
        &self,
        case: &mut Case,
        part: &RoomAnswer,
        (next, after_gap, excused): &mut (usize, bool, Excused),
    ) {
        let is_whole = case.reader.state_after && case.poll.since.is_some() && !case.answer.reset;
        let follows_gap =
            part.messages.first().is_some_and(|label| self.after_gaps.contains(label));
        let has_cause = follows_gap || self.floor(&part.room, case) >= Some(*next);
        if part.limited
            && is_whole
            && !has_cause
            && part.event_count < TIMELINE_LIMIT
            && !self.follows_late_parent(case, part, *next, excused)
        {
            case.broken(Promise::Exact, format!("limited without need: {part:?}"));
        }
        if !part.unexplained.is_empty() {
            case.broken(Promise::Exact, format!("lacks the member events of senders: {part:?}"));
        }
        *after_gap |= part.limited;
        for label in &part.messages {
            let Some(&place) = self.places.get(label.as_str()) else {
                case.broken(Promise::Durable, format!("shows {label}, which was later lost"));
                continue;
            };
            if place < *next {
                case.broken(Promise::Ordered, format!("{label} is repeated or late"));
            } else if place > self.first_owed(&part.room, case, *next) && !*after_gap {
                case.broken(Promise::Durable, format!("skips {} before {label}", place - *next));
            }
            (*next, *after_gap) = ((*next).max(place + 1), false);
        }
        if case.reader.lurks && !part.messages.is_empty() && part.unread != Some(*next) {
            case.broken(Promise::Exact, format!("{next} messages are unread, against {part:?}"));
        }
    }

    fn judge_visit(&self, case: &mut Case, values: &Values, part: &RoomAnswer) {
        let (user, room) = (&case.reader.user, &part.room);
        if values.is_stranger(user, room, case.poll.span.end) {
            case.broken(Promise::Private, format!("shows {room} to a stranger"));
        }
        let was_away = |message: &&Message| {
            !values.may_be_member(user, room, message.span)
                || self.secrets.contains(&(user.clone(), message.label.clone()))
        };
        for message in self.messages(part).filter(was_away) {
            case.broken(Promise::Private, format!("was away for {message:?}"));
        }
    }
}
