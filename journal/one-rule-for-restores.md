# One rule for restores

[The first design](amending-a-restore.md) kept only what a later history had ended, and never its grants. So a restored cluster lacked some of what its source knew, and
the next restore had to work out, from four kinds of witness, what each history had been given and what it had done. Every round of fixes left other chains wrong.
In release 0.5.0, two restores removed a bridge, three deleted a device, two around a finalize undid a logout, and a forcing revived a registration token.
A script that plays random logins and restores against that release failed at its first restore, on a bridge's token.

## The rule

1. All access is copied from the latest witness. Only an admin must be one at the restored moment too.
2. A history that the latest does not hold closes whatever it has otherwise.
3. Where two histories have parted, the one that has not touched a row since has no say on it.

| Option | |
|---|---|
| Believe only the latest history | After a forcing on old disks it revives leaked passwords. That was the first design's first fault |
| Only points 1 and 2 | Simplest, and safe. But a restore is most wanted right after a forcing on old disks. With disks of a week ago it would close every password, session, bridge and link of that week, though nobody disputes them |
| A three-way merge with each history's first cut as the base | That cut comes seconds or minutes late, so the first changes would be missed |
| A version vector in each row | It needs a new format, and does nothing for the archives that exist |
| Points 1 to 3 | Chosen. Point 3 is one function of 15 lines, and only ever decides between keeping and closing, or lets the latest history's undisputed change through |

A deleted row has no commit. For point 3, the stamp that orders an owner's writes stands in, since it outlives the row. For a session it is the user's list of devices, because
a logout of all devices must also end those that its history never had. A login writes that list too, so a session can be expired for nothing. Its device is never deleted.

## Which histories the latest holds

The first plan was to derive that from the restores that the cuts name. That is the chain logic again, and it fails once a cut has expired. Instead each restore notes in
each partition how far it holds each history that it has heard. The notes travel with the rows through backups, forcings and splits. Release 0.5.0 passes over them.
Its own restores left none, so their sources count as histories that nobody holds, and close more than they must.

A forcing that lost nothing in a partition is seen from the commits' hashes, and closes nothing there. Once those have expired it counts as a loss.
At first that compared only cuts of one epoch and one number of partitions, so a real `force-recovery` or a later split closed every password that had changed both before
and after it. The test in memory has no cuts, and could not see it. A user with more than 16 devices has no list, which counted as a logout in a history that had ended.
`harmless_forcing_closes_a_password.py` plays all three.

Only two facts still come from the cuts: what `--exactly` gave up, and whether a history ended without a restore. Such a history still repeats its purges and redactions
only if a later one lacks some of the restored moment.

## What the random test found

`crates/store/bridges/tests/restores` plays 22 kinds of change with restores, exact restores, forcings and an archive that lags, on a partition in memory. 1,000 chains of six
take 156 s unoptimized, and it plays 100.

- A restore that was run again took its own amendments for changes of the restored history, and closed a good password (chain 88). Amendments now collect in memory and are
  written at once, with a note by which a second run passes over that partition.
- A registration token of which a lost history had spent one use is deleted whole (chain 15). That is the rule, but nobody was told. The command now says so.

## Bridges

Each partition decides its commits by its own copy of the registry. Only a bridge's courier renewed that, and couriers wait while a restored cluster watches the archive.
So for 20 s a narrowed bridge was queued the messages of a user whom it had lost.

| Option | |
|---|---|
| Keep the registry in the log, as the map is | It would delete the copies and the spares, about 500 lines by a reading of them. But the log's state is restored too, so it would need the same amendment there. A partition would still need the registry as of its own commits. And the copies must go on working until the finalize to 7, so this release would have both ways, and no restore of a moment of format 6 would be mended |
| A partition refuses commands until its copy is of the present epoch | After a forcing, no partition could write while the registry's is down. A partition that has no copy yet could not tell |
| Copy each partition's copy from the witness | A copy may lag behind the registry, and its row's commit would decide disagreements otherwise than the registry's |
| Every store also restores and amends the registry's partition, and writes the result into its own | Chosen. It needs no new format and nothing at run time. It costs a store one more partition's download for each history |

Moving the registry and the lists of servers into the log is still worth doing for its own sake, once no release writes format 6. Their spare copies name the position at
which they were read, so a restore already voids those.

## What clients keep

A reset has a tombstone only for a key that the restored history has had. For the others, the restore queues a job that deletes each in an ordinary commit. Adding the
deltas to the last commit would have needed no new format, but a user who joined in that very commit is sent only later deltas.

## An archive that cannot be read

The restore used to warn and go on, which undid logouts. It is now refused, and names `--exactly`. `--accept-lost-logouts` [keeps what came before the damage](what-a-witness-knows.md). It is [also refused](bugs/archive/a-restore-only-warned-of-lost-logouts.md) if the archive never had a partition of some history.

## What it meets

| | |
|---|---|
| Credentials | The random test ends them in every way that the stores know. `fixed/restore/random_restores.py` plays a real node |
| Failures | A store that is cut short begins a partition again from the same rows. Splits are played in `operations/archive/amending.rs` |
| Size | The notes grow by about two rows a partition with each restore. A store holds its amendments in memory, which are the changes of access and the uploads since the moment |
| Upgrades | No row of access has changed since format 6, so a moment of format 6 takes the rows of format 7, and release 0.5.0 runs on it |
| Moves | A copied account lets the next pass of `import-synapse` go on, as before |
