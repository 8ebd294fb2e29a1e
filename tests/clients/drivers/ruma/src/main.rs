//! A device on `/v4/sync`, whose requests `ruma` writes and whose answers it reads. It syncs once
//! for each question. See ../../../README.md.

use std::{borrow::Cow, collections::BTreeMap};

use anyhow::{Context, Result, bail};
use ruma::{
    OwnedRoomId, RoomId,
    api::{
        IncomingResponse, IncomingResponseExt, OutgoingRequestExt,
        auth_scheme::SendAccessToken,
        client::{
            discovery::get_supported_versions,
            sync::sync_events::v4::{
                Request, Response,
                request::{List, RequiredState, RequiredStateElement},
                response::{self, RequiredStateEntry, RoomData},
            },
        },
    },
    events::{
        AnySyncMessageLikeEvent, AnySyncTimelineEvent, StateEventType,
        room::member::MembershipState,
    },
};
use serde_json::{Value, json};
use ureq::http;

#[derive(Default)]
struct Room {
    membership: Option<MembershipState>,
    /// Event ids, by type and state key.
    state: BTreeMap<(StateEventType, String), String>,
    messages: Vec<String>,
}

impl Room {
    fn apply(&mut self, entry: response::Room) -> Result<()> {
        if matches!(&entry.data, RoomData::Full(data) if data.initial) {
            *self = Self::default();
        }
        self.membership = entry.membership;
        let RoomData::Full(data) = entry.data else { return Ok(()) };
        for change in data.required_state {
            match change {
                RequiredStateEntry::Event(raw) => {
                    let event = raw.deserialize()?;
                    let key = (event.event_type(), event.state_key().into());
                    self.state.insert(key, event.event_id().to_string())
                }
                RequiredStateEntry::Deleted(it) => {
                    self.state.remove(&(it.event_type, it.state_key))
                }
            };
        }
        for raw in data.timeline {
            if let AnySyncTimelineEvent::MessageLike(AnySyncMessageLikeEvent::RoomMessage(it)) =
                raw.deserialize()?
            {
                self.messages.extend(it.as_original().map(|it| it.content.body().into()));
            }
        }
        Ok(())
    }
}

fn send<R: IncomingResponse>(request: http::Request<Vec<u8>>) -> Result<R>
where
    R::EndpointError: Sync,
{
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let (head, mut body) = agent.run(request)?.into_parts();
    Ok(R::try_from_http_response(http::Response::from_parts(head, &*body.read_to_vec()?))?)
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, url, token] = &arguments[..] else { bail!("expected a URL and an access token") };
    let asked = http::Request::get(format!("{url}/_matrix/client/versions")).body(Vec::new())?;
    let versions = send::<get_supported_versions::Response>(asked)?.as_supported_versions();

    let (mut request, mut state) = (Request::new(), RequiredState::new());
    state.include.push(RequiredStateElement::new());
    request.lists.insert("all".into(), List::new(state, 20_u8.into()));
    let all = &mut request.extensions;
    [all.to_device.enabled, all.e2ee.enabled, all.account_data.enabled] = [true; 3];
    [all.receipts.enabled, all.typing.enabled] = [true; 2];

    let mut rooms = BTreeMap::<OwnedRoomId, Room>::new();
    println!("{{}}");
    for line in std::io::stdin().lines() {
        let (token, versions) = (SendAccessToken::IfRequired(token), Cow::Borrowed(&versions));
        let answer: Response = send(request.clone().try_into_http_request(url, token, versions)?)?;
        request.pos = Some(answer.pos);
        for (id, entry) in answer.rooms {
            rooms.entry(id).or_default().apply(entry)?;
        }
        let command: Value = line?.parse()?;
        let id = RoomId::parse(command["room"].as_str().context("no room")?)?;
        let room = rooms.entry(id).or_default();
        let held = match command["op"].as_str() {
            Some("membership") => json!(room.membership),
            Some("state") => room.state.values().cloned().collect(),
            Some("messages") => json!(room.messages),
            _ => bail!("cannot do {command}"),
        };
        println!("{}", json!({ "ok": held }));
    }
    Ok(())
}
