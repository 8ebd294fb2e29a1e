//! Keys whose bytes sort as their values do.
//!
//! Every part is self-delimiting, so the first parts of a tuple encode to a prefix that no other
//! value shares, whatever characters its strings hold.
//!
//! A key that starts with a room or a user has that id before the table's name. So one owner's rows
//! lie together, and a command's reads and writes share their path through memory and their blocks
//! on disk. Such a table is read one owner at a time.

use halyard_model::{CommitNo, Position};
use smallvec::SmallVec;

/// In a key that a command writes, stands for the number that its commit will get. It sorts after
/// every real number, as that commit will.
pub const THIS_COMMIT: CommitNo = CommitNo(u64::MAX);

/// A command that writes a longer key is refused.
pub(crate) const KEY_BYTES_MAX: usize = 4096;

/// Most keys are only looked up, and fit on the stack.
pub(crate) type KeyBytes = SmallVec<[u8; 192]>;

/// The first byte of every key.
const TABLE_FIRST: u8 = 0;
const OWNER_FIRST: u8 = 1;

pub(crate) type TableName = [u8; 2];

#[doc(hidden)]
pub struct Encoded {
    pub(crate) bytes: KeyBytes,
    /// Where [`THIS_COMMIT`] stands.
    pub(crate) blank: Option<u16>,
}

impl Encoded {
    /// `key` is a `K`, or the first parts of one.
    pub(super) fn new<K: Key>(table: TableName, key: &impl AsKey) -> Self {
        let mut encoded = Self { bytes: KeyBytes::new(), blank: None };
        encoded.bytes.push(if K::STARTS_WITH_OWNER { OWNER_FIRST } else { TABLE_FIRST });
        encoded.bytes.extend_from_slice(&table);
        key.encode(&mut encoded);
        if K::STARTS_WITH_OWNER {
            let rest = &mut encoded.bytes[1..];
            let owner = text_bytes(&rest[table.len()..]).expect("the key names its owner");
            rest[..table.len() + owner].rotate_left(table.len());
        }
        // Still too long to name a row, and still in the same place among those that exist.
        encoded.bytes.truncate(KEY_BYTES_MAX + 1);
        encoded
    }

    /// The first key after all those that start with this one.
    pub(crate) fn successor(mut self) -> KeyBytes {
        while self.bytes.last() == Some(&u8::MAX) {
            self.bytes.pop();
        }
        *self.bytes.last_mut().expect("the table's own bytes are below 255") += 1;
        self.bytes
    }
}

/// Undoes [`Encoded::new`].
pub(crate) fn decode_key<K: Key>(stored: &[u8]) -> K {
    let stored = &stored[1..];
    let owner = if K::STARTS_WITH_OWNER { text_bytes(stored) } else { None };
    let (owner, rest) = stored.split_at(owner.unwrap_or(0));
    let mut parts = KeyBytes::from_slice(owner);
    parts.extend_from_slice(&rest[size_of::<TableName>()..]);
    K::decode(&mut &parts[..])
}

/// The range of keys that start with any user's id, whatever their table.
pub(super) const OF_USERS: [[u8; 2]; 2] = of_owners(b'@');

pub(super) const fn of_owners(sigil: u8) -> [[u8; 2]; 2] {
    [[OWNER_FIRST, sigil + 1], [OWNER_FIRST, sigil + 2]]
}

/// The first key after all of `owner`'s.
pub(super) fn after_owner(owner: &str) -> KeyBytes {
    let mut prefix = Encoded { bytes: KeyBytes::from_slice(&[OWNER_FIRST]), blank: None };
    owner.encode(&mut prefix);
    prefix.successor()
}

/// The bytes that a key shares with all its owner's others.
pub(super) fn owner_prefix(stored: &[u8]) -> &[u8] {
    &stored[..text_bytes(stored).expect("the key names its owner")]
}

/// The owner that a stored key has first, if any, and what follows from the table's name on.
fn around_table(stored: &[u8]) -> Option<(&[u8], &[u8])> {
    match stored.split_first()? {
        (&OWNER_FIRST, rest) => Some(rest.split_at(text_bytes(rest)?)),
        (_, rest) => Some((&[], rest)),
    }
}

/// `None` for a prefix that ends before it.
pub(crate) fn table_of(stored: &[u8]) -> Option<TableName> {
    around_table(stored)?.1.first_chunk().copied()
}

/// The text of one part of a stored key, if that is whole. The parts before it must be text too.
pub(super) fn text_part(stored: &[u8], place: u8) -> Option<KeyBytes> {
    let (owner, rest) = around_table(stored)?;
    let parts = [owner, rest.get(size_of::<TableName>()..)?];
    let mut parts = parts.into_iter().flat_map(|bytes| bytes.split_inclusive(|byte| *byte == 0));
    let text = parts.nth(place.into())?.strip_suffix(&[0])?;
    Some(text.iter().map(|byte| byte - 1).collect())
}

/// The length of the encoded string that `bytes` start with.
fn text_bytes(bytes: &[u8]) -> Option<usize> {
    Some(std::ffi::CStr::from_bytes_until_nul(bytes).ok()?.count_bytes() + 1)
}

/// A key, or a borrowed form of one: `(&RoomId, &str)` stands for `(OwnedRoomId, String)`.
pub trait AsKey {
    type Key;
    #[doc(hidden)]
    fn encode(&self, out: &mut Encoded);
}

/// What a table can be keyed by: strings, Matrix ids, integers, byte arrays, and tuples of them.
pub trait Key: AsKey<Key = Self> + Sized + 'static {
    #[doc(hidden)]
    const STARTS_WITH_OWNER: bool = false;
    #[doc(hidden)]
    fn decode(bytes: &mut &[u8]) -> Self;
}

/// `P` is the first parts of this key: `()`, `(A,)`, `(A, B)` and so on, up to the whole key.
pub trait StartsWith<P> {}

impl<T: AsKey + ?Sized> AsKey for &T {
    type Key = T::Key;
    fn encode(&self, out: &mut Encoded) {
        (**self).encode(out);
    }
}

impl AsKey for str {
    type Key = String;
    /// UTF-8 never uses the byte 255, so adding one to each byte frees 0 to end the string.
    fn encode(&self, out: &mut Encoded) {
        let start = out.bytes.len();
        out.bytes.extend_from_slice(self.as_bytes());
        out.bytes[start..].iter_mut().for_each(|byte| *byte += 1);
        out.bytes.push(0);
    }
}

impl Key for String {
    fn decode(bytes: &mut &[u8]) -> Self {
        let text: Vec<u8> = bytes.iter().map_while(|byte| byte.checked_sub(1)).collect();
        *bytes = &bytes[text.len() + 1..];
        Self::from_utf8(text).expect("a key holds the string that was written")
    }
}

impl<const N: usize> AsKey for [u8; N] {
    type Key = Self;
    fn encode(&self, out: &mut Encoded) {
        out.bytes.extend_from_slice(self);
    }
}

impl<const N: usize> Key for [u8; N] {
    fn decode(bytes: &mut &[u8]) -> Self {
        let (array, rest) = bytes.split_first_chunk().expect("a key holds all its parts");
        *bytes = rest;
        *array
    }
}

/// Another table's encoded key. It has no end mark, so it can only be a key's last part.
impl AsKey for bytes::Bytes {
    type Key = Self;
    fn encode(&self, out: &mut Encoded) {
        out.bytes.extend_from_slice(self);
    }
}

impl Key for bytes::Bytes {
    fn decode(bytes: &mut &[u8]) -> Self {
        Self::copy_from_slice(std::mem::take(bytes))
    }
}

impl AsKey for CommitNo {
    type Key = Self;
    fn encode(&self, out: &mut Encoded) {
        if *self == THIS_COMMIT {
            out.blank = u16::try_from(out.bytes.len()).ok();
        }
        self.0.encode(out);
    }
}

impl Key for CommitNo {
    fn decode(bytes: &mut &[u8]) -> Self {
        Self(u64::decode(bytes))
    }
}

/// Encodes a type as another that sorts the same way.
macro_rules! key_through {
    ($($kind:ty: $to:expr, $from:expr;)*) => {$(
        impl AsKey for $kind {
            type Key = Self;
            fn encode(&self, out: &mut Encoded) {
                ($to)(*self).encode(out);
            }
        }
        impl Key for $kind {
            fn decode(bytes: &mut &[u8]) -> Self {
                ($from)(Key::decode(bytes))
            }
        }
    )*};
}

key_through! {
    u8: u8::to_be_bytes, u8::from_be_bytes;
    u16: u16::to_be_bytes, u16::from_be_bytes;
    u32: u32::to_be_bytes, u32::from_be_bytes;
    u64: u64::to_be_bytes, u64::from_be_bytes;
    u128: u128::to_be_bytes, u128::from_be_bytes;
    i64: |signed: i64| (signed ^ i64::MIN) as u64, |shifted: u64| shifted as i64 ^ i64::MIN;
    bool: u8::from, |byte: u8| byte == 1;
    Position: |position: Position| position.0, Position;
}

macro_rules! as_text {
    ($($kind:ty => $key:ty),*) => {$(
        impl AsKey for $kind {
            type Key = $key;
            fn encode(&self, out: &mut Encoded) {
                self.as_str().encode(out);
            }
        }
    )*};
}

as_text!(String => String);

macro_rules! matrix_ids {
    ($($borrowed:ident $owned:ident $is_owner:literal),*) => {$(
        as_text!(ruma::$borrowed => ruma::$owned, ruma::$owned => ruma::$owned);
        impl Key for ruma::$owned {
            const STARTS_WITH_OWNER: bool = $is_owner;
            fn decode(bytes: &mut &[u8]) -> Self {
                String::decode(bytes).as_str().try_into().expect("a key holds a valid id")
            }
        }
    )*};
}

matrix_ids!(
    RoomId OwnedRoomId true, UserId OwnedUserId true, EventId OwnedEventId false,
    ServerName OwnedServerName false, RoomAliasId OwnedRoomAliasId false
);
as_text!(ruma::DeviceId => ruma::OwnedDeviceId, ruma::OwnedDeviceId => ruma::OwnedDeviceId);

impl Key for ruma::OwnedDeviceId {
    fn decode(bytes: &mut &[u8]) -> Self {
        String::decode(bytes).into()
    }
}

impl AsKey for () {
    type Key = ();
    fn encode(&self, _: &mut Encoded) {}
}

impl Key for () {
    fn decode(_: &mut &[u8]) {}
}

impl<K: Key> StartsWith<()> for K {}

macro_rules! tuple {
    ($($part:ident $place:tt),*) => {
        impl<$($part: AsKey),*> AsKey for ($($part,)*) {
            type Key = ($($part::Key,)*);
            fn encode(&self, out: &mut Encoded) {
                $(self.$place.encode(out);)*
            }
        }
        impl<$($part: Key),*> Key for ($($part,)*) {
            const STARTS_WITH_OWNER: bool = A::STARTS_WITH_OWNER;
            fn decode(bytes: &mut &[u8]) -> Self {
                ($($part::decode(bytes),)*)
            }
        }
        tuple!(@prefixes [] $($part)*);
    };
    (@prefixes [$($first:ident)*] $next:ident $($rest:ident)*) => {
        impl<$($first,)* $next, $($rest),*> StartsWith<($($first,)* $next,)>
            for ($($first,)* $next, $($rest,)*) {}
        tuple!(@prefixes [$($first)* $next] $($rest)*);
    };
    (@prefixes [$($first:ident)*]) => {};
}

tuple!(A 0);
tuple!(A 0, B 1);
tuple!(A 0, B 1, C 2);
tuple!(A 0, B 1, C 2, D 3);
tuple!(A 0, B 1, C 2, D 3, E 4);
tuple!(A 0, B 1, C 2, D 3, E 4, F 5);
