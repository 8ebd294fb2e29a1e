# What a witness knows, and up to when

## The problem

A restore takes later logouts from the archive. Model-run tests of the operator's tools found three ways in which it lost some unasked, and each took missing evidence for no loss.

| Case | What was assumed |
|---|---|
| The archive was moved, and the new place took no full copy | A history with one whole cut was known up to its last cut, however long after |
| The same, with the old points left in the old place | The archive that had gone further knew all that the other did |
| `take-over` ran beside an empty mount point | An archive without points has none that the rehearsal lacks |

And one damaged later object left only `--exactly`, which gives up every logout of every partition.

## The rule

For each history and each restored partition, the witness is the latest cut in any archive from which that partition can be read. If the history's last cut names commits beyond it, there is a gap,
which begins at the witness. `archive/src/stretch.rs` works out both, and the refusal, the printed time and the amendment all go by it.

| Which gaps are refused? | |
|---|---|
| All | The archive may lag by 10 s, so most restores after a disaster would be refused |
| All in which the cluster ran on for over 10 s | The usual reason for a restore is a partition that died while the others ran on. It lacks only its last two seconds, and would be refused |
| **The same, unless the partition has its full copy and took no commit after those 10 s** | Chosen. It costs one more read of a cut for each such partition |

The 10 s count from the first cut after the witness, since an idle or a stopped cluster writes none. The first draft counted from the witness, and would have refused a restore after a quiet night.

The evidence must be there to be read. While no store reached the archive, the log wrote no cut, so the archive looked complete. Its claim names a later position, but a position does not say that
anything was committed. So the log now writes a partial cut as soon as commits are missing, and then every 5 s while more are made, so that one falls within those 10 s. Those cuts leave a folder's last GiB alone.

The witness may be any partial cut since the last whole one, and there may be hours of them. Reading them all backwards would cost 1,800 reads for each hour that a partition was dead.
A cut that lacks a partition says how far its track has come, so a search by halves finds the last cut that names no more than that. If that one lacks it too, the search goes on from there.

An archive that was begun after the restored moment, and has no copy yet, has a gap of unknown length. That is refused however briefly it ran.

| For a damaged object, with `--accept-lost-logouts` | |
|---|---|
| Pass over each partition that needs it | One damaged cut is needed by all partitions, so that would be `--exactly` again |
| **Search by halves for a cut from which the partition can be read** | Chosen. Readable cuts are no prefix once there are several bases, so it may find an earlier one than the best. It says which |

Only an object that is absent or fails its checksum counts as damaged. Any other error still fails the restore, so that all stores choose the same cut.

## Cost

With the flag, each witness is read twice, and a damaged partition about 18 times for a week of cuts. `take-over` beside an archive that is rightly empty needs `--exactly`.

## Tests

In `tests/known_issues/fixed/restore`: `moved_archive_without_copies_undoes_logouts.py`, `takeover_without_the_archive_undoes_logouts.py` and `one_damaged_object_costs_every_logout.py`.
