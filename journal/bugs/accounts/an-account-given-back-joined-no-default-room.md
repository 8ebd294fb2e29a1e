# An account that was given back joined no default room

Found by the model-run test of clients.

**How it showed.** After `accounts create NAME --lost`, the user was in none of the `default_rooms`.

**Cause.** That path wrote a command of its own, past the one that leaves the jobs for those joins.

**Fix.** It is a third kind of `NewAccount`. That is format 8, so until the finalize the command makes the joins itself, and names any
that fails.

**Test.** `fixed/restore/account_given_back_misses_the_default_rooms.py`, and `upgraded/newcomers_join_before_the_finalize.py`.
