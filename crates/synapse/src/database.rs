//! Reads PostgreSQL or SQLite by the same queries, which are written for PostgreSQL.
//!
//! Each query is a read-only transaction of its own, so none holds up Synapse or its vacuum for long.

mod backend_key;
pub mod postgres;
mod row;
mod sqlite;

use std::{fs::File, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use parking_lot::Mutex;
pub use row::{Cell, FromCell, FromRow, Parameter};
use tokio::sync::Semaphore;

use crate::Report;

const CONNECTIONS: usize = 8;
const POOLER: &str =
    "a connection pooler, which hides its other users (give this pass PostgreSQL's own address)";
/// A role sees the kind of another's connection as null.
const OTHER_WRITERS: &str = "SELECT CAST(usename AS TEXT), count(*) FROM pg_stat_activity
    WHERE datname = current_database() AND application_name <> $1
    AND COALESCE(backend_type, 'client backend') = 'client backend'
    AND has_table_privilege(usesysid, $2, 'INSERT') GROUP BY 1 ORDER BY 1";

#[derive(Clone)]
pub enum Address {
    Postgres(Arc<postgres::Address>),
    Sqlite(PathBuf),
}

enum Connection {
    Postgres(postgres::Connection),
    Sqlite(rusqlite::Connection),
}

pub struct Database {
    /// For messages.
    whose: &'static str,
    address: Address,
    idle: Mutex<Vec<Connection>>,
    turns: Semaphore,
    /// SQLite's file, opened to look for locks. Closing it would free our connections' own.
    probed: Mutex<Vec<File>>,
    report: Arc<Report>,
}

impl Database {
    pub fn new(whose: &'static str, address: Address, report: Arc<Report>) -> Self {
        let (idle, probed) = Default::default();
        Self { whose, address, idle, turns: Semaphore::new(CONNECTIONS), probed, report }
    }

    pub fn may_have_workers(&self) -> bool {
        matches!(self.address, Address::Postgres(_))
    }

    /// Describes who else has the database open and may write to `table`, however idle they are.
    pub async fn other_writers(&self, table: &str) -> Result<Vec<String>> {
        let path = match &self.address {
            Address::Sqlite(path) => path,
            Address::Postgres(address) => {
                let ours = [postgres::APPLICATION_NAME, table].map(Parameter::text);
                let roles: Vec<(String, i64)> = self.rows(OTHER_WRITERS, &ours).await?;
                let describe = |(role, count)| format!("{count} connections of the role {role}");
                let pooler = address.is_of_a_pooler().await?.then(|| POOLER.into());
                return Ok(roles.into_iter().map(describe).chain(pooler).collect());
            }
        };
        let file = File::open(path).context("cannot open Synapse's database")?;
        let holder = sqlite::lock_holder(&file);
        self.probed.lock().push(file);
        Ok(Vec::from_iter(holder?))
    }

    /// A row that does not have the type `R` is reported by its first column, which must be no secret.
    pub async fn rows<R: FromRow>(&self, sql: &str, parameters: &[Parameter]) -> Result<Vec<R>> {
        let rows = self.cells(sql, parameters).await?;
        let rows =
            rows.with_context(|| format!("cannot read {}'s table {}", self.whose, table(sql)))?;
        let sound = rows.into_iter().filter_map(|row| {
            let name = row[0].clone();
            let damaged = |why: &_| self.report.damaged(format!("{}, at {name}", table(sql)), why);
            R::from_row(row).inspect_err(damaged).ok()
        });
        Ok(sound.collect())
    }

    /// For a count or the like. Null is 0.
    pub async fn number(&self, sql: &str, parameters: &[Parameter]) -> Result<i64> {
        let rows = self.rows::<(Option<i64>,)>(sql, parameters).await?;
        Ok(rows.first().and_then(|row| row.0).unwrap_or(0))
    }

    /// The outer error is that of connecting.
    async fn cells(&self, sql: &str, parameters: &[Parameter]) -> Result<Result<Vec<Vec<Cell>>>> {
        let _turn = self.turns.acquire().await?;
        let idle = self.idle.lock().pop();
        let mut connection = match (idle, &self.address) {
            (Some(idle), _) => idle,
            (None, Address::Postgres(address)) => {
                let connected = address.connect().await;
                Connection::Postgres(
                    connected
                        .with_context(|| format!("cannot connect to {}'s database", self.whose))?,
                )
            }
            (None, Address::Sqlite(file)) => Connection::Sqlite(sqlite::open(file)?),
        };
        let rows = match &mut connection {
            Connection::Postgres(it) => it.query(sql, parameters).await,
            Connection::Sqlite(it) => {
                let rows = tokio::task::block_in_place(|| sqlite::query(it, sql, parameters));
                // The pass may have failed meanwhile, and the runtime have lost its timers.
                tokio::task::yield_now().await;
                rows
            }
        };
        self.idle.lock().push(connection);
        Ok(rows)
    }
}

/// The first table that a query names outside brackets.
fn table(sql: &str) -> &str {
    let is_outside = |before: &str| before.matches('(').count() == before.matches(')').count();
    let from = sql.match_indices("FROM").find(|(at, _)| is_outside(&sql[..*at]));
    from.and_then(|(at, _)| sql[at..].split_whitespace().nth(1)).unwrap_or_default()
}
