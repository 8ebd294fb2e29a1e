//! A partition's durable queue of what other homeservers are owed, and its notes about them.
//!
//! What a commit owes is written by that commit, so a crash can lose neither without the other.

mod key_documents;
mod missed;
mod queue;
mod servers;

use halyard_partition::Builder;
pub use queue::{owes_up_to, redact_pdu, send_edu, send_pdus};
pub use servers::amend;

pub fn register(builder: &mut Builder) {
    builder
        .owners_in_values(&queue::QUEUE, queue::owner)
        .command(queue::queue_edu)
        .query(queue::read_queue)
        .query(queue::read_redacted)
        .query(queue::read_progress)
        .slow_command(queue::save_progress)
        .command(key_documents::save)
        .query(key_documents::read)
        .command(missed::note)
        .query(missed::read)
        .quick_query(missed::holds)
        .slow_command(missed::forget)
        .command(missed::redact)
        .query(missed::list)
        .command(servers::save_keys)
        .query(servers::read_keys);
}
