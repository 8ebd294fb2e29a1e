# Readers never left a deaf relay on slow links

Found by the model-run test of the record, in our own change for slow leaders. With round trips of 40 to 80 ms, a relay that could send but heard nobody kept its readers. Deliveries were 10 s late, or all writes
stopped for as long as the fault lasted. 0.6.0 took 1.5 to 3 s.

## Cause

A relay that shows signs of life gets 300 ms of grace once a trial shows that the log answers. Any trial of over 300 ms was taken for a further stall of the log, and began the grace again. On slow links every trial takes that long.

## Fix

Only a trial that takes 300 ms longer than the last one begins it again.

## Test

`a_relay_that_is_heard_but_answers_nothing_is_left_however_long_trials_take`.
