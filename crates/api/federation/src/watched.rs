//! Notes the invites and knocks that are to be [confirmed](Task::Confirm), and who knows of them.

use std::time::Duration;

use halyard_http::Services;
use halyard_model::{Error, Json, Result};
use halyard_protocol::errands::{AddErrand, Errand, Pending, ReadErrand, Task};
use itertools::Itertools;
use ruma::{OwnedServerName, RoomId, UserId};

/// An inviter stores the invite only once it has our answer.
pub const FIRST_ASKED_AFTER: Duration = Duration::from_secs(10);

pub async fn watch(services: &Services, room: &RoomId, user: &UserId, it: Pending) -> Result<()> {
    services.cluster.write(AddErrand::of(room, user, [it])).await
}

/// A repeat must not put the first question off for ever.
pub async fn ask_soon(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    it: Pending,
) -> Result<()> {
    let read = services.read(ReadErrand { errand: Errand::new(room, Task::Confirm, user) }).await?;
    let is_due_soon = read.is_some_and(|held| {
        Duration::from_millis(held.age_ms) < 2 * FIRST_ASKED_AFTER
            && held.items.contains(&Json::of(&it))
    });
    if is_due_soon { Ok(()) } else { watch(services, room, user, it).await }
}

/// The servers through which the user was invited or knocked, newest first.
pub async fn contacts(
    services: &Services,
    room: &RoomId,
    user: &UserId,
) -> Result<Vec<OwnedServerName>> {
    let read = services.read(ReadErrand { errand: Errand::new(room, Task::Confirm, user) }).await?;
    let items = parse(&read.unwrap_or_default().items)?;
    Ok(items.into_iter().rev().flat_map(|item| item.via).collect())
}

fn parse(items: &[Json]) -> Result<Vec<Pending>> {
    items.iter().map(Json::parse).try_collect().map_err(Error::bad_json)
}
