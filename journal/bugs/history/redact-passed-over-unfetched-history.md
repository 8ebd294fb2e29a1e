# `redact` passed over history that was not fetched

Found by the model-run test of the admin API.

## How it showed

The task was complete and listed nothing, but the spam was served whole once the admin paged back.

## Cause

A task walks only the events that the room holds.

## Fix

For another server's user, a room with a hole reports that as a failure, with the step that helps. It cannot know whether that user wrote there. To fetch it all unasked could
take millions of events.

## Test

`redact_misses_what_is_in_no_timeline.py`.
