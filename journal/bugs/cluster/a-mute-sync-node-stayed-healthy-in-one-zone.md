# A sync node that could not send stayed healthy, if all shared a zone

Found by the model-run test of the record. With `zone = "a"` on every node, such a node passed its health check, and a device got a message 10 s late.

## Cause

Only nodes of other zones were witnesses, and a node without witnesses never counts as cut off.

## Fix

If only its own zone has another sync node, all other nodes are its witnesses. It then failed its check after 1.7 s.

## Test

`witnesses_are_of_other_zones_if_one_there_could_take_over_and_none_if_nobody_could`.
