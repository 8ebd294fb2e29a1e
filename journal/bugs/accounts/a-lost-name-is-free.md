# A stranger could register a lost account's name, and have its rooms

Found by the model-run test of the operator's tools.

## How it showed

A forced recovery gave up an account, and kept a private room on other stores. Whoever registered the name next had that room in their first sync.

## Cause

Registration asked only the account's own partition whether the name was free.

## Fix

A name that has ever joined a room here is not free. The worker's rosters say where to look, so a new name seldom costs a read. An invite or a ban does
not count, or anyone could reserve names. Nor is it free for the operator's `create` or an import. `create --lost` gives it to its owner.

## After a restore

An account that was made since may be a member only of rooms on other servers, which know a user only by name. Nothing that is restored names it.

One that the archive knows of is [kept](../../amending-a-restore.md), with its password. But an archive may have been behind, and a restore cannot tell by how much. So every restore
closes all free names, in each partition's rows, where the store makes every account. The cost is one more step, `reopen-names`, without which nobody
can register. A name that the operator reopens without giving it back is free. A move from Synapse passes, since its accounts own their names. Nodes of 0.4.0 close nothing.

## Test

`the_name_of_a_lost_account_is_not_free_while_a_room_knows_it` in `crates/halyard/tests/operations/lost_history/forcing.rs`.
`tests/known_issues/fixed/restore/restore_frees_a_later_name.py`, and `crates/halyard/tests/operations/archive/amending.rs`.
