//! What a room's graph tells its timeline about events that are missing, or have come late.

use ruma::OwnedEventId;

/// What one commit does to the gaps of a timeline.
#[derive(Clone, Debug, Default)]
pub struct GapChanges {
    /// The events that came too late for sync, parents first. Those that clients may see are in
    /// the commit's timeline too.
    pub late: Vec<LateEvent>,
    pub missing: Vec<MissingEvent>,
    /// Events that may have been missing until now.
    pub found: Vec<OwnedEventId>,
    /// The commit is a join through another server.
    pub is_join: bool,
    /// The date of an event that a purge took, if that purge recorded no cutoff.
    pub purged_ms: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct LateEvent {
    pub id: OwnedEventId,
    pub depth: u64,
    /// By its author's clock.
    pub written_ms: u64,
    /// Where one is hidden, its own parents too.
    pub parents: Vec<OwnedEventId>,
    /// The newest of our users' member events in the state before it. It may leave out those that
    /// a parent in the same commit names.
    pub memberships: Vec<OwnedEventId>,
    /// A shown event that is known to descend from it.
    pub descendant: Option<OwnedEventId>,
}

#[derive(Clone, Debug)]
pub struct MissingEvent {
    pub id: OwnedEventId,
    /// An event of this commit that cites it, directly or through hidden events.
    pub cited_by: OwnedEventId,
    /// That event's.
    pub depth: u64,
}
