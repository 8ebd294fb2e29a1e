# A late save took a pusher off its mark

Found by the model-run test of bridges and pushes.

## How it showed

After plain restarts of a sync node and of the log's leader, or after a sync node hung for 5 s, a pusher's position was never stored again. The next
restart repeated all its pushes since then.

## Cause

A node saves a pusher that it has ceased to serve up to a minute later. The store keeps that from taking the pusher off its successor's mark, but
only within one era, and only for another mark. The successor believed that it still followed, and so wrote no row.

## Fix

A node replaces its marks when the era changes, so its followers join again with their next push. When it saves the departure of a pusher that it
serves again, the same save puts it back on the mark. A mark is also replaced after 300 saves, so any other way off it ends within ten minutes of
pushing. Each of these costs one row for each pusher that pushes.

Comparing histories instead of eras in the store was considered. A log that goes back without a recorded loss could then not take a cursor back.

## Test

Three tests in `crates/api/push/src/cursors.rs`, from `a_follower_joins_again_when_the_log_has_another_leader` on.
