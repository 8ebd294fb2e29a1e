//! The stripped events that come with an invite or a knock from another server.

use crate::Json;

/// An ordinary one takes 2 KiB. Any server can send one, and each goes whole into syncs and to bridges.
pub const MOST_PREVIEW_BYTES: usize = 8 << 10;

/// Leaves out the longest entries, until the rest fit.
pub fn cut_preview(preview: Json) -> Json {
    if preview.as_str().len() <= MOST_PREVIEW_BYTES {
        return preview;
    }
    let mut entries = Vec::from_iter(preview.part().items().map(Json::from).enumerate());
    entries.sort_by_key(|(_, entry)| entry.as_str().len());
    let mut bytes = 1;
    entries.retain(|(_, entry)| {
        bytes += entry.as_str().len() + 1;
        bytes <= MOST_PREVIEW_BYTES
    });
    entries.sort_by_key(|(place, _)| *place);
    Json::array(entries.into_iter().map(|(_, entry)| entry))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortest_entries_stay_in_their_order() {
        let of =
            |lengths: &[usize]| Json::of(&Vec::from_iter(lengths.iter().map(|it| "x".repeat(*it))));
        assert_eq!(cut_preview(of(&[3000, 64_000, 5000, 10, 4000])), of(&[3000, 10, 4000]));
        let largest = MOST_PREVIEW_BYTES - 4;
        assert_eq!(cut_preview(of(&[largest + 1, largest])), of(&[largest]));
        assert_eq!(cut_preview(of(&[largest + 1])), of(&[]));
    }
}
