# Strangers' trays had no bound

Found by a model-run reading of the journal.

## How it showed

By reading: one party with many server names kept a tray for each, for good, in any room of ours whose id it knew. Each was judged again every hour.

## Cause

An honest server's join may yet come, so nothing left by age in a room that we are in.

## Fix

While over 32 servers without a member have a tray of one kind in a room, those that have not grown for a week are dropped. Nobody is put off, and members' trays stay.

## Cost

In such a crowd, an honest server whose join is over a week late loses the events that no later one cites.

## Test

`a_crowd_of_strangers_keeps_few_trays_for_good`.
