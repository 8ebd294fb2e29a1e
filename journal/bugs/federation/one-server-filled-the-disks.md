# One server could fill the disks

Found by a model-run reading of the docs.

## How it showed

Other servers had no quota.

## Cause

Only the requests of clients were counted.

## Fix

A server pays for what its requests store, [as an account does](../accounts/one-account-filled-the-disks.md). Once it has lately written as much as is free, its transactions, joins
and invites get 429. Nothing is dropped, so it sends the same again when there is room. An account's eighth would have put off a large honest server on a small disk.

The model-run test of this change found that delivered to-device messages counted too, so one user silenced her server with 2 of 300 MiB in use
(`one_user_silences_her_whole_server.py`). No server is now put off until the disk is half full.

## Cost

While a server is put off, its users are not heard here, and nor are their changes of keys.

## What is left

A [later fix](../accounts/two-ways-round-the-quota.md) added refunds, the right disks and a reserve.

## Test

`a_server_that_floods_is_put_off_while_there_is_room_for_others`.
