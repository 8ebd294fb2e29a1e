//! Peeking is not offered. Clients ask anyway, and
//! some show an error or hang on a 404, so this refuses.

use halyard_http::{ApiResult, Client, Ctx, Routes};
use halyard_model::Error;
use ruma::api::client::peeking::get_current_state;

pub fn routes() -> Routes {
    Routes::new().ruma(peek)
}

async fn peek(
    _: Ctx,
    _: Client<get_current_state::v3::Request>,
) -> ApiResult<get_current_state::v3::Response> {
    Err(Error::forbidden("Rooms cannot be previewed here: join the room, and sync").into())
}
