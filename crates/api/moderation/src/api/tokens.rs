//! Registration tokens.

use halyard_account_api::token_texts;
use halyard_model::now_ms;
use halyard_protocol::accounts::{LimitRegistrationToken, RegistrationToken};
use ruma::JsOption;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Answer, Call, answer, done, with};
use crate::tokens;

const USUAL_LENGTH: u8 = 16;

/// A registration is one request here, so none is ever pending.
fn describe(token: &RegistrationToken) -> Value {
    with(json!(token), "pending", Some(0))
}

pub async fn list(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Wanted {
        valid: Option<bool>,
    }
    let is_valid = |it: &RegistrationToken| {
        it.uses_allowed.is_none_or(|most| it.completed < most)
            && it.expiry_time.is_none_or(|end| now_ms() < end)
    };
    let (Wanted { valid }, mut all) = (call.query()?, tokens::list(call.cluster()).await?);
    all.retain(|it| valid.is_none_or(|wanted| wanted == is_valid(it)));
    answer(json!({"registration_tokens": Value::from_iter(all.iter().map(describe))}))
}

pub async fn create(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Body {
        token: Option<String>,
        length: Option<u8>,
        uses_allowed: Option<u32>,
        expiry_time: Option<u64>,
    }
    let Body { token, length, uses_allowed, expiry_time } = call.body()?;
    let token = token.unwrap_or_else(|| tokens::random(length.unwrap_or(USUAL_LENGTH)));
    let token = RegistrationToken { token, uses_allowed, completed: 0, expiry_time };
    tokens::create(call.cluster(), token.clone()).await?;
    answer(describe(&token))
}

pub async fn get(call: Call) -> Answer {
    answer(describe(&tokens::find(call.cluster(), &call.argument::<String>(0)?).await?.1))
}

pub async fn limit(call: Call) -> Answer {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Body {
        uses_allowed: JsOption<u32>,
        expiry_time: JsOption<u64>,
    }
    let body: Body = call.body()?;
    let limit = LimitRegistrationToken {
        token_hash: tokens::find(call.cluster(), &call.argument::<String>(0)?).await?.0,
        uses_allowed: body.uses_allowed.into_nested_option(),
        expiry_time: body.expiry_time.into_nested_option(),
    };
    let stored = call.cluster().write(limit).await?.ok_or_else(tokens::unknown)?;
    answer(describe(&token_texts::open(stored)))
}

pub async fn delete(call: Call) -> Answer {
    tokens::delete(call.cluster(), &call.argument::<String>(0)?).await.map(done)
}
