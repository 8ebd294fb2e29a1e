# A change of profile that was given up on replaced a later name for one room

Found by the model-run test of recorded requests.

## How it showed
Ann's partition stalled for half a second. She hung up on a new display name, and then set another for one room. The first landed after all,
and its job overwrote the second.

## Cause
The job's writes were stamped with the position of the profile's commit, which came after the room's write.

## Fix
The request's position cannot simply take its place: a join between the request and its commit shows the old profile, and must still be
overwritten. So a member event that a user writes as given leaves a stamp of its own kind. The job carries both positions, and counts from
the request's against such a stamp, and from the commit's against any other.

## Test
`a_new_profile_that_stalls` in `crates/halyard/tests/panics.rs`.
