# A rejection cast doubt on every later push

Found by a model-run test of the day's fixes. No release had it.

## How it showed

A gateway rejected one push key, and answered deliveries with `{"rejected":null}`, as Go writes an empty list. Another user's phone got one message six times in 35 s, and not the next.

## Cause

Only a list counted as the spec's form, so the rejection [set the gateway's habit](a-proxys-json-object-swallowed-a-push.md) and each delivery broke it. Every further rejection began the hour of doubt anew.

## Fix

`null` counts as an empty list. A rejection is believed and changes no habit, since it does not show how the gateway answers a delivery. That also serves one that answers deliveries with `{"ok":true}`.

## Cost

A proxy's object is believed if the gateway has given only rejections since the sync node started.

## Test

`a_rejection_casts_no_doubt_on_deliveries_and_prolongs_none`.
