# A key query hid that it had got nothing from a server

Found by a model-run reading of the journal, which admitted it.

## How it showed

A query for one remote user whose keys are too large got 200, with neither keys nor a failure.

## Cause

A user who failed alone was left out, so that clients would not shun the server's other users.

## Fix

The server is listed in `failures` if it was asked and gave nothing. Beside users who were answered for, the one is still only left out, as the spec has it for a server that was reached.

## Cost

A client that asks for just that user then leaves their server alone for a while, as it already did after a 500.

## Test

`a_user_whose_keys_are_too_large_or_fail_hides_nobody_elses`.
