//! Sync and pagination tokens.
//!
//! A token is a letter for its kind, a digit for its format version, and base64url fields that end
//! in a checksum keyed with the cluster's secret. So any worker can read any other's tokens, and
//! one that this server never issued is refused instead of being mistaken for a position. Each
//! carries the era of its position, which shows whether the history that it points into was lost.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use halyard_model::{Cursor, Era, Error, Frontier, Hint, Position, Result};
use ruma::{DeviceId, UserId};
use smallvec::SmallVec;

use crate::ShownTyping;

const VERSION: char = '1';
const SYNC: char = 's';
const PAGE: char = 't';
/// Parts a sync token from what extends it.
const EXTENSION: char = '.';
/// Comes before a position, which gives the two a length that no list of hints has.
const UNLISTED: u8 = 0;
const SYNAPSE: Era = Era(u64::MAX);
/// Besides that of events, it has had at least so many since 2017.
const SYNAPSE_STREAMS: usize = 8;
const CHECKSUM_BYTES: usize = 8;

/// What a device has been given so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncToken {
    pub era: Era,
    pub position: Position,
    /// The number of the last to-device message that `device` was sent.
    pub to_device: u64,
    pub device: DeviceTag,
    pub typing: ShownTyping,
    /// How far it has been told of presence, while that is on. Boxed, since each parked poll holds a token.
    pub presence: Option<Box<PresenceMark>>,
}

/// Its length is one that typing never has, even together with that.
pub type PresenceMark = [u8; 26];

impl SyncToken {
    /// Stands for a token of the Synapse that had our name. No log has had its era, so it gets a reset.
    /// It acknowledges no to-device message, so that field is free to hold its [`synapse_ordering`].
    pub fn of_synapse(ordering: i64) -> Self {
        let (era, device, typing) = (SYNAPSE, DeviceTag(0), ShownTyping::default());
        Self {
            era,
            position: Position(0),
            to_device: ordering.cast_unsigned(),
            device,
            typing,
            presence: None,
        }
    }

    pub fn is_of_synapse(&self) -> bool {
        self.era == SYNAPSE
    }

    pub fn synapse_ordering(&self) -> Option<i64> {
        self.is_of_synapse().then_some(self.to_device.cast_signed())
    }
}

/// How far one of Synapse's sync or pagination tokens had come in its stream of events.
///
/// It has a field for each stream. That of events is first: `s<n>`, `t<depth>-<n>`, or with several
/// writers `m<n>~…`. In a sliding sync's `pos`, such a token follows a slash.
pub fn synapse_ordering(text: &str) -> Option<i64> {
    let (events, others) = text.split_once('/').map_or(text, |(_, token)| token).split_once('_')?;
    let is_plain = others.bytes().all(|byte| byte.is_ascii_digit() || b"_m~.".contains(&byte));
    let ordering = match events.split_at_checked(1)? {
        ("s", ordering) => ordering,
        ("t", rest) => rest.split_once('-')?.1,
        ("m", rest) => rest.split('~').next()?,
        _ => return None,
    };
    ordering.parse().ok().filter(|_| is_plain && others.split('_').count() >= SYNAPSE_STREAMS)
}

/// The depth in such a token, if it has one.
pub fn synapse_depth(text: &str) -> Option<u64> {
    text.strip_prefix('t')?.split_once('-')?.0.parse().ok()
}

/// The `~<writer>.<ordering>` parts of such a token.
pub fn synapse_writers(text: &str) -> impl Iterator<Item = (i64, i64)> {
    text.split('_').take(1).flat_map(|events| events.split('~')).filter_map(|part| {
        let (writer, ordering) = part.split_once('.')?;
        writer.parse().ok().zip(ordering.parse().ok())
    })
}

/// A hash of a user and a device, so that a borrowed token acknowledges no to-device message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DeviceTag(u64);

impl DeviceTag {
    pub fn of(user: &UserId, device: &DeviceId) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(user.as_bytes()).update(&[0]).update(device.as_bytes());
        Self(number(hasher.finalize().as_bytes(), 0))
    }
}

/// A point between two events of a timeline: just after the cursor that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageToken(Cursor);

impl PageToken {
    pub fn after(cursor: Cursor) -> Self {
        Self(cursor)
    }

    pub fn before(cursor: Cursor) -> Self {
        Self(Cursor { index: cursor.index.saturating_sub(1), ..cursor })
    }

    /// The exclusive bound of a read of what follows this point. A point inside a gap as disk formats
    /// 2 to 4 numbered it has the whole gap ahead, in either direction.
    pub fn lower_bound(self) -> Cursor {
        let is_outdated = (Cursor::END_OF_GAP + 1..-1).contains(&self.0.index);
        if is_outdated { Cursor::start_of(self.0.position) } else { self.0 }
    }

    /// The exclusive bound of a read of what precedes this point.
    pub fn upper_bound(self) -> Cursor {
        Cursor { index: self.0.index.saturating_add(1), ..self.0 }
    }

    /// The last commit that has begun at this point.
    pub fn position(self) -> Position {
        if self.0.index < 0 { self.0.position.previous() } else { self.0.position }
    }
}

/// Prints and reads this cluster's tokens.
#[derive(Clone)]
pub struct Tokens {
    key: [u8; 32],
}

/// In a sync token, any mark of presence follows these, and then the typing that the device shows.
type Fields = [u64; 4];
type Bytes = SmallVec<[u8; 128]>;
/// Has room for a sliding sync with thirty subscriptions.
pub(crate) type Extension = SmallVec<[u8; 256]>;

impl Tokens {
    pub fn new(cluster_secret: &[u8; 32]) -> Self {
        Self { key: blake3::derive_key("halyard token checksum 1", cluster_secret) }
    }

    pub fn print_sync(&self, token: &SyncToken) -> String {
        text_of(|out| self.write_sync(out, token))
    }

    pub(crate) fn write_sync(&self, out: &mut Vec<u8>, token: &SyncToken) {
        let fields = [token.era.0, token.position.0, token.to_device, token.device.0];
        self.write(out, SYNC, fields, token.presence.as_deref(), &token.typing);
    }

    /// Reads a sync token, or a sliding sync's `pos` as the one that it extends. Either may be Synapse's.
    pub fn parse_sync(&self, text: &str) -> Result<SyncToken> {
        self.parse_plain(text).or_else(|error| {
            let extended = self.parse_extended(text).map(|(token, _)| token);
            extended.or_else(|| synapse_ordering(text).map(SyncToken::of_synapse)).ok_or(error)
        })
    }

    fn parse_plain(&self, text: &str) -> Result<SyncToken> {
        let ([era, position, to_device, device], presence, typing) = self.parse(SYNC, text)?;
        let (era, position, device) = (Era(era), Position(position), DeviceTag(device));
        Ok(SyncToken { era, position, to_device, device, typing, presence: presence.map(Box::new) })
    }

    /// A sync token and further bytes, with a checksum of both.
    pub(crate) fn write_extended(&self, out: &mut Vec<u8>, token: &SyncToken, mut rest: Extension) {
        let start = out.len();
        self.write_sync(out, token);
        rest.extend_from_slice(&self.checksum(EXTENSION, [&out[start..], &rest]));
        out.push(EXTENSION as u8);
        write_base64(out, &rest);
    }

    pub(crate) fn parse_extended(&self, text: &str) -> Option<(SyncToken, Extension)> {
        let (token, encoded) = text.split_once(EXTENSION)?;
        let mut rest = Extension::from_elem(0, base64::decoded_len_estimate(encoded.len()));
        let length = URL_SAFE_NO_PAD.decode_slice(encoded, &mut rest).ok()?;
        let (signed, checksum) = rest[..length].split_last_chunk()?;
        if *checksum != self.checksum(EXTENSION, [token.as_bytes(), signed]) {
            return None;
        }
        rest.truncate(length - CHECKSUM_BYTES);
        Some((self.parse_plain(token).ok()?, rest))
    }

    pub fn print_page(&self, token: PageToken, frontier: &Frontier) -> String {
        text_of(|out| self.write_page(out, token, frontier))
    }

    pub(crate) fn write_page(&self, out: &mut Vec<u8>, token: PageToken, frontier: &Frontier) {
        let Cursor { position, index } = token.0;
        let fields = [frontier.era_at(position).0, position.0, index.cast_unsigned(), 0];
        self.write(out, PAGE, fields, None, &ShownTyping::default());
    }

    /// Reads a pagination token, or a sync token as the point after all that it covers.
    pub fn parse_page(&self, text: &str, frontier: &Frontier) -> Result<PageToken> {
        let (era, cursor) = if text.starts_with(SYNC) {
            let token = self.parse_sync(text)?;
            (token.era, Cursor::end_of(token.position))
        } else {
            let ([era, position, index, _], ..) = self.parse(PAGE, text)?;
            (Era(era), Cursor { position: Position(position), index: index.cast_signed() })
        };
        if !frontier.admits(era, cursor.position) && !frontier.has_inherited(era, cursor.position) {
            return Err(Error::invalid_param(
                "The token is from before this server was restored or rolled back; sync for a new one",
            ));
        }
        Ok(PageToken(cursor))
    }

    fn write(
        &self,
        out: &mut Vec<u8>,
        kind: char,
        fields: Fields,
        presence: Option<&PresenceMark>,
        typing: &ShownTyping,
    ) {
        let mut bytes = Bytes::from_slice(fields.map(u64::to_be_bytes).as_flattened());
        presence.into_iter().for_each(|mark| bytes.extend_from_slice(mark));
        match typing {
            ShownTyping::Listed(rooms) => {
                rooms
                    .hints()
                    .iter()
                    .for_each(|hint| bytes.extend_from_slice(&hint.0.to_be_bytes()));
            }
            ShownTyping::Unlisted { after } => {
                bytes.push(UNLISTED);
                bytes.extend_from_slice(&after.0.to_be_bytes());
            }
        }
        bytes.extend_from_slice(&self.checksum(kind, [&bytes]));
        out.extend([kind as u8, VERSION as u8]);
        write_base64(out, &bytes);
    }

    fn parse(&self, kind: char, text: &str) -> Result<(Fields, Option<PresenceMark>, ShownTyping)> {
        let malformed = || Error::invalid_param("The token is malformed, or not a Halyard token");
        let (version, encoded) = text
            .strip_prefix(kind)
            .and_then(|rest| rest.split_at_checked(1))
            .ok_or_else(malformed)?;
        let mut bytes = [0; size_of::<Fields>()
            + size_of::<PresenceMark>()
            + size_of::<[Hint; ShownTyping::MOST_LISTED]>()
            + CHECKSUM_BYTES];
        let length = URL_SAFE_NO_PAD.decode_slice(encoded, &mut bytes).map_err(|_| malformed())?;
        let (signed, checksum) = bytes[..length].split_last_chunk().ok_or_else(malformed)?;
        let rest = signed.get(size_of::<Fields>()..).ok_or_else(malformed)?;
        let with_presence = || {
            let (mark, typing) = rest.split_first_chunk()?;
            Some((Some(*mark), typing_of(typing)?))
        };
        let without = typing_of(rest).map(|typing| (None, typing));
        let (presence, typing) = without.or_else(with_presence).ok_or_else(malformed)?;
        if !version.starts_with(VERSION) {
            return Err(Error::invalid_param(format!(
                "The token has format version {version}, and this server reads only {VERSION}"
            )));
        }
        if *checksum != self.checksum(kind, [signed]) {
            return Err(Error::invalid_param("The token is another server's, or was altered"));
        }
        Ok(([0, 1, 2, 3].map(|index| number(signed, index)), presence, typing))
    }

    fn checksum<const N: usize>(&self, kind: char, signed: [&[u8]; N]) -> [u8; CHECKSUM_BYTES] {
        let mut all = SmallVec::<[u8; 512]>::from_slice(&u64::from(kind).to_be_bytes());
        signed.iter().for_each(|part| all.extend_from_slice(part));
        blake3::keyed_hash(&self.key, &all).as_bytes().as_chunks().0[0]
    }
}

fn write_base64(out: &mut Vec<u8>, bytes: &[u8]) {
    let start = out.len();
    out.resize(start + (4 * bytes.len()).div_ceil(3), 0);
    URL_SAFE_NO_PAD.encode_slice(bytes, &mut out[start..]).expect("there is room");
}

fn typing_of(bytes: &[u8]) -> Option<ShownTyping> {
    if let (hints, []) = bytes.as_chunks() {
        let hints = hints.iter().map(|hint| Hint(u32::from_be_bytes(*hint)));
        return Some(ShownTyping::Listed(hints.collect()));
    }
    let after = bytes.strip_prefix(&[UNLISTED])?.try_into().ok()?;
    Some(ShownTyping::Unlisted { after: Position(u64::from_be_bytes(after)) })
}

fn text_of(write: impl FnOnce(&mut Vec<u8>)) -> String {
    let mut text = Vec::new();
    write(&mut text);
    String::from_utf8(text).expect("a token is ASCII")
}

fn number(bytes: &[u8], index: usize) -> u64 {
    u64::from_be_bytes(bytes.as_chunks().0[index])
}

#[cfg(test)]
mod tests {
    use halyard_model::Epoch;
    use ruma::user_id;

    use super::*;

    fn log(epoch: u64) -> Frontier {
        Frontier::new(Epoch(epoch), Default::default())
    }

    fn token() -> SyncToken {
        let device = DeviceTag::of(user_id!("@ann:here"), "PHONE".into());
        SyncToken {
            era: Era(7),
            position: Position(41),
            to_device: 3,
            device,
            typing: ShownTyping::default(),
            presence: None,
        }
    }

    #[test]
    fn a_sync_token_reads_back_and_bounds_a_page() {
        let tokens = Tokens::new(&[1; 32]);
        let text = tokens.print_sync(&token());
        assert_eq!(tokens.parse_sync(&text), Ok(token()));
        let page = tokens.parse_page(&text, &log(7)).unwrap();
        assert_eq!(page.lower_bound(), Cursor::end_of(Position(41)));
        assert_eq!(page.position(), Position(41));
    }

    #[test]
    fn a_pos_is_read_as_the_token_that_it_extends_unless_it_is_altered() {
        let tokens = Tokens::new(&[1; 32]);
        let pos =
            text_of(|out| tokens.write_extended(out, &token(), Extension::from_slice(b"abc")));
        assert_eq!(tokens.parse_sync(&pos), Ok(token()));
        assert_eq!(tokens.parse_page(&pos, &log(7)).unwrap().position(), Position(41));
        assert!(tokens.parse_sync(&pos.replace(".Y", ".Z")).is_err());
        assert_eq!(tokens.parse_sync("5/s72_1_0_1_1_1_1_1_0_1"), Ok(SyncToken::of_synapse(72)));
    }

    #[test]
    fn a_sync_token_keeps_the_rooms_in_which_typing_is_shown() {
        let tokens = Tokens::new(&[1; 32]);
        for (rooms, length) in [(0, 56), (64, 397), (65, 68), (5000, 68)] {
            let typing = ShownTyping::new((0..rooms).map(Hint).collect(), Position(40));
            let token = SyncToken { typing, ..token() };
            let text = tokens.print_sync(&token);
            assert_eq!((text.len(), tokens.parse_sync(&text)), (length, Ok(token.clone())));
            let token = SyncToken { presence: Some(Box::new([0; _])), ..token };
            assert_eq!(tokens.parse_sync(&tokens.print_sync(&token)), Ok(token));
        }
    }

    #[test]
    fn a_page_token_lies_between_two_events() {
        let tokens = Tokens::new(&[1; 32]);
        let event = Cursor { position: Position(9), index: 0 };
        let text = tokens.print_page(PageToken::before(event), &log(7));
        let page = tokens.parse_page(&text, &log(7)).unwrap();
        assert_eq!(page.upper_bound(), event);
        assert!(page.lower_bound() < event);
        assert_eq!(page.position(), Position(8));
    }

    #[test]
    fn a_point_inside_a_gap_of_an_earlier_format_has_the_whole_gap_ahead() {
        let at = |index| Cursor { position: Position(9), index };
        for outdated in [-2, -500, -500 << 36].map(|index| PageToken::after(at(index))) {
            assert_eq!(outdated.lower_bound(), at(i64::MIN));
            assert!(outdated.upper_bound() > at(Cursor::END_OF_GAP));
        }
        for index in [-1, Cursor::END_OF_GAP - 1] {
            assert_eq!(PageToken::after(at(index)).lower_bound(), at(index));
        }
    }

    #[test]
    fn each_refusal_names_its_cause() {
        let tokens = Tokens::new(&[1; 32]);
        let ours = tokens.print_sync(&token());
        let cause = |text: &str| tokens.parse_sync(text).unwrap_err().to_string();
        for text in ["", "s", "sé", "s72594_4483_1934", &ours[..20], &format!("{ours}AAAA")] {
            assert!(cause(text).contains("malformed"), "{text}");
        }
        assert!(cause(&ours.replacen('1', "2", 1)).contains("format version 2"));
        assert!(cause(&Tokens::new(&[2; 32]).print_sync(&token())).contains("another server's"));
        assert!(tokens.parse_page(&ours, &log(8)).unwrap_err().to_string().contains("restored"));
    }
}
