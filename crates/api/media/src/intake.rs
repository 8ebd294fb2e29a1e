//! Reads a file from a client or another server into memory, within a budget.

use std::time::Duration;

use axum::body::HttpBody;
use bytes::Bytes;
use halyard_budget::{Budget, Share};
use halyard_model::{Error, Result};
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout_at};

const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const LONGEST_TIME: Duration = Duration::from_secs(600);
/// Moving more would hold up the thread, so room is then made for the whole file. Its pages cost nothing until
/// they are written, but each may be of 2 MiB.
const MOVED_BYTES: usize = 4 << 20;

/// A sender is charged for bytes as they arrive, so a slow one holds only what it has sent.
pub async fn read<'a>(
    body: &mut (impl HttpBody<Data = Bytes> + Unpin),
    most_bytes: u64,
    budget: &'a Budget,
) -> Result<(Bytes, Share<'a>)> {
    let (mut bytes, mut share) = (Vec::new(), budget.share());
    let deadline = Instant::now() + LONGEST_TIME;
    loop {
        if body.size_hint().lower().saturating_add(bytes.len() as u64) > most_bytes {
            return Err(Error::too_large(format!("The file is over {} MiB", most_bytes >> 20)));
        }
        let frame = timeout_at(deadline.min(Instant::now() + LONGEST_PAUSE), body.frame()).await;
        let too_slow = |_| Error::refused(408, "M_UNKNOWN", "The file arrives too slowly");
        let Some(frame) = frame.map_err(too_slow)? else { break };
        let frame = frame.map_err(|_| Error::refused(400, "M_UNKNOWN", "The file is cut short"))?;
        if let Some(data) = frame.data_ref() {
            share.raise_to(bytes.len() + data.len()).await?;
            if bytes.len() >= MOVED_BYTES {
                bytes.reserve(
                    (data.len() as u64 + body.size_hint().lower()).min(most_bytes) as usize
                );
            }
            bytes.extend_from_slice(data);
        }
    }
    bytes.shrink_to_fit();
    Ok((bytes.into(), share))
}
