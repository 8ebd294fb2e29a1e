# A restart or a slow provider signed users out

Found by the model-run test of clients and connectors.

## How it showed

A worker got SIGTERM during an inquiry, or the provider took 17 s. A minute later all that user's sessions ended.

## Cause

We dropped the answer, which held the only good refresh token. The refusal of the spent one looks like a removal.

## Fix

A worker that stops waits for such answers, for up to 5 s, and asks nothing more. One that runs waits two minutes.

An answer that a crash or the network loses still has that effect. To pass over the refusal that follows would keep a session that nobody can be asked about any more.

## Test

`fixed/accounts/orderly_restart_signs_users_out.py`. `access/lost_answer_of_a_provider_signs_a_user_out.py` shows the rest.
