# A long number stopped every sync node

Found by the model-run test of odd and oversized input.

## How it showed

Another server sent a message with an integer of 309 digits to a room of version 5. Each sync node that served a member's pusher aborted, and again
at each start.

## Cause

The push was made with `json!`, which parses the content and panics if that fails. Only judging the event was contained.

## Fix

A push embeds the content as text. Making its body and reading its rules are contained too, and the log names the user and the event. A cluster that
0.6.0 had stopped in this way started on its data, and pushed the message. [Stored JSON stays text](../../stored-json-stays-text.md).

## Test

`tests/known_issues/fixed/limits/odd_json_trips_a_reader.py`, and `the_server_goes_on_giving_right_answers` in `crates/halyard/tests/panics.rs`.
