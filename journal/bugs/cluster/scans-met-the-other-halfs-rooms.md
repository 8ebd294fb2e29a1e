# After a split, scans over rooms met the other half's, and failed for good

Found by the model-run test of the operator's tools. The migration was found by reading the scan's other callers. Release 0.4.0 has the fault too.

## How it showed

Once a partition had split, and rooms had aliases:

| What | Did |
|---|---|
| `rooms list`, and the admin API's list | Got 429, also after a restart |
| A retention policy | Purged nothing |
| A bridge, after a restore | Was never told that its one-time keys were gone |
| The migration `remnants-of-purges`, after an upgrade from 0.4.0 | Failed at one room for ever. The status stayed out of order, and a partition that is migrating does not split |

## Cause

`Rows::next_owner` took each id that starts a key for an owner. A row of `AliasesByRoom` starts with the room and belongs to the alias, so a split
can leave it in the half that lacks the room. A query that looks that room up is refused whole, and so is a migration's step in its turn. All callers try again for ever.
Users were listed likewise by their rooms' `Standings`, but no migration of users has yet run after a split.

## Fix

`next_owner` passes over whoever is in another half, by the same rule that refuses lookups and commands. `Rows::rooms` and all migrations go through it.
That costs a hash for each owner. `Table::users` reads only tables whose rows are the user's own, and a restore's amendments already asked the map.

Nothing was stored wrongly, since each caller failed before it noted any progress. Purges, briefings and migrations go on by themselves under the new build.
Backups and the archive keep the messages that were not purged in time.

## Test

`no_half_lists_an_owner_of_the_other_whom_its_own_rows_name_first`. In `tests/known_issues`: `fixed/moderation/rooms_list_fails_after_a_split.py`, `fixed/moderation/retention_stops_after_a_split.py`,
`fixed/bridges/bridge_is_never_briefed_after_a_split.py` and `upgraded/migration_never_ends_after_a_split.py`.
