# Two kinds of invite passed their invitee's block

Found by the model-run test of clients.

## How it showed

An invite in `initial_state`, or a delayed one, reached the room's state although its invitee took none.

## Cause

Only `/invite`, `/state` and the list `invite` asked.

## Fix

One check serves `/state`, every event of a new room, scheduling, and sending what is due.

## Test

`invite_passes_the_block.py`.
