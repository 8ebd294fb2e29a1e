# Search missed common emoji, and words beside a sign

Found by the model-run tests of outside programs and of users' reports.

## How it showed

A search for ⭐, ⏰ or a flag got 400. `widget` missed "Widget™", `ㅋㅋ` missed `ㅋㅋㅋㅋ`, and a soft hyphen cut a word in two. One `"`, as in `12"`, made the rest of a term a phrase.

## Cause

Emoji and scripts without spaces were ranges written by hand. The whole text was normalized before it was cut, which turned `™` into letters of its word.

## Fix

Unicode's properties decide, through `icu_properties`. Emoji and Korean letters are not normalized, a sign that stands for letters is set apart, and what is not seen is dropped.
A flag is one token. `©`, `®` and `™` count as spaces unless they ask for their picture. A quote that is never closed quotes nothing.

## Cost

Indexes are built again. A phrase no longer runs over a symbol such as `°`, unless the term has it too.

## Test

`words_match_in_any_form_and_unspaced_scripts_by_any_part` in `crates/store/search/src/tests.rs`, and `fixed/history/search_does_not_know_common_emoji.py`.
