# A server got 503 just after the partition with its keys had returned

Found by the rerun of an earlier bug's script.

## How it showed

Its first transaction after the outage was refused, in five runs of five. A retry went through.

## Cause

Keys that were fetched during the outage are archived as retired, and it was too soon to fetch them again.

## Fix

They are fetched again as soon as that archiving has ended.

## Test

`fixed/federation/server_is_refused_after_its_keys_return.py`.
