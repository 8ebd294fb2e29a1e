//! Takes redacted content out of the events that are set aside for servers which may never return.
//!
//! Those are kept on the server's partition, where the room's redaction does not reach.

use std::time::Duration;

use halyard_model::{PartitionId, Result};
use halyard_protocol::outgoing::{ListMissing, Payload, ReadMissed, RedactMissed, Slots};
use halyard_runner::persist;
use ruma::OwnedServerName;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Sender, destination::as_it_reads};

const PERIOD: Duration = Duration::from_secs(24 * 3600);
const PERIOD_AFTER_FAILURE: Duration = Duration::from_secs(3600);
const LATE_AFTER: Duration = Duration::from_secs(36 * 3600);
const PAUSE_AN_EVENT: Duration = Duration::from_millis(50);

/// Never returns.
pub async fn keep_erasing(sender: &Sender, partition: PartitionId, slots: Slots) {
    // When the last round without a failure began.
    let mut checked: Option<Instant> = None;
    loop {
        let (began, mut period, mut after) = (Instant::now(), PERIOD, None);
        loop {
            let list = ListMissing { after };
            let servers = persist(|| async {
                sender.cluster.read_partition(&sender.feed.current(), partition, list.clone()).await
            });
            let mut servers = servers.await;
            for server in servers.iter().filter(|server| slots.serves(server)) {
                let is_late = checked.is_none_or(|at| at.elapsed() > LATE_AFTER);
                if erase_for(sender, server, is_late).await.is_err() {
                    period = PERIOD_AFTER_FAILURE;
                }
            }
            let Some(last) = servers.pop() else { break };
            after = Some(last);
        }
        if period == PERIOD {
            checked = Some(began);
        }
        sleep_until(began + period).await;
    }
}

async fn erase_for(sender: &Sender, server: &OwnedServerName, is_late: bool) -> Result<()> {
    let (mut after, mut outcome) = (String::new(), Ok(()));
    loop {
        let read = ReadMissed { server: server.clone(), after };
        let page = sender.cluster.read(&sender.feed.current(), read).await?;
        // Events are under their rooms' ids, which sort before all other names.
        let Some((last, _)) = page.last().filter(|_| page[0].0.starts_with('!')) else {
            return outcome;
        };
        after = last.clone();
        for whole in page.into_iter().filter(|(_, payload)| matches!(payload, Payload::Pdu(_))) {
            match as_it_reads(sender, &whole).await {
                Ok(redacted) if redacted != whole.1 => {
                    let redact = RedactMissed { server: server.clone(), whole, redacted, is_late };
                    sender.cluster.write(redact).await?;
                }
                read => outcome = outcome.and(read.map(drop)),
            }
            sleep(PAUSE_AN_EVENT).await;
        }
    }
}
