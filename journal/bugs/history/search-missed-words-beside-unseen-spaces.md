# Search missed words beside unseen spaces and raised digits

Found by the model-run test of reading.

## How it showed

Thai and Khmer text with zero-width spaces was not found by what one sees, nor `footnote¹` by `footnote`, nor `5½` by `5`. A search for the keycap of `#` or `*` got 400.

## Cause

A zero-width space ended a phrase. Raised digits and fractions became plain digits of the word before them. No token began with an ASCII sign.

## Fix

A phrase runs over zero-width spaces, and those keycaps are tokens. A fraction is a word of its own, and so is a raised digit after three letters or more. `km²` and `CO₂` stay whole.

## Cost

None beyond the rebuild of the indexes that this release makes anyway.

## Test

Three cases in `crates/store/search/src/tests.rs`.
