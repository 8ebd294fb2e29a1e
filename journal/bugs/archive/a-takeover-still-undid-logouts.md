# A takeover still undid logouts

Found by the model-run test of the fixes to restores.

## How it showed

`take-over` let a logged-out token work again if the rehearsal had been restored with `--exactly`, or ran on a snapshot of a quiet
server's folder.

## Cause

[The first fix](a-rehearsals-takeover-undid-logouts.md) took `--exactly` to give up also what the server did after the restore. And
it compared a copy's positions with the server's, although the copy's start uses up positions of its own.

## Fix

A rehearsal on copied folders asks each of its partitions whether it has the archive's last commit, by that commit's hash. One that
was restored exactly holds only what its own point has.

## Test

`rehearsal_takes_over_without_later_logouts.py --exactly` and `--snapshot`.
