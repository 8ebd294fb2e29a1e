# A split during the last pass kept rooms and files that Synapse had deleted

Found by the model-run test of the operator's tools.

## How it showed

Synapse's admin deleted 400 files and 30 rooms after a pass. The last pass ran, paused for most of each 100 ms, while the cluster split. It said that the move
had ended, and in 4 runs of 5 some of those were still served.

## Cause

To find what earlier passes had copied, a pass took the list of partitions once, but read each page at a fresh frontier. The owners of a new child were on no page.

## Fix

Each page's frontier also says whether there is a further partition. A child gets the next id, so it is read after its parent. Rooms, files, accounts and entries all
use that one listing, and the move has no other walk over the partitions.

## Test

`a_split_at_any_point_of_a_listing_leaves_each_owner_in_it_once`. The case above is a race, so CI does not play it.
