# A backup held registration tokens in the clear

Found by a model-run reading of the docs.

## How it showed

A token that the admin API had made could be found in a backup with `grep`, and would let its reader register.

## Cause

The admin API's tools list tokens, so their texts were stored beside their hashes.

## Fix

The text is sealed under the founding secret, which no backup or archive holds. `halyard admin finalize` seals the earlier ones.

## Cost

It holds from format 6 on.

## What is left

Earlier backups keep what they have. A token that is a common word can be guessed from its hash.

## Test

`no_backup_holds_a_registration_token` in `crates/halyard/tests/operations/accounts/credentials.rs`.
