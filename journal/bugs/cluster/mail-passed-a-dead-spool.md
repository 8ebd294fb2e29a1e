# To-device messages passed those in a spool whose own partition had died

Found by reading the spool's code.

## How it showed
A user's partition was down, and a server's message for him was spooled. Then the spool's partition died, his own came back, and the worker restarted.
That server's second message reached him before the first.

## Cause
A worker that could not read a keeper's list of servers took it for empty, or went by an older one.

## Fix
A keeper counts each time that it begins or ceases to hold something of a server, and puts that count on its partition's roster. An odd count means that it holds something.
That server's to-device messages then get 503 until the keeper is back, and other servers' pass. Each count is eight entries, so that a false match cannot end a spool.

A worker that cannot trust that roster, as after the log has restarted whole, makes every server's to-device messages wait for the keeper.

The test also showed that the roster of a partition with no commit yet was taken for one from before format 6. So its loss stopped downloads and, after a restart, federation.
A worker now gives such a roster the cluster's format.

## Test
`tests/known_issues/fixed/federation/mail_passes_a_dead_spool.py`, and `a_roster_shows_whether_a_keeper_holds_something_and_one_false_match_ends_nothing`.
