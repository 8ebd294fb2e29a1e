//! Whether Synapse's database can be read, whether it rests, and what of it has no place here.

use anyhow::{Result, ensure};

use crate::{Pass, database::Database};

/// The schema that the queries were written for, and a release that has it.
const SCHEMA: i64 = 96;
const RELEASE: &str = "1.167";

/// Each with the rows that are counted.
const LEFT_BEHIND: [(&str, &str); 13] = [
    ("copies of other servers' files", "remote_media_cache WHERE quarantined_by IS NULL"),
    ("dehydrated devices", "dehydrated_devices"),
    ("delayed events", "delayed_events"),
    ("phone numbers", "user_threepids WHERE medium <> 'email'"),
    ("exemptions from rate limits", "ratelimit_override"),
    ("expiry times of events", "event_expiry"),
    ("quarantined files", "local_media_repository WHERE quarantined_by IS NOT NULL"),
    ("reports of events", "event_reports"),
    ("reports of rooms", "room_reports"),
    ("reports of users", "user_reports"),
    ("subscriptions to threads", "thread_subscriptions"),
    ("rooms in application services' directories", "appservice_room_list"),
    ("transactions owed to application services", "application_services_txns"),
];

/// Between them they change with whatever a client or another server can write.
const SIGNS_OF_LIFE: [&str; 10] = [
    "max(stream_ordering) FROM events",
    "max(stream_id) FROM receipts_linearized",
    "max(stream_id) FROM device_inbox",
    "max(stream_id) FROM device_lists_stream",
    "max(stream_id) FROM account_data",
    "max(id) FROM access_tokens",
    "count(*) FROM access_tokens",
    "max(created_ts) FROM local_media_repository",
    "max(last_seen) FROM devices",
    "count(*) FROM e2e_one_time_keys_json",
];

/// A later schema will do for as long as it says that ours can still read it.
pub async fn require_known(database: &Database) -> Result<()> {
    let version = database.number("SELECT version FROM schema_version", &[]).await?;
    ensure!(
        version >= SCHEMA,
        "Synapse's database has schema {version}, and this reads {SCHEMA}. Upgrade Synapse to {RELEASE} first"
    );
    let oldest = database.number("SELECT compat_version FROM schema_compat_version", &[]).await?;
    ensure!(
        oldest <= SCHEMA,
        "Synapse's database has schema {version}, which is too new. This reads {SCHEMA}, of Synapse \
         {RELEASE}, and those that can be rolled back to it"
    );
    Ok(())
}

/// Fails if Synapse or its service is seen to run. What it returns stays the same while neither does.
pub async fn require_rest(Pass { database, mas, .. }: &Pass) -> Result<Vec<i64>> {
    let others = database.other_writers("events").await?;
    ensure!(
        others.is_empty(),
        "Synapse's database is in use by {}. Stop Synapse and all its workers, and whatever else \
         can write to it, before the last pass",
        others.join(", ")
    );
    let mut signs = Vec::new();
    for sign in SIGNS_OF_LIFE {
        signs.push(database.number(&format!("SELECT {sign}"), &[]).await?);
    }
    if let Some(mas) = mas {
        signs.extend(mas.require_rest().await?);
    }
    Ok(signs)
}

pub async fn list_left_behind(pass: &Pass) -> Result<()> {
    for (what, rows) in LEFT_BEHIND {
        let count = pass.database.number(&format!("SELECT count(*) FROM {rows}"), &[]).await?;
        pass.report.left_behind(what, count as usize);
    }
    if let Some(mas) = &pass.mas {
        mas.list_left_behind(pass).await?;
    }
    Ok(())
}
