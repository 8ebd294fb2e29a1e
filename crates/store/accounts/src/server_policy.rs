//! The servers that the operator allows and denies.

use std::{io, sync::Arc};

use halyard_model::{AccountChange, Error, Result};
use halyard_partition::{Builder, Table, TableNo, Txn, amending::Later};
use halyard_protocol::server_policy::{ChangePolicy, ReadPolicy, SERVER_POLICY, ServerPolicy};

const POLICY: Table<String, ServerPolicy> = Table::new(TableNo::ServerPolicy).undoable();

/// Each request of another server is compared with all of them.
const MOST_PATTERNS: usize = 2000;

pub fn register(builder: &mut Builder) {
    builder.slow_command(change).query(|view, ReadPolicy| {
        Ok(Arc::new(POLICY.get(view, SERVER_POLICY).unwrap_or_default()))
    });
}

fn change(txn: &mut Txn, change: ChangePolicy) -> Result<()> {
    let mut policy = POLICY.get(txn, SERVER_POLICY).unwrap_or_default();
    match change {
        ChangePolicy::Deny(patterns) => policy.denied.extend(patterns),
        ChangePolicy::AllowOnly(patterns) => policy.allowed = patterns.into_iter().collect(),
        ChangePolicy::Undeny(patterns) => {
            if let Some(absent) = patterns.iter().find(|it| !policy.denied.contains(it)) {
                return Err(Error::not_found(format!(
                    "{} is not among the denied",
                    absent.as_str()
                )));
            }
            policy.denied.retain(|it| !patterns.contains(it));
        }
    }
    if policy.allowed.len() + policy.denied.len() > MOST_PATTERNS {
        return Err(Error::too_large(format!("The lists may hold {MOST_PATTERNS} names in all")));
    }
    POLICY.put(txn, SERVER_POLICY, &policy);
    let owner = SERVER_POLICY.try_into().expect("it is spelt as an account");
    txn.publish_account(owner, AccountChange::SessionEnded("".into()));
    Ok(())
}

pub fn amend(later: &Later) -> io::Result<()> {
    later.amend("lists of servers", SERVER_POLICY, |txn| {
        later.follow(txn, &POLICY, SERVER_POLICY);
        Ok(())
    })
}
