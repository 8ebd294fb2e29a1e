# The badge stayed after a room was muted

Found by the model-run test of connectors.

## How it showed

Sync counted nothing, and the gateway still had 1.

## Cause

A change of the account woke no pusher.

## Fix

It wakes those whose gateway shows a count. Each then reads its user's rules, at most once in 3 s.

## Test

`badge_stays_after_muting.py`.
