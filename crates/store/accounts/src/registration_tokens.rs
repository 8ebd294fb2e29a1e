//! Registration tokens. A token is its own owner, so it is never spent more often than allowed.

use halyard_model::Result;
use halyard_partition::{Builder, Txn};
use halyard_protocol::accounts::{
    CreateRegistrationToken, FindRegistrationToken, IsAdmitted, RefundRegistrationToken,
    SpendRegistrationToken,
};

use crate::tables::{ADMITTED, REGISTRATION_TOKENS, SHARERS, TokenRow};

pub fn register(builder: &mut Builder) {
    builder
        .command(|txn, CreateRegistrationToken { token_hash, uses, expires_ts }| {
            REGISTRATION_TOKENS.put(txn, token_hash, &TokenRow { uses_left: uses, expires_ts });
            Ok(())
        })
        .command(spend)
        .command(refund)
        .quick_query(|view, IsAdmitted { token_hash, user }| {
            Ok(ADMITTED.contains(view, (token_hash, user)))
        })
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
        let sharers = SHARERS.get(txn, (&token_hash, &user)).unwrap_or(0);
        SHARERS.put(txn, (&token_hash, &user), &(sharers + 1));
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

/// The use comes back only when every request that shares it has lost, or the winner's account
/// would be free.
fn refund(txn: &mut Txn, command: RefundRegistrationToken) -> Result<()> {
    let (hash, key) = (&command.token_hash, (&command.token_hash, &command.user));
    if let Some(sharers @ 1..) = SHARERS.get(txn, key) {
        SHARERS.put(txn, key, &(sharers - 1));
    } else if ADMITTED.contains(txn, key)
        && let Some(token) = REGISTRATION_TOKENS.get(txn, hash)
    {
        ADMITTED.delete(txn, key);
        REGISTRATION_TOKENS.put(txn, hash, &TokenRow { uses_left: token.uses_left + 1, ..token });
    }
    Ok(())
}
