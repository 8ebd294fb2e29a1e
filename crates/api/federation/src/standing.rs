//! Asks another server how one of our users stands in a room.
//!
//! The protocol has no such request. But a server hands out a template for a leave only if the user
//! has something to leave, and the template cites that and the server's tips. Asking changes nothing.

use halyard_http::Services;
use halyard_identity::{ROOM_VERSIONS, cited_ids};
use halyard_model::{Error, Result};
use halyard_peers::bad_answer;
use ruma::{
    OwnedEventId, RoomId, RoomVersionId, ServerName, UserId,
    api::federation::membership::{
        prepare_join_event::v1 as make_join, prepare_leave_event::v1 as make_leave,
    },
};
use serde::Deserialize;

const MAX_AUTH_EVENTS: usize = 10;
const MAX_TIPS: usize = 20;

#[derive(Clone, Copy)]
pub struct Question<'a> {
    pub services: &'a Services,
    pub room: &'a RoomId,
    pub user: &'a UserId,
}

#[derive(Deserialize)]
pub struct Template {
    #[serde(deserialize_with = "cited_ids")]
    pub auth_events: Vec<OwnedEventId>,
    #[serde(default, deserialize_with = "cited_ids")]
    pub prev_events: Vec<OwnedEventId>,
}

/// Synapse answers from its old state once it has left the room.
pub enum Answer {
    Template(Template),
    NothingToLeave,
    /// It is not in the room, or denies our server.
    CannotTell,
}

#[derive(PartialEq, Eq)]
pub enum Door {
    /// Or it cannot say, as of a restricted room.
    Open,
    Shut,
    /// It is not in the room, which here Synapse admits too.
    Gone,
}

impl Question<'_> {
    pub async fn ask(self, server: &ServerName) -> Result<Answer> {
        let request = make_leave::Request::new(self.room.into(), self.user.into());
        match self.services.peers.send(server, request).await {
            Ok(answer) => {
                let mut template: Template =
                    serde_json::from_str(answer.event.get()).map_err(bad_answer)?;
                let Template { auth_events, prev_events } = &mut template;
                for (ids, most) in [(auth_events, MAX_AUTH_EVENTS), (prev_events, MAX_TIPS)] {
                    ids.retain(|id| id.as_str().len() <= ruma::ID_MAX_BYTES);
                    ids.truncate(most);
                }
                Ok(Answer::Template(template))
            }
            Err(error) if is_forbidden(&error) && !self.is_denied_by(server).await? => {
                Ok(Answer::NothingToLeave)
            }
            Err(error) if error.is_refusal() => Ok(Answer::CannotTell),
            Err(error) => Err(error),
        }
    }

    /// Whether the user could join through a server that does not deny ours.
    pub async fn door(self, server: &ServerName) -> Result<Door> {
        self.try_door(server, &ROOM_VERSIONS).await
    }

    /// An ACL or a list of allowed servers gives the same 403 as the auth rules. But it comes before
    /// the check of the room's version, and they come after it.
    async fn is_denied_by(self, server: &ServerName) -> Result<bool> {
        let of_no_room = "org.halyard.none".try_into().expect("it is a version's name");
        Ok(self.try_door(server, &[of_no_room]).await? == Door::Shut)
    }

    async fn try_door(self, server: &ServerName, versions: &[RoomVersionId]) -> Result<Door> {
        let mut request = make_join::Request::new(self.room.into(), self.user.into());
        request.ver = versions.into();
        match self.services.peers.send(server, request).await {
            Ok(_) => Ok(Door::Open),
            Err(error) if is_forbidden(&error) => Ok(Door::Shut),
            Err(Error::Refused { status: 404, .. }) => Ok(Door::Gone),
            Err(error) if error.is_refusal() => Ok(Door::Open),
            Err(error) => Err(error),
        }
    }
}

fn is_forbidden(error: &Error) -> bool {
    matches!(error, Error::Refused { status: 403, code, .. } if code == "M_FORBIDDEN")
}
