# Bounding what one account can cost

Three faults had one cause: what a user makes had no bound, and was read whole. One account could fill a disk, 560 MB of state made a sync fail for good, and
thousands of invites made every load of the invitee slow.

## The quota is a share of the free space

| Option | Why not |
|---|---|
| A fixed number of bytes | No default suits both a disk of 300 MiB and a busy bot on terabytes |
| An exact count in each room | A row more for each message, and a user can make more rooms |
| Refunds when history is purged | Each must arrive exactly once, across partitions |
| **An eighth of what is free, halving every 30 days** | Chosen |

If `n` accounts' writes grow `a`-fold on disk, they stop with `1 / (1 + n·a/8)` of the space left. So the estimate of a write's size need not be good.
A write costs a hash and an atomic addition, and each MiB one commit in the background: one for about 600 messages.

## Streaming only the contents

Ending a sync at an earlier position is exact, but breaks Fresh. Rendering a room's state page by page would need a second copy of every rule: the old dialect,
lazy loading, filters, sliding sync. Instead the answer is worked out by the same code from events whose contents are placeholders, which are filled in on the way out.
Memory then follows the number of events and not their size. An unoptimised worker that gave four answers of 138 MB peaked at 165 MiB, and stayed under 280 for one of 560 MB.
It is not flat: a million events are still too many.

## Thinning memberships

Reading a user's changes of membership only from their token on would not do, since who may see an old event depends on all of them. But of old changes only the
stays matter, and how an open invite began. So the rest goes, and a user with over 128 stays in one room loses those in the middle.

## Budgets

Two huge answers held the whole budget for answers, and two bodies that for bodies. A request's first 24 MiB now come from a budget of their own, and a sender must leave as much
free as it holds. More accounts still take more: only limits on registration bound that.
