# A retried registration found its name taken

Found by the model-run reading of loosened tests.

## How it showed

A registration got 503 and took effect. Its retry got `M_USER_IN_USE`.

## Cause

The request has no transaction id.

## Fix

As for [`createRoom`](../rooms/repeated-create-room.md): the worker notes an attempt that ended unanswered. A retry with that account's password then gets the first
attempt's device, with a new token. The password is checked and paced as a login's is. If the worker itself died there is no note, and the user must log in.

## Test

`unanswered_request_takes_effect_twice.py`.
