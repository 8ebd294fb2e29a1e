# An admin's abandoned reset replaced a later password

Found by the model-run test of the admin API.

## How it showed

A password reset that a paused worker had held opened the account again with the temporary password. A held request brought back a registration token
that was used up and deleted. A held `redact` ran after its retry, and took what the user had written since.

## Cause

The requests had stamps. But each command had to ask for the check by itself, and these did not.

## Fix

Each command must name its `Order`, or it does not compile. If one that is ordered by key writes without naming a key, the engine checks it under the
command's own name. That also covers links and the lists of servers.

The password, a registration token, the redaction of one user and a bridge have keys. A `redact` of all rooms leaves out those that the user entered
after its stamp, since the retry has left no stamp there.

Checking every command by default was the other option. Receipts and other writes of many users to one room would then overtake each other.

## Cost

A row for each such key, in a table that 0.4.0 has too. The check holds once the partition is led by this release.

## Test

`crates/store/accounts/tests/accounts/order.rs`. `abandoned_reset_replaces_a_later_password.py`, `deleted_registration_token_comes_back.py` and
`abandoned_redaction_takes_later_messages.py` in `tests/known_issues`.
