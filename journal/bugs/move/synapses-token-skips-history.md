# Paging from Synapse's token skipped events

Found by the model-run test of rehearsals and federated moves, and by later ones.

## How it showed

Paging back skipped one side of a healed split. A token that was up to date skipped all that was said after the move. One of a Synapse with two
writers skipped the newest events, and a forward one repeated events.

## Cause

Every token stood before the first event that had arrived after its least position, or else at the present.

## Fix

A token with a depth lies next to the event that it names. Any other takes the position of the room's own writer. Where events from before and after
it are mixed, it lies at whichever end skips none in the direction of reading, so a page there may repeat events.

## Test

`synapses_page_token_skips_a_split.py` and `synapses_token_skips_all_said_since.py`, under `tests/known_issues`. Also
`test_a_page_goes_on_where_synapses_token_lay` in `tests/clients/test_move_faults.py`.
