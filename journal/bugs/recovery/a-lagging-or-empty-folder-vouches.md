# A log node that lagged, or an empty folder, vouched for old copies

Found by the model-run test of recovery. The empty folder was first suspected in a model-run review.

## How it showed

Most of the log's nodes and all stores started on copies from before a one-time key was claimed. No loss was recorded, and the key was given out again.
Either the third log node had run on, paused or with a full disk, or one of five had been wiped.

## Cause

One peer in no doubt vouched for a starting replica, although it need not have been in any quorum. And a folder without the file `origin` counted as an
original, which has all that it had.

## Fix

Both now follow one rule: those that vouch must include a member of every majority.

- A replica of the log counts the peers that run in no doubt, and itself if it starts on a pledge. If those are too few it stays in doubt, and *warns* the
  voters that may be running. It neither follows nor elects one until that is in doubt too. The log then starts as if it had restarted whole. The warning needs format 6.
- A folder that begins with no replica says so in `origin`, until the log has judged the start and the folder has caught up. That covers a database that
  was set aside. In a cluster without commits it ends at once.

## Cost

When two of three log nodes crash together, writes wait for every partition's word, as after a whole restart. A partition without a leader costs 10 s then.

## Tests

The scripts `lagging_log_node_vouches_for_copies.py`, also with `--paused`, and `empty_folder_vouches_for_copies.py`.
