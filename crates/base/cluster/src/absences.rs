//! Takes the steps that make an [absence](halyard_protocol::absences).

use halyard_model::{Error, Result};
use halyard_protocol::{
    absences::{Absence, AwaitTurns, KeepAbsence, NumberAbsence},
    history::{RoomOf, RoomsOf},
};

use crate::Cluster;

impl Cluster {
    /// Does nothing if the user is in any room on that room's partition.
    pub async fn note_absence(&self, RoomOf { room, user }: RoomOf) -> Result<()> {
        let partition = self.partition_of(room.as_str());
        let read = || async {
            let (log, query) = (self.frontier().await?, RoomsOf::uncounted(vec![user.clone()]));
            let rooms = self.read_partition(&log, partition, query).await?.pop();
            Ok::<_, Error>((log, rooms.unwrap_or_default()))
        };
        let (before, rooms) = read().await?;
        if !Absence::can_hold(&rooms) {
            return Ok(());
        }
        let number = self.write_partition(partition, NumberAbsence(user.clone())).await?;
        self.write_partition(partition, AwaitTurns).await?;
        let (log, rooms) = read().await?;
        if log.era() != before.era() || log.whole_since != before.whole_since {
            return Err(Error::unavailable("the absence's number may have been lost"));
        }
        let Some(absence) = Absence::new(&log, partition, number, rooms) else { return Ok(()) };
        self.write(KeepAbsence { user, absence }).await
    }
}
