# One slow link stopped everyone's previews

Found by the model-run test of accounts.

## How it showed

30 members asked for a link whose page took 8 s. Another user's quick link then got 429 after 10 s, although one fetch was under way.

## Cause

Each asker took one of the node's 24 places before it found the shared fetch, and kept it while it waited.

## Fix

Taking the place only once a request leads the fetch would have cured that case. But 24 slow links of 24 users would still have held up everyone, and a leader that waits for its own account's
places would hold up those who share its link. So the shared places are gone. They stood for memory, which is now charged as the bytes arrive, to the kind of budget that request bodies use.
A fetch that waits for an answer holds only a connection, which [the budget of open files](../../one-budget-of-open-files.md) shares out. An account still has four links under way, and takes
its place before it joins a fetch, so that only its own requests wait for it.

## Cost

That budget refuses and does not queue. A page is charged eight times its size while it is read, so about 25 pages of a MiB in the same instant get a 429, where they used to wait.

## Test

`slow_link_stops_everyones_previews.py`, also with `--many`. It replaces a script that timed the quick page, and judges by the order of the answers.
