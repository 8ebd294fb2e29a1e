# A damaged search index gave short answers

Found by the model-run test of search and presence.

## How it showed

After one sector or bit of an index went bad while its store ran, searches got 200 without their messages, or 500. The index was not rebuilt.

## Cause

The engine has one checksum for each file, and Halyard checked those only when it opened an index. A search that failed discarded nothing.

## Fix

[Every read is checked](../../checking-an-index-as-it-is-read.md). Damage takes the index out of use at once, and it is made again. The search goes on as one without an index does:
from the rows if they are few, and otherwise at another replica.

An index whose step fails now rests for 10 s by itself, where the store's only indexer used to sleep. A plain file in the place of its folder is deleted.

## Cost

Every index is built again once. Each message takes four more bytes on disk, and each searched segment keeps its words and one byte a message in memory.

## Test

`whichever_bit_of_an_open_index_flips_a_search_is_right_or_notes_the_damage` in `crates/store/search/src/tests.rs`, and `damaged_index_is_not_rebuilt.py` and
`file_in_place_of_an_index_stops_searches.py` in `tests/known_issues/fixed/history`.
