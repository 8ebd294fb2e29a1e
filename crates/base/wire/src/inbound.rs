//! Serves one connection that another node opened.

use std::{sync::Arc, time::Duration};

use tokio::{
    io::AsyncRead,
    net::TcpStream,
    time::{Instant, timeout},
};

use crate::{
    WireError,
    frame::{Header, Inbox, Outbox},
    handlers::Handlers,
    outbound::{IDLE_LIMIT, MAX_CALLS, TICK},
    tls::Tls,
};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);

pub async fn serve(socket: TcpStream, tls: &Tls, handlers: &Handlers) -> Result<(), WireError> {
    let stream = timeout(HANDSHAKE_LIMIT, tls.accept(socket)).await;
    let (reading, writing) = tokio::io::split(stream.map_err(|_| WireError::Silent)??);
    let outbox = Arc::new(Outbox::default());
    tokio::select! {
        ended = dispatch(Inbox::new(reading), &outbox, handlers) => ended,
        ended = outbox.drain_into(writing) => ended,
    }
}

async fn dispatch(
    mut inbox: Inbox<impl AsyncRead + Unpin>,
    outbox: &Arc<Outbox>,
    handlers: &Handlers,
) -> Result<(), WireError> {
    let mut last_pong = Instant::now();
    loop {
        // A caller closes an idle connection first, unless its machine has vanished.
        timeout(2 * IDLE_LIMIT, inbox.receive_bytes()).await.map_err(|_| WireError::Silent)??;
        while let Some((header, body)) = inbox.next_frame()? {
            match header {
                Header::Call { id, method } => {
                    if let Err(error) = start_call(id, method, &body, outbox, handlers) {
                        outbox.signal(&Header::Failure { id, error })?;
                    }
                }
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

fn start_call(
    id: u64,
    method: u64,
    body: &[u8],
    outbox: &Arc<Outbox>,
    handlers: &Handlers,
) -> Result<(), WireError> {
    // Each running call holds the outbox.
    if Arc::strong_count(outbox) > MAX_CALLS {
        return Err(WireError::Overloaded);
    }
    let answer = handlers.answer(method, id, body)?;
    let outbox = outbox.clone();
    tokio::spawn(async move {
        match answer.await.and_then(|frame| outbox.push(&frame)) {
            Ok(()) => Ok(()),
            Err(error) => outbox.signal(&Header::Failure { id, error }),
        }
    });
    Ok(())
}
