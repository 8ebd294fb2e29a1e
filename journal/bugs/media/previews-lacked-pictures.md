# Previews lacked ordinary pictures

Found by the model-run tests of outside software, of users' reports and of accounts.

## How it showed

A PNG was left out if its type was `binary/octet-stream`, if its host went by `Accept`, or if the page had a `<base>`. And when the first asker's daily allowance was spent, or the media store was
away for a moment, everyone got the preview without its picture for an hour.

## Cause

One fetch served pages and pictures, and believed the type. The whole preview was remembered, with whatever had failed inside it.

## Fix

A picture is asked for as one, and told by its first bytes. Pages and pictures are remembered apart, by one type with one rule: what is whole holds for an hour, a fault for a minute, and a limit of
the asker's own is not remembered at all. So a logo that a thousand pages share is also stored once.

## Cost

A link that leads straight to a picture is requested twice. The first request ends after its first piece.

## Tests

`preview_lacks_an_ordinary_picture.py`, `spent_allowance_takes_everyones_picture.py`, `a_picture_is_asked_for_as_one_and_told_by_its_bytes` and
`a_fault_is_remembered_for_a_minute_and_one_askers_limit_not_at_all`.
