# A token that a bridge got on Synapse was an admin's

Found by a model-run reading of an earlier fix.

## How it showed

By reading: if that bridge was never added here, the token had its user's admin rights.

## Cause

Synapse's tokens do not say who got them, and only our own registry was asked whether a bridge might have.

## Fix

If Synapse names a bridge in its settings or its database, the last pass marks the registry as having forgotten one.

## Cost

Admins of such a server log in again after the move.

## What is left

A move that 0.4.0 ended left no such mark.

## Test

`test_no_token_is_an_admins_if_a_bridge_may_have_got_it` in `tests/clients/test_move_series.py`.
