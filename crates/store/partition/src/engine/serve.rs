//! Takes commands and queries from the network to the partition that they name.

use std::time::{Duration, Instant};

use halyard_model::Error;
use halyard_protocol::{Command, Declined, Query, Read, ReadAtLeader, Write};
use tokio::sync::oneshot;

use super::{Store, turns::Task};
use crate::{
    View,
    builder::{Answer, Decide, Glance},
    rows::{decode, encode},
    txn::Pace,
};

const QUICK_QUERY: Duration = Duration::from_millis(1);

pub(super) fn overloaded() -> Error {
    metrics::counter!("halyard_partition_overloaded_total").increment(1);
    Error::Overloaded { retry_after_ms: rand::random_range(250..750) }
}

pub(crate) fn serve_command<C: Command>(store: &Store) {
    let (serving, decide) = (store.clone(), store.0.builder.handler::<Decide<C>>(C::NAME));
    let took = metrics::histogram!("halyard_partition_command_seconds", "command" => C::NAME);
    store.0.cluster.network().on(move |write: Write<C>| {
        let (hosted, decide, took) =
            (serving.hosted(write.partition), decide.clone(), took.clone());
        async move {
            let (hosted, started) = (hosted?, Instant::now());
            let _admitted =
                hosted.unanswered.try_acquire().map_err(|_| Declined::Failed(overloaded()))?;
            let Write { request, settles, command, .. } = write;
            let (caller, reply) = oneshot::channel();
            let task = Task {
                owner: command.owner().into(),
                request,
                tells_repeats: command.tells_repeats(),
                settles,
                decide: Box::new(move |txn| Ok(encode(&decide(txn, command.clone())?))),
                caller,
            };
            let taken = hosted.inbox.read().as_ref().is_some_and(|inbox| inbox.send(task).is_ok());
            if !taken {
                return Err(hosted.elsewhere());
            }
            // Not `Elsewhere`, which would tell the caller that nothing happened.
            let in_doubt = |_| Err(Error::unavailable("the leader changed during the write"));
            let encoded = reply.await.unwrap_or_else(in_doubt).map_err(Declined::Failed)?;
            took.record(started.elapsed());
            Ok(decode(&encoded))
        }
    });
}

pub(crate) fn serve_query<Q: Query>(store: &Store, pace: Pace) {
    let (serving, answer) = (store.clone(), store.0.builder.handler::<Answer<Q>>(Q::NAME));
    let took = metrics::histogram!("halyard_partition_query_seconds", "query" => Q::NAME);
    store.0.cluster.network().on(move |Read { partition, horizon, query }: Read<Q>| {
        let (store, answer, took) = (serving.clone(), answer.clone(), took.clone());
        async move {
            let (hosted, started) = (store.hosted(partition)?, Instant::now());
            let upto = horizon.ordered.commit;
            hosted.reach(upto).await?;
            let view = move || View { rows: hosted.rows(upto), horizon: horizon.clone() };
            let threads = &store.0.threads;
            let readers = match (query.is_long(), query.is_batch()) {
                (true, _) => &threads.long_queries,
                (_, true) => &threads.batches,
                _ => &threads.queries,
            };
            let hurried = || {
                let (view, answer, query) = (view.clone(), answer.clone(), query.clone());
                move || view().read_until(Instant::now() + QUICK_QUERY, |view| answer(view, query))
            };
            let reply = if pace == Pace::Quick
                && let Some(reply) = readers.run_in_place(hurried()).await.transpose()
            {
                reply.flatten()
            } else {
                readers.run(move || answer(&view(), query)).await
            };
            took.record(started.elapsed());
            reply.map_err(Declined::Failed)
        }
    });
}

pub(crate) fn serve_leader_query<Q: Query>(store: &Store) {
    let (serving, answer) = (store.clone(), store.0.builder.handler::<Glance<Q>>(Q::NAME));
    let took = metrics::histogram!("halyard_partition_query_seconds", "query" => Q::NAME);
    store.0.cluster.network().on(move |ReadAtLeader { partition, query }: ReadAtLeader<Q>| {
        let (hosted, took) = (serving.hosted(partition), took.clone());
        async move {
            let (hosted, started) = (hosted?, Instant::now());
            let reply = answer(&hosted.replicated_rows().await?, query);
            took.record(started.elapsed());
            Ok(reply)
        }
    });
}
