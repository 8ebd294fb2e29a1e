//! Takes commands and queries from the network to the partition that they name.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use halyard_budget::{Claim, Class, Holding, Principal, Resources, Share, contain};
use halyard_model::{Era, Error, Position};
use halyard_protocol::{
    Allowance, Command, Declined, Import, Imports, Measured, Query, Read, Stamp, Write,
    new_request_id,
};
use serde::Serialize;
use tokio::sync::mpsc::{UnboundedSender, error::SendError};

use super::{
    Store,
    callers::{Call, Caller, in_doubt},
    hosting::Hosted,
    turns::Task,
};
use crate::{
    THIS_COMMIT, View,
    builder::{Answer, Decide, DecideImport},
    licences,
    rows::encode,
    txn::Pace,
};

const QUICK_QUERY: Duration = Duration::from_millis(1);
/// As built and as encoded.
const REPLY_COPIES: usize = 2;

fn count_refusal() {
    metrics::counter!("halyard_partition_overloaded_total").increment(1);
}

pub(super) fn overloaded() -> Error {
    count_refusal();
    halyard_budget::overloaded()
}

pub(crate) fn serve_command<C: Command>(store: &Store) {
    let (serving, decide) = (store.clone(), store.0.builder.handler::<Decide<C>>(C::NAME));
    let took = metrics::histogram!("halyard_partition_command_seconds", "command" => C::NAME);
    store.0.cluster.network().on_directly(move |write: Write<C>, replier| {
        let cluster = &serving.0.cluster;
        let call = Call::new(replier, took.clone(), C::JOBS_MAY_FOLLOW.then(|| cluster.clone()));
        let hosted = match serving.led(write.partition) {
            Ok(hosted) => hosted,
            Err(why) => return call.decline(why),
        };
        let vouched_at = write.sender.voucher().map(|voucher| (voucher.era, voucher.position));
        let seen = write.stamp.and_then(Stamp::seen).or(vouched_at);
        let claim = write.command.claim(write.class.get());
        let (store, decide) = (serving.clone(), decide.clone());
        if seen.is_none_or(|(era, at)| hosted.admits(era, at)) && hosted.gate.try_enter(claim) {
            return take_in(store, &hosted, claim, write, decide, call);
        }
        let entrant = Entrant { seen, claim, patience: write.class.patience() };
        let go_on =
            move |store, hosted: &_, call| take_in(store, hosted, claim, write, decide, call);
        enter_later(store, hosted, entrant, call, Box::new(go_on));
    });
}

/// What decides whether a command gets in.
struct Entrant {
    /// The place in the log that it names.
    seen: Option<(Era, Position)>,
    claim: Claim,
    patience: Duration,
}

type GoOn = Box<dyn FnOnce(Store, &Arc<Hosted>, Call) + Send>;

fn enter_later(store: Store, hosted: Arc<Hosted>, entrant: Entrant, call: Call, go_on: GoOn) {
    tokio::spawn(async move {
        match wait_to_enter(&store, &hosted, entrant).await {
            Ok(()) => go_on(store, &hosted, call),
            Err(why) => call.decline(why),
        }
    });
}

/// For a command that names a new era, or finds the partition busy.
async fn wait_to_enter(
    store: &Store,
    hosted: &Arc<Hosted>,
    Entrant { seen, claim, patience }: Entrant,
) -> Result<(), Declined> {
    if let Some((era, position)) = seen {
        hosted.audit_if_unknown(store, era, position).await?;
    }
    let entered = hosted.gate.enter_within(claim, patience).await;
    entered.map(drop).inspect_err(|_| count_refusal()).map_err(Declined::Shed)
}

fn take_in<C: Command>(
    store: Store,
    hosted: &Arc<Hosted>,
    claim: Claim,
    Write { request, settles, class, stamp, sender, command, .. }: Write<C>,
    decide: Decide<C>,
    call: Call,
) {
    let Ok(place) = take_place(hosted, claim) else {
        return call.decline(Declined::Failed(overloaded()));
    };
    let inbox = match inbox(hosted) {
        Ok(inbox) => inbox,
        Err(why) => return call.decline(why),
    };
    let partition = hosted.clone();
    let task = Task {
        name: C::NAME,
        owner: command.owner().into(),
        request,
        tells_repeats: command.tells_repeats(),
        settles,
        decide: Box::new(move |txn| {
            if let Some(voucher) = sender.voucher() {
                licences::check(txn, voucher, &*partition.findings.log()?)?;
            }
            txn.stamped(stamp.map(|stamp| partition.stamping(stamp)).transpose()?, |txn| {
                let decide = |txn: &mut _| decide(txn, command.clone());
                Ok(encode(&txn.charged(&store.0.cluster, &sender, decide)?))
            })
        }),
        caller: Caller::Node { call, _place: place, patience: class.patience() },
    };
    if let Err(SendError(Task { caller: Caller::Node { call, .. }, .. })) = inbox.send(task) {
        call.decline(hosted.elsewhere());
    }
}

fn take_place(hosted: &Hosted, claim: Claim) -> Result<Holding, Error> {
    fail::fail_point!("partition.full", |_| Err(halyard_budget::overloaded()));
    hosted.unanswered.take(claim.principal, 1)
}

pub(crate) fn serve_imports<C: Import>(store: &Store) {
    let (serving, decide) = (store.clone(), store.0.builder.handler::<DecideImport<C>>(C::NAME));
    let took = metrics::histogram!("halyard_partition_command_seconds", "command" => C::NAME);
    store.0.cluster.network().on(move |Imports { partition, commands }: Imports<C>| {
        let (store, decide, took) = (serving.clone(), decide.clone(), took.clone());
        async move {
            let (hosted, started) = (store.led(partition)?, Instant::now());
            let work = commands.len() as u32;
            let principal = Principal::named("imports");
            let claim = Claim { principal, class: Class::Background, work };
            hosted.gate.enter(claim).await.map_err(|_| Declined::Failed(overloaded()))?;
            let places = hosted.unanswered.take(principal, commands.len());
            let _places = places.map_err(|_| Declined::Failed(overloaded()))?;
            let task = |command: C| {
                let ((caller, reply), decide) = (Caller::task(), decide.clone());
                let task = Task {
                    name: C::NAME,
                    owner: command.owner().into(),
                    request: new_request_id(),
                    tells_repeats: true,
                    settles: false,
                    decide: Box::new(move |txn| {
                        decide(txn, command.clone()).map(|()| Bytes::new())
                    }),
                    caller,
                };
                (task, reply)
            };
            let (tasks, replies): (Vec<_>, Vec<_>) = commands.into_iter().map(task).unzip();
            let inbox = inbox(&hosted)?;
            if !tasks.into_iter().all(|task| inbox.send(task).is_ok()) {
                return Err(hosted.elsewhere());
            }
            let mut outcomes = Vec::new();
            for reply in replies {
                match reply.await.unwrap_or_else(|_| Err(in_doubt())) {
                    Err(error) if !error.is_refusal() || error.is_moved() => {
                        return Err(Declined::Failed(error));
                    }
                    outcome => outcomes.push(outcome.map(drop)),
                }
            }
            took.record(started.elapsed());
            Ok(outcomes)
        }
    });
}

fn inbox(hosted: &Hosted) -> Result<UnboundedSender<Task>, Declined> {
    hosted.require_migrated_at(THIS_COMMIT)?;
    hosted.inbox.read().clone().ok_or_else(|| hosted.elsewhere())
}

pub(crate) fn serve_query<Q: Query>(store: &Store, pace: Pace) {
    let (serving, answer) = (store.clone(), store.0.builder.handler::<Answer<Q>>(Q::NAME));
    let answer: Answer<Q> = Arc::new(move |view, query| contain(Q::NAME, || answer(view, query))?);
    let took = metrics::histogram!("halyard_partition_query_seconds", "query" => Q::NAME);
    store.0.cluster.network().on(move |Read { partition, horizon, allowance, query }: Read<Q>| {
        let (store, answer, took) = (serving.clone(), answer.clone(), took.clone());
        async move {
            let (hosted, started) = (store.hosted(partition)?, Instant::now());
            let upto = horizon.ordered.commit;
            hosted.reach_horizon(&store, &horizon).await?;
            hosted.require_migrated_at(upto)?;
            let (threads, size) = (&store.0.threads, query.batch_size());
            let readers = match (query.is_long(), query.is_batch()) {
                (true, _) => &threads.long_queries,
                (_, true) => &threads.batches,
                _ if allowance.gives_way => &threads.giving_way,
                _ => &threads.queries,
            };
            let view = move || {
                let mut rows = hosted.rows(upto).guarded();
                // Only a quick query is written to be cut short.
                rows.allowance = if pace == Pace::Quick { allowance.bytes } else { usize::MAX };
                View { rows, horizon: horizon.clone(), translations: hosted.translations.clone() }
            };
            let hurried = || {
                let (view, answer, query) = (view.clone(), answer.clone(), query.clone());
                let read = move |view: &View| measure(view, answer(view, query), allowance, None);
                move || view().read_until(Instant::now() + QUICK_QUERY, read)
            };
            // A large batch would be cut short, and begun again.
            let is_short = pace == Pace::Quick
                && !(query.is_batch() && query.is_heavy())
                && !allowance.is_raised;
            let waits = (is_short && readers.waits.are_long()).then(|| readers.waits.clone());
            let reply = if is_short
                && waits.is_none()
                && let Some(reply) = readers.run_in_place(size, hurried()).await.transpose()
            {
                reply.flatten()
            } else {
                let resources = store.0.cluster.network().resources();
                let share = set_aside(resources, allowance).await.map_err(Declined::Failed)?;
                let read = move |view: View| measure(&view, answer(&view, query), allowance, share);
                let observed = move || match waits {
                    Some(waits) => waits.observe(|| read(view())),
                    None => read(view()),
                };
                readers.run_batch(size, observed).await
            };
            took.record(started.elapsed());
            reply.map_err(Declined::Failed)
        }
    });
}

async fn set_aside(
    resources: Resources,
    allowance: Allowance,
) -> Result<Option<Box<Share<'static>>>, Error> {
    if !allowance.is_raised {
        return Ok(None);
    }
    let mut share = Box::new(resources.replies().share());
    share.raise_to(REPLY_COPIES * allowance.bytes).await?;
    Ok(Some(share))
}

pub(super) fn measure<T: Serialize>(
    view: &View,
    reply: Result<T, Error>,
    allowance: Allowance,
    mut share: Option<Box<Share<'static>>>,
) -> Result<Measured<T>, Error> {
    if view.is_cut_short() {
        return Ok(Measured::Needs(allowance.bytes + 1));
    }
    let reply = reply?;
    let bytes = postcard::experimental::serialized_size(&reply).map_err(Error::unavailable)?;
    if bytes > allowance.bytes {
        return Ok(Measured::Needs(bytes));
    }
    share.iter_mut().for_each(|share| share.lower_to(REPLY_COPIES * bytes));
    Ok(Measured::Within { reply, bytes, share })
}
