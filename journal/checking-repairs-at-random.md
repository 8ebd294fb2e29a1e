# Checking repairs at random

## Problem

Recovery's model has one group, and the fault check never takes a majority back past a split. So faults of forcing were found one at a time, by scripts that were then thrown away.

## The check

`tests/known_issues/fixed/recovery/random_repairs.py --seed N` plays one history on real processes: splits, grants, drains, full disks and restores. Any subset of nodes then goes back to any of its
moments, and an operator follows the status. CI plays three seeds. A seed fixes the steps, and not their timing.

| It judges | By |
|---|---|
| What must be kept | Where the status placed each owner at each moment. A user must have all that every surviving copy of their rows held |
| Whether a refusal was needed | Whether some owner lacks two copies that are still members of one group, or the disks are from both sides of a restore |
| Whether a refusal did harm | The newest disks return, and must then have everything |

It has no writes during faults, and no node of an earlier release.
Nor does it write to a partition of which no copy was left.

## What it found

About 300 seeds ran while the fixes were made, of which the last 46 ran on all of them, and passed. The first half had no relay.

| Seeds | Showed |
|---|---|
| 1 | [A store that set its database aside without need](bugs/recovery/a-lone-leader-set-a-store-aside.md) |
| 2 | [A forcing that began and did not finish](bugs/recovery/no-partition-keeps-the-log-sealed.md) |
| 3 | [Advice that was then refused](bugs/recovery/the-status-advised-what-was-refused.md) |
| 1 | A refusal that the judge took for needless. Two old copies of a parent had caught up with a newer one, and so passed the split. Only one was still a member, so the judge now allows that |

Seeds 1001 to 1300 then ran on a release build with all those fixes. None lost a row, and 295 passed. In five the judge took a refusal for needless, wrongly. They pass with the mended judge,
which a second model has read. The others were not played again.

| Seeds | The judge had missed |
|---|---|
| 1064, 1171, 1249, 1272 | A store that left a group and joined it again between two moments, so that its old disk was no member. It now reads that from the leaders' logs |
| 1174 | A partition in which none of its 32 owners lay |
