# Copied folders cancel delayed events

Found by the model-run record of clients under faults. It is open.

## How it showed

Two of three nodes were started on exact copies of their folders while the third ran on. Scheduled delayed events then failed with "lost history", although nothing was lost.

## Cause

The one original does not vouch for a majority, so the log records that history may be lost. A delayed event is then not sent, since its cancellation or its sending may be what was lost.

## Why it stays

Take a second run, in which the two are cut off from the third at the moment of the copy, acknowledge a cancellation, and are then started on those copies. Every disk and every message that
a running node has seen is the same in both runs. So no rule sends the event in the first and withholds it in the second.

Having a cancellation wait for all three replicas would tell them apart, but then nobody could cancel while one node is down. Sending in both runs would publish what its author had withdrawn.

A second look weighed three more ways, and built none.

| Way | Why not |
|---|---|
| A lease: without the third node, the two take no cancellation for some seconds, so a shorter gap hides none | Copying folders takes longer than any wait that a caller could bear |
| Ask the sync nodes, through which every cancellation passes | In the case that was found, two of the three stop with their folders |
| Send at least a call's leave, which is nearly always harmless | It would break an acknowledged cancellation. A caller who is still there restarts the event, which already keeps it |

The failed event keeps its content, and its user can read both that and the reason.

## Test

`keeping/copied_folders_cancel_delayed_events.py` expects it.
