//! Hands the kernel a burst's short responses together.
//!
//! Each packet wakes whoever carries it on, such as a proxy or a tunnel. If that shares our core, it
//! runs as soon as our system call returns, finds one packet, and sleeps again. So a busy worker's
//! responses [`join`] their thread's batch, and let the other tasks go first. The first to come back
//! sends them all, with one call where `io_uring` is allowed, and else back to back.
//!
//! # Invariants
//!
//! - A batch is sent before any of its [`Ticket`]s is gone, so its sockets are still open then.
//! - No send waits. What a socket does not take is left to its own task, and so is finding out why.

use std::{
    cell::RefCell,
    io,
    marker::PhantomData,
    ops::Range,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    sync::{Arc, Weak},
};

use bytes::BytesMut;
use nix::sys::socket::{MsgFlags, send};
use parking_lot::Mutex;

/// The first of a larger batch would wait for the last for over a millisecond.
const MOST_RESPONSES: usize = 128;
const USUAL_BYTES: usize = 32 << 10;

thread_local! {
    static OPEN: RefCell<Weak<Mutex<Batch>>> = RefCell::default();
}

#[derive(Default)]
struct Batch {
    bytes: BytesMut,
    responses: Vec<Entry>,
    is_sent: bool,
}

struct Entry {
    socket: RawFd,
    place: Range<usize>,
    /// How many of its bytes. `None` if that is not known.
    sent: Option<usize>,
}

pub struct Ticket<'a> {
    batch: Arc<Mutex<Batch>>,
    nth: usize,
    socket: PhantomData<BorrowedFd<'a>>,
}

/// `write` adds the response's bytes.
pub fn join(socket: BorrowedFd<'_>, write: impl FnOnce(&mut BytesMut)) -> Ticket<'_> {
    let mut batch = OPEN.with_borrow(Weak::upgrade).unwrap_or_else(open);
    loop {
        if let Batch { bytes, responses, is_sent: false } = &mut *batch.lock()
            && responses.len() < MOST_RESPONSES
        {
            let (start, nth) = (bytes.len(), responses.len());
            write(bytes);
            let (socket, place) = (socket.as_raw_fd(), start..bytes.len());
            responses.push(Entry { socket, place, sent: None });
            return Ticket { batch: batch.clone(), nth, socket: PhantomData };
        }
        batch = open();
    }
}

fn open() -> Arc<Mutex<Batch>> {
    let bytes = BytesMut::with_capacity(USUAL_BYTES);
    let batch = Arc::new(Mutex::new(Batch { bytes, ..Batch::default() }));
    OPEN.set(Arc::downgrade(&batch));
    batch
}

impl Ticket<'_> {
    /// Returns how many of the response's bytes were sent, and how many it has.
    pub fn send(self) -> io::Result<(usize, usize)> {
        let mut batch = self.batch.lock();
        batch.send();
        let Entry { place, sent, .. } = &batch.responses[self.nth];
        Ok((sent.ok_or_else(|| io::Error::other("the kernel refused a batch"))?, place.len()))
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.batch.lock().send();
    }
}

impl Batch {
    fn send(&mut self) {
        if std::mem::replace(&mut self.is_sent, true) {
            return;
        }
        #[cfg(target_os = "linux")]
        if self.responses.len() > 1 && ring::send(self) {
            return;
        }
        self.send_each();
    }

    fn send_each(&mut self) {
        for Entry { socket, place, sent } in &mut self.responses {
            let bytes = &self.bytes[place.clone()];
            *sent = Some(send(*socket, bytes, MsgFlags::MSG_DONTWAIT).unwrap_or(0));
        }
    }
}

#[cfg(target_os = "linux")]
mod ring {
    use std::{cell::Cell, io::ErrorKind::Interrupted};

    use io_uring::{IoUring, opcode::Send, types::Fd};
    use nix::libc::{MSG_DONTWAIT, MSG_NOSIGNAL};

    use super::{Batch, MOST_RESPONSES};

    thread_local! {
        /// `None` before Linux 5.18, and in most containers.
        pub static RING: Cell<Option<IoUring>> =
            Cell::new(IoUring::builder().setup_submit_all().build(MOST_RESPONSES as u32).ok());
    }

    /// Returns false, having done nothing, if the thread has no ring.
    pub fn send(batch: &mut Batch) -> bool {
        let Some(mut ring) = RING.take() else { return false };
        for (nth, response) in (0..).zip(&batch.responses) {
            let bytes = &batch.bytes[response.place.clone()];
            let send = Send::new(Fd(response.socket), bytes.as_ptr(), bytes.len() as u32);
            let send = send.flags(MSG_DONTWAIT | MSG_NOSIGNAL).build().user_data(nth);
            // SAFETY: the bytes stay until every send has ended, or else for ever.
            #[expect(unsafe_code, reason = "the kernel borrows the bytes")]
            unsafe { ring.submission().push(&send) }.expect("the ring has room for a batch");
        }
        let mut left = batch.responses.len();
        while left > 0 {
            if ring.submit_and_wait(left).is_err_and(|error| error.kind() != Interrupted) {
                let untaken = batch.responses.iter_mut().rev().take(ring.submission().len());
                untaken.for_each(|response| response.sent = Some(0));
                std::mem::forget(std::mem::take(&mut batch.bytes));
                return true;
            }
            for ended in ring.completion() {
                let sent = usize::try_from(ended.result()).unwrap_or(0);
                batch.responses[ended.user_data() as usize].sent = Some(sent);
                left -= 1;
            }
        }
        RING.set(Some(ring));
        true
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        os::{fd::AsFd, unix::net::UnixStream},
    };

    use super::*;

    fn pairs(count: usize) -> (Vec<UnixStream>, Vec<UnixStream>) {
        let pairs = std::iter::repeat_with(|| UnixStream::pair().unwrap()).take(count);
        let unblock = |(ours, theirs): &(UnixStream, UnixStream)| {
            ours.set_nonblocking(true).and(theirs.set_nonblocking(true)).unwrap();
        };
        pairs.inspect(unblock).unzip()
    }

    fn received(mut client: &UnixStream) -> String {
        let mut bytes = Vec::new();
        _ = client.read_to_end(&mut bytes);
        String::from_utf8(bytes).unwrap()
    }

    #[test]
    fn each_socket_gets_its_own_bytes_once_whichever_others_are_full_or_closed() {
        for has_ring in [true, false] {
            let (sockets, mut clients) = pairs(MOST_RESPONSES + 20);
            while (&sockets[1]).write(&[b'x'; 4096]).is_ok() {}
            drop(clients.remove(0));
            let text = |nth: usize| format!("{nth:04}");
            let tickets = Vec::from_iter(sockets.iter().enumerate().map(|(nth, socket)| {
                join(socket.as_fd(), |out| out.extend_from_slice(text(nth).as_bytes()))
            }));
            for (nth, ticket) in tickets.into_iter().enumerate() {
                if !has_ring && !std::mem::replace(&mut ticket.batch.lock().is_sent, true) {
                    ticket.batch.lock().send_each();
                }
                assert_eq!(ticket.send().unwrap(), (if nth < 2 { 0 } else { 4 }, 4));
            }
            (2..).zip(&clients[1..]).for_each(|(nth, it)| assert_eq!(received(it), text(nth)));
        }
    }

    #[test]
    fn a_batch_leaves_with_the_first_ticket_that_goes_and_takes_no_more() {
        let (sockets, clients) = pairs(3);
        let join = |nth: usize| join(sockets[nth].as_fd(), |out| out.extend_from_slice(b"x"));
        let arrivals = || Vec::from_iter(clients.iter().map(received));
        let (first, second) = (join(0), join(1));
        assert_eq!(arrivals(), ["", "", ""]);
        drop(first);
        let third = join(2);
        assert_eq!(arrivals(), ["x", "x", ""]);
        drop((second, third));
        assert_eq!(arrivals(), ["", "", "x"]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_batch_that_the_kernel_refuses_is_left_to_its_tasks() {
        let refusing = io_uring::IoUring::builder().setup_r_disabled().build(2).ok();
        let first = usize::from(refusing.is_none());
        ring::RING.set(refusing);
        let (sockets, clients) = pairs(2);
        for sent in [first, 1] {
            let join = |nth: usize| join(sockets[nth].as_fd(), |out| out.extend_from_slice(b"x"));
            for (ticket, client) in [0, 1].map(join).into_iter().zip(&clients) {
                assert_eq!(ticket.send().unwrap(), (sent, 1));
                assert_eq!(received(client).len(), sent);
            }
        }
    }
}
