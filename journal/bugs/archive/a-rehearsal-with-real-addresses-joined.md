# A rehearsal with some real addresses joined the server

Found by the model-run test of the operator's tools.

**How it showed.** A node that was restored with `--rehearsal`, from a plan that kept the other nodes' addresses, took its namesake's place and made
the real cluster a rehearsal. A copied folder did the same through a node that was added after the folder's last start.

**Cause.** Only addresses kept the two apart. A restore compared none, and a copy compared those that it knew.

**Fix.** Each greeting says [which cluster its node belongs to](../../a-rehearsals-identity.md).

**Cost.** A new connection takes one more round trip. A rehearsal that this release makes cannot be upgraded from 0.6.0 without a stop.

**Test.** `fixed/archive/rehearsal_with_real_addresses_joins.py`, also with `--copy`, and the tests of `wire/src/greeting.rs`.
