# An ancestor can be listed on the wrong side of a gap

Found by a model's review of [judging a branch in one commit](judging-a-branch-in-one-commit.md). Both forms are open.

## It is synced after a descendant

With `A <- B <- C`, B cannot be fetched, C is shown, and A then comes alone. `known_issues/sync/ancestor_comes_after_descendant.py` shows it.

There is no fix. Only B links them, so A looks just like a message on a side branch, which must be synced. Depth and timestamps do not
tell the two apart, and keeping both out of sync would lose honest messages.

## It is listed before its own parent

A and C come in one commit, and B later. `/messages` has B, A, C. `known_issues/sync/late_event_precedes_its_parent.py` shows it.

This one is ours, and was not attempted. A commit's events have consecutive indexes, which tokens name, so history can only be
[filed before all of them](filling-gaps-in-a-timeline.md). Committing each side of a gap by itself would mend this case, but not a parent
that was filed in the gap before its child. That needs indexes with room between them, and so a new format for tokens and rows.
