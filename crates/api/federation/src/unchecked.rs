//! Asks for the keys that a room's events wait for, and offers the room each event that then passes.
//!
//! A key is valid up to some time. So of the events that wait for one key, the oldest tells whether any
//! can be checked, and a server that is gone costs one look however much it wrote.

use std::{collections::HashMap, time::Duration};

use futures::future::try_join_all;
use halyard_http::Services;
use halyard_identity::rules_of;
use halyard_model::{Result, SignedEvent};
use halyard_peers::Pdu;
use halyard_protocol::{
    rooms::{ReadRoomVersion, ReceiveEvents, Source},
    unchecked::{Credit, ReadUnchecked, Unchecked, Which},
};
use rand::seq::IteratorRandom;
use ruma::{
    OwnedUserId, RoomId, api::federation::event::get_event, room_version_rules::RoomVersionRules,
};
use serde::Deserialize;

use crate::{
    originals::{ONE_EVENT, offer_copies, restore_originals},
    room::servers,
    shut_out,
};

/// For how many events at once a copy with other signatures is sought. An attempt ends when none is found.
const COPIES_SOUGHT: usize = 4;

struct Room<'a> {
    services: &'a Services,
    id: &'a RoomId,
    rules: RoomVersionRules,
}

/// The least time between attempts, for an errand of this age. Each event that joins the wait wakes it, so
/// without this a busy room would ask for the same keys and copies several times a second, for good.
pub fn rest(age: Duration) -> Duration {
    (age / 60).min(Duration::from_secs(60))
}

/// One attempt of the room's errand. Returns whether it found a better copy, so that more are likely.
pub async fn check_again(services: &Services, id: &RoomId) -> Result<bool> {
    let version = services.read(ReadRoomVersion { room: id.into() }).await?;
    let Some(version) = version else { return Ok(false) };
    let room = Room { services, id, rules: rules_of(&version)? };
    let (mut after, mut stuck) = (String::new(), Vec::new());
    loop {
        let mut oldest = room.read(Which::OldestAfter(after)).await?;
        let Some((last, _)) = oldest.last() else { break };
        after = last.clone();
        let mut keys = room.offer(&oldest).await?;
        oldest.retain(|(key, _)| !keys.contains(key));
        stuck.extend(oldest.into_iter().sample(&mut rand::rng(), COPIES_SOUGHT));
        while let Some(key) = keys.pop() {
            let mut last = None;
            loop {
                let page = room.read(Which::Awaiting(key.clone())).await?;
                let end = page.last().map(|(_, event)| event.id.clone());
                if end == last || room.offer(&page).await?.is_empty() {
                    break;
                }
                last = end;
            }
        }
    }
    let stuck = stuck.into_iter().sample(&mut rand::rng(), COPIES_SOUGHT);
    let spoilt = room.seek_copies(&stuck).await?;
    for key in &spoilt {
        for some in room.read(Which::Awaiting(key.clone())).await?.chunks(COPIES_SOUGHT) {
            if room.seek_copies(some).await?.is_empty() {
                break;
            }
        }
    }
    Ok(!spoilt.is_empty())
}

impl Room<'_> {
    async fn read(&self, which: Which) -> Result<Vec<(String, SignedEvent)>> {
        self.services.read(ReadUnchecked { room: self.id.into(), which }).await
    }

    /// Tells the room of those of a page's events that no longer wait for their key. Returns those keys.
    async fn offer(&self, page: &[(String, SignedEvent)]) -> Result<Vec<String>> {
        let events = page.iter().map(|(_, event)| event.pdu.to_raw()).collect();
        let mut checked = self.services.peers.check_events(self.id, &self.rules, events).await;
        checked.failure.map_or(Ok(()), Err)?;
        let Self { services, id, rules } = self;
        restore_originals(services, id, rules, &services.server_name, &mut checked.passed).await?;
        let sound = checked.passed.into_iter().chain(checked.unchecked);
        let mut sound = HashMap::<_, _>::from_iter(sound.map(|it| (it.signed.id.clone(), it)));
        let (mut keys, mut outliers, mut unchecked) = (Vec::new(), Vec::new(), Vec::new());
        for (old, event) in page {
            let (copy, new) = match sound.remove(&event.id) {
                Some(Pdu { signed, awaits: None, .. }) => (signed, None),
                Some(Pdu { awaits: Some(key), .. }) => {
                    (event.clone(), Some((key, Credit::Unknown)))
                }
                // Under a name of its own, so that it holds up no other.
                None => (event.clone(), Some((event.id.to_string(), Credit::Refuted))),
            };
            if new.as_ref().is_none_or(|(key, _)| key != old) {
                keys.push(old.clone());
                outliers.push(copy);
                unchecked.extend(new.map(|(key, credit)| Unchecked {
                    event: event.id.clone(),
                    key,
                    credit,
                }));
            }
        }
        if !keys.is_empty() {
            let nothing = ReceiveEvents::new(self.id.into(), Source::Transaction);
            let copies = ReceiveEvents { outliers, unchecked, ..nothing };
            services.cluster.write(shut_out::mark(services, copies).await?).await?;
        }
        Ok(keys)
    }

    /// Returns the keys that were awaited by those for which one is found.
    async fn seek_copies(&self, events: &[(String, SignedEvent)]) -> Result<Vec<String>> {
        let found = try_join_all(events.iter().map(|(_, event)| self.seek_copy(event))).await?;
        Ok(events
            .iter()
            .zip(found)
            .filter(|(_, found)| *found)
            .map(|(it, _)| it.0.clone())
            .collect())
    }

    /// An event's id covers none of its signatures, so whoever gave it to us may have spoilt them. Its
    /// author is asked, and one other server in case that is gone.
    async fn seek_copy(&self, event: &SignedEvent) -> Result<bool> {
        #[derive(Deserialize)]
        struct Sent {
            sender: OwnedUserId,
        }

        let Self { services, id: room, rules } = self;
        let author = event.pdu.parse().ok().map(|Sent { sender }| sender.server_name().to_owned());
        let others = servers(services, room).await?.into_iter();
        let other = others.filter(|it| *it != services.server_name).choose(&mut rand::rng());
        for server in author.into_iter().filter(|it| *it != services.server_name).chain(other) {
            let request = get_event::v1::Request::new(event.id.clone());
            let Ok(answer) = services.peers.send_within(&server, request, ONE_EVENT).await else {
                continue;
            };
            let passed = services.peers.check_events(room, rules, vec![answer.pdu]).await.passed;
            if let Some(copy) = passed.into_iter().find(|copy| copy.signed.id == event.id) {
                return offer_copies(services, room, vec![copy.signed]).await.map(|()| true);
            }
        }
        Ok(false)
    }
}
