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

## What is left

Such a worker may still send to that server for as long. A denied server's events also still come through other servers of a shared room: its state events must count, or
the room's state would differ here. Hiding only its messages was not tried. They would stay missing after an `undeny`, and under `allow-only` every room would have holes.

## Test

`a_worker_that_cannot_hear_of_a_denial_takes_nothing_from_a_server`. `a_denied_servers_message_still_comes_through_another` shows what is left.
