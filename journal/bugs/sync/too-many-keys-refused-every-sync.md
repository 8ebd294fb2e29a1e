# Too many keys of state refused every sync

Found by reading, when contents were first streamed.

## How it showed

A user whose rooms held over a million state events got 413 at every first sync. Any member who may set state could cause that.
So could an old token, `/state`, `/members`, `/joined_members`, and 512 MiB of contents under `event_fields`.

## Cause

A streamed answer left out long contents, but still held every event in memory.

## Fix

From format 6 on, such an answer reads only the keys that bear on the rest of it: those of its timeline, the room's name, and some members.
Each state section ends in a gap, which is filled in pages as of the answer's position. Device lists read ids alone, also in pages.

A quota of keys was rejected: other servers would accept what we refuse.

It costs a read for each 128 KiB, one after another. A paged incremental sync passes over all the keys of each room that changed.

## What is left

`/context` and a list that is filtered by a space got pages later. The context of an event in a gap still reads its state whole, since that
comes from the graph, which has no pages.

## Test

`limits/largest_answer.rs`, whose first case asserted the 413 before. `scenarios/paged.rs` tells stories of forks with every state in pages.
Of 70 that were once run so, 69 held. The other expects its event first in a section, where heroes now precede it.
