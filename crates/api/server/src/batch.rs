//! Hands the kernel a burst's short responses together.
//!
//! Each packet wakes whoever carries it on, such as a proxy or a tunnel. If that shares our core, it
//! runs as soon as our system call returns, finds one packet, and sleeps again. So a busy worker's
//! responses are all made first, and then sent with one call where `io_uring` is allowed, and else back to back.
//!
//! No send waits. What a socket does not take is left to its connection, and so is finding out why.

use std::{cell::Cell, ops::Range, os::fd::RawFd};

use bytes::BytesMut;
use nix::sys::socket::{MsgFlags, send};

/// The first of a larger batch would wait for the last for over a millisecond.
pub const MOST_RESPONSES: usize = 128;
const USUAL_BYTES: usize = 32 << 10;
/// A full batch of usual responses.
const MOST_BYTES_KEPT: usize = 256 << 10;

thread_local! {
    /// The last batch's buffer. A new one would be cold, and be copied as it grows.
    static SPARE: Cell<Option<BytesMut>> = const { Cell::new(None) };
}

pub struct Batch {
    bytes: BytesMut,
    responses: Vec<Entry>,
}

impl Default for Batch {
    fn default() -> Self {
        Self { bytes: SPARE.take().unwrap_or_default(), responses: Vec::new() }
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.clear();
        let kept =
            Some(std::mem::take(&mut self.bytes)).filter(|it| it.capacity() <= MOST_BYTES_KEPT);
        _ = SPARE.try_with(|spare| spare.set(kept));
    }
}

struct Entry {
    socket: RawFd,
    place: Range<usize>,
    /// How many of its bytes. `None` if that is not known.
    sent: Option<usize>,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.responses.len()
    }

    /// `write` adds the response's bytes. The socket must stay open until the batch is sent.
    pub fn add(&mut self, socket: RawFd, write: impl FnOnce(&mut BytesMut)) {
        let start = self.bytes.len();
        self.bytes.reserve(USUAL_BYTES.saturating_sub(start));
        write(&mut self.bytes);
        self.responses.push(Entry { socket, place: start..self.bytes.len(), sent: None });
    }

    /// Gives what is left of each response, or `None` if that is not known.
    pub fn send(&mut self) -> impl Iterator<Item = Option<&[u8]>> {
        #[cfg(target_os = "linux")]
        let is_sent = self.responses.len() > 1 && ring::send(self);
        #[cfg(not(target_os = "linux"))]
        let is_sent = false;
        if !is_sent {
            self.send_each();
        }
        self.responses.iter().map(|it| Some(&self.bytes[it.place.start + it.sent?..it.place.end]))
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.responses.clear();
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
                let copy = batch.bytes.clone();
                std::mem::forget(std::mem::replace(&mut batch.bytes, copy));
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
        os::{fd::AsRawFd, unix::net::UnixStream},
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

    /// Returns how much is left of each.
    fn send_numbers(sockets: &[UnixStream]) -> Vec<usize> {
        let mut batch = Batch::default();
        for (nth, socket) in sockets.iter().enumerate() {
            batch.add(socket.as_raw_fd(), |out| {
                out.extend_from_slice(format!("{nth:04}").as_bytes())
            });
        }
        batch.send().map(|unsent| unsent.unwrap().len()).collect()
    }

    #[test]
    fn each_socket_gets_its_own_bytes_once_whichever_others_are_full_or_closed() {
        for _has_ring in [true, false] {
            #[cfg(target_os = "linux")]
            ring::RING.set(ring::RING.take().filter(|_| _has_ring));
            let (sockets, mut clients) = pairs(MOST_RESPONSES);
            while (&sockets[1]).write(&[b'x'; 4096]).is_ok() {}
            drop(clients.remove(0));
            assert_eq!(send_numbers(&sockets), [&[4, 4][..], &[0; MOST_RESPONSES - 2]].concat());
            (2..)
                .zip(&clients[1..])
                .for_each(|(nth, it)| assert_eq!(received(it), format!("{nth:04}")));
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_batch_that_the_kernel_refuses_is_left_to_its_connections() {
        let refusing = io_uring::IoUring::builder().setup_r_disabled().build(2).ok();
        let first = if refusing.is_some() { 4 } else { 0 };
        ring::RING.set(refusing);
        let (sockets, clients) = pairs(2);
        for unsent in [first, 0] {
            assert_eq!(send_numbers(&sockets), [unsent; 2]);
            clients.iter().for_each(|client| assert_eq!(received(client).len(), 4 - unsent));
        }
    }
}
