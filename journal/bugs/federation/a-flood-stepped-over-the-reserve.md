# A flood stepped over a small disk's reserve

Found by the project's own tests, on an optimized build.

## How it showed

Many servers flooded a disk of 256 MiB. In about a third of the plays on busy cores they got 503 after 10 s, and never 429.

## Cause

The folder grew in steps of up to 30 MiB, and the reserve was 16. In the two failures that were measured, one step took it from below the reserve to full.

## Fix

The reserve is at least 40 MiB, on any disk of over 213 MiB. A smaller disk can still fill so.

## Test

`many_server_names_within_their_quotas_leave_room_for_our_users`, which meets it by chance.
