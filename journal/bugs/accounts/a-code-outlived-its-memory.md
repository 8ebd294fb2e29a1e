# A code outlived what was remembered of it

Found by the model-run test of sign-on.

## How it showed

After six minutes, a device's code that had been used or declined could be allowed again, by anyone, and gave tokens. An authorization code that came
again after six minutes did not end its session. The page took a device's code for up to 30 minutes, while the device was told that it had expired.

## Cause

An answer was kept for a ticket's five minutes, and a device's code lasts fifteen. An expired code was refused before the store was asked whether it
was spent. A user code told its time only to a quarter of an hour.

## Fix

A final answer is kept four times as long as a device's code lasts. An expired code ends the session that it began, if any. A user code tells its time
to 15 s, from format 6 on, and is checked again when its user answers.

A spent code was forgotten after a day. It is now kept for as long as its session.

## Cost

A mistyped code passes the check once in 2,000 times, and not once in 80,000. It then belongs to no device.

## Test

`device_code_is_used_twice.py`, `late_replay_of_a_code_ends_nothing.py` and `user_code_outlives_its_time.py` in `tests/known_issues`.
