# States that skip

A claimed state, and a rejoin's, is a list of events that another server picks. We had argued that it can do no more than an old branch, since we only resolve it against
our own. That is false below room version 12. A resolution judges the disputed events by the undisputed ones, so a state with Ann's leave and without her ban
[drops the ban](bugs/federation/a-claim-dropped-a-leavers-changes.md). No branch has the one without the other.

## Options

All but the last two were weighed on paper.

| Option | Verdict |
|---|---|
| Resolve claims by version 12's algorithm | The liar's next event cites his claim and our tip, and that event's state must be the usual resolution |
| Lay our values over current state, as at a rejoin | The same event ends our tip, and with it the values |
| Refuse a claim that skips | Honest servers have such states after a state reset, and we would stop following the room |
| Put every skipped value back | An honest merge may have replaced it by a rival, which we would lose |
| Take the claim from before the leave | Its descendants would have her joined, and in an honest room that lets further changes lose |
| Put values back as below, and treat the claim as a loan, which a review replaces once the parents come | Built. The random histories then met reviews in the middle of their batches, and it gained nothing: the parents become tips anyway |
| **Put back only the values that the claim drops and the branch from before the skip does not** | Chosen |

A value counts as skipped if the claim has a successor of something that it cites, which forbids it and did not cross it. We know that if both have one sender, if the successor
cites it, or if the successor's own state has it. At first a value did not count if the claim had a successor of it, and a forged unban got through.

A rejoin's own state must stay what other servers have. So there only the trial merges, which decide what is overruled, go back behind the skip. Disputing the leave was not enough:
a disputed join ranks with no power, and delays all that its user did until the other side's changes are in. So both sides of those merges go back behind a user's own leave.

## What it costs

Each claim reads the values that it disputes, and their auth chains as far as it lacks them. One that may skip takes up to six more resolutions, or more if what is put back forbids
other values. We did not time that. After an honest state reset, we keep the dropped value until the claim's parents arrive.

## What remains

We can only put back what we know. A claim that comes before the skipped change still drops it, which is a known issue. What 0.6.0 dropped so cannot be told from a state reset, and is not mended.
A true old branch drops the changes of someone who was later demoted or removed, here as on every server.
