# One member's references refused every sync of another

Found by the model-run stress test, and again by that of clients.

## How it showed

500 references of 60 KB in each of 20 rooms gave another member's every sync 413, although its answer was small. Short references that replaced one large state event did the same, from a few MB.

## Cause

The store sent each reference whole, with its `prev_content`, though a bundle names only its id. Nothing bounded a timeline's bundles.

## Fix

The store strips a reference before it sends it. Bundles count towards their room's share of the answer, and the oldest events leave the timeline if they no longer fit.
From format 6 on, the store also stops reading at that share.

## Test

`references_refuse_every_first_sync.py` and `replaced_state_refuses_every_sync.py`.
