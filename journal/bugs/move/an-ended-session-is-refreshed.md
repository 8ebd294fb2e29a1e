# A session that had run out on Synapse was refreshed

Found by the model-run test of the move.

## How it showed

Synapse had `session_lifetime`, and refused a refresh token whose session was over. Halyard took it. Tokens that were yet to expire never did, which
the guide said.

## Cause

`ultimate_session_expiry_ts` was not read, and the other two dates only decided whether a token came.

## Fix

All three dates come. A refresh token's are stored with it. A session's end stands in place of half of its token's hash, so it reaches workers in the
messages that they get already. A check that forgets the end then finds no session at all. Such a session has no pass on a worker, so its messages
wait for the fence. The lifetimes of new sessions and the future expiry of accounts are settings, which the report now names.

## Test

`ended_session_is_refreshed.py`, under `tests/known_issues`. `test_sessions_end_when_they_would_have` in `tests/clients/test_move_series.py` lets each
date pass after the move.
