//! Fetches the text of current state that a purge has taken out.
//!
//! A join brings back what is current at its host. A merge can make any other value current afterwards.

use std::collections::HashSet;

use halyard_http::Services;
use halyard_identity::rules_of;
use halyard_model::Result;
use halyard_protocol::errands::ReadLocalMember;
use rand::seq::IteratorRandom;
use ruma::{OwnedEventId, RoomId, UserId, api::federation::event::get_room_state_ids};

use super::{FETCHED_SINGLY, Fetch, OTHER_SERVERS_ASKED};
use crate::{
    originals::offer_copies,
    refusals::unless_refused,
    room::{admit, current_state, servers},
    standing::{Answer, Question},
};

const TIPS_A_SERVER: usize = 4;

/// Says whether nothing is left to ask for.
pub async fn refill(services: &Services, room: &RoomId) -> Result<bool> {
    let Some(member) = services.read(ReadLocalMember { room: room.into() }).await? else {
        return Ok(true);
    };
    let state = current_state(services, room, None).await?;
    let emptied = state.iter().filter(|it| it.is_emptied());
    let mut wanted: HashSet<_> = emptied.map(|it| it.id.clone()).collect();
    let others =
        servers(services, room).await?.into_iter().filter(|it| *it != services.server_name);
    let asked = others.sample(&mut rand::rng(), OTHER_SERVERS_ASKED);
    let is_alone = asked.is_empty();
    for server in asked {
        let Some(version) = unless_refused(admit(services, room, &server).await)? else { continue };
        let rules = rules_of(&version)?;
        let fetch = Fetch { services, server, room: room.into(), rules, is_news: false };
        if let Err(error) = ask(&fetch, &member, &mut wanted).await {
            tracing::debug!(%error, "emptied state was not fetched");
        }
    }
    Ok(wanted.is_empty() || is_alone)
}

/// By its id, an event may come pruned for its visibility. As state it does only if it was redacted.
async fn ask(fetch: &Fetch<'_>, user: &UserId, wanted: &mut HashSet<OwnedEventId>) -> Result<()> {
    let Fetch { services, server, room, rules, .. } = fetch;
    let take = async |copies, wanted: &mut HashSet<_>, is_state: bool| {
        let mut copies = services.peers.check_events(room, rules, copies).await.passed;
        copies.retain(|it| wanted.contains(&it.signed.id) && (is_state || !it.fails_hash));
        let whole = copies.iter().filter(|it| !it.fails_hash);
        offer_copies(services, room, whole.map(|it| it.signed.clone()).collect()).await?;
        for copy in copies {
            wanted.remove(&copy.signed.id);
        }
        Result::Ok(())
    };
    if wanted.len() <= FETCHED_SINGLY {
        take(fetch.fetch_each(wanted.iter().cloned().collect()).await?, wanted, false).await?;
    }
    if wanted.is_empty() {
        return Ok(());
    }
    let Answer::Template(template) = (Question { services, room, user }).ask(server).await? else {
        return Ok(());
    };
    for tip in template.prev_events.into_iter().take(TIPS_A_SERVER) {
        let request = get_room_state_ids::v1::Request::new(tip.clone(), room.clone());
        let ids = services.peers.send(server, request).await?.pdu_ids;
        if ids.iter().any(|id| wanted.contains(id)) {
            let _place = services.peers.place_to_fetch(server, room).await;
            take(fetch.whole_state(&tip).await?, wanted, true).await?;
        }
    }
    Ok(())
}
