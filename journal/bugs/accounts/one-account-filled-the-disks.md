# One account filled the disks

Found by the model-run test of clients.

## How it showed

On a node with 300 MiB, one account filled the disk with one-time keys, with to-device messages to all its devices, or with long reasons for leaving. Nobody could write then.

## Cause

Workers charged a request for its body. Some endpoints were free, and a store can write many times what it is sent.

## Fix

Each command names the payer of the request that made it, and each job that of its command. The store charges the rows that it wrote, in the one place where
all commands are decided, and tells every worker once the payer is over. What an account may still do then is paced by its size.

## What else was weighed

None of these was built.

| Option | Why not |
|---|---|
| Charge the three endpoints | A new name is copied to every room, and the next such feature would be missed again |
| The store puts the size in its reply | A client that hangs up would pay nothing, nor would jobs |
| The store refuses | A request of several commands would be refused halfway |

## Cost

Format 6: a command and a job carry a user id. Until the finalize, workers charge the body, now also for keys and leaves. Speed was not measured.

## What is left

What a join, a read or an errand fetches is charged to nobody. We did charge a join at first, but the model-run test of this change found that one large room
then spent its joiner's quota (`one_join_spends_the_quota.py`).

## Test

`one_account_fills_the_disks.py` in three variants, and `an_account_pays_for_its_jobs_and_is_refused_by_every_worker`.
