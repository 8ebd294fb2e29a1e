# One lost request had a relayed message synced empty

Found by a model's review of the limits.

## How it showed

A third server passed on a message without its content. Its author was up, but our one request for it got a 502, and devices synced it empty.

## Cause

Any failure counted as an author that is [out of reach](a-relayed-event-stayed-empty.md).

## Fix

The request is made once more, within the same 5 s. A dead author costs one more failed request.

## Test

`tests/known_issues/fixed/history/one_lost_request_empties_a_message.py`.
