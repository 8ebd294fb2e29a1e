# A slow clock purged new messages

Found by the model-run test of the operator's tools. Fixed.

**How it showed.** Under a policy of 365 days, a node was started once with its clock two days behind. The five messages of a new room were gone.

**Cause.** History is purged in order, so an event that is dated far ahead would keep all later ones. It therefore counted as old. But "ahead" was judged by the present
clock, to which every new message is ahead once that clock is slow. Reading the code showed three more ways: a clock that is ahead, messages that were
written under a slow one, and one hourly note under a slow one, which dated all earlier commits.

**Fix.** A policy goes by [running time](../../../docs/retention.md#when-a-message-expires), which a worker measures on its monotonic clock and a partition adds up. A wait counts
only if no other note came in between, so two workers cannot count an hour twice. Each step judges anew in its own commit, so a room that lengthens its lifetime stops a purge. For an
operator's date, an event that is dated ahead goes only if an old one follows it, or a note shows that it came before.

| Judged on paper | Why not |
|---|---|
| A time that never falls | One start ten years ahead purges everything, and goes on doing so |
| Comparing the nodes' clocks | A single server has one, and cannot tell ten years of being off from a wrong date |
| One time that rises only by measured waits | It lags by all downtime since the founding. An age in running time lags only by the downtime of one life |
| Running time alone | A history that was moved in would be kept for another whole lifetime |

The model-run test of this fix found that 130 events dated ahead made `purge-history` purge nothing, since a step looked at 128. It now looks at 4,096, and a longer run waits for a note.

**Cost.** Two tables and two commands of format 6, so a policy purges nothing between the upgrade and `finalize`. Messages live longer by the downtime in their life, and by up to an
hour for each restart of a worker. An idle partition makes one commit an hour.

**Left.** The clock at a partition's first note is believed for what came before it. `purge-history --keep-days` reads the clock of the machine on which it is typed. The status does not say
that a purge waits.

**Tests.** `slow_clock_purges_new_messages.py` and `wrong_clock_purges_nothing.py` in `tests/known_issues/fixed`, which both fail on 0.4.0, and those in `store/rooms/src/purging/age.rs`.
