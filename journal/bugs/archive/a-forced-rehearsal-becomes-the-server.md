# A rehearsal whose log was emptied and forced became the server

Found by a model-run test of the operator's tools.

## How it showed

The loss of the log's disk was practised on a rehearsal. After forcing, it pushed a test message to a real phone, and took the archive.

## Cause

Only the log's folders said that it was a rehearsal, and a log without any was the server.

## Fix

Each store keeps a file `rehearsal` until it hears that the cluster is the server. A log with no standing asks the stores first.

## Test

`tests/known_issues/fixed/archive/forced_rehearsal_becomes_the_server.py`.
