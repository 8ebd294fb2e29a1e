# Noticing a rolled-back log

## Problem

When the one disk of `serve` went back to a copy, the log gave out its lost positions again in the same epoch. A token
from after the copy got 400 while it was ahead of the log. Once the log had passed it, it was accepted, and its device
skipped every message below it. Nothing on the disk can show a rollback. Only the token knows.

## Options

None of the rejected ones was built; they were judged by reasoning.

| Option | Why not |
|---|---|
| A new epoch at every start | Every restart would reset every client, and stock clients merge a reset instead of replacing |
| A rolling hash of the log in the token | It would also catch a snapshot of memory. But checking an old token needs the hash at every position, and the log keeps no records |
| A counter of starts in the token | The rolled-back disk counts to the same number again |
| A random number for each start of the whole group | A leader cannot easily tell such a start from a failover, and a wrong guess is silent |
| **A random number for each leadership**, ordered as a record | Chosen |

## Choice

A new leader puts `Record::Reign` before its first round, which is usually a fence, so a failover has no further round
trip. The frontier lists where each reign began. A token holds the number of the reign *at its position*, and is valid
exactly if the log has the same number there. This is Raft's log matching, with random numbers in place of terms, which a
rollback would use again.

The number has 32 bits and is XORed into the token's field for the epoch. Before the first reign that field is the epoch
itself, which is what every earlier token holds. So the token format did not change.

A pagination token takes the reign at its own position too, and not the newest. Otherwise a rollback would refuse pages of
history that it never touched, and the same page would get another token after each restart.

The list is cut at 1,024 reigns, because a frontier is sent whole. A position before the list is checked by the upper half
of its epoch alone. Resetting there would have been safe against rollbacks, but would reset honest tokens for no loss.

A worker that outlives a rollback could have reloaded in place. But its caches and its copy of the map take positions and
versions to be unique within an epoch. It refuses instead, until it is restarted or the epoch ends.

`Frontier` was stored in the log's first entry and hashed in a backup's manifest. Both begin an epoch, which has no reigns,
so both keep their old bytes through `WithoutReigns`.
