# One slow reader cut off all others

Found by the model-run test of limits.

## How it showed
One user read six first syncs, of 536 MB together, at 20 KB a second. Another user's sync of 2.9 MB, which took 11 s on her link, was cut off after 5 s at every try.

## Cause
Slow responses shared 512 MiB, and the newcomer was dropped when that was full.

## Fix
The user who holds the most loses their newest response, until the rest fit. A response that was made on the fast path counts for its peer's address.

## Cost
A very large response can now be cut off later than at 5 s, when others need its room.

## Test
`whoever_holds_the_most_gives_way_with_their_newest_response`.
