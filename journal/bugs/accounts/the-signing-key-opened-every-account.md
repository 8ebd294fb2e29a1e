# The signing key alone opened every account

Found by a model-run reading of the journal.

## How it showed

A second cluster with a copy of `signing.key`, and its own secret, made an OpenID token that the real one took for Ann's. Login tokens and OAuth codes
are under the same seal.

## Cause

That seal was derived from the signing key only, so that it can be replaced.

## Fix

It is derived from the signing key and the founding secret. A new signing key still ends all proofs.

## Cost

It holds from format 6 on, since a login may go on at a worker of 0.4.0 until then. The finalize ends the logins on the pages that are under way, and
OpenID tokens, as a new signing key does.

## Test

`the_signing_key_alone_makes_no_proof_of_who_someone_is` in `crates/halyard/tests/operations/accounts/credentials.rs`.
