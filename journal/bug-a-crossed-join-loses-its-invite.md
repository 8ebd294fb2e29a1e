# An invite is missing from history if a message crosses the join that follows it

Found by the model-run test of the fixes to federation.

## How it showed

Ann invited Bob, and spoke between the two requests of his join. No server failed. His invite was never in `/messages` or `/event`.

## Cause

Not traced. Release 0.2.0 has it too.

## What is left

No fix has been tried.

## Test

`known_issues/federation/crossed_join_loses_its_invite.py` shows it.
