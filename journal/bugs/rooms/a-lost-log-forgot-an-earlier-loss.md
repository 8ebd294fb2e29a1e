# A lost log forgot an earlier loss

Found by the model-run test of the fixes to writes and sync.

## How it showed

A forcing gave up a delayed event's cancellation. The log was then lost, and recovery forced again. In 4 runs of 26 the event was sent.

## Cause

Not traced. It may be that no worker had marked the event between the two.

## Fix

The rule of [the case after a restore](a-restored-store-sent-a-cancelled-event.md) should cover it, since the stores then know two epochs.

## Test

`lost_log_forgets_an_earlier_loss.py`, which met it only by chance.
