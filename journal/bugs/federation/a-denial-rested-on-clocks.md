# A denial rested on clocks

Found by a model-run reading of the journal.

## How it showed

By reading: a worker whose clock stood still, as in a frozen machine, took requests of a denied server for up to 1.5 s after it woke.

## Cause

It trusted its copy of the lists until it had missed the log for that long.

## Fix

Another server's request passes the fence, and is then checked against the lists.

## Cost

One more round trip to the log for each such request. It was not timed.

## Through other servers

A denied server's messages still came through the other servers of a room. They are now pruned where every received event is checked, as if their hash were wrong. That leaves no hole
in the graph, and a whole copy gives the content back after an `undeny`. Where none comes, as with history, it stays empty. `allow-only` prunes nothing.

## What is left

A frozen worker may still send to that server for 1.5 s. Its state events and redactions must count, or the room would differ here. `allow-only` names no server as bad, and a message that is pruned stays empty for good, so a name that was forgotten in that list would destroy its users' messages.
`tests/known_issues/federation/denied_server_is_heard_through_another.py` shows both.

## Test

`a_worker_that_cannot_hear_of_a_denial_takes_nothing_from_a_server` and `a_denied_servers_message_comes_through_another_without_its_content`.
