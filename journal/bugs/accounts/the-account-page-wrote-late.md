# A "Sign out" that was given up on deleted a later login

Found by the model-run test of sign-on.

## How it showed

A browser posted to the account page at a paused worker, and hung up. When the worker went on, its rename replaced a later name, and its "Sign out"
deleted a later login with its to-device messages. An OAuth code exchange that was held likewise replaced or deleted the device of its retry.

## Cause

The pages and the OAuth endpoints have a router of their own, which gave no stamp. A partition passes a write that has none.

## Fix

Every `POST` of that router goes through `in_order`, as the client API does. A revocation stays unstamped: it names its session by the token, so it
can end no later one, and an app that is closing does not wait for the answer.

A command that replaces a value, and whose caller has chosen nothing, now takes a stamp as it is sent. So `halyard admin` leaves stamps too. Before, a
held request of the admin API could land over the operator's later command.

## Cost

One more fence for each such request and command. It was not timed.

## Test

`account_page_write_lands_late.py`, `abandoned_code_replaces_later_login.py` and `held_code_exchange_deletes_the_device.py` in `tests/known_issues`.
`a_write_whose_caller_gave_no_stamp_still_keeps_a_late_one_out` in `crates/store/partition/tests/replicated/stamps.rs`.
