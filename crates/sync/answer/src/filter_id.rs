//! A filter's id is the filter itself, deflated.
//!
//! Clients keep an id for good, and do not upload its filter again if it is refused. An id that needs
//! no store still works after a restore or a forced recovery. One that no URL could carry is stored
//! under a hash in hex, as were all filters up to release 0.3.0.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};
use halyard_model::Json;
use serde_json::value::RawValue;

/// Names [`DICTIONARY`], and starts no hash.
const PREFIX: &str = "z1.";
/// What filters usually say. Clients hold ids that refer to it, so it never changes.
const DICTIONARY: &[u8] = br#"{"event_fields":["type","content","sender","event_id","state_key","origin_server_ts"],"event_format":"federation","presence":{"not_types":["*"],"senders":[],"not_senders":["@"]},"account_data":{"limit":0,"types":["m.push_rules","m.direct","m.fully_read","m.tag"]},"room":{"include_leave":true,"not_rooms":[],"rooms":["!"],"ephemeral":{"types":["m.typing","m.receipt"]},"timeline":{"types":["m.room.message","m.room.encrypted","m.room.member","m.reaction"],"contains_url":true,"unread_thread_notifications":true},"state":{"lazy_load_members":true,"include_redundant_members":true}}}"#;
/// The spec does not bound an id. This makes 4 KiB, half the request line that proxies usually pass.
const MOST_PACKED_BYTES: usize = 3069;
const MOST_JSON_BYTES: usize = 16 << 10;

/// `None` if the filter is too large for an id.
pub fn pack_filter(filter: &Json) -> Option<String> {
    let json = Some(filter.as_str()).filter(|json| json.len() < MOST_JSON_BYTES)?;
    let (mut deflate, mut packed) =
        (Compress::new(Compression::best(), false), Vec::with_capacity(2 * MOST_JSON_BYTES));
    deflate.set_dictionary(DICTIONARY).ok()?;
    let status = deflate.compress_vec(json.as_bytes(), &mut packed, FlushCompress::Finish).ok()?;
    let fits = status == Status::StreamEnd && packed.len() <= MOST_PACKED_BYTES;
    fits.then(|| format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(packed)))
}

/// `None` if `id` holds no filter, and so can only name a stored one.
pub fn unpack_filter(id: &str) -> Option<Json> {
    let packed = URL_SAFE_NO_PAD.decode(id.strip_prefix(PREFIX)?).ok()?;
    let (mut inflate, mut json) = (Decompress::new(false), Vec::with_capacity(MOST_JSON_BYTES));
    inflate.set_dictionary(DICTIONARY).ok()?;
    let status = inflate.decompress_vec(&packed, &mut json, FlushDecompress::Finish).ok()?;
    let filter: &RawValue = serde_json::from_slice(&json).ok()?;
    (status == Status::StreamEnd).then(|| Json::of(&filter))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_id_that_a_client_holds_keeps_its_meaning() {
        let filter = json!({"room": {"state": {"lazy_load_members": true}, "timeline": {"unread_thread_notifications": true}}});
        assert_eq!(unpack_filter("z1.q4aHHiHT0PxP2IG1tQA"), Some(Json::of(&filter)));
        assert_eq!(xxhash_rust::xxh3::xxh3_64(DICTIONARY), 0x007e_ffd1_1c62_e665);
    }

    #[test]
    fn a_filter_comes_back_whole_from_an_id_of_at_most_4096_characters_or_gets_none() {
        let types =
            |count| Vec::from_iter((0..count).map(|n: u64| format!("org.example.{}", n.pow(7))));
        let filters = (0..570)
            .step_by(30)
            .map(|count| Json::of(&json!({"room": {"state": {"types": types(count)}}})));
        let packed =
            Vec::from_iter(filters.filter_map(|filter| Some((pack_filter(&filter)?, filter))));
        assert!((10..19).contains(&packed.len()));
        for (id, filter) in packed {
            assert!(id.len() <= 4096);
            assert_eq!(unpack_filter(&id), Some(filter));
            assert!((0..id.len()).rev().step_by(7).all(|end| unpack_filter(&id[..end]).is_none()));
        }
    }
}
