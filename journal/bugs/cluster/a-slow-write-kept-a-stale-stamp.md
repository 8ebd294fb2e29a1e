# A write that had waited 2 s was overtaken by an earlier one

Found by the fault check's side load, while a worker hung.

## How it showed

A user was told that it was too late to cancel some delayed state, and set the key. That was acknowledged, and then the delayed event landed over it.

## Cause

A write that took over 2 s to be admitted was stamped with the position that its worker had known on arrival. That position had passed no fence, and
at a worker that had hung it was old. The write was taken all the same, so anything with a higher stamp could follow it, though it had begun earlier.
By reading, that goes for any abandoned write too. Only the delayed event was seen.

## Fix

A write that is not admitted within 0.5 s asks for a fence of its own. It keeps that stamp if the fence comes within the 2 s. Otherwise it counts as abandoned.

It costs availability: a write to a key now gets 503 if the log cannot be reached within 2 s of its arrival, where it might have succeeded later.

## Test

`tests/known_issues/fixed/delayed_events/stale_stamp_lets_a_delayed_event_land_late.py` is a race, which it tries eight times. It showed the fault in both runs without the fix,
and in neither with it.
