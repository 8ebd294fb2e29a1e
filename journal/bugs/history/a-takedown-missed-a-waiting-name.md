# `redact` missed a member event that waited for its key

Found by the model-run test of clients.

## How it showed

The command reported success. When the spammer's key came, her abusive name showed.

## Cause

It read each held event as clients would, and they get a waiting member event without its profile. So it seemed to say nothing.

## Fix

It reads such an event whole.

## Test

`tests/known_issues/fixed/moderation/redact_misses_a_waiting_member.py`.
