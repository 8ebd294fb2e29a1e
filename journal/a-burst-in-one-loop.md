# A burst in one loop

**Problem.** On lived-in data a response cost a worker 82 to 87 µs, with its share of writes and the feed. A bare long poll costs 15, the floor is about 25, and
the budget was 45. Each parked poll was a task that ran three times for each response, and three pieces of code each judged what had changed for a device.

**Result. The budget is missed.** The loop, which reads, answers and sends, is now about a third of a worker, and half of that is the kernel. The rest is
the writes, the links to other nodes, pushes and the standbys. On a quiet 32-core machine a twelfth of lived-in Tern took 90, 89 and 85 µs a response, against 105, 114 and 91
for 0.5.0 in turn. That includes [standbys](warm-shards-one-queue-one-reading.md) and every other change of that design, and none of the last four rows below.

## What changed

Shares are of one worker's CPU, from single profiles on a machine that was busy with builds. Two workers had 4,500 devices each. The first profile had no beats and
the last had them, so the shares compare only roughly. **The loop was never timed against the same build without it.**

| Change | By itself | Its price |
|---|---|---|
| **Typing and receipts wait 950 ms for each user**, from their commit, except in a direct chat. They waited 500 ms for each room of over 20 | 2,040 to 2,090 responses a second for each worker, from 2,290 to 2,350: **11% fewer**. Beats merge a few too. With twelve workers and beats on both sides, about 7% | Rooms of 3 to 20 members now wait too |
| **A parked poll is a row**, and one loop visits the woken rows and sends their responses | The connection's own code, finding the user and parking went from about 7% to 5%. The scheduler and housekeeping went from 9.5% to 6.5% | A write, an attempt and a poll that repeats no earlier one each start a task |
| **One function says what has changed**, and may park a poll before its fence | Element X's connection for keys parks without a fence of its own | The account is borrowed by the short way and copied by an attempt |
| A user remembers where typing goes on | Hardly anything: 2.6% to 2.2%. Half of what was left was the search for changed rooms | |
| Counts advance in place, and a subscription is found by its room's hint | Opening a room went from 1.8% to under 1% | A slower answer to another device may have to read its counts |
| Each distinct list or subscription is parsed once for all devices | Parsing a new device's 19 KB, three runs in turn: from 243, 247, 239 µs to **69, 67, 67**. With one subscription, from 15 to 6 | 4 MiB |
| Recent rooms are kept in the order of their changes | Not timed. At most the 1.1% of that search | |
| A subscription that repeats its neighbour is skipped by comparing bytes | To **26, 26, 26 µs**. With one subscription, back up to 8 | A small reader of JSON's outer two levels, checked against `serde_json` |
| A worker is in bursts from a mean of 400 responses a second, until 200 | See below | |
| A quiet worker keeps watching its set of sockets | See below | |

## Half the load cost four fifths as much

A worker counted as busy in each 100 ms with over 1,000 responses a second. Lived-in traffic comes in clumps, so at 2,000 a second it kept crossing that line. While it counted as quiet,
it had the runtime watch the [set of sockets](pickups-and-batches.md) anew for each request. The kernel looks for loops whenever one set is added to another, and visits every socket for that.

That call was 3.9% of a worker at the peak. Another worker in the same play, whose threshold was next to nothing, spent none there. Their totals were 101.5 and 100.3 µs a response, which is within
the noise. At half the load a worker sits on the old line, so we expect much more there, and have not measured it.

## The roofline

One worker at 2,090 responses and 170 writes a second, at 101 µs a response on the busy machine. It had a standby's share of the other's users.

| | Share | The least (reckoned) | What is in the way |
|---|---|---|---|
| `send`, with loopback's receiving side; `recv`; `setsockopt` | 12.4%; 2.6%; 1.9% | The same | The kernel |
| Finding and rendering the answer, and parking | 11.7% | 5% | Cold memory. No part has over 2.4% |
| The token, and the hash of the body | 2.8% | 1% | A connection could keep what it last issued |
| The rest of the loop | 5% | 2% | |
| The writes' handlers | 13% | 4% | One write costs as much as four or five passes of the loop, and no step of it has over 1.3% |
| Links to other nodes | 11% | 5% | The kernel and TLS, for each packet |
| Pushes and other servers, with their HTTP client and reads | 9% | 4% | |
| The feed, bodies and standing by | 5% | 3% | |
| Sleeping, pickups and the scheduler | 18%, with the 3.9 above | 8% | 450 wake-ups a second |

So a perfect loop would take about an eighth off a worker. Reaching 45 µs needs the writes to be handled together, past `ruma`, and fewer wake-ups for each beat.

## Wrong guesses, and what was not built

| | |
|---|---|
| The plan took the loop for two fifths of a worker | Tasks were under a tenth. An [earlier profile](a-short-way-to-answer.md) had said so |
| A third of the responses would merge | Most typing is in direct chats, and a device hears something only every two seconds |
| Our first small play would show the peak's costs | It had too few writers for beats, and so no pickups. It cost 140 to 150 µs a response, of which sleeping was 11%. Later plays forced a period of about 16 ms |
| Skipping a subscription would be nearly free | It was most of the 65 µs |
| One loop for each thread, which owns its connections | Not built. A burst would wake every thread. A loop is started for each 128 listed rows instead, on any thread |
| A wheel of deadlines in place of a timer for each row | Not built. A row now touches its timer only when that goes off |

## What the rows and the waits meet

Neither is stored or sent, so forks, restores, upgrades and moves do not bear on them.

| It meets | |
|---|---|
| Credentials | Each look checks the session. A logout wakes the user's rows at once |
| Readers, removal | An answer is made from the same rooms by the same code as before |
| Failures | A user who is dropped wakes their rows, and the next attempt loads them again. A late signal waits that much less |
| Size | A row takes at most 752 bytes, besides its timer and its last head. An idle connection keeps its user followed for up to 75 s. A user waits for one signal at a time |

## What the parsed lists and subscriptions meet

| It meets | Answer |
|---|---|
| Readers | An entry is found by its dialect and its whole text, and holds only what that text means. So sharing it tells no device of another's |
| Size | 2 MiB for each dialect, once for the usual requests and once for large ones. A text that does not parse is not kept |
| All others | It is in memory, and depends on no room, account or format |
