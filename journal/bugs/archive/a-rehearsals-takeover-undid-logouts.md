# A rehearsal's takeover undid later logouts

Found by the model-run test of the operator's tools.

## How it showed

A rehearsal ran beside the server, on which a user then changed her password. The server stopped, and `halyard admin take-over` made the rehearsal the server. The old
password and the logged-out device worked again, also after a further restore.

## Cause

A restore takes access from the archive once, when it is made. Nothing compared that moment with the archive at the takeover.

## Fix

`take-over` refuses a rehearsal that lacks any commit of the archive's latest point, and names the restore that would keep it. `--exactly` gives that history up, as it does in
a restore.

We could not amend the running rehearsal instead: amendments are written to rows that nobody has read yet.

A server whose disks went back to a snapshot still takes over without the flag. Its status has already said what that gives up. So it was with a displaced cluster, until [a later fix](a-displaced-cluster-took-over-unchecked.md).

## Cost

A script that takes over a rehearsal beside which the server has gone on needs `--exactly`.

## Test

`rehearsal_takes_over_without_later_logouts.py`. The test of rehearsals in `operations/archive.rs` took over in just that way, and now expects the refusal first.
