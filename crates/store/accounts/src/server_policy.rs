//! The servers that the operator allows and denies.

use std::{io, sync::Arc};

use halyard_model::{Error, Hint, Result};
use halyard_partition::{
    Builder, Rows, Table, TableNo, Txn,
    amending::{Later, Say, are_same},
};
use halyard_protocol::server_policy::{
    ChangePolicy, KeepPolicyCopy, PolicyCopy, ReadEdition, ReadPolicy, ReadPolicyCopy,
    SERVER_POLICY, ServerPolicy, sign_of_edition,
};

const POLICY: Table<String, ServerPolicy> = Table::new(TableNo::ServerPolicy).undoable();
const EDITION: Table<String, u64> = Table::new(TableNo::PolicyEdition).undoable();
const COPIES: Table<String, PolicyCopy> = Table::new(TableNo::PolicyCopies);

/// Each request of another server is compared with all of them.
const MOST_PATTERNS: usize = 2000;

pub fn register(builder: &mut Builder) {
    builder.slow_command(change).query(|view, ReadPolicy| {
        Ok(Arc::new(POLICY.get(view, SERVER_POLICY).unwrap_or_default()))
    });
    builder
        .roster_sources
        .write()
        .push(|rows, roster| roster.extend((1..=edition(rows)).map(sign_of_edition)));
    builder
        .query(|view, ReadEdition| {
            Ok((edition(view), Arc::new(POLICY.get(view, SERVER_POLICY).unwrap_or_default())))
        })
        .slow_command(|txn, KeepPolicyCopy { keeper, copy, replaces }| {
            if COPIES.get(txn, keeper.as_str()).map(|held| held.read_at) == replaces {
                COPIES.put(txn, keeper.as_str(), &copy);
            }
            Ok(())
        })
        .query(|view, ReadPolicyCopy { keeper }| Ok(COPIES.get(view, keeper.as_str())));
}

/// All changes before format 6 count as one.
fn edition(rows: &Rows) -> u64 {
    EDITION.get(rows, SERVER_POLICY).unwrap_or_else(|| POLICY.contains(rows, SERVER_POLICY).into())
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
    let next = edition(txn) + 1;
    POLICY.put(txn, SERVER_POLICY, &policy);
    EDITION.put(txn, SERVER_POLICY, &next);
    txn.name_in_roster(sign_of_edition(next));
    txn.name_in_record(Hint::of(SERVER_POLICY));
    Ok(())
}

/// Where two histories disagree, a server must be admitted by both.
pub fn amend(later: &Later) -> io::Result<()> {
    later.amend("lists of servers", SERVER_POLICY, |txn| {
        let [ours, theirs] =
            [txn as &Rows, later].map(|rows| POLICY.get(rows, SERVER_POLICY).unwrap_or_default());
        let policy = match later.say_of(&POLICY, SERVER_POLICY) {
            None => return Ok(()),
            Some(Say::Copy) => theirs,
            Some(Say::Close) => stricter(ours.clone(), theirs),
        };
        if !are_same(&policy, &ours) {
            POLICY.put(txn, SERVER_POLICY, &policy);
        }
        Ok(())
    })
}

fn stricter(one: ServerPolicy, other: ServerPolicy) -> ServerPolicy {
    let allowed = match &one.allowed & &other.allowed {
        _ if one.allowed.is_empty() || other.allowed.is_empty() => &one.allowed | &other.allowed,
        // An empty list would allow all.
        both if both.is_empty() => ["nobody.invalid".parse().expect("it is a name")].into(),
        both => both,
    };
    ServerPolicy { allowed, denied: &one.denied | &other.denied }
}
