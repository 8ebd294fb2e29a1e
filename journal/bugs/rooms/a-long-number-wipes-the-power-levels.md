# Taking a room over wiped its power levels

Found by the model-run test of odd and oversized input.

## How it showed

With an integer of 309 digits in the power levels, `make_room_admin` replaced them by levels that named only two users.

## Cause

Levels that did not parse were taken for none.

## Fix

All valid JSON now parses, and a failure would be an error. The number is written back as 1e308. [Stored JSON stays
text](../../stored-json-stays-text.md).

## Test

`tests/known_issues/fixed/limits/odd_json_trips_a_reader.py`.
