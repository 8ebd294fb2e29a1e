# Checking repairs at random

## Problem

Recovery's model has one group, and the fault check never takes a majority back past a split. So faults of forcing were found one at a time, by scripts that were then thrown away.

## The check

`tests/known_issues/fixed/random_repairs.py --seed N` plays one history on real processes: splits, grants, drains, full disks and restores. Any subset of nodes then goes back to any of its
moments, and an operator follows the status. CI plays three seeds. A seed fixes the steps, and not their timing.

| It judges | By |
|---|---|
| What must be kept | Where the status placed each owner at each moment. A user must have all that every surviving copy of their rows held |
| Whether a refusal was needed | Whether some owner lacks two copies that are still members of one group, or the disks are from both sides of a restore |
| Whether a refusal did harm | The newest disks return, and must then have everything |

It has no writes during faults, and no node of an earlier release.
