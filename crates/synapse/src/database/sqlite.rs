//! Puts a query to SQLite.

use std::{fs::File, path::Path, time::Duration};

use anyhow::{Context, Result};
use rusqlite::{
    Connection, OpenFlags,
    types::{Value, ValueRef},
};
use rustix::process::{Flock, FlockType, fcntl_getlk};
use serde_json::json;

use super::{Cell, Parameter};

const LOCK_PATIENCE: Duration = Duration::from_secs(60);

pub fn open(file: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection =
        Connection::open_with_flags(file, flags).context("cannot open Synapse's database")?;
    connection.busy_timeout(LOCK_PATIENCE)?;
    Ok(connection)
}

/// Synapse keeps a write-ahead log, and so a lock on the file for as long as it runs.
pub fn lock_holder(file: &File) -> Result<Option<String>> {
    let lock = fcntl_getlk(file, &Flock::from(FlockType::WriteLock));
    Ok(lock.context("cannot look for locks on Synapse's database")?.map(|lock| match lock.pid {
        Some(id) => format!("process {}", id.as_raw_nonzero()),
        None => "a process in another container".into(),
    }))
}

pub fn query(
    connection: &Connection,
    sql: &str,
    parameters: &[Parameter],
) -> Result<Vec<Vec<Cell>>> {
    let sql = (1..=parameters.len()).fold(sql.replace('$', "?"), |sql, nth| {
        sql.replace(&format!("= ANY(?{nth})"), &format!("IN (SELECT value FROM json_each(?{nth}))"))
    });
    let parameters = parameters.iter().map(|parameter| match parameter {
        Parameter::Number(number) => Value::Integer(*number),
        Parameter::Text(text) => Value::Text(text.clone()),
        Parameter::Numbers(list) => Value::Text(json!(list).to_string()),
        Parameter::Texts(list) => Value::Text(json!(list).to_string()),
    });
    let mut statement = connection.prepare(&sql)?;
    let columns = statement.column_count();
    let rows = statement.query_map(rusqlite::params_from_iter(parameters), |row| {
        (0..columns).map(|column| row.get_ref(column).map(cell)).collect()
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

fn cell(value: ValueRef) -> Cell {
    match value {
        ValueRef::Null => Cell::Null,
        ValueRef::Integer(number) => Cell::Number(number),
        ValueRef::Real(number) => Cell::Number(number as i64),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => Cell::Bytes(bytes.into()),
    }
}
