# A merge stalled workers whose readers used sliding sync or a filter

Found by the model-run test of scale.

## How it showed
A merge of 20,000 memberships held other rooms for 3 s if its 3,000 readers used sliding sync, and for longer with `event_fields`.

## Cause
Each device tried its `required_state` or state filter on every event, and took every event apart for `event_fields`.

## Fix
A list remembers what each of the last four filters left out, and a block its last four renderings. They are named by a keyed hash of
the filter, so that no client can pass its own for another's. Readers who all have different filters still each pay for theirs.
That stays open. Keeping more renderings only moves the bound, at a copy of the merge for each. The spec would allow the shared rendering with
every field, but Private promises that a device gets nothing that its filter excludes.
Such readers hold up no other room: beside 200 of them, its p99 was 76 ms in one run of `crowded-merge`. The merge's other readers take turns with them, and were not timed apart.

## Test
`a_merge_is_rendered_once_under_any_filter_and_though_some_share_another_room` in `crates/sync/worker/tests/sync/floods.rs`.
`a_merge_is_rendered_for_each_reader_if_they_ask_for_five_sets_of_fields` asserts what is left.
