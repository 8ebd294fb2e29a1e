# A silent partition counted as "nothing is redacted"

Found by the model-run test of connectors. A model-run reading of the admitted limits found that checks also held for too long.

## How it showed
A store hung before it could tell the sender of a redaction. The text left 2.3 s after that was acknowledged.

## Cause
The sender passed over a partition that gave no answer within a second. Events under a second old were not checked at all. And every check, also a push's or a
bridge's, held for a second, and a repeated one for two.

## Fix
Every transaction with an event is checked when it is ready to leave. A partition that does not answer holds back its rooms' events and receipts, and a new transaction is made of the rest.
A check holds for as long again as it took, at least 10 ms, and at most until a second after its start. Only a check that lapses before its body can use it doubles those bounds.

| Option | Verdict |
|---|---|
| Hold the whole transaction | One dead partition would stop all of a server's rooms |
| Give a partition a second each time | One that always takes longer would never send. It gets twice as long as it last took |
| Let a check hold for 10 ms from its end | A process that is paused with the answer unread would pass, and a busy node would check twice for each push |
| A read for each transaction | One event for 2,000 servers would be 2,000 reads. They share batches, and none is needed if the event is its partition's newest commit |

## Cost
A new event waits for a fence, and on a busy partition for a read, before it goes to another server. A request that needs a new connection is usually checked twice.
A dead partition's events that were already in memory now wait for it.

On a twelfth of lived-in Tern, the p99 of events to other servers was 217 to 218 ms with 0.6.0, and 244 to 246 ms with `814c75d3`, in three runs each of 90 s at the peak.
That build has other fixes too, and we did not trace the difference to this one. The p99 of deliveries to devices was 49 to 51 ms and 49 to 54 ms, and every promise held.

## Test
`fixed/federation/silent_partition_counts_as_unredacted.py`, `a_silent_partition_holds_back_only_its_events_and_their_receipts`, and the tests in `crates/federation/peers/src/clearance.rs`.
