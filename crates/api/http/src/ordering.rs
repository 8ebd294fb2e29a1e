//! Stamps a client's writes, so that none that it gave up on lands over a later one.

use std::{
    os::fd::{BorrowedFd, RawFd},
    pin::pin,
    time::Duration,
};

use halyard_cluster::stamped;
use halyard_model::Error;
use halyard_protocol::{Disorder, Stamp};
use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, PollTimeout, poll},
    sys::socket::{MsgFlags, recv},
};
use tokio::time::{Instant, timeout};

use crate::{ApiError, ApiResult, Extract, Incoming, Services};

/// After this long a client may have given up over a connection whose end never reached us.
const SURELY_WAITING: Duration = Duration::from_secs(2);
/// A socket that holds this much may be full, and the end of its stream kept back at the client.
const MAY_HIDE_THE_END_BYTES: usize = 16 << 10;

tokio::task_local! {
    static CONNECTION: Option<Connection>;
}

/// The socket that a request came by. The server puts it in the request's extensions, and keeps it
/// open for as long as the handler runs.
#[derive(Clone, Copy)]
pub struct Connection(pub RawFd);

impl Connection {
    /// For the handler of a request that may write. It runs on when its client has gone.
    pub fn has_own_ended() -> bool {
        Self::own().is_some_and(Self::has_ended)
    }

    /// It must not be used once that handler has ended.
    pub fn own() -> Option<Self> {
        CONNECTION.try_get().ok().flatten()
    }

    /// Asks the kernel, since after a pause the runtime may not have heard yet.
    pub fn has_ended(self) -> bool {
        self.ends_with(self.peek(&mut [0]))
    }

    /// How long ago the kernel took in the client's last byte. A paused worker reads it much later.
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "`nix` does not wrap `TCP_INFO`")]
    fn silence(self) -> Duration {
        use nix::libc::{IPPROTO_TCP, TCP_INFO, getsockopt, socklen_t, tcp_info};
        let mut length = size_of::<tcp_info>() as socklen_t;
        // SAFETY: it has only integers, and the kernel writes at most `length` bytes.
        let info = unsafe {
            let mut info: tcp_info = std::mem::zeroed();
            getsockopt(self.0, IPPROTO_TCP, TCP_INFO, (&raw mut info).cast(), &raw mut length);
            info
        };
        Duration::from_millis(info.tcpi_last_data_recv.into())
    }

    #[cfg(not(target_os = "linux"))]
    fn silence(self) -> Duration {
        Duration::ZERO
    }

    /// Also true if so much has been sent behind the request that a hang-up could not be seen.
    fn may_have_ended(self) -> bool {
        self.peek(&mut [0]) != Err(Errno::EAGAIN) && self.ends_or_is_full()
    }

    /// Apart, so that a usual request touches none of this much stack.
    #[cold]
    #[inline(never)]
    fn ends_or_is_full(self) -> bool {
        let mut unread = [0; MAY_HIDE_THE_END_BYTES];
        match self.peek(&mut unread) {
            Ok(MAY_HIDE_THE_END_BYTES) => true,
            peeked => self.ends_with(peeked),
        }
    }

    fn peek(self, into: &mut [u8]) -> nix::Result<usize> {
        recv(self.0, into, MsgFlags::MSG_PEEK | MsgFlags::MSG_DONTWAIT)
    }

    fn ends_with(self, peeked: nix::Result<usize>) -> bool {
        match peeked {
            Ok(1..) => self.ends_after_unread_bytes(),
            other => !matches!(other, Err(Errno::EAGAIN | Errno::EINTR)),
        }
    }

    /// A client may have sent its next request before it hung up.
    fn ends_after_unread_bytes(self) -> bool {
        #[cfg(target_os = "linux")]
        let half_closed = PollFlags::from_bits_retain(nix::libc::POLLRDHUP);
        #[cfg(not(target_os = "linux"))]
        let half_closed = PollFlags::POLLHUP;
        // SAFETY: the server keeps the socket open for as long as the handler runs.
        #[expect(unsafe_code, reason = "the socket is lent to `hyper` meanwhile")]
        let socket = unsafe { BorrowedFd::borrow_raw(self.0) };
        poll(&mut [PollFd::new(socket, half_closed)], PollTimeout::ZERO) == Ok(1)
    }
}

pub(crate) async fn handle_in_order<X: Extract, R, Handling: Future<Output = ApiResult<R>>>(
    services: &Services,
    incoming: Incoming,
    handle: impl Fn(X) -> Handling,
) -> ApiResult<R> {
    let extract = |is_repeat| X::extract(services, incoming.attempt(is_repeat));
    in_order(services, incoming.connection, extract, handle).await
}

/// Handles a request that may write. `admit` must pass the fence, and is told whether it has run before.
///
/// A write that raced with another to the same key is handled again from the start, with a new
/// stamp, if its client is still waiting.
pub async fn in_order<X, R, Admitting, Handling>(
    services: &Services,
    connection: Option<Connection>,
    admit: impl Fn(bool) -> Admitting,
    handle: impl Fn(X) -> Handling,
) -> ApiResult<R>
where
    Admitting: Future<Output = ApiResult<X>>,
    Handling: Future<Output = ApiResult<R>>,
{
    let arrived = Instant::now();
    let lay_unread = connection.map_or(Duration::ZERO, Connection::silence);
    let may_have_left = || lay_unread + arrived.elapsed() > SURELY_WAITING;
    for round in 0..Disorder::MAX_ROUNDS {
        // A stamp from after a long wait at the gate would outrank what the client sent meanwhile,
        // and an unfenced one would rank below what it sent before. So such a wait has its own fence.
        let fence_in_time = async {
            let log = timeout(SURELY_WAITING, Box::pin(services.feed.fresh())).await;
            let log = log.ok().and_then(Result::ok).filter(|_| !may_have_left());
            Ok(log.map_or(Stamp::ABANDONED, |log| Stamp::of_request(&log)))
        };
        let was_read_too_late = may_have_left();
        let (extracted, before_gate) = {
            let mut admitting = pin!(admit(round > 0));
            match timeout(SURELY_WAITING / 4, &mut admitting).await {
                Ok(extracted) => (extracted?, Stamp::ABANDONED),
                Err(_) => tokio::try_join!(admitting, fence_in_time)?,
            }
        };
        let fenced = Stamp::of_request(&services.feed.current());
        let stamp = if may_have_left() { before_gate } else { fenced };
        let has_hung_up = was_read_too_late || connection.is_some_and(Connection::may_have_ended);
        let stamp = if has_hung_up { Stamp::ABANDONED } else { stamp };
        let outcome = stamped(Some(stamp), CONNECTION.scope(connection, handle(extracted))).await;
        let Err(ApiError::Standard(error)) = &outcome else { return outcome };
        match Disorder::of(error) {
            None => return outcome,
            Some(_) if has_hung_up || may_have_left() => break,
            Some(_) => {}
        }
    }
    Err(Error::unavailable("a later request has written the same thing").into())
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        os::fd::AsRawFd,
    };

    use super::*;

    #[test]
    fn a_hang_up_is_seen_behind_bytes_that_have_not_been_read() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        let connection = Connection(socket.as_raw_fd());
        client.write_all(b"two requests").unwrap();
        socket.read_exact(&mut [0]).unwrap();
        assert!(!connection.has_ended());
        drop(client);
        let deadline = Instant::now() + Duration::from_secs(10);
        while !connection.has_ended() {
            assert!(Instant::now() < deadline, "the end never showed");
            std::thread::yield_now();
        }
    }
}
