# A claim's reply kept a delayed message's text

Found by the model-run test of the operator's tools.

## How it showed

Eight days after a delayed message was redacted, a new backup held its text.

## Cause

The reply to a claim has the content. A partition keeps the replies of its last 524,288 commits, which on a quiet server is for ever.

## Fix

A claim tells its own repeats, so its reply is not kept. Nor is that of a draft's trial, which was kept if an attempt had strayed. A
migration deletes the claims' replies that 0.4.0 kept, but not those rare trials.

## Test

`delayed_message_is_not_erased.py`.
