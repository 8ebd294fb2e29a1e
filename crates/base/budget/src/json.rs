//! What JSON grows into.

use halyard_model::{Error, Result};

/// A parsed object takes a whole B-tree node, however little it holds.
const OBJECT_BYTES: usize = 640;
const ARRAY_BYTES: usize = 128;
const VALUE_BYTES: usize = 64;
/// As received, as parsed, and as passed on.
const COPIES: usize = 3;

/// An estimate that errs high: it also counts the punctuation inside strings.
pub fn parsed_size(json: &[u8]) -> usize {
    let count = |mark: u8| memchr::memchr_iter(mark, json).count();
    COPIES * json.len()
        + OBJECT_BYTES * count(b'{')
        + ARRAY_BYTES * count(b'[')
        + VALUE_BYTES * count(b',')
}

/// For an event that is to be parsed whole before its size is judged. One within the limits has at most
/// 64 KiB, and a few times that with its escapes and `unsigned`.
pub fn check_tree_of_event(json: &str) -> Result<()> {
    match json.len() > 256 << 10 && parsed_size(json.as_bytes()) > 48 << 20 {
        true => Err(Error::too_large("the event is far too large")),
        false => Ok(()),
    }
}
