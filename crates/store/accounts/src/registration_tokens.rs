//! Registration tokens. A token is its own owner, so it is never spent more often than allowed.

use halyard_model::Result;
use halyard_partition::{Builder, Txn};
use halyard_protocol::accounts::{
    CreateRegistrationToken, FindRegistrationToken, SpendRegistrationToken,
};

use crate::tables::{ADMITTED, REGISTRATION_TOKENS, TokenRow};

pub fn register(builder: &mut Builder) {
    builder
        .command(|txn, CreateRegistrationToken { token_hash, uses, expires_ts }| {
            REGISTRATION_TOKENS.put(txn, token_hash, &TokenRow { uses_left: uses, expires_ts });
            Ok(())
        })
        .command(spend)
        .query(|view, FindRegistrationToken { token_hash, now_ts }| {
            Ok(match token_hash {
                Some(hash) => {
                    REGISTRATION_TOKENS.get(view, hash).is_some_and(|t| usable(&t, now_ts))
                }
                None => REGISTRATION_TOKENS.scan(view, ()).any(|row| usable(&row.value, now_ts)),
            })
        });
}

fn usable(token: &TokenRow, now_ts: u64) -> bool {
    token.uses_left > 0 && now_ts < token.expires_ts
}

fn spend(txn: &mut Txn, command: SpendRegistrationToken) -> Result<bool> {
    let SpendRegistrationToken { token_hash, user, now_ts } = command;
    if ADMITTED.contains(txn, (&token_hash, &user)) {
        return Ok(true);
    }
    let token = REGISTRATION_TOKENS.get(txn, &token_hash).filter(|token| usable(token, now_ts));
    let Some(token) = token else { return Ok(false) };
    REGISTRATION_TOKENS.put(
        txn,
        &token_hash,
        &TokenRow { uses_left: token.uses_left - 1, ..token },
    );
    ADMITTED.put(txn, (&token_hash, &user), &());
    Ok(true)
}
