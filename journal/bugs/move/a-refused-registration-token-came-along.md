# A registration token that Synapse refused came along

Found by the model-run test of outside programs.

## How it showed

Synapse had closed registration, or had left logins to Matrix Authentication Service, and refused an old token with 403. After the move a
stranger registered with it.

## Cause

At Synapse a token is a further condition on an open registration. Here it opens a closed one. The import copied the table without asking the settings.

## Fix

Tokens come only if Synapse's registration is open and has a flow that asks for one. The others are counted as left behind.

Nothing records what Synapse's settings were in a move by 0.6.0. So `finalize` names each token that a move has brought and that still admits somebody.

## Tests

`fixed/move/dead_registration_token_works_after_a_move.py` and `upgraded/moved_registration_token_is_named.py` in `tests/known_issues`.
