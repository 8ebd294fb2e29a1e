//! What a request without a transaction id has made, if its client was never told.

use halyard_wire::Message;
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::{ordered, request};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Made {
    /// Drawn by the attempt that left it.
    pub attempt: u64,
    pub id: String,
}

/// Keeps `made` for a few minutes, for one retry of `request`. Both are short.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaveUnanswered {
    pub user: OwnedUserId,
    pub request: String,
    pub made: Made,
}
request!(Command LeaveUnanswered by user -> ());
ordered!(Adds: LeaveUnanswered);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindUnanswered {
    pub user: OwnedUserId,
    pub request: String,
}
request!(Query FindUnanswered by user -> Option<Made>);

/// Replies whether it was still there, as it is for only one of several retries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeUnanswered {
    pub user: OwnedUserId,
    pub request: String,
    pub attempt: u64,
}
request!(Command TakeUnanswered by user -> bool);
ordered!(ByState: TakeUnanswered);

/// Tells the worker that a request falls to that another has begun a try of it. The reply has the
/// addresses of those that lately did the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceTry {
    pub user: OwnedUserId,
    pub request: String,
    pub address: String,
}

impl Message for AnnounceTry {
    const NAME: &'static str = "unanswered.AnnounceTry";
    type Reply = Vec<String>;
}

/// Whether a worker has a try whose client has gone, and that has yet to end or to leave its note.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasForsakenTry {
    pub user: OwnedUserId,
    pub request: String,
}

impl Message for HasForsakenTry {
    const NAME: &'static str = "unanswered.HasForsakenTry";
    type Reply = bool;
}
