# Two log nodes ran on their own disks, and waited

Known since pledges were built, and shown by the model-run test of overload.

## How it showed

| Steps | Cause |
|---|---|
| A is silent for over 15 s, C dies, and A returns | B had pledged to C, and only C could release it |
| A dies, and B crashes 3 s later | B pledged only after 15 s, because of the first row |

## Fix

A running replica voids its pledge with the [arbiters](a-pledge-dies-with-its-keeper.md), if all of them answer. Such a pledge has little price, so it is
given after 1.5 s. So is one without arbiters if A's machine refuses connections, since a new process there needs C anyway.

## What is left

The log still waits if B crashes within about 2 s of A, or B and C together. Without arbiters, the first row stands, and so do the 15 s if A is silent.

B may then have made a quorum with A that C never saw, and a snapshot from before that looks like its own disk. B and C see the same in both cases, so a rule that lets them go on in one
loses a write in the other. The model shows that loss in `without_waiting_one_death_and_one_old_disk_lose_a_commit`. Other ways round were tried on paper or in the model.

| Option | Why not |
|---|---|
| Go on in doubt, and let the audit find a loss | One snapshot and one death would then lose history, where waiting loses nothing |
| First ask the stores and workers which positions they have seen | Only the node that acknowledged a write need know its position, and that may have died with A or crashed with B |
| Have the arbiters keep the pledges, for when B and C stop together | The model finds a broken pledge that counts. C restarts and forgets it. B restarts, hears both peers and writes with A, and later starts on the arbiters' word. Only asking the arbiters at every start would prevent that, and an old disk does not know who they are |
| Without arbiters, let B and A release B from its pledge | The model's `without_any_one_motion_a_broken_pledge_counts`. C may only be cut off, and show the pledge to B's snapshot later |
| Without arbiters, never pledge for a peer that is only silent | Safe, but a machine without power is silent. No other log node could then ever crash while it is away |

## Tests

`a_store_releases_a_log_node_from_a_pledge_whose_keeper_is_dead`, and the script `two_running_log_nodes_wait.py`.

The fault check's drill of forcing relied on the second row to stop the log. It now crashes the third log node too.
