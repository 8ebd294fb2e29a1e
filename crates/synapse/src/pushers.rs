//! Pushers. Each begins after all that was moved in.

use std::sync::Arc;

use anyhow::Result;
use halyard_model::{Epoch, Json, Position};
use halyard_protocol::push::{Pusher, PusherId, SetPusher};
use ruma::{OwnedDeviceId, OwnedUserId};
use serde_json::{Value, json};

use crate::{
    Pass,
    entries::{self, Entry},
};

/// An old one names its session, and not its device.
const PUSHERS: &str = "SELECT p.user_name, d.device_id, p.app_id, p.pushkey, p.ts, p.data,
        p.app_display_name, p.device_display_name, p.lang, p.profile_tag
    FROM pushers p LEFT JOIN access_tokens t ON t.id = p.access_token
    JOIN devices d ON d.user_id = p.user_name AND d.device_id = COALESCE(p.device_id, t.device_id)
    JOIN users u ON u.name = p.user_name
    WHERE p.kind = 'http' AND COALESCE(p.enabled, TRUE) AND u.deactivated = 0 AND u.is_guest = 0";

type Text = Option<String>;
type Row = (OwnedUserId, OwnedDeviceId, String, String, u64, Value, Text, Text, Text, Text);

pub async fn copy(pass: &Arc<Pass>) -> Result<()> {
    let all = pass.database.number("SELECT count(*) FROM pushers", &[]).await? as usize;
    let mut rows: Vec<Row> = pass.database.rows(PUSHERS, &[]).await?;
    rows.retain(|row| !pass.unfinished.lock().devices.contains(&(row.0.clone(), row.1.clone())));
    pass.report.brought("pushers", rows.len());
    let others = all.saturating_sub(rows.len());
    pass.report.left_behind("pushers that send email, are switched off or have no device", others);
    let now = pass.target.call(|cluster| async move {
        cluster.frontier().await.map(|log| (log.position, log.epoch))
    });
    let now = now.await?;
    entries::write(pass, rows.into_iter().map(|row| entry(row, now)).collect()).await
}

fn entry(row: Row, (now, epoch): (Position, Epoch)) -> (Entry, SetPusher) {
    let (user, device, app, key, set_ts, data, app_name, device_name, lang, tag) = row;
    let settings = Json::of(&json!({
        "kind": "http",
        "app_id": app,
        "pushkey": key,
        "data": data,
        "app_display_name": app_name.unwrap_or_default(),
        "device_display_name": device_name.unwrap_or_default(),
        "lang": lang.unwrap_or_default(),
        "profile_tag": tag.unwrap_or_default(),
    }));
    let pusher = Some((Pusher { device, settings, set_ts, since: now, cursor: now }, epoch));
    let id = PusherId { user, app, key };
    (Entry::Pusher(id.clone()), SetPusher { id, pusher })
}
