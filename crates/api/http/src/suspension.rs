//! What a [suspended](https://spec.matrix.org/v1.16/client-server-api/#account-suspension) account may still ask.

use http::Method;
use ruma::api::{IncomingRequest, path_builder::PathBuilder};

/// A write is refused unless its endpoint's path has one of these parts, so a new one starts out closed.
const OPEN: [&str; 22] = [
    "account",
    "account_data",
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

pub fn allows<R: IncomingRequest>() -> bool {
    R::METHOD == Method::GET
        || R::PATH_BUILDER.all_paths().flat_map(|path| path.split('/')).any(|it| OPEN.contains(&it))
}
