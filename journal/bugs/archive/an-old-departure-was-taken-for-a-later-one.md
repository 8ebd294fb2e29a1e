# A restore took an old departure for a later one

Found by the random test of restores, at seed 910188.

## How it showed

A user went from joined to invited in the restored point's last commit, and later to knocking. The restore made her leave, so she lost the invite. Only merges lead from one of those to the next.

## Cause

A row of the last common commit counts as new, since an earlier restore may have added its amendments there. That was applied to departures too, which no amendment writes.

## Fix

A departure counts only if it comes after that commit.

## Cost

None.

## Test

`a_departure_in_the_restored_points_last_commit_is_no_later_one`.
