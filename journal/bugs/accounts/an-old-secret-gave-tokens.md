# A secret that had been replaced still gave valid tokens

Found by the model-run test of the operator's tools. The runbook admitted it.

## How it showed

With a copy of the old `cluster.key`, `accounts import` on another, empty cluster printed tokens that the real one took, also after `secret drop-old`.

## Cause

So that an import can be repeated, its tokens were a hash of the secret, the user and the device.

## Fix

The hash also takes the device's life, which is 64 random bits that the store keeps anyway. A repeat reads it back, and prints the same tokens. A
secret drawn for each run would have lost the tokens of a run that was killed.

`secret drop-old` logs out the devices whose tokens follow from an old secret alone. Whoever has a secret and the data can still work out the newer
tokens, so `secret log-out-imported` ends those too.

## Cost

`drop-old` reads every session, and so needs every partition. Devices that 0.4.0 imported do not outlast the next change of secret.

## Test

`no_token_that_follows_from_an_old_secret_outlives_it` in `crates/halyard/tests/operations/accounts/credentials.rs`, and
`imported_token_outlives_the_secret.py` in `tests/known_issues`.
