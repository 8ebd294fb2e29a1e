//! An account's email addresses.

use halyard_account_api::addresses;
use halyard_model::{Error, Result};
use halyard_protocol::email::{Address, MOST_ADDRESSES};
use ruma::UserId;
use serde::Deserialize;
use serde_json::json;

use crate::api::{Answer, Call, answer};

#[derive(Deserialize)]
pub struct ThirdPartyId {
    medium: String,
    address: String,
}

/// Refuses what [`replace`] would, but for a race.
pub async fn check(
    call: &Call,
    user: &UserId,
    given: Option<Vec<ThirdPartyId>>,
) -> Result<Option<Vec<Address>>> {
    let Some(given) = given else { return Ok(None) };
    if given.len() > MOST_ADDRESSES || given.iter().any(|it| it.medium != "email") {
        let message =
            format!("`threepids` holds only email addresses, and {MOST_ADDRESSES} at most");
        return Err(Error::invalid_param(message));
    }
    let mut wanted = Vec::new();
    for ThirdPartyId { address, .. } in given {
        let address = Address::parse(&address)?;
        if addresses::holder(call.cluster(), &address).await?.is_some_and(|it| it.0 != user) {
            return Err(addresses::in_use(&address));
        }
        wanted.push(address);
    }
    Ok(Some(wanted))
}

pub async fn replace(call: &Call, user: &UserId, wanted: Vec<Address>) -> Result<()> {
    for held in addresses::of(call.cluster(), user).await? {
        if !wanted.contains(&held.address) {
            addresses::remove(call.cluster(), user, &held.address).await?;
        }
    }
    for address in wanted {
        addresses::add(call.cluster(), user, None, address).await?;
    }
    Ok(())
}

pub async fn find_holder(call: Call) -> Answer {
    let holder = match call.argument::<String>(0)?.as_str() {
        "email" => {
            let address = Address::parse(&call.argument::<String>(1)?)?;
            addresses::holder(call.cluster(), &address).await?
        }
        _ => None,
    };
    let (user, _) = holder.ok_or_else(|| Error::not_found("No account has that address"))?;
    answer(json!({ "user_id": user }))
}
