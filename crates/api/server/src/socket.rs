//! A client's socket. It holds a buffer only while there are bytes in it.

use std::{
    future::poll_fn,
    io::{self, IoSlice, Write},
    net::{Shutdown, TcpStream},
    os::fd::{AsRawFd, RawFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use halyard_http::{Connection, Refusal};
use socket2::SockRef;
use tokio::{
    io::unix::AsyncFd,
    task::coop::poll_proceed,
    time::{Sleep, sleep, timeout},
};

use crate::{
    pickup::{Pickup, Place},
    response::Response,
    spare,
};

/// A client that takes no bytes for this long is dropped, with its hold on the response.
const WRITE_PATIENCE: Duration = Duration::from_secs(60);
pub const REFUSAL_TIMEOUT: Duration = Duration::from_millis(200);
const MOST_PIPELINED_BYTES: usize = 16 << 10;
/// Room for an ordinary request, body included.
const BYTES_PER_READ: usize = 4 << 10;

pub struct Socket {
    /// First, so that it is dropped before the stream is closed.
    watcher: Watcher,
    stream: TcpStream,
    unread: BytesMut,
    stalled: Option<Pin<Box<Sleep>>>,
}

/// Who says that the socket is ready.
enum Watcher {
    Runtime(AsyncFd<RawFd>),
    Pickup(Place),
}

impl Socket {
    /// With a `pickup`, its first request waits for that.
    pub fn new(stream: TcpStream, pickup: Option<&Arc<Pickup>>) -> io::Result<Self> {
        let watcher = match pickup {
            Some(pickup) => Watcher::Pickup(pickup.add(stream.as_raw_fd())?),
            None => Watcher::Runtime(watch(&stream)?),
        };
        Ok(Self { watcher, stream, unread: BytesMut::new(), stalled: None })
    }

    /// What arrives from now on waits for a pickup, or with `None` is read at once.
    pub fn leave_to(&mut self, pickup: Option<&Arc<Pickup>>) -> io::Result<()> {
        self.watcher = match (&self.watcher, pickup) {
            (Watcher::Runtime(_), Some(pickup)) => {
                Watcher::Pickup(pickup.add(self.stream.as_raw_fd())?)
            }
            (Watcher::Pickup(_), None) => Watcher::Runtime(watch(&self.stream)?),
            _ => return Ok(()),
        };
        Ok(())
    }

    pub fn connection(&self) -> Connection {
        Connection(self.stream.as_raw_fd())
    }

    /// The kernel then acknowledges the next poll on its own tick, together with others.
    pub fn delay_next_ack(&self) {
        #[cfg(target_os = "linux")]
        let _ = SockRef::from(&self.stream).set_tcp_quickack(false);
    }

    /// What has been received and not yet consumed.
    pub fn unread(&self) -> &[u8] {
        &self.unread
    }

    /// The memory that the unread bytes take.
    pub fn held(&self) -> usize {
        self.unread.capacity()
    }

    pub fn consume(&mut self, bytes: usize) {
        self.unread.advance(bytes);
        if self.unread.is_empty() {
            spare::give_back(std::mem::take(&mut self.unread));
        }
    }

    /// Moves the unread bytes to a buffer of their own, so that the thread has its spare one again.
    pub fn return_spare(&mut self) {
        let own = BytesMut::from(&self.unread[..]);
        spare::give_back(std::mem::replace(&mut self.unread, own));
    }

    pub fn prefetch(&self) {
        if let Watcher::Pickup(place) = &self.watcher {
            place.prefetch();
        }
    }

    /// Adds to the unread bytes, and fails if the stream has ended. Safe to cancel.
    pub fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.unread.is_empty() {
            true => self.poll_read(cx, BYTES_PER_READ),
            false => self.poll_receive_more(cx, BYTES_PER_READ),
        }
    }

    /// Until this many bytes are unread.
    pub fn poll_receive_until(
        &mut self,
        cx: &mut Context<'_>,
        length: usize,
    ) -> Poll<io::Result<()>> {
        while let Some(lacking @ 1..) = length.checked_sub(self.unread.len()) {
            ready!(self.poll_receive_more(cx, lacking))?;
        }
        Poll::Ready(Ok(()))
    }

    pub async fn receive_until(&mut self, length: usize) -> io::Result<()> {
        poll_fn(|cx| self.poll_receive_until(cx, length)).await
    }

    /// For the rest of a request, which waits for no pickup.
    pub fn poll_receive_more(&mut self, cx: &mut Context<'_>, room: usize) -> Poll<io::Result<()>> {
        if let read @ Poll::Ready(_) = self.poll_read(cx, room) {
            return read;
        }
        self.leave_to(None)?;
        self.poll_read(cx, room)
    }

    fn poll_read(&mut self, cx: &mut Context<'_>, room: usize) -> Poll<io::Result<()>> {
        let mut read = || read_into(&self.stream, &mut self.unread, room);
        match &self.watcher {
            Watcher::Pickup(place) => {
                // A client that never stops sending must not keep the thread.
                let turn = ready!(poll_proceed(cx));
                place.poll_read(cx, read).map_ok(|()| turn.made_progress())
            }
            Watcher::Runtime(socket) => loop {
                let mut readiness = ready!(socket.poll_read_ready(cx))?;
                if let Ok(read) = readiness.try_io(|_| read()) {
                    if !read? {
                        readiness.clear_ready();
                    }
                    return Poll::Ready(Ok(()));
                }
            },
        }
    }

    /// Sets aside what the client sends meanwhile, because the end of the stream comes after that.
    pub fn poll_hung_up(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        while self.unread.len() < MOST_PIPELINED_BYTES {
            if ready!(self.poll_receive(cx)).is_err() {
                return Poll::Ready(());
            }
        }
        Poll::Pending
    }

    pub async fn hung_up(&mut self) {
        poll_fn(|cx| self.poll_hung_up(cx)).await;
    }

    async fn send(&mut self, response: &Response) -> io::Result<()> {
        let mut start = BytesMut::new();
        let rest = response.encode(&mut start);
        self.write_all(Vec::from_iter(
            [&start[..]].into_iter().chain(rest.iter().map(|it| &it[..])),
        ))
        .await
    }

    pub async fn write_all(&mut self, pieces: impl IntoIterator<Item = &[u8]>) -> io::Result<()> {
        let mut slices: Vec<_> = pieces.into_iter().map(IoSlice::new).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = poll_fn(|cx| self.poll_write(cx, rest)).await?;
            IoSlice::advance_slices(&mut rest, written);
        }
        Ok(())
    }

    /// Reads on after answering, because closing on unread bytes would reset the connection.
    pub async fn refuse(&mut self, refusal: Refusal) -> io::Result<()> {
        let refusing = async {
            self.send(&Response::refusal(refusal, true)).await?;
            self.stream.shutdown(Shutdown::Write)?;
            while poll_fn(|cx| self.poll_receive_more(cx, BYTES_PER_READ)).await.is_ok() {
                self.consume(self.unread.len());
            }
            Ok(())
        };
        timeout(REFUSAL_TIMEOUT, refusing).await?
    }

    pub fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let Poll::Ready(written) = self.poll_write_patiently(cx, slices) {
            self.stalled = None;
            return Poll::Ready(written);
        }
        let stalled = self.stalled.get_or_insert_with(|| Box::pin(sleep(WRITE_PATIENCE)));
        ready!(stalled.as_mut().poll(cx));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }

    fn poll_write_patiently(
        &mut self,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let write = |mut stream: &TcpStream| match slices {
            // `send` skips the kernel's file layer, which `writev` goes through.
            [bytes] => stream.write(bytes),
            slices => stream.write_vectored(slices),
        };
        loop {
            match &self.watcher {
                Watcher::Pickup(_) => match write(&self.stream) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                        self.leave_to(None)?
                    }
                    written => return Poll::Ready(written),
                },
                Watcher::Runtime(socket) => {
                    let mut readiness = ready!(socket.poll_write_ready(cx))?;
                    if let Ok(written) = readiness.try_io(|_| write(&self.stream)) {
                        return Poll::Ready(written);
                    }
                }
            }
        }
    }
}

fn watch(stream: &TcpStream) -> io::Result<AsyncFd<RawFd>> {
    // SAFETY: a `Socket` drops its watcher before its stream.
    #[expect(unsafe_code, reason = "the stream outlasts several watchers")]
    Ok(unsafe { AsyncFd::register(stream.as_raw_fd()) }?)
}

/// Returns whether the buffer is full, so that the socket may hold more.
fn read_into(stream: &TcpStream, unread: &mut BytesMut, room: usize) -> io::Result<bool> {
    if unread.is_empty() {
        *unread = spare::take();
    }
    unread.reserve(room);
    let read = SockRef::from(stream).recv(unread.spare_capacity_mut());
    match read {
        // SAFETY: the kernel has just written that many.
        #[expect(unsafe_code, reason = "zeroing the buffer first would empty the nearest cache")]
        Ok(bytes @ 1..) => unsafe { unread.set_len(unread.len() + bytes) },
        _ if unread.is_empty() => spare::give_back(std::mem::take(unread)),
        _ => {}
    }
    match read? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(unread.len() == unread.capacity()),
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpSocket, TcpStream},
        task::{JoinSet, yield_now},
        time::Instant,
    };

    use super::*;
    use crate::{
        batch::Batch,
        response::plain,
        rows::{Awaits, Row, Rows, Visited},
    };

    async fn left_to_a_pickup() -> (TcpStream, Socket, Arc<Pickup>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket =
            Socket::new(listener.accept().await.unwrap().0.into_std().unwrap(), None).unwrap();
        let pickup = Pickup::new().unwrap();
        socket.leave_to(Some(&pickup)).unwrap();
        (client, socket, pickup)
    }

    async fn until_it_has_arrived(socket: &Socket) {
        while socket.stream.peek(&mut [0]).is_err() {
            yield_now().await;
        }
        yield_now().await;
    }

    #[tokio::test]
    async fn only_the_start_of_a_request_waits_for_a_pickup() {
        let (mut client, mut socket, pickup) = left_to_a_pickup().await;
        client.write_all(b"head").await.unwrap();
        until_it_has_arrived(&socket).await;
        assert!(poll!(poll_fn(|cx| socket.poll_receive(cx))).is_pending());
        pickup.wake_readers();
        poll_fn(|cx| socket.poll_receive(cx)).await.unwrap();
        assert_eq!(socket.unread(), b"head");

        let body = vec![7; 8 << 20];
        tokio::try_join!(client.write_all(&body), socket.receive_until(4 + body.len())).unwrap();
        assert!(socket.unread()[4..] == body);
    }

    #[tokio::test]
    async fn a_long_response_waits_for_no_pickup() {
        let (mut client, mut socket, _pickup) = left_to_a_pickup().await;
        let (body, mut received) = (vec![7; 32 << 20], Vec::new());
        let response = Response::ok(plain(body.clone().into()), true);
        let sending = async move { socket.send(&response).await };
        tokio::try_join!(sending, client.read_to_end(&mut received)).unwrap();
        assert!(received.ends_with(&body));
    }

    #[tokio::test]
    async fn one_pickup_shows_both_a_request_and_the_hang_up_behind_it() {
        let (mut client, mut socket, pickup) = left_to_a_pickup().await;
        client.write_all(b"last").await.unwrap();
        drop(client);
        while !socket.connection().has_ended() {
            yield_now().await;
        }
        pickup.wake_readers();
        socket.hung_up().await;
        assert_eq!(socket.unread(), b"last");
    }

    #[tokio::test]
    async fn no_byte_is_missed_as_a_socket_changes_hands_on_a_worker_that_is_quiet_again() {
        let (mut client, mut socket, pickup) = left_to_a_pickup().await;
        let quiet = pickup.clone();
        tokio::spawn(async move { quiet.run(|| None).await });
        for byte in 0..100 {
            client.write_all(&[byte]).await.unwrap();
            socket.leave_to((byte % 5 < 3).then_some(&pickup)).unwrap();
            poll_fn(|cx| socket.poll_receive(cx)).await.unwrap();
            assert_eq!(socket.unread(), [byte]);
            socket.consume(1);
        }
    }

    /// Answers each request, a client's number and a length, with that many copies of the number.
    struct Echo {
        socket: Socket,
        pickup: Arc<Pickup>,
        answers_left: usize,
    }

    impl Visited for Echo {
        /// What is left to send.
        type Exit = io::Result<Vec<u8>>;

        fn prefetch(&self) {}

        fn visit(&mut self, cx: &mut Context<'_>, batch: &mut Batch) -> Poll<Self::Exit> {
            self.socket.leave_to(Some(&self.pickup))?;
            while self.socket.unread().len() < 2 {
                ready!(self.socket.poll_receive(cx))?;
            }
            self.answers_left = self.answers_left.checked_sub(1).ok_or(io::ErrorKind::TimedOut)?;
            let response = copies(self.socket.unread()[0], self.socket.unread()[1]);
            self.socket.consume(2);
            batch.add(self.socket.connection().0, |out| {
                let rest = response.encode(out).concat();
                out.extend_from_slice(&rest);
            });
            Poll::Pending
        }

        fn sent(&mut self, cx: &mut Context<'_>, unsent: Option<&[u8]>) -> Poll<Self::Exit> {
            cx.waker().wake_by_ref();
            match unsent.unwrap() {
                [] => Poll::Pending,
                rest => Poll::Ready(Ok(rest.to_vec())),
            }
        }

        fn awaits(&self) -> Awaits {
            if self.answers_left.is_multiple_of(2) { Awaits::NextPoll } else { Awaits::News }
        }

        fn leave(mut self, row: Arc<Row<Self>>, exit: Self::Exit) {
            tokio::spawn(async move {
                self.socket.write_all([&exit?[..]]).await.map(|()| row.put(self))
            });
        }
    }

    fn copies(byte: u8, hundreds: u8) -> Response {
        Response::ok(plain(vec![byte; 100 * usize::from(hundreds)].into()), false)
    }

    /// In turn, a connection reads all its answers, hangs up early, or is closed on.
    async fn come_and_go(number: u8, pickup: Arc<Pickup>, rows: Arc<Rows<Echo>>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let lengths = [1, 80, 3, 81, 79, 200, 0, 80, 80, 2].repeat(4);
        let requests = Vec::from_iter(lengths.iter().flat_map(|length| [number, *length]));
        let mut answers = BytesMut::new();
        for response in lengths.iter().map(|length| copies(number, *length)) {
            let rest = response.encode(&mut answers);
            answers.extend_from_slice(&rest.concat());
        }
        for round in 0..9 {
            // With both buffers small, the kernel often takes a part of a response, or none.
            let client = TcpSocket::new_v4().unwrap();
            client.set_recv_buffer_size(4096).unwrap();
            let mut client = client.connect(listener.local_addr().unwrap()).await.unwrap();
            let socket =
                Socket::new(listener.accept().await.unwrap().0.into_std().unwrap(), None).unwrap();
            SockRef::from(&socket.stream).set_send_buffer_size(4096).unwrap();
            let answers_left = if round % 3 == 2 { round } else { lengths.len() };
            rows.add(Echo { socket, pickup: pickup.clone(), answers_left });
            client.write_all(&requests).await.unwrap();
            let mut received = vec![0; if round % 3 == 0 { answers.len() } else { 100 * round }];
            client.read_exact(&mut received).await.unwrap();
            if round % 3 != 1 {
                client.write_all(&[number, 1]).await.ok();
                // Closing on unread requests resets the connection.
                let ended = client.read_to_end(&mut received).await;
                assert!(ended.is_ok() || round % 3 == 2, "{ended:?}");
            }
            assert!(answers.starts_with(&received), "client {number}, round {round}");
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn on_a_busy_worker_each_client_gets_its_own_answers_in_order_while_others_come_and_go() {
        let pickup = Pickup::new().unwrap();
        let (picking, next) = (pickup.clone(), || Some(Instant::now() + Duration::from_millis(1)));
        tokio::spawn(async move { picking.run(next).await });
        let rows = Rows::new(Default::default(), drop);
        let clients = (0..50).map(|number| come_and_go(number, pickup.clone(), rows.clone()));
        JoinSet::from_iter(clients).join_all().await;
    }
}
