# A pass from Synapse deleted a shared file in a rehearsal

Found by a model's reading of the code.

## How it showed

Synapse deleted a file that a pass had copied. The next pass ran in a rehearsal, and deleted it from the server's folder.

## Cause

Only the takedown asked whether the cluster is the server.

## Fix

The one function that deletes files asks. Such a pass fails, and keeps its note of the file, so that a pass after a take-over deletes it.

## Test

`tests/known_issues/fixed/move/rehearsed_pass_deletes_a_real_file.py`.
