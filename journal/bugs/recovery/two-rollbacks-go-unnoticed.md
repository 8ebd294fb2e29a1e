# Two kinds of rollback went unnoticed

Found by a model-run review of recovery. The first is fixed but for a rest, and the second is a limit.

## A log that lacks only last commits

**How it showed.** The log's disk was copied, a user wrote once, and every node restarted with the log on the copy. A read of that
write got 404 until the commit was ordered again. That took ten seconds when a store was late, and for good beside a known loss.

**Cause.** A partition records a commit's position only with its next commit. So it took this one for a commit that was never
acknowledged, and agreed with the log.

**Fix.** A log that has restarted whole begins with a provisional reign. Nobody is answered as of one. It ends when the doubt has, and the
log has ordered what each partition's leader held. While history is lost nothing is ordered. The reign's number then says so, and a
replica refuses to answer without a commit that it holds. The cost is that after a whole restart of the log, reads wait as writes do.

The model-run test of this fix found two faults. That refusal went by a store's own doubt, so the followers on stores that ran on still
answered. And a partition with no copy up kept the reign provisional for good, which stopped everyone's reads. It is now waited for 10 s.

The rule is at the fence, since a refusal by the stores would miss what a worker answers from memory. Withholding the fence itself
would deadlock: stores behind relays need it to compare themselves with the log.

**Left.** A log with full disks cannot order those commits, and its reads are promised to go on. Its disks are then just as if the
commit had waited for room and was never acknowledged, so no rule serves both. The same holds while a partition stays away for over 10 s,
whose wait would otherwise stop all the others.

**Tests.** `no_read_misses_the_last_commit_that_a_log_lost_and_has_yet_to_order_again` and the three tests after it, in
`crates/halyard/tests/operations/lost_history/last_commits.rs`. `a_read_misses_the_last_commit_of_a_log_that_went_back_and_is_full`, in
`full_disks.rs` beside it, asserts what is left.

## A snapshot of memory

**How it shows.** The log's machines return to a snapshot of their memory too. The leader goes on in its reign, so a token from after the
snapshot is accepted once the log has passed its position.

**Why it stays.** No fix exists in which the log's state stays bounded. Every witness but the client has gone back, and no process can tell that
it has: its memory, its disk and its peers are as they were, and no promise rests on a clock. So the resumed log does just what one that never
stopped would do, and a snapshot may have been taken before any position. For each position of the epoch the log must then accept a token that saw
its own record there, and refuse one that saw another. The two devices can hold the same position and differ in nothing else, so the token must
carry something of that record, and the log must remember something to compare it with. A tag of k bits a position lets one lost token in 2^k
through. The partitions cannot supply it, since they keep no typing notices and drop old commits. That is state for every position, for good, on
the way of every sync, where the log now keeps no record at all. Forgetting old tags would reset honest tokens, against Monotonic, or admit
lost ones. More frequent reigns only narrow the gap, and need fresh random numbers, which a snapshot of memory repeats.

The device's token did not go back, so we looked again for a cheap way to use it. None is sound by itself.

| Way | What gets through |
|---|---|
| Take a signed token that is ahead of the log for proof of a loss | Every token, if a busy log passes them before one is shown. Nor does the proof say where the histories parted, so all tokens would have to be reset |
| Put the log's running hash into the token, and keep the hashes of recent positions | A device that returns later than that, which is the one that a rollback most likely cuts off |
| Keep the hash of every 1,000th position for good, and put the last before its own into the token | Tokens from the rest of the snapshot's thousand. On a quiet server that is all of them |
| Begin a reign when the wall clock jumps against the monotonic one | Whatever is ordered before the clock is set. A jump does not tell a rollback from a pause either, but a reign would be harmless |
| Begin a reign when the hypervisor's generation id changes | Hosts that give none, and what is ordered before the kernel passes it on |

The first and the fourth are built, since each covers what the other lets through, unless the log is busy before its clock is set. A token that is ahead now records a loss,
whose reign resets it. A jump of a second begins a reign, whose number also depends on the time. That costs two readings of the clock in each round.

The rest is listed among the limits, with its price: it can be avoided, but only by state that grows with every position.

**Test.** `a_log_that_returns_to_a_snapshot_of_its_memory_admits_a_lost_position` in `crates/base/model/src/frontier.rs` asserts what is left.
`a_token_that_is_ahead_within_its_reign_shows_a_loss_and_is_never_accepted` and `tests/known_issues/fixed/recovery/set_clock_keeps_the_reign.py` play the two rules on real nodes. No test resumes a real snapshot of memory.

## A snapshot of disks, without an archive

The cluster's disks, files and peers are then just those of one that was stopped at the snapshot and has now been started. That one must keep its one-time keys, so no rule can tell
until a device shows a later token. To drop the keys at every whole restart would hide it, at the price of all keys at each power cut and each restart of a single server.
