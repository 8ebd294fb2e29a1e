//! What clients sent and got, and when. All that the judges know of a run.
//!
//! Every time comes from the checker's own monotonic clock.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::judge::Promise;

/// Microseconds since the run began.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;
/// The end of a write that was never acknowledged.
pub const NEVER: Micros = Micros::MAX;

pub const MEMBER: &str = "m.room.member";
pub const MESSAGE: &str = "m.room.message";
pub const JOIN: &str = "join";
pub const LEAVE: &str = "leave";
pub const INVITE: &str = "invite";
pub const KNOCK: &str = "knock";
pub const PRIVATE_RECEIPT: &str = "m.read.private";
/// Every reader's filter asks for this many timeline events.
pub const TIMELINE_LIMIT: usize = 50;
/// How long a typing notice lasts.
pub const TYPING_LASTS: Micros = 30 * SECOND;
/// The most that a restore from the archive may lose.
pub const ARCHIVE_LAG: Micros = 10 * SECOND;

/// For a write, from its first attempt until its acknowledgement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: Micros,
    pub end: Micros,
}

impl Span {
    pub fn overlaps(self, other: Self) -> bool {
        self.start <= other.end && other.start <= self.end
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Record {
    /// Milliseconds from the Unix epoch to time zero, for reading the nodes' logs.
    pub began_unix_ms: u64,
    pub messages: Vec<Message>,
    /// The labels of messages whose parent was held back until they had been accepted.
    pub after_gaps: BTreeSet<String>,
    /// Each key has one writer, so its versions are in order. It starts with no value.
    pub versions: Vec<Version>,
    /// What `GET` said of keys that sync does not carry.
    pub readings: Vec<Version>,
    pub notes: Vec<Note>,
    pub one_time_keys: OneTimeKeys,
    /// A user gives at most one typing notice.
    pub notices: Vec<Notice>,
    /// Uploads of new device keys, each with one of the user's encrypted rooms.
    pub key_changes: Vec<Notice>,
    /// Each from a loner's write until its own parked poll had it.
    pub echoes: Vec<Notice>,
    /// Each attempt at a remote server's transaction that got 202.
    pub spooled: Vec<Span>,
    pub logins: Vec<Login>,
    pub readers: Vec<Reader>,
    /// Each has one user. A transaction is a poll that starts at zero, and ends when it was taken.
    pub bridges: Vec<Reader>,
    /// Each is a user, and the label of a message that came in one transaction with their kick, after it.
    pub secrets: BTreeSet<(String, String)>,
    pub purges: Vec<Purge>,
    pub delayed: Vec<Delayed>,
    /// The labels and ids of the events in their rooms, oldest first, once none was scheduled.
    pub delayed_histories: BTreeMap<String, Vec<(String, String)>>,
    pub reads_at_tokens: Vec<ReadAtToken>,
    pub transcripts: Vec<Transcript>,
    pub probes: Vec<Probe>,
    pub federation: Federation,
    /// The labels of each room's messages by `/messages`, oldest first, after the last write.
    pub histories: BTreeMap<String, Vec<String>>,
    /// Every room's `/state`, after the last write.
    pub final_state: Vec<Entry>,
    pub outages: Vec<Outage>,
    /// Requests that were refused for good or never answered, and nodes that died unprovoked.
    pub breakdowns: Vec<String>,
    /// Attempts that had neither an answer nor a closed connection by the end, with the time for
    /// which their callers waited before trying again.
    pub hung: Vec<(Span, String)>,
    pub restore: Option<Box<Restore>>,
    /// If the restore was from the archive, when the cluster stopped writing to that.
    pub disks_lost_at: Option<Micros>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Restore {
    /// While the backup was being made.
    pub backup: Span,
    /// If not, there was no backup: a forced recovery may have lost any write of that span.
    pub is_one_position: bool,
    /// When the cluster was stopped. No request was under way.
    pub at: Micros,
    /// The run until then, with what the server held then.
    pub before: Record,
}

impl Record {
    /// Every write's span, and a word for where it went.
    pub fn writes(&self) -> impl Iterator<Item = (Span, &str)> {
        let messages = self.messages.iter().map(|message| (message.span, &*message.label));
        let versions = self.versions.iter().map(|version| (version.span, &*version.key.kind));
        let notes = self.notes.iter().map(|note| (note.span, &*note.id.sender));
        messages.chain(versions).chain(notes)
    }

    /// The acknowledged writes that a server is still owed. A purged message may come without its label.
    pub fn missing_exports(&self) -> impl Iterator<Item = (&String, &Export)> {
        let is_purged =
            |it: &Export| self.purges.iter().any(|purge| purge.doomed.contains(&it.label));
        self.federation.missing().filter(move |(_, export)| !is_purged(export))
    }

    /// Whether no fault was under way at any time in the span.
    pub fn is_calm(&self, span: Span) -> bool {
        !self.outages.iter().any(|outage| outage.span.overlaps(span))
    }

    /// A run that broke down may end with no history to hold a room's messages against.
    pub fn lacks_history(&self) -> bool {
        !self.breakdowns.is_empty()
            && self.messages.iter().any(|message| !self.histories.contains_key(&message.room))
    }
}

/// What remote servers are owed, and what they got. A stream is what must stay in order, such as
/// a room's events or a user's key changes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Federation {
    /// The servers that each stream goes to.
    pub audiences: BTreeMap<String, BTreeSet<String>>,
    pub exports: Vec<Export>,
    /// By server and stream, the labels as they first came.
    pub received: BTreeMap<String, BTreeMap<String, Vec<String>>>,
}

/// A local write that other servers must hear of.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Export {
    pub stream: String,
    pub label: String,
    pub span: Span,
}

impl Federation {
    /// The one stream that is not queued.
    pub const TYPING: &str = "typing";

    /// The stream of a room's receipts, or of a user's keys or notes.
    pub fn stream(kind: &str, owner: &str) -> String {
        format!("{kind} of {owner}")
    }

    pub fn export(&mut self, stream: &str, label: &str, span: Span) {
        if self.audiences.contains_key(stream) {
            self.exports.push(Export { stream: stream.into(), label: label.into(), span });
        }
    }

    fn missing(&self) -> impl Iterator<Item = (&String, &Export)> {
        let got = self.received.iter().flat_map(|(server, streams)| {
            streams.values().flatten().map(move |label| (server, label))
        });
        let got: BTreeSet<_> = got.collect();
        let acknowledged = self.exports.iter().filter(|export| export.span.end != NEVER);
        let owed = acknowledged.flat_map(|export| {
            self.audiences[&export.stream].iter().map(move |server| (server, export))
        });
        owed.filter(move |(server, export)| !got.contains(&(server, &export.label)))
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Message {
    pub room: String,
    /// Unique in the run.
    pub label: String,
    /// The label of a message that this one cites.
    pub after: Option<String>,
    /// The id in each acknowledgement, those that the sender pretended to lose included.
    pub event_ids: BTreeSet<String>,
    pub span: Span,
}

/// A purge of a room's history, from its request until it was complete.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Purge {
    pub room: String,
    /// It must take every message that was acknowledged before this.
    pub up_to: Micros,
    /// The labels of all that it may take, oldest first, as `/messages` gave them after that time.
    pub doomed: Vec<String>,
    pub span: Span,
}

/// An event that was scheduled.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Delayed {
    pub room: String,
    pub label: String,
    /// The `delay_id` in each acknowledgement.
    pub ids: BTreeSet<String>,
    pub span: Span,
    /// A cancellation was acknowledged.
    pub is_cancelled: bool,
    /// The label that its user gave the same key, once a cancellation had been answered.
    pub overwritten_by: Option<String>,
}

/// A piece of room state, a user's receipt in a room, or a piece of account data.
#[derive(Debug, Clone, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// A room's id, or for account data a user's.
    pub owner: String,
    pub kind: String,
    pub name: String,
}

impl Key {
    pub const STATE: &str = "org.halyard.check";
    pub const RECEIPT: &str = "m.read";
    pub const ACCOUNT_DATA: &str = "account data";
    /// The owner of whatever an account sets and then asks for by a path.
    pub const SETTINGS: &str = "settings";

    pub fn new(owner: &str, kind: &str, name: &str) -> Self {
        Self { owner: owner.into(), kind: kind.into(), name: name.into() }
    }
}

/// A key and its value. A deleted key has none, nor has the membership of a user who left.
pub type Entry = (Key, Option<String>);

/// A write, and the value that it must give a key once forks are resolved.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Version {
    pub key: Key,
    pub value: Option<String>,
    pub span: Span,
}

/// A to-device message. A sender numbers those for one recipient from zero.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NoteId {
    pub sender: String,
    pub recipient: String,
    pub number: usize,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Note {
    pub id: NoteId,
    pub span: Span,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct OneTimeKeys {
    pub uploaded: Vec<(String, Span)>,
    /// The run ends by claiming until none is left.
    pub claimed: Vec<(String, Span)>,
    /// Claims with no definite answer, each of which may have used up a key.
    pub doubtful_claims: Vec<Span>,
}

/// Something that a user did, of which a room's members learn only who did it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Notice {
    pub room: String,
    pub user: String,
    pub span: Span,
}

/// An imported account's only device, or a session that OAuth gave.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Login {
    pub user: String,
    pub import: Span,
    /// The access token in each acknowledgement, or the error code in its place.
    pub tokens: BTreeSet<String>,
    /// The same for imports that had to be refused.
    pub conflicts: BTreeSet<String>,
    pub logout: Option<Span>,
    /// Each request with the token, and whether it was accepted.
    pub uses: Vec<(Span, bool)>,
    /// When a poll that was parked before the logout ended.
    pub unparked: Option<Micros>,
}

impl Login {
    pub fn new(user: &str, import: Span, tokens: BTreeSet<String>) -> Self {
        let (conflicts, uses) = Default::default();
        Self { user: user.into(), import, tokens, conflicts, logout: None, uses, unparked: None }
    }
}

/// What a reader was told of a room at one of its tokens. A refusal tells it nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReadAtToken {
    pub user: String,
    pub room: String,
    pub token: String,
    pub span: Span,
    /// By `/members?at=`.
    pub joined: BTreeSet<String>,
    /// The labels on a page of `/messages?from=`.
    pub messages: Vec<String>,
}

/// One read of what a read-back's acknowledged writes led to.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Probe {
    pub promise: Promise,
    pub subject: String,
    pub found: Value,
    pub allowed: Vec<Value>,
    pub at: Micros,
}

/// All that two fresh accounts did and were answered, in a room where one thing happens at a time.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Transcript {
    pub room: String,
    /// Made the room, and stays in it.
    pub host: String,
    pub guest: String,
    /// The room's history visibility.
    pub visibility: String,
    pub acts: Vec<Act>,
    pub views: Vec<View>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Act {
    pub place: Place,
    /// As a client would get it. A room's event has a unique `reason`, since memberships can.
    pub event: Value,
    pub span: Span,
}

/// Where sync shows an act. Receipts and account data are the guest's, and typing is the host's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    Timeline,
    Receipt,
    Typing,
    RoomData,
    AccountData,
}

/// A sync of one of a transcript's accounts, with its whole answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct View {
    pub user: String,
    pub filter: Value,
    pub state_after: bool,
    /// The earlier view whose token this one presented.
    pub since: Option<usize>,
    /// The act that had to wake it.
    pub awaits: Option<usize>,
    pub span: Span,
    pub body: Value,
}

impl Transcript {
    /// After this many acts.
    pub fn membership(&self, user: &str, count: usize) -> &str {
        let last = self.acts[..count].iter().rfind(|act| act.event["state_key"] == user);
        let first = if user == self.host { JOIN } else { LEAVE };
        last.and_then(|act| act.event["content"]["membership"].as_str()).unwrap_or(first)
    }
}

/// A user's only syncing device.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Reader {
    pub user: String,
    /// Joined before the run, never left, and not excluded by its filter.
    pub rooms: BTreeSet<String>,
    /// Whether it uses `state_after`, and so gets its timelines whole.
    pub state_after: bool,
    /// It neither writes nor marks anything as read.
    pub lurks: bool,
    pub polls: Vec<Poll>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Poll {
    /// The earlier poll whose token this one presented. None for an initial sync.
    pub since: Option<usize>,
    pub span: Span,
    pub outcome: Outcome,
}

impl Poll {
    pub fn answer(&self) -> Option<&Answer> {
        if let Outcome::Answered(answer) = &self.outcome { Some(answer) } else { None }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Outcome {
    Answered(Answer),
    Refused { status: u16, body: String },
    Unanswered,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Answer {
    pub token: String,
    pub reset: bool,
    pub rooms: Vec<RoomAnswer>,
    /// In the order in which a client of this dialect applies them.
    pub changes: Vec<Entry>,
    /// The values that timeline events carried, whether or not the dialect applies them.
    pub in_timelines: Vec<Entry>,
    /// The event id of each tombstone that is marked as one, and none for an unmarked one.
    pub tombstones: Vec<Entry>,
    /// The rooms that a sliding sync gave whole, each with the ids of its timeline's events.
    pub whole_rooms: Vec<(String, Vec<String>)>,
    pub notes: Vec<NoteId>,
    pub typists: Vec<String>,
    /// By `device_lists.changed`.
    pub changed_users: Vec<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct RoomAnswer {
    pub room: String,
    pub limited: bool,
    /// Events of every type in the timeline.
    pub event_count: usize,
    pub messages: Vec<String>,
    pub unread: Option<usize>,
    /// Senders in a lazy reader's timeline whose member event is not in the same answer.
    pub unexplained: Vec<String>,
}

/// A fault, from its start until the cluster was whole again.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Outage {
    pub name: String,
    pub severity: Severity,
    pub span: Span,
}

/// Which time bounds hold during an outage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Severity {
    /// An operator restarts, adds or drains a node: all of them, and no poll fails.
    Planned,
    /// A worker gets SIGTERM at the start: all of them, and no poll that it has accepted fails.
    WorkerStops,
    /// One process died: all of them.
    Death,
    /// One node, not a worker, failed in another way, or links broke or are slow: 2 s for wake-ups and writes.
    Single,
    /// Some partitions have no majority: those of Single, for users who need none of them.
    NoQuorum,
    /// Several nodes failed, or a worker hangs with nothing to route round it: none.
    Beyond,
    /// Machines lost power: none, and their connections may hang for ever.
    PowerCut,
    /// A restore or a forced recovery: none, and earlier tokens get a reset.
    NewEpoch,
}

/// The events in a section of an answer.
pub fn events(section: &Value) -> &[Value] {
    section["events"].as_array().map_or(&[], Vec::as_slice)
}

pub fn fields(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
}
