# One damaged object cost a restore every later logout

Found by a model-run reading of the journal, which admitted it.

## How it showed

With one later slice or cut damaged, only `restore --exactly` worked, which undoes all later logouts and passwords.

## Cause

A witness was read whole or not at all.

## Fix

With `--accept-lost-logouts`, each partition [takes a cut from before the damage](../../what-a-witness-knows.md), and the command names it with its time.

## Cost

That restore reads its witnesses more than once.

## Test

`one_damaged_object_costs_every_logout.py`, for slices, a cut and the last cut.
