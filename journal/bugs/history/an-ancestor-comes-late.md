# An ancestor can be listed on the wrong side of a gap

Found by a model's review of [judging a branch in one commit](../../judging-a-branch-in-one-commit.md). The second form is fixed.

## It is synced after a descendant

With `A <- B <- C`, B cannot be fetched, C is shown, and A then comes alone. `tests/known_issues/sync/ancestor_comes_after_descendant.py` shows it.

There is no fix. Take a second history in which B does not cite A, so that A is a side branch, and must be synced. A is the same event in both,
and C differs only in the id of a parent that we cannot get, which is a hash. Their depths, timestamps and states can all be equal. So any rule
treats the two alike, and either syncs the ancestor late or loses the honest message. Where we do hold B, even
[unsigned](a-waiting-message-is-listed-last.md), A is kept out of sync.

## It was listed before its own parent

A and C came in one commit, and B later. `/messages` had B, A, C, since history can only be [filed before a commit](../../filling-gaps-in-a-timeline.md).

Events that are shallow enough to lie behind a branch's gap are now committed first, so each gap has a commit of its own. A client that syncs
both at once gets `limited` and C, and pages back to B and A. A branch stayed whole if its later part built on an event of the earlier that was itself
on a claim. [That exception is gone](../../no-news-around-a-hole.md).

`an_event_that_comes_after_its_parent_and_child_is_listed_between_them` in `crates/halyard/tests/federation/backfill.rs` shows it.

## Fetched history is listed before a parent that came first

With `A <- B <- C`, where C is our join or cites A too, A comes in a transaction and is filed before C. B is then fetched, and goes before A.
`tests/known_issues/sync/fetched_history_precedes_its_parent.py` shows it.

There is [room after A](a-late-event-was-listed-before-the-start.md), but a gap is fetched only when a client reaches its front. That client's
token may by then be before A, and it would never meet B. Listing all fetched history after its parents was built. The script then passed, but a client that
pages one event at a time got C and A, and never B. So it was taken back: a wrong order is better than a missing message.

A fix must fetch before a client passes each event that lacks a parent, and leave room for any number of pages there. Even then, a client that passes while B cannot be had must get A before B, or miss one of them.
