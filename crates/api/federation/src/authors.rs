//! Asks the servers that wrote a page's events for what a third server's word cannot settle.
//!
//! A claimed state admits no reader whom our own had lost by then, and a message may have been passed
//! on without its content. Its author knows whom it was written for, and what it says. If the sender
//! has gone, the content is asked of servers that have been in the room ever since.

use std::time::Duration;

use futures::{StreamExt, future::ready, stream};
use halyard_http::Services;
use halyard_identity::rules_of;
use halyard_model::{Membership, Result, SignedEvent};
use halyard_protocol::{
    errands::Doubted,
    history::AdmitReader,
    rooms::{Question, ReadQuestions, Unreadable},
};
use itertools::Itertools;
use ruma::{
    OwnedEventId, RoomId, ServerName, UserId,
    api::federation::event::{get_event, get_room_state_ids},
};

use crate::{
    originals::{ONE_EVENT, offer_copies},
    refusals::unless_refused,
    room::admit,
    shut_out::show_admitted,
};

/// For all of a page's questions, since a client waits.
const MAX_ASKING_TIME: Duration = Duration::from_secs(5);
const AUTHORS_AT_ONCE: usize = 8;
const REQUESTS_AN_AUTHOR: usize = 4;
const EVENTS_A_STEP: usize = 16;

#[derive(Default)]
struct Answer {
    admission: Option<(OwnedEventId, Membership)>,
    original: Option<SignedEvent>,
}

/// Returns whether `user` can now read more of `events`.
pub async fn ask_authors(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    events: Vec<Unreadable>,
) -> Result<bool> {
    let hidden = events.iter().filter(|it| it.is_hidden).map(|it| it.event.clone());
    let has_shown = show_admitted(services, room, hidden.collect()).await?;
    Ok(settle(services, room, user, events).await?.has_news || has_shown)
}

/// The same for members who only sync. Returns what their one author has yet to answer.
pub async fn ask_for_members(
    services: &Services,
    room: &RoomId,
    mut doubted: Vec<Doubted>,
) -> Result<Vec<Doubted>> {
    while let Some(user) = doubted.first().map(|it| it.user.clone()) {
        let step = doubted.extract_if(.., |it| it.user == user).take(EVENTS_A_STEP).collect_vec();
        let events = step.iter().map(|it| Unreadable { event: it.event.clone(), is_hidden: true });
        if !settle(services, room, &user, events.collect()).await?.is_complete {
            doubted.extend(step);
            break;
        }
    }
    Ok(doubted)
}

struct Settled {
    has_news: bool,
    /// Every question was answered or refused.
    is_complete: bool,
}

async fn settle(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    events: Vec<Unreadable>,
) -> Result<Settled> {
    let questions =
        services.read(ReadQuestions { room: room.into(), user: user.into(), events }).await?;
    let asked = questions.len();
    let by_server = questions.into_iter().into_group_map_by(|it| it.server.clone());
    let answers = stream::iter(by_server.into_values()).map(|questions| {
        let answers = stream::iter(questions).map(|question| ask(services, room, question));
        let answers = answers.buffer_unordered(REQUESTS_AN_AUTHOR).map(unless_refused);
        // A server that is out of reach is asked again by the next reader.
        answers.take_while(|answer| ready(answer.is_ok())).boxed()
    });
    let answers = answers.flatten_unordered(AUTHORS_AT_ONCE);
    let answers: Vec<_> = answers.take_until(tokio::time::sleep(MAX_ASKING_TIME)).collect().await;
    let is_complete = answers.len() == asked;
    let answers = answers.into_iter().flatten().flatten();
    let (admissions, originals): (Vec<_>, Vec<_>) =
        answers.map(|it| (it.admission, it.original)).unzip();
    let events = Vec::from_iter(admissions.into_iter().flatten());
    let outliers = Vec::from_iter(originals.into_iter().flatten().unique_by(|it| it.id.clone()));
    let has_news = !(events.is_empty() && outliers.is_empty());
    offer_copies(services, room, outliers).await?;
    if !events.is_empty() {
        services
            .cluster
            .write(AdmitReader { room: room.into(), user: user.into(), events })
            .await?;
    }
    Ok(Settled { has_news, is_complete })
}

async fn ask(services: &Services, room: &RoomId, question: Question) -> Result<Answer> {
    let Question { event, server, claimed, lacks_content } = question;
    let (server, mut answer): (&ServerName, _) = (&server, Answer::default());
    let rules = rules_of(&admit(services, room, server).await?)?;
    if let Some((member_event, membership)) = claimed {
        let request = get_room_state_ids::v1::Request::new(event.clone(), room.into());
        if !services.peers.send(server, request).await?.pdu_ids.contains(&member_event) {
            return Ok(answer);
        }
        answer.admission = Some((event.clone(), membership));
    }
    if lacks_content {
        let request = get_event::v1::Request::new(event.clone());
        let copy = services.peers.send_within(server, request, ONE_EVENT).await?.pdu;
        let checked = services.peers.check_events(room, &rules, vec![copy]).await.passed;
        let whole = checked.into_iter().find(|it| it.signed.id == event && !it.fails_hash);
        answer.original = whole.map(|it| it.signed);
    }
    Ok(answer)
}
