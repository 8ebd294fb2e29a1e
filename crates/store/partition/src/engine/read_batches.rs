//! Answers [a batch of reads](halyard_cluster::read_batches) on one thread, with one turn at the gate.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use halyard_budget::contain;
use halyard_cluster::read_batches::{EncodedQuery, EncodedReply, MOST_REPLY_BYTES, ReadBatch};
use halyard_model::Horizon;
use halyard_protocol::{Allowance, Declined, Query};

use super::{Store, hosting::Hosted, serve::measure};
use crate::{View, builder::Answer};

/// No further read is begun after this, or after [`MOST_REPLY_BYTES`], so that other workers' batches get their turns.
const LONGEST: Duration = Duration::from_millis(50);

pub(crate) type AnswerEncoded = Box<dyn Fn(&View, &[u8], Allowance) -> EncodedReply + Send + Sync>;

pub(crate) fn encoded<Q: Query>(answer: Answer<Q>) -> AnswerEncoded {
    Box::new(move |view, query, allowance| {
        let (query, started) = (postcard::from_bytes(query).ok()?, Instant::now());
        let reply = contain(Q::NAME, || answer(view, query)).flatten();
        metrics::histogram!("halyard_partition_query_seconds", "query" => Q::NAME)
            .record(started.elapsed());
        Some(postcard::to_stdvec(&measure(view, reply, allowance, None)).ok()?.into())
    })
}

pub(super) fn serve(store: &Store) {
    let serving = store.clone();
    let took = metrics::histogram!("halyard_partition_read_batch_seconds");
    store.0.cluster.network().on(move |batch: ReadBatch| {
        let (store, took) = (serving.clone(), took.clone());
        async move {
            let (hosted, started) = (store.hosted(batch.partition)?, Instant::now());
            let mut reads = Vec::new();
            for (horizon, queries) in batch.runs {
                let reached = match hosted.reach_horizon(&store, &horizon).await {
                    Ok(()) => hosted.require_migrated_at(horizon.ordered.commit),
                    declined => declined,
                };
                let horizon = match reached {
                    Ok(()) => Some(horizon),
                    // The reason may hold only for this horizon, and its reads learn it by themselves.
                    Err(Declined::Failed(_)) if !reads.is_empty() => break,
                    Err(Declined::Failed(_)) => None,
                    Err(declined) => return Err(declined),
                };
                reads.extend(queries.into_iter().map(|query| (horizon.clone(), query)));
            }
            let (size, answering) = (reads.len(), store.clone());
            let answer = move || Ok(answer(&answering, &hosted, reads, batch.allowance_bytes));
            let replies = store.0.threads.batches.run_batch(size, answer).await;
            took.record(started.elapsed());
            replies.map_err(Declined::Failed)
        }
    });
}

fn answer(
    store: &Store,
    hosted: &Arc<Hosted>,
    reads: Vec<(Option<Horizon>, EncodedQuery)>,
    allowance_bytes: usize,
) -> Vec<EncodedReply> {
    let allowance = Allowance { bytes: allowance_bytes, is_raised: false, gives_way: true };
    let (began, mut replies, mut bytes) = (Instant::now(), Vec::new(), 0);
    for (horizon, EncodedQuery { name, query }) in reads {
        let answer = horizon.zip(store.0.builder.batched_queries.get(&*name));
        let reply = answer.and_then(|(horizon, answer)| {
            let mut rows = hosted.rows(horizon.ordered.commit).guarded();
            rows.allowance = allowance_bytes;
            let view = View { rows, horizon, translations: hosted.translations.clone() };
            answer(&view, &query, allowance)
        });
        bytes += reply.as_ref().map_or(0, |reply| reply.len());
        replies.push(reply);
        if bytes >= MOST_REPLY_BYTES || began.elapsed() >= LONGEST {
            break;
        }
    }
    replies
}
