# The way back to Synapse revived ended logins and used keys

Found by a model-run reading of the guide, which admitted it.

## How it showed

A user logged out on Halyard. After the guide's steps back to Synapse, their token worked again.

## Cause

Synapse's database is as the move left it, with every token and one-time key.

## Fix

The guide has one more step, which expires all tokens and drops those keys. Clients had to start afresh anyway.

All else that happened on Halyard is still lost, changes of password too. Only a move in the other direction could keep it, and none was tried.

## Test

`tests/known_issues/fixed/move/way_back_revives_logins_and_keys.py` runs the guide's SQL, on SQLite.
