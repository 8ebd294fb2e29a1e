//! Peeking and third-party ids are not offered. Clients ask anyway, and
//! some show an error or hang on a 404, so these answer that there is nothing, or refuse.

use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes};
use halyard_model::Error;
use ruma::api::client::{account::get_3pids, peeking::get_current_state};
use serde_json::{Value, json};

pub fn routes() -> Routes {
    Routes::new().ruma(peek).ruma(get_third_party_ids)
}

async fn peek(
    _: Ctx,
    _: Client<get_current_state::v3::Request>,
) -> ApiResult<get_current_state::v3::Response> {
    Err(Error::forbidden("Rooms cannot be previewed here: join the room, and sync").into())
}

async fn get_third_party_ids(
    _: Ctx,
    _: Client<get_3pids::v3::Request>,
) -> ApiResult<JsonReply<Value>> {
    Ok(JsonReply(json!({ "threepids": [] })))
}
