# A forcing repeated a bridge's transaction under a new id

Found by the model-run test of admins' tools.

## How it showed

The log's disk was lost just as a bridge took a transaction. No store had lost anything, but after `force-recovery` the message came under a second id.

## Cause

A transaction is a range of positions. The forcing gave its commits new ones, so the courier began another.

## Fix

From format 6 on, a courier reads a transaction's items before it stores it, and stores their names: commit, place and a hash. It adds the name of each
partition's last item that was taken and is not yet deleted. A new epoch sends the named items under the old id, in the old order, wherever they
now lie. It then deletes them and all before them.

An event no longer joins a transaction that is being stored, so it can wait for one more write. That was not timed. A name takes about 13 bytes.

A first fix named only each partition's newest commit. That failed if the transaction was full, or a partition had split or lost a commit.

## What is left

A restore, or a forcing that loses commits of the bridge's own user's partition, loses the record of what was sent. No server can then tell a sent
event from an unsent one, and it is better to repeat one than to drop it.

## Test

The finder's script, and `forcing_repeats_a_full_transaction.py`, in which 17 of 40 messages came twice. It also forces after a split. No test loses a commit.
`keeping/restore_repeats_events_to_a_bridge.py` shows what is left.
