//! Random input for the frame reader. `tests/run fuzz` runs it for longer.

use futures::executor::block_on;
use proptest::{collection::vec, prelude::*};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{
    WireError,
    frame::{Header, Inbox, encode},
};

/// Each call's id and body, up to the end of the stream or the first bad frame.
fn calls(socket: impl AsyncRead + Unpin) -> Vec<(u64, Vec<u8>)> {
    let (mut inbox, mut calls) = (Inbox::new(socket), Vec::new());
    let _ended: Result<(), WireError> = block_on(async {
        loop {
            inbox.receive_bytes().await?;
            while let Some((header, body)) = inbox.next_frame()? {
                if let Header::Call { id, .. } = header {
                    calls.push((id, postcard::from_bytes(&body)?));
                }
            }
        }
    });
    calls
}

proptest! {
    #[test]
    fn frames_read_back_however_they_are_cut_and_whatever_follows(
        sent in vec((any::<u64>(), vec(any::<u8>(), 0..300)), 0..6),
        noise in vec((prop_oneof![9 => 0_u32..40, 1 => any::<u32>()], vec(0_u8..8, 0..40)), 0..4),
        cut: prop::sample::Index,
    ) {
        let frame = |(id, body): &(u64, _)| encode(&Header::Call { id: *id, method: 1 }, body);
        let mut stream: Vec<u8> = sent.iter().flat_map(|call| frame(call).unwrap().to_vec()).collect();
        for (length, bytes) in noise {
            stream.extend(length.to_be_bytes().into_iter().chain(bytes));
        }
        let (first, second) = stream.split_at(cut.index(stream.len() + 1));
        let received = calls(first.chain(second));
        prop_assert!(received.starts_with(&sent));
        prop_assert_eq!(received, calls(&stream[..]));
    }
}
