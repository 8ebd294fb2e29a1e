//! Serves one connection that another node opened.

use std::{pin::pin, sync::Arc};

use futures::FutureExt;
use halyard_files::{Link, Visit};
use rustc_hash::FxHashMap;
use tokio::{
    io::AsyncRead,
    net::TcpStream,
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, timeout},
};

use crate::{
    Terms, WireError,
    frame::{Header, Inbox, Outbox},
    handlers::Handlers,
    line::{Dialogues, Lines},
    outbound::{HANDSHAKE_LIMIT, IDLE_LIMIT, MAX_CALLS, TICK},
    reply, tls,
};

pub async fn serve(
    (socket, visit): (TcpStream, Visit),
    terms: &Terms,
    handlers: &Handlers,
    dialogues: &Dialogues,
) -> Result<(), WireError> {
    let stream = timeout(HANDSHAKE_LIMIT, tls::accept(socket, terms)).await;
    let (stream, lapse) = stream.map_err(|_| WireError::Silent)??;
    drop(visit);
    let _link = Link::count();
    let (reading, writing) = tokio::io::split(stream);
    let outbox = Arc::<Outbox>::default();
    let Closing(outbox, lines) = &Closing(outbox.clone(), Lines::new(outbox));
    let exchange = async {
        tokio::select! {
            ended = dispatch(Inbox::new(reading), outbox, lines, handlers, dialogues) => ended,
            ended = outbox.drain_into(writing) => ended,
        }
    };
    tokio::select! {
        biased;
        ended = lapse.wait() => ended,
        ended = exchange => ended,
    }
}

/// Calls outlive their connection, and must not wait for it to take their replies.
struct Closing(Arc<Outbox>, Arc<Lines>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.close();
        self.1.end_all();
    }
}

async fn dispatch(
    mut inbox: Inbox<impl AsyncRead + Unpin>,
    outbox: &Arc<Outbox>,
    lines: &Arc<Lines>,
    handlers: &Handlers,
    dialogues: &Dialogues,
) -> Result<(), WireError> {
    let (mut last_pong, mut questions) = (Instant::now(), Questions::default());
    // A caller closes an idle connection first, unless its machine has vanished.
    let mut vanished = pin!(sleep(2 * IDLE_LIMIT));
    loop {
        tokio::select! {
            biased;
            received = inbox.receive_bytes() => received?,
            () = &mut vanished => return Err(WireError::Silent),
        }
        vanished.as_mut().reset(Instant::now() + 2 * IDLE_LIMIT);
        while let Some((header, body)) = inbox.next_frame()? {
            match header {
                Header::Call { id, method } | Header::Question { id, method } => {
                    match answering(id, method, &body, outbox, handlers) {
                        Ok(None) => {}
                        Ok(Some(task)) if matches!(header, Header::Call { .. }) => {
                            drop(tokio::spawn(task))
                        }
                        Ok(Some(task)) => questions.start(id, task),
                        Err(error) => outbox.signal(&Header::Failure { id, error })?,
                    }
                }
                Header::Open { id, method } => {
                    outbox.signal(&Header::Reply { id })?;
                    if dialogues.accept(method, lines, id).is_err() {
                        outbox.signal(&Header::Close { id })?;
                    }
                }
                Header::Say { id } => lines.hear(id, &body)?,
                Header::Close { id } => lines.end(id),
                Header::Withdraw { id } => questions.withdraw(id),
                Header::Stamp(stamp) => outbox.hear(stamp),
                Header::Ping => outbox.signal(&Header::Pong)?,
                _ => return Err(WireError::Malformed("a caller sent a reply".into())),
            }
        }
        // The caller's ping may be stuck behind a large frame.
        if inbox.is_within_frame() && last_pong.elapsed() > TICK {
            outbox.signal(&Header::Pong)?;
            last_pong = Instant::now();
        }
    }
}

fn answering(
    id: u64,
    method: u64,
    body: &[u8],
    outbox: &Arc<Outbox>,
    handlers: &Handlers,
) -> Result<Option<impl Future<Output = ()> + use<>>, WireError> {
    // A call with a task holds the outbox twice.
    if Arc::strong_count(outbox) > 2 * MAX_CALLS {
        return Err(WireError::Overloaded);
    }
    let answer = handlers.answer(method, id, body, outbox.clone())?;
    Ok(answer.map(|answer| {
        let outbox = outbox.clone();
        async move { reply::tell_failure(&outbox, id, answer.await) }
    }))
}

/// The questions under way on one connection. Dropping this stops them.
#[derive(Default)]
struct Questions {
    tasks: JoinSet<u64>,
    by_id: FxHashMap<u64, AbortHandle>,
}

impl Questions {
    fn start(&mut self, id: u64, task: impl Future<Output = ()> + Send + 'static) {
        while let Some(ended) = self.tasks.try_join_next() {
            if let Ok(id) = ended {
                self.by_id.remove(&id);
            }
        }
        self.by_id.insert(id, self.tasks.spawn(task.map(move |()| id)));
    }

    fn withdraw(&mut self, id: u64) {
        if let Some(task) = self.by_id.remove(&id).filter(|task| !task.is_finished()) {
            metrics::counter!("halyard_wire_withdrawn_calls_total").increment(1);
            task.abort();
        }
    }
}
