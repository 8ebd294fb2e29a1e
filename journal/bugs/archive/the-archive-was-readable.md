# The archive held messages and password hashes unencrypted

Found by a model-run reading of the manual, which admitted it.

## How it showed

A message's text was in a file of the archive within seconds, as it was typed.

## Cause

Bases were the replicas' files, and slices their entries, each with only a checksum added.

## Fix

From format 6 a store encrypts both. An inverted checksum marks such an object, so old and new ones mix in one moment, and damage is told from a wrong key.
Cuts, the claim and the label stay as they were, so that release 0.4.0 refuses the archive by its format and does not take it for damaged.

| The key could follow from | |
|---|---|
| A new file | Operators who kept what the manual told them to keep could not restore |
| The signing key, or the newest secret | Both are replaced, also by hand, and the old one is thrown away. Every earlier moment would go with it |
| The founding secret | Chosen. A restore has always refused to run without it, and `cluster.key` keeps it for good |

That left [a leaked secret able to open it](a-replaced-secret-opens-the-archive.md). Until `finalize` nothing
is encrypted, since 0.4.0 must be able to restore. The time that encrypting takes was not measured. It runs off the threads that deliver messages.

## Test

`tests/known_issues/fixed/archive/archive_is_readable.py`, and `the_archive_is_encrypted_and_opens_after_a_change_of_secret` in `crates/halyard/tests/operations/archive.rs`.
