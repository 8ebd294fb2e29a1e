//! Accepts connections on a thread of its own, and answers a healthy worker's checks there.
//!
//! A check would otherwise wait behind a crowd twice: in the kernel's backlog, and among the ready
//! tasks. The balancer would then cut a busy worker's polls, and send that crowd to the next.
//!
//! The door only peeks, so whatever it does not answer reaches the listener whole.
//!
//! A takeover brings thousands of connections a second. Waking for each, and taking the processor from
//! the worker, cost as much as serving it. So the door lets a crowd gather, and passes it on in groups.

use std::{
    io,
    net::{self, SocketAddr},
    os::fd::AsRawFd,
    sync::Arc,
    thread,
    time::Duration,
};

use httparse::{EMPTY_HEADER, Request, Status};
use nix::sys::socket::{MsgFlags, recv};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, unix::AsyncFd},
    net::TcpStream,
    runtime::{Builder, Handle},
    sync::{Semaphore, mpsc},
    task::yield_now,
    time::{Instant, sleep, timeout},
};
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use crate::head::Headers;

pub const HEALTH_CHECK: &[u8] = b"GET /health ";
const HEALTHY: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-type: text/plain; charset=utf-8\r\n\
    access-control-allow-origin: *\r\ncontent-length: 3\r\n\r\nok\n";
const LARGEST_CHECK_BYTES: usize = 512;
const FIRST_BYTES_WAIT: Duration = Duration::from_millis(100);
const NEXT_CHECK_WAIT: Duration = Duration::from_secs(30);
/// A worker whose ready tasks wait longer hangs, and its checks wait with them.
const HUNG_AFTER: Duration = Duration::from_secs(5);
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);
/// While connections come closer together than this, the door waits as long between two groups.
const GATHERING: Duration = Duration::from_millis(4);
const LARGEST_GROUP: usize = 256;
const FULL_BACKOFF: Duration = Duration::from_millis(1);

pub struct Door<Health, Room> {
    /// Is called for each check that can be answered here.
    pub is_healthy: Health,
    /// How many more connections the listener can take.
    pub room: Room,
    /// How many the door may hold though the listener has no room.
    pub spare_files: usize,
}

/// It counts against the room until this is dropped.
pub type Entrant = (net::TcpStream, SocketAddr, TaskTrackerToken);

struct Open<Health> {
    is_healthy: Health,
    pulse: Pulse,
    /// For connections that are waited on.
    places: Semaphore,
}

impl<Health, Room> Door<Health, Room>
where
    Health: Fn() -> bool + Send + Sync + 'static,
    Room: Fn() -> usize + Send + 'static,
{
    /// It closes with the receiver.
    pub fn open(self, listener: net::TcpListener) -> io::Result<mpsc::UnboundedReceiver<Entrant>> {
        let Self { is_healthy, room, spare_files } = self;
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let pulse = Pulse { runtime: Handle::current(), unanswered: Arc::default() };
        let open = Arc::new(Open { is_healthy, pulse, places: Semaphore::new(spare_files / 2) });
        let listener = {
            let _within = runtime.enter();
            // SAFETY: it owns the listener, and never gives it out to be changed.
            #[expect(
                unsafe_code,
                reason = "the runtime's own listener would watch each connection"
            )]
            unsafe { AsyncFd::register(listener) }?
        };
        let ((inside, entrants), held) = (mpsc::unbounded_channel(), TaskTracker::new());
        let closing = inside.clone();
        let accepting = async move {
            let mut last_group = None::<Instant>;
            loop {
                let most = loop {
                    match (room() + spare_files).saturating_sub(held.len()) {
                        0 => sleep(FULL_BACKOFF).await,
                        free => break free.min(LARGEST_GROUP),
                    }
                };
                let group = accept(&listener, most).await;
                let is_crowd =
                    group.len() < most && last_group.is_some_and(|last| last.elapsed() < GATHERING);
                let (clients, others): (Vec<_>, Vec<_>) =
                    group.into_iter().partition(|(stream, _)| is_known_to_be_no_check(stream));
                for (stream, peer) in clients {
                    _ = inside.send((stream, peer, held.token()));
                }
                for (stream, peer) in others {
                    let (open, inside, token) = (open.clone(), inside.clone(), held.token());
                    tokio::spawn(async move {
                        if let Ok(Some(stream)) = open.answer_checks(stream).await {
                            _ = inside.send((stream, peer, token));
                        }
                    });
                }
                if is_crowd {
                    sleep(GATHERING).await
                } else {
                    yield_now().await
                }
                last_group = Some(Instant::now());
            }
        };
        let serving = async move {
            tokio::select! {
                () = closing.closed() => {}
                () = accepting => {}
            }
        };
        thread::Builder::new().name("door".into()).spawn(move || runtime.block_on(serving))?;
        Ok(entrants)
    }
}

/// Waits for one connection, and takes those that are there with it.
async fn accept(
    listener: &AsyncFd<net::TcpListener>,
    most: usize,
) -> Vec<(net::TcpStream, SocketAddr)> {
    let accept_one = |listener: &AsyncFd<net::TcpListener>| {
        let (stream, peer) = listener.get_ref().accept()?;
        stream.set_nonblocking(true).map(|()| (stream, peer))
    };
    let mut group = Vec::new();
    while group.is_empty() {
        let mut readiness = listener.readable().await.expect("the door's runtime outlasts it");
        while group.len() < most
            && let Ok(accepted) = readiness.try_io(accept_one)
        {
            match accepted {
                Ok(accepted) => group.push(accepted),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client's connection");
                    sleep(ACCEPT_BACKOFF).await;
                    break;
                }
            }
        }
    }
    group
}

fn is_known_to_be_no_check(stream: &net::TcpStream) -> bool {
    let mut start = [0; HEALTH_CHECK.len()];
    stream.peek(&mut start).is_ok_and(|count| !HEALTH_CHECK.starts_with(&start[..count]))
}

impl<Health: Fn() -> bool> Open<Health> {
    /// Gives the connection back at its first other request, unless it has ended.
    async fn answer_checks(&self, stream: net::TcpStream) -> io::Result<Option<net::TcpStream>> {
        let mut stream = TcpStream::from_std(stream)?;
        let (mut bytes, mut wait) = ([0; LARGEST_CHECK_BYTES], FIRST_BYTES_WAIT);
        loop {
            let mut count = recv(stream.as_raw_fd(), &mut bytes, MsgFlags::MSG_PEEK).unwrap_or(0);
            if count == 0
                && let Ok(_place) = self.places.try_acquire()
            {
                count = timeout(wait, stream.peek(&mut bytes)).await.unwrap_or(Ok(0))?;
            }
            let check = Check::at_start_of(&bytes[..count]);
            let Some(check) = check.filter(|_| self.pulse.beats() && (self.is_healthy)()) else {
                return stream.into_std().map(Some);
            };
            stream.read_exact(&mut bytes[..check.length]).await?;
            timeout(FIRST_BYTES_WAIT, stream.write_all(HEALTHY)).await??;
            if check.closes {
                return Ok(None);
            }
            wait = NEXT_CHECK_WAIT;
        }
    }
}

struct Check {
    length: usize,
    closes: bool,
}

impl Check {
    fn at_start_of(bytes: &[u8]) -> Option<Self> {
        bytes.starts_with(HEALTH_CHECK).then_some(())?;
        let mut headers = [EMPTY_HEADER; 16];
        let mut request = Request::new(&mut headers);
        let Ok(Status::Complete(length)) = request.parse(bytes) else { return None };
        let headers = Headers(request.headers);
        let closes = request.version != Some(1) || headers.lists("connection", "close");
        (headers.body_length() == Some(0)).then_some(Self { length, closes })
    }
}

/// Whether the worker's own threads still run their tasks.
struct Pulse {
    runtime: Handle,
    unanswered: Arc<Mutex<Option<Instant>>>,
}

impl Pulse {
    fn beats(&self) -> bool {
        let ask = || {
            let unanswered = self.unanswered.clone();
            self.runtime.spawn(async move { *unanswered.lock() = None });
            Instant::now()
        };
        self.unanswered.lock().get_or_insert_with(ask).elapsed() < HUNG_AFTER
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    const CHECK: &str = "GET /health HTTP/1.1\r\nhost: a\r\n\r\n";
    const OTHER: &str = "GET /other HTTP/1.1\r\nhost: a\r\n\r\n";

    fn listen() -> (SocketAddr, net::TcpListener) {
        let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        (listener.local_addr().unwrap(), listener)
    }

    fn open(listener: net::TcpListener, is_healthy: bool) -> mpsc::UnboundedReceiver<Entrant> {
        Door { is_healthy: move || is_healthy, room: || 100, spare_files: 2 }
            .open(listener)
            .unwrap()
    }

    fn send(address: SocketAddr, request: &str) -> net::TcpStream {
        let mut stream = net::TcpStream::connect(address).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        stream
    }

    fn expect(mut stream: &net::TcpStream, wanted: &[u8]) {
        let mut bytes = vec![0; wanted.len()];
        stream.set_nonblocking(false).unwrap();
        stream.read_exact(&mut bytes).unwrap();
        assert_eq!(bytes, wanted);
    }

    #[tokio::test]
    async fn an_unhealthy_workers_check_is_left_to_the_listener() {
        let (address, listener) = listen();
        let (_client, mut entrants) = (send(address, CHECK), open(listener, false));
        expect(&entrants.recv().await.unwrap().0, CHECK.as_bytes());
    }

    #[tokio::test]
    async fn checks_pass_a_crowd_that_the_worker_has_had_no_time_for() {
        let (address, listener) = listen();
        let _crowd = Vec::from_iter((0..50).map(|_| send(address, OTHER)));
        let balancer = send(address, &[CHECK, CHECK, OTHER].concat());
        let mut entrants = open(listener, true);
        // This blocks the worker's only thread.
        expect(&balancer, &HEALTHY.repeat(2));
        for _ in 0..51 {
            expect(&entrants.recv().await.unwrap().0, OTHER.as_bytes());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_worker_that_runs_no_tasks_has_no_pulse() {
        let hung = Builder::new_current_thread().build().unwrap();
        let [running, hanging] = [Handle::current(), hung.handle().clone()]
            .map(|runtime| Pulse { runtime, unanswered: Arc::default() });
        assert!(running.beats() && hanging.beats());
        sleep(HUNG_AFTER).await;
        assert!(running.beats() && !hanging.beats());
        hung.shutdown_background();
    }
}
