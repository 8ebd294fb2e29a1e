//! Registration tokens. A token is its own owner, so it is never spent more often than allowed.

use std::{collections::BTreeSet, io};

use halyard_model::{Error, Result};
use halyard_partition::{
    Builder, Rows, Table, TableNo, Txn,
    amending::{Later, Say, are_same},
};
use halyard_protocol::accounts::{
    CreateRegistrationToken, DeleteRegistrationToken, FindRegistrationToken, IsAdmitted,
    LimitRegistrationToken, ListRegistrationTokens, ReadRegistrationToken, RefundRegistrationToken,
    RegistrationToken, SealRegistrationToken, SpendRegistrationToken,
};

use crate::tables::{ADMITTED, REGISTRATION_TOKENS, SHARERS, TokenRow};

/// Here `completed` counts only the uses on the homeserver that we took over from.
const TERMS: Table<String, RegistrationToken> = Table::new(TableNo::TokenTerms).undoable();

/// Orders whatever makes, changes or deletes a token.
const TERMS_KEY: &str = "limits";

const DELETED: &str =
    "The registration tokens on which two histories of the cluster disagree are deleted.";

pub fn register(builder: &mut Builder) {
    builder
        .slow_command(|txn, CreateRegistrationToken { token_hash, token, replaces }| {
            txn.in_order(&[TERMS_KEY])?;
            if !replaces && REGISTRATION_TOKENS.contains(txn, &token_hash) {
                return Err(Error::invalid_param("That registration token exists already"));
            }
            set_terms(txn, &token_hash, &token);
            Ok(())
        })
        .slow_command(|txn, LimitRegistrationToken { token_hash, uses_allowed, expiry_time }| {
            txn.in_order(&[TERMS_KEY])?;
            let Some(mut token) = terms(txn, &token_hash) else { return Ok(None) };
            token.uses_allowed = uses_allowed.unwrap_or(token.uses_allowed);
            token.expiry_time = expiry_time.unwrap_or(token.expiry_time);
            set_terms(txn, &token_hash, &token);
            Ok(describe(txn, &token_hash))
        })
        .slow_command(|txn, DeleteRegistrationToken { token_hash }| delete(txn, &token_hash))
        .command(|txn, SealRegistrationToken { token_hash, sealed }| {
            if let Some(terms) = TERMS.get(txn, &token_hash) {
                TERMS.restate(txn, &token_hash, &RegistrationToken { token: sealed, ..terms });
            }
            Ok(())
        })
        .query(|view, ReadRegistrationToken { token_hash }| Ok(describe(view, &token_hash)))
        .query(|view, ListRegistrationTokens| {
            let all = REGISTRATION_TOKENS.scan(view, ());
            Ok(all.filter_map(|row| describe(view, &row.key)).collect())
        })
        .command(spend)
        .slow_command(refund)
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

fn delete(txn: &mut Txn, hash: &str) -> Result<()> {
    txn.in_order(&[TERMS_KEY])?;
    REGISTRATION_TOKENS.delete(txn, hash);
    TERMS.delete(txn, hash);
    ADMITTED.clear(txn, (hash,));
    SHARERS.clear(txn, (hash,));
    Ok(())
}

/// A token on whose uses or date two histories disagree is deleted.
pub fn amend(later: &Later) -> io::Result<()> {
    let hashes = |rows: &Rows| Vec::from_iter(REGISTRATION_TOKENS.scan(rows, ()).map(|it| it.key));
    let uses = |rows: &Rows, hash: &str| {
        (
            REGISTRATION_TOKENS.get(rows, hash),
            Vec::from_iter(ADMITTED.scan(rows, (hash,)).map(|it| it.key)),
        )
    };
    for hash in &BTreeSet::from_iter([hashes(&later.restored()), hashes(later)].concat()) {
        later.amend("registration tokens", hash, |txn| {
            let (theirs, say) = (uses(later, hash), later.say_of(&REGISTRATION_TOKENS, hash));
            if say.is_some() && !are_same(&uses(txn, hash), &theirs) {
                if say == Some(Say::Close) && REGISTRATION_TOKENS.contains(txn, hash) {
                    later.tell(DELETED.into());
                }
                delete(txn, hash)?;
            }
            if say == Some(Say::Copy) {
                later.copy(txn, &REGISTRATION_TOKENS, hash);
                later.copy(txn, &TERMS, hash);
                for key in &theirs.1 {
                    later.copy(txn, &ADMITTED, key);
                    later.copy(txn, &SHARERS, key);
                }
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn uses_here(rows: &Rows, hash: &str) -> u32 {
    ADMITTED.scan(rows, (hash,)).count() as u32
}

fn terms(rows: &Rows, hash: &str) -> Option<RegistrationToken> {
    let TokenRow { uses_left, expires_ts } = REGISTRATION_TOKENS.get(rows, hash)?;
    Some(TERMS.get(rows, hash).unwrap_or_else(|| RegistrationToken {
        token: hash.into(),
        uses_allowed: Some(uses_left.saturating_add(uses_here(rows, hash))),
        completed: 0,
        expiry_time: Some(expires_ts),
    }))
}

fn describe(rows: &Rows, hash: &str) -> Option<RegistrationToken> {
    let terms = terms(rows, hash)?;
    Some(RegistrationToken { completed: terms.completed + uses_here(rows, hash), ..terms })
}

fn set_terms(txn: &mut Txn, hash: &str, terms: &RegistrationToken) {
    let used = terms.completed + uses_here(txn, hash);
    let uses_left = terms.uses_allowed.unwrap_or(u32::MAX).saturating_sub(used);
    let expires_ts = terms.expiry_time.unwrap_or(u64::MAX);
    REGISTRATION_TOKENS.put(txn, hash, &TokenRow { uses_left, expires_ts });
    TERMS.put(txn, hash, terms);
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
        && let Some(terms) = terms(txn, hash)
    {
        ADMITTED.delete(txn, key);
        set_terms(txn, hash, &terms);
    }
    Ok(())
}
