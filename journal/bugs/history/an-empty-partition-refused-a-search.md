# An empty partition refused a search

Found by the model-run test of features.

## How it showed

A search whose filter named an unknown room got 503 after 10 s, if that room's partition had never been written to.

## Cause

A partition takes on the cluster's format with its first commit, and a search waited for that format.

## Fix

A partition without commits answers at once that it has nothing.

## Test

`search_names_a_room_of_an_empty_partition.py`.
