# Messages that Synapse had hidden without a redaction were served

Found by the model-run test of the operator's tools.

## How it showed

A ban had hidden its target's messages (MSC4293), or a message destroyed itself between two passes (MSC2228). Halyard served the text.

## Cause

The importer followed only redaction events.

## Fix

The last pass prunes what `room_ban_redactions` covers. Each pass notes the messages that are to expire, and the last reads them again. One that
expires after the move stays, as the report says.

## Test

`move_serves_what_synapse_hid.py`, under `tests/known_issues`. `tests/clients/test_move_series.py` compares a series of passes with a single one.
