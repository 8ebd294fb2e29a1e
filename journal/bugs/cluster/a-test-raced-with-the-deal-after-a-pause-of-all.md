# A test raced with the deal after a pause of all

Found by CI. `the_first_worker_back_from_a_pause_of_all_gets_those_for_whom_it_stands_by` got a 503 in one run of thirteen, which took 3 s longer than the others.

## Cause

The test was wrong. After an outage of all, HAProxy keeps a request to its shard's owner until the deal names another. We sent a request every 100 ms after one worker woke. Its own users were served
from 0.1 s on, and the dead worker's from 0.9 s. In between, theirs got 503 after three retries of a second each. The test took one user's answer for everyone's, and usually passed since its
first refusal was held for a second.

## Fix

The test waits until every user is served. That must take under 9 s, since a cold worker would get the others' users after 10.
