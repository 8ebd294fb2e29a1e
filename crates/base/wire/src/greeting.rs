//! The first bytes on a connection: the newest and the oldest [`Format`] that each side speaks, and
//! the cluster's format if it knows that. From format 8 on, its [`Kin`] follows.
//!
//! The later of the cluster's formats holds for both, and both must speak it. Where neither knows
//! one, they talk if their ranges meet.

use std::{cmp::Ordering, fmt, io};

use halyard_model::Format;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{
    Terms,
    kin::{Kin, Side},
};

/// A node of an earlier format speaks only that one, and sends no more numbers.
const FIRST_WITH_A_RANGE: Format = Format(5);
const FIRST_WITH_KIN: Format = Format(8);

#[derive(Clone, Copy)]
struct Greeting {
    oldest: Format,
    newest: Format,
    cluster: Option<Format>,
}

/// Returns the latest format that the connection may carry.
pub async fn agree_on_format(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    terms: &Terms,
    side: Side,
) -> io::Result<Format> {
    let cluster = terms.known_format();
    let ours = Greeting { oldest: Format::OLDEST_WRITTEN, newest: Format::NEWEST, cluster };
    let theirs = ours.exchange(stream, terms, side).await?;
    // Also one that this build lacks, so that the node can stop and say why.
    if let Some(format) = theirs.cluster.filter(|format| *format >= ours.oldest) {
        terms.learn_format(format)?;
    }
    Ok(ours.agree(theirs).map_err(io::Error::other)?.max(ours.oldest))
}

/// What a peer's greeting shows of its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    /// The cluster has a format that this build writes.
    Recent,
    /// The peer runs an earlier release, and knows of no such format.
    TooOld,
    Unknown,
}

/// Teaches neither side a format.
pub async fn ask_age(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    terms: &Terms,
) -> io::Result<Age> {
    let ours = Greeting { oldest: Format::OLDEST_WRITTEN, newest: Format::NEWEST, cluster: None };
    Ok(match ours.exchange(stream, terms, Side::Caller).await? {
        Greeting { cluster: Some(format), .. } if format >= ours.oldest => Age::Recent,
        Greeting { oldest, .. } if oldest < ours.oldest => Age::TooOld,
        _ => Age::Unknown,
    })
}

/// For the operator of a running cluster that is too old for this build.
pub fn missing_step() -> String {
    format!(
        "first upgrade the cluster to release {} and run `halyard admin finalize` with that, or stop \
         all of its nodes before this release starts",
        Format::RELEASE_OF_OLDEST_WRITTEN
    )
}

impl Greeting {
    async fn exchange(
        self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        terms: &Terms,
        side: Side,
    ) -> io::Result<Self> {
        let range = [self.newest.0, self.oldest.0];
        stream.write_all(range.map(u32::to_be_bytes).as_flattened()).await?;
        stream.flush().await?;
        let newest = Format(stream.read_u32().await?);
        if newest < FIRST_WITH_A_RANGE {
            return Ok(Self { oldest: newest, newest, cluster: None });
        }
        let mut rest = self.cluster.map_or(0, |format| format.0).to_be_bytes().to_vec();
        let names_kin = self.newest.min(newest) >= FIRST_WITH_KIN;
        if names_kin {
            let kin = terms.kin();
            rest.push(kin.map_or(0, |kin| 1 + u8::from(kin.is_rehearsal)));
            rest.extend(kin.unwrap_or_default().id.to_be_bytes());
        } else {
            // First, because the peer would take a rehearsal's format for that of its own cluster.
            terms.meet(Some(Kin::default()), side)?;
        }
        stream.write_all(&rest).await?;
        stream.flush().await?;
        let (oldest, cluster) = (Format(stream.read_u32().await?), stream.read_u32().await?);
        if names_kin {
            let (kind, id) = (stream.read_u8().await?, stream.read_u64().await?);
            terms.meet((kind > 0).then_some(Kin { id, is_rehearsal: kind > 1 }), side)?;
        }
        Ok(Self { oldest, newest, cluster: (cluster > 0).then_some(Format(cluster)) })
    }

    fn agree(self, peer: Self) -> Result<Format, String> {
        let spoken = format!("the peer speaks wire format {peer} and this node speaks {self}");
        let shared = self.oldest.max(peer.oldest)..=self.newest.min(peer.newest);
        match self.cluster.max(peer.cluster) {
            _ if peer.newest < self.oldest => Err(format!("{spoken}; {}", missing_step())),
            _ if shared.is_empty() => Err(format!("{spoken}; run the newer release")),
            None => Ok(self.oldest.min(peer.oldest)),
            Some(format) if shared.contains(&format) => Ok(format),
            Some(format) if format > *shared.end() => Err(format!(
                "the cluster was finalized at format {format}, but {spoken}; run the newer release"
            )),
            Some(format) => Err(format!(
                "the cluster still has format {format}, but {spoken}; {}",
                missing_step()
            )),
        }
    }
}

impl fmt::Display for Greeting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest.cmp(&self.newest) {
            Ordering::Equal => self.newest.fmt(f),
            _ => write!(f, "{} to {}", self.oldest, self.newest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn greeting(oldest: u32, newest: u32, cluster: Option<u32>) -> Greeting {
        Greeting { oldest: Format(oldest), newest: Format(newest), cluster: cluster.map(Format) }
    }

    #[tokio::test]
    async fn both_sides_talk_exactly_if_both_speak_the_clusters_format() {
        let terms = &Terms::new(&[0; 32]);
        for (ours, theirs, verdict) in [
            (greeting(5, 5, None), greeting(5, 6, None), Ok(5)),
            (greeting(5, 5, Some(5)), greeting(5, 6, Some(5)), Ok(5)),
            (greeting(5, 6, Some(5)), greeting(5, 6, Some(6)), Ok(6)),
            (greeting(5, 6, Some(5)), greeting(6, 7, Some(6)), Ok(6)),
            (greeting(5, 5, Some(5)), greeting(5, 6, Some(6)), Err("run the newer release")),
            (greeting(5, 6, Some(5)), greeting(6, 7, None), Err("halyard admin finalize")),
            (greeting(5, 5, None), greeting(6, 7, None), Err("release")),
        ] {
            let (mut here, mut there) = tokio::io::duplex(64);
            let (heard, told) = tokio::join!(
                ours.exchange(&mut here, terms, Side::Caller),
                theirs.exchange(&mut there, terms, Side::Callee)
            );
            for agreed in [ours.agree(heard.unwrap()), theirs.agree(told.unwrap())] {
                match verdict {
                    Ok(format) => assert_eq!(agreed, Ok(Format(format))),
                    Err(advice) => assert!(agreed.unwrap_err().contains(advice)),
                }
            }
        }
    }

    #[tokio::test]
    async fn a_peer_shows_its_clusters_age_and_hears_of_no_format() {
        let (oldest, newest) = (Format::OLDEST_WRITTEN.0, Format::NEWEST.0);
        let terms = &Terms::new(&[0; 32]);
        terms.learn_format(Format::NEWEST).unwrap();
        for (theirs, age) in [
            (greeting(oldest - 2, oldest - 1, Some(oldest - 1)), Age::TooOld),
            (greeting(oldest - 1, oldest, Some(oldest - 1)), Age::TooOld),
            (greeting(oldest - 1, oldest, None), Age::TooOld),
            (greeting(oldest - 1, oldest, Some(oldest)), Age::Recent),
            (greeting(oldest, newest, Some(newest)), Age::Recent),
            (greeting(oldest, newest, None), Age::Unknown),
        ] {
            let (mut here, mut there) = tokio::io::duplex(64);
            let (shown, heard) = tokio::join!(
                ask_age(&mut here, terms),
                theirs.exchange(&mut there, terms, Side::Callee)
            );
            assert_eq!((shown.unwrap(), heard.unwrap().cluster), (age, None));
        }
    }

    #[tokio::test]
    async fn a_release_that_sends_one_number_is_refused_by_name_and_can_name_ours() {
        let (mut ours, mut theirs) = tokio::io::duplex(64);
        theirs.write_u32(4).await.unwrap();
        let terms = Terms::new(&[0; 32]);
        let error = agree_on_format(&mut ours, &terms, Side::Caller).await.unwrap_err();
        assert!(error.to_string().contains("wire format 4 and"), "{error}");
        assert_eq!(theirs.read_u32().await.unwrap(), Format::NEWEST.0);
    }

    fn terms_of(kin: Option<Kin>) -> Terms {
        let terms = Terms::new(&[0; 32]);
        terms.set_kin(kin);
        terms
    }

    #[tokio::test]
    async fn a_rehearsal_talks_only_to_its_own_nodes_and_to_new_ones_that_call_it() {
        let kin = |id, is_rehearsal| Some(Kin { id, is_rehearsal });
        let (server, rehearsal) = (kin(0, false), kin(1, true));
        for (caller, callee, talks) in [
            (rehearsal, server, false),
            (server, rehearsal, false),
            (rehearsal, kin(2, true), false),
            (rehearsal, None, false),
            (rehearsal, rehearsal, true),
            (rehearsal, kin(1, false), true),
            (server, kin(1, false), true),
            (server, None, true),
            (None, rehearsal, true),
        ] {
            let (ours, theirs) = (terms_of(caller), terms_of(callee));
            ours.learn_format(Format::NEWEST).unwrap();
            let (mut here, mut there) = tokio::io::duplex(64);
            let (heard, told) = tokio::join!(
                agree_on_format(&mut here, &ours, Side::Caller),
                agree_on_format(&mut there, &theirs, Side::Callee)
            );
            assert_eq!([heard.is_ok(), told.is_ok(), theirs.known_format().is_some()], [talks; 3]);
            assert_eq!((ours.kin(), theirs.kin()), (caller.or(callee), callee));
        }
    }

    #[tokio::test]
    async fn a_rehearsal_keeps_its_format_from_a_release_that_names_no_kin() {
        let (mut ours, mut theirs) = tokio::io::duplex(64);
        theirs.write_all([7, 6, 7].map(u32::to_be_bytes).as_flattened()).await.unwrap();
        let terms = terms_of(Some(Kin { id: 1, is_rehearsal: true }));
        agree_on_format(&mut ours, &terms, Side::Caller).await.unwrap_err();
        drop(ours);
        assert_eq!(theirs.read_to_end(&mut Vec::new()).await.unwrap(), 8, "only its range");
    }
}
