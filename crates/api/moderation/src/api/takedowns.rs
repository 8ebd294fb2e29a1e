//! What an admin can do about an account that misbehaves.

use std::collections::{BTreeMap, BTreeSet};

use halyard_model::{Error, Result};
use halyard_protocol::{
    accounts::{AccountFacts, DeactivateAsOperator, SetLocked, SetSuspended},
    redacting::Order,
};
use ruma::{OwnedRoomId, OwnedUserId, UserId};
use serde::Deserialize;
use serde_json::json;

use super::{Answer, Call, answer, stage};
use crate::redacting;

const USUALLY_REDACTED_IN_A_ROOM: u64 = 1000;

/// An admin could not take such a change back.
pub fn require_other(call: &Call, user: &UserId) -> Result<()> {
    match call.admin == user {
        true => Err(Error::forbidden("You cannot do this to your own account")),
        false => Ok(()),
    }
}

/// By the rules of the spec's endpoints.
async fn target(call: &Call) -> Result<AccountFacts> {
    match call.account().await? {
        it if it.is_deactivated() => Err(Error::not_found(format!("{} is deactivated", it.user))),
        it if it.is_admin && it.user != call.admin => {
            Err(Error::forbidden(format!("{} is an admin too", it.user)))
        }
        it => Ok(it),
    }
}

pub async fn is_locked(call: Call) -> Answer {
    answer(json!({"locked": target(&call).await?.is_locked()}))
}

pub async fn set_locked(call: Call) -> Answer {
    let (is_locked, user) = (call.flag("locked")?, target(&call).await?.user);
    require_other(&call, &user)?;
    call.cluster().write(SetLocked { user, is_locked }).await?;
    answer(json!({"locked": is_locked}))
}

pub async fn is_suspended(call: Call) -> Answer {
    answer(json!({"suspended": target(&call).await?.is_suspended}))
}

pub async fn set_suspended(call: Call) -> Answer {
    let (is_suspended, user) = (call.flag("suspended")?, target(&call).await?.user);
    require_other(&call, &user)?;
    call.cluster().write(SetSuspended { user, is_suspended }).await?;
    answer(json!({"suspended": is_suspended}))
}

pub async fn suspend(call: Call) -> Answer {
    let (is_suspended, user) = (call.flag("suspend")?, call.account().await?.user);
    require_other(&call, &user)?;
    call.cluster().write(SetSuspended { user: user.clone(), is_suspended }).await?;
    answer(json!({format!("user_{user}_suspended"): is_suspended}))
}

pub async fn deactivate(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Body {
        #[serde(default)]
        erase: bool,
    }
    let (erases, user) = (call.body::<Body>()?.erase, call.account().await?.user);
    require_other(&call, &user)?;
    call.cluster().write(DeactivateAsOperator { user, erases }).await?;
    answer(json!({"id_server_unbind_result": "success"}))
}

pub async fn redact(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Body {
        rooms: BTreeSet<OwnedRoomId>,
        reason: Option<String>,
        limit: Option<u64>,
        use_admin: Option<bool>,
        after_ts: Option<u64>,
        before_ts: Option<u64>,
    }
    let (user, body): (OwnedUserId, Body) = (call.argument(0)?, call.body()?);
    let own = (call.ctx.is_local(&user) && body.use_admin != Some(true)).then(|| user.clone());
    let order = Order {
        user,
        senders: own.into_iter().chain([call.admin.clone()]).collect(),
        reason: body.reason,
        limit: body.limit.unwrap_or(USUALLY_REDACTED_IN_A_ROOM),
        dated: body.after_ts.unwrap_or(0)..=body.before_ts.unwrap_or(u64::MAX),
    };
    answer(json!({"redact_id": redacting::begin(call.cluster(), order, body.rooms).await?}))
}

pub async fn redact_status(call: Call) -> Answer {
    let outcome = redacting::outcome(call.cluster(), &call.argument::<String>(0)?).await?;
    let failures = BTreeMap::from_iter(outcome.failures);
    answer(json!({"status": stage(outcome.is_under_way), "failed_redactions": failures}))
}
