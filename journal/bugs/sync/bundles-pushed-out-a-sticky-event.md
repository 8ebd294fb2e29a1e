# Bundles pushed out a sticky event

Found by the model-run test of the fixes to writes and sync.

## How it showed

A timeline lost its oldest events to [its bundles](references-refused-every-sync.md). A sticky event among them was sent nowhere.

## Cause

The sticky section left out what the timeline had before that cut.

## Fix

The cut comes first.

## Test

`bundles_push_out_a_sticky_event.py`.
