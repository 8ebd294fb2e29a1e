//! A server notice to one user.

use halyard_http::check_client_json;
use halyard_model::Json;
use halyard_protocol::{new_request_id, operating::SendNotice};
use ruma::{OwnedUserId, serde::JsonObject};
use serde::Deserialize;
use serde_json::json;

use super::{Answer, Call, answer};

pub async fn send(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Body {
        user_id: OwnedUserId,
        content: JsonObject,
        r#type: Option<String>,
        state_key: Option<String>,
    }
    let Body { user_id, content, r#type, state_key } = call.body()?;
    let content = Json::of(&content);
    check_client_json(content.as_str().as_bytes())?;
    let id =
        call.request.path_args.first().cloned().unwrap_or_else(|| new_request_id().to_string());
    let notice = SendNotice {
        user: call.require_local(user_id)?,
        id: format!("{} {id}", call.admin),
        kind: r#type.unwrap_or_else(|| "m.room.message".into()),
        state_key,
        content,
    };
    answer(json!({"event_id": halyard_room_api::send_notice(&call.ctx, notice).await?}))
}
