# A device that said `offline` stayed online, and a resumed node brought a user back

Found by the model-run tests of presence and of users' reports.

## How it showed

A device that changed to `set_presence=offline` counted as online for another 32 s. A node that resumed after a hang showed a user online for
31 s, although she had stopped 41 s before.

## Cause

A poll that said `offline` said nothing, so its device lingered like one that had vanished. A paused node counts no ticks, so its devices had not
aged when it resumed.

## Fix

Such a poll takes its device's word back, at whichever node. If the user's state rested on nothing else, they go offline after 1.5 s, in which a
device at another node can take them. A node that has been out of touch listens for 2 s before it writes, and drops each device whose user the
others sent offline meanwhile.

## Test

`a_device_that_says_offline_ceases_to_count_at_once_wherever_it_says_so` and `a_worker_that_resumes_brings_nobody_back_who_has_gone` in
`crates/sync/presence/src/tests/mod.rs`, and `tests/known_issues/fixed/presence/device_that_says_offline_stays_online.py`.
