# Remembered previews held a gibibyte

Found by a model-run test of the day's fixes. No release had it.

## How it showed

One account previewed 4,096 pages whose pictures had very long links. The sync node then held 1,019 MiB more, with no fetch under way.

## Cause

A link was cut to 4,096 characters before it was joined to its base and percent-encoded, which made up to 96 KB of it. It was kept with its page and with its failure, and both caches counted entries.

## Fix

Both caches weigh links, texts and errors by their bytes, and hold 16 MiB each. A picture's link that could not be fetched is not kept. The forms of push gateways' answers were also kept under links that a
client picks, and are now kept under a digest.

## Cost

Pages with very long links and texts are forgotten sooner.

## Test

`long_links_values_and_errors_count_by_their_bytes` and `a_pictures_address_that_is_too_long_to_fetch_is_not_kept`.
