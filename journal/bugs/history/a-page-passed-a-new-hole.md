# A page that asked an author passed a new hole

Found by the model-run test of late history.

## How it showed

A page to the timeline's end waited for an emptied message's author. A hole opened meanwhile, and the page's token lay beyond it. The reader never got the message that filled it, and no sync was `limited`.

## Cause

After the author's answer the page is walked again at a newer position, without a look at holes. That second walk stopped where the first had, unless the first had reached the end.

## Fix

It always stops there. It costs nothing.

## Test

`a_page_that_asks_an_author_passes_no_hole_that_opens_meanwhile` in `crates/halyard/tests/federation/backfill/passing.rs`.
