//! The first bytes on a connection: the newest and the oldest [`Format`] that each side speaks.
//!
//! Two nodes talk if their ranges meet. The cluster's map then says which format is written, since a
//! message may be passed on to a third node.

use std::{io, ops::RangeInclusive};

use halyard_model::Format;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// A node of an earlier format speaks only that one, and sends no second number.
const FIRST_WITH_A_RANGE: u32 = 5;

pub async fn agree_on_format(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<()> {
    greet(stream, Format::OLDEST_WRITTEN.0..=Format::NEWEST.0).await
}

async fn greet(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ours: RangeInclusive<u32>,
) -> io::Result<()> {
    stream.write_all([ours.end().to_be_bytes(), ours.start().to_be_bytes()].as_flattened()).await?;
    stream.flush().await?;
    let newest = stream.read_u32().await?;
    let oldest = if newest < FIRST_WITH_A_RANGE { newest } else { stream.read_u32().await? };
    if oldest.max(*ours.start()) <= newest.min(*ours.end()) {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "the peer speaks wire format {} and this node speaks {}; run the same release on both",
        in_words(oldest..=newest),
        in_words(ours)
    )))
}

fn in_words(formats: RangeInclusive<u32>) -> String {
    match formats.into_inner() {
        (oldest, newest) if oldest == newest => newest.to_string(),
        (oldest, newest) => format!("{oldest} to {newest}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_sides_talk_exactly_if_their_ranges_meet() {
        for (other, meets) in
            [(5..=5, false), (5..=6, true), (7..=7, true), (5..=9, true), (8..=9, false)]
        {
            let (mut ours, mut theirs) = tokio::io::duplex(64);
            let (here, there) = tokio::join!(greet(&mut ours, 6..=7), greet(&mut theirs, other));
            assert_eq!([here.is_ok(), there.is_ok()], [meets; 2]);
            assert!(here.err().is_none_or(|it| it.to_string().contains("this node speaks 6 to 7")));
        }
    }

    #[tokio::test]
    async fn a_release_that_sends_one_number_is_refused_by_name_and_can_name_ours() {
        let (mut ours, mut theirs) = tokio::io::duplex(64);
        theirs.write_u32(4).await.unwrap();
        let error = agree_on_format(&mut ours).await.unwrap_err();
        assert!(error.to_string().contains("wire format 4 and"), "{error}");
        assert_eq!(theirs.read_u32().await.unwrap(), Format::NEWEST.0);
    }
}
