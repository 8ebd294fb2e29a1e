# Refusing a cluster that is too old

## The problem

This build writes nothing of format 6, which took away some sixty checks and second paths. It still opens every release's stopped data, and
raises a folder to format 7 as it does. Release 0.6.0 did the same one format earlier, and its manual had to warn that trying it on one node of
an older, running cluster left that node's data of no use to the cluster's release. A folder alone cannot tell the two cases apart.

## Options

| Option | Verdict |
|---|---|
| Warn in the manual, as before | One wrong restart costs a replica |
| Demand a flag for any older folder | It breaks the plain upgrade of a single server, and of a node that only missed the finalize |
| Open the folder, and raise it once the log has been reached | A log node must write before anybody can reach the log |
| **Greet the configured log nodes and stores before opening** | Chosen. Every release since 0.4.0 names its formats and its cluster's in the greeting, so no new message is needed |

The greeting names no format of ours, so the peer learns nothing. One peer that knows of format 7 lets the node start, since the node then only
missed the finalize. Otherwise one peer of an earlier release stops it. If nobody answers within 5 s, the cluster counts as stopped, because a dead
machine must not hold up an upgrade. Only a node with an older folder asks, so no ordinary start pays for it.

The second and third options were rejected by reasoning, and not built.

## What the deletion showed

- `new-address move` and the check of a copied log asked the original by a call, and took its failure for a stopped node. A release that is too old
  answers no call. Both now greet it too. `from_0_5_0/old_copy_with_a_real_address_joins.py` showed that.
- Tests on a partition in memory ran in format 6 unless they said otherwise. So the pinned costs of a join (20 rows, 2,460 bytes) and of an
  acknowledgement (90 bytes) were not those of a finalized 0.6.0. They are 22 rows with 2,620 bytes, and 115 bytes.
- For the same reason, three tests of the places for catching up played devices with tokens, whose reads go in batches from format 7 on. Their
  devices now ask for all state, and so still wait for those places. The bounds are unchanged.
- The migrations to format 7 now run at the first start, while the partition serves. The tests of old data kill the server amid those too.
- The log's leader now writes format 7 into an older map. Otherwise the disks would say 7 and the stored map 6.

## Faults around a finalize

Those of 0.6.0 were of four kinds, and each has a test that begins on the last release, in `tests/known_issues/upgraded`.

| Kind | Test |
|---|---|
| A restore brings a right into a format that hides it | `address_that_outlived_a_restore_is_named.py`, `last_release_runs_on_an_amended_restore.py` |
| The way back needs a step that nobody names | `way_back_after_the_finalize.py` |
| A forced recovery forgets the finalize | `forcing_forgets_the_finalize.py` |
| Something is silently left undone before the finalize | `newcomers_join_before_the_finalize.py`, `acknowledged_message_comes_again.py`, `late_history_is_told_through_an_upgrade.py`, `emptied_message_reaches_others_whole.py`, `endpoints_serve_old_data_before_the_finalize.py` |

The last kind had already come back: an account that was given back before the finalize to format 8 joined no default room.

## Tests

`an_unfinalized_cluster_of_the_last_release_keeps_its_data` compares the refused folders byte for byte.
`a_peer_shows_its_clusters_age_and_hears_of_no_format` has each kind of peer.
