//! What a [suspended](https://spec.matrix.org/v1.16/client-server-api/#account-suspension) account may still ask.

use std::any::TypeId;

use http::Method;
use ruma::api::{
    IncomingRequest, client::message::send_message_event::v3 as send, path_builder::PathBuilder,
};

/// A write is refused unless its endpoint's path has one of these parts, so a new one starts out closed.
const OPEN: [&str; 23] = [
    "account",
    "account_data",
    "dehydrated_device",
    "delayed_events",
    "delete_devices",
    "devices",
    "filter",
    "forget",
    "keys",
    "leave",
    "logout",
    "presence",
    "publicRooms",
    "pushers",
    "pushrules",
    "read_markers",
    "receipt",
    "redact",
    "room_keys",
    "search",
    "sendToDevice",
    "sync",
    "tags",
];

pub fn sends_redaction<R: 'static>(path_args: &[String]) -> bool {
    TypeId::of::<R>() == TypeId::of::<send::Request>()
        && path_args.get(1).is_some_and(|kind| kind == "m.room.redaction")
}

pub fn allows<R: IncomingRequest + 'static>(path_args: &[String]) -> bool {
    R::METHOD == Method::GET
        || sends_redaction::<R>(path_args)
        || R::PATH_BUILDER.all_paths().flat_map(|path| path.split('/')).any(|it| OPEN.contains(&it))
}
