# A repeated notice undid a leave

Found by the model-run test of what users report about other servers.

## How it showed

The repeat of a server notice's transaction joined the user again to the room that they had left.

## Cause

The user was joined and the room tagged before the transaction was looked at.

## Fix

The room is first asked whether it knows the transaction. That costs each notice one more round trip.

## Test

`repeated_notice_undoes_a_leave.py`.
