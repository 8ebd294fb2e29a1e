# A worker's cost by the beat

**Problem.** A twelfth of lived-in Tern was to take 2.0 cores, and its workers 1.05 of them. They took 2.1 to 2.4, at 85 to 99 µs a response, after [their loop had been
rewritten](a-burst-in-one-loop.md). Half the load cost three quarters as much as the peak, and no function of ours had over 1.5% of the profile.

**Result. The goal is missed.** The best play took 2.58 cores, with 1.60 on workers, at 65 µs a response and a p99 of 52 ms. It had three changes that we did not keep, which
together were 4% of a worker. Without them, and with the stores' own gains, `73cbd4eb` took 2.56 to 2.57 cores in a plain build, with 1.6 on workers, at a p99 of 47 to 52 ms.

## Timing a change of 2%

The same build's CPU differs by a tenth or more between two plays, even on a quiet machine. So no earlier entry could say what a small change gained by itself.

In `89259aad`, which is not on the main branch, each change is behind a switch. Every two seconds each worker draws all its switches anew, and notes its CPU time and its responses. A least-squares fit then takes out what is
peculiar to each worker and to each moment, which includes the host's speed. One play of 170 s gave 972 such spells, and **a standard error of 0.3 points for each of ten changes**. That commit's
`lab/turn` plays it. It sees only what a change does to its own worker within two seconds, and nothing of the latency.

| Change | A worker's CPU | Its sleeps | Its price | Kept |
|---|---|---|---|---|
| Typing, receipts and markers gather for 100 ms | **−2.9%** | +2% | They are written 50 ms later on average | Yes, until a worker is 60% busy |
| Pushes gather for 200 ms | **−2.7%** | 0 | A push's p99 goes from 70 to 250 ms | Yes |
| Transactions to other servers gather for 200 ms | −2.3% | −4% | Their events' p99 goes from 75 to 230 ms | Only after a transaction, so a lone event never waits. That form was not timed |
| The poll after a whole answer parks without a look at its user | **−2.2%** | 0 | | Yes |
| Rooms' members are read ahead 16 at a time | **−1.9%** | −10% | | Yes, at the same pace |
| A poll with news waits for its fence in its row, and starts no task | **−0.8%** | +1% | | Yes |
| No `TCP_QUICKACK` with each response | −2.6% | +1% | On loopback it only moves the acknowledgement to the client's core. [Small machines](what-a-small-machine-pays-for.md) gain a sixth by the call | No |
| One pickup in each beat, and not two | −2.1% | −5% | A message that misses it has already waited a period | No |
| Each thread reuses its last freed blocks, in front of `mimalloc` | −1.5% | +1% | 100 lines of unsafe code | No |
| Prefetching two pointers further into a woken user, and fewer sightings | −0.4% | 0 | | No |

Each thread now also keeps its batch's buffer and its compressors. They were 0.6% and 0.5 to 2.3% of our profiles, and were not timed.

## The beat

We had taken the beat for 20 ms. At this load it wavered between 14 and 16, and at half the load it was about 9, because it reached its full length only at 3,000 writers a second.
**So half the load had more beats than the peak**, which is most of why it cost so much. The full length now comes at 1,500.

These are single plays of 45 s at the peak, one after another, with one plain release build on a quiet 32-core machine. *On* is every switch above except the one for `TCP_QUICKACK`, so it
includes three that were not kept. The first play also made the world, and its host held it back, so it overstates the old cost: earlier quiet plays took 3.45 to 3.75 cores.

| Switches | Beat, ms | Cores | Workers | Stores | Log and relays | µs a response | p50, p99 in ms |
|---|---|---|---|---|---|---|---|
| Off | 14 to 16 | 4.03 | 2.44 | 1.18 | 0.42 | 99 | 22, 45 |
| Off | 20 | 3.01 | 1.94 | 0.81 | 0.26 | 79 | 22, 47 |
| On | 14 to 16 | 3.16 | 1.85 | 0.95 | 0.36 | 75 | 20, 45 |
| **On** | **20** | **2.58** | **1.60** | 0.73 | 0.25 | 65 | 23, 52 |
| On | 24 | 2.53 | 1.60 | 0.70 | 0.23 | 65 | 29, 62 |

By the third and fourth rows, the longer beat alone takes 18% off the cluster and 14% off its workers. Beyond 20 ms we saw only latency. The p99 of 52 is over the goal of 50. It is what a message takes
that just misses a lone pickup, so the second pickup stayed.

In the fourth play, three times the peak followed for 40 s: 81,300 deliveries a second on 6.2 cores, at a p99 of 106 ms against a goal of 100, with every promise kept.

## The slowest group of rooms

Its p99 had doubled from 0.4.0 to 0.5.0, and we had blamed the time that workers take to read their seats. But the slowest groups are those whose messages come from other servers, and they were
slower all through a play: a median of 54 to 72 ms, against 37. [A fix of 0.5.0](bugs/federation/a-denial-rested-on-clocks.md) had put a fence before each request of another server, and was never timed.
A fence costs a beat. The simulator also plays each such room's writes in turn, so its messages wait behind each other.

A denial already waits for every licensed worker, or until each partition has barred its licence. So a transaction's write can carry a [voucher](no-fence-before-a-message.md) instead.

| Option | Verdict |
|---|---|
| A voucher on every write of the request's task | Typing goes to the log, which checks none. Fetches run in other tasks, and a transaction that writes nothing would never be checked |
| **A first try for up to eight of the server's own events, and the whole way after anything unusual** | Chosen. The whole way is unchanged, and a repeat has no second effect. A transaction with typing, receipts or mail still passes the fence |

Its gain should be one beat for each such message. We have not timed it, nor run `tern-on-cores` since.

## The roofline

A parked poll must at least be read and written, and its response acknowledged.

| For each response at the peak | The floor | A worker |
|---|---|---|
| CPU, µs | 12 to 13 in a bare loop that never sleeps. 15 to 23 in three runs on a busy machine, with our pace and number of sockets | 65 |
| System calls | A read, and a share of a batch's send | 2.6: 1.2 reads, one `setsockopt`, and shares of the rest |
| Packets | 3 | The same 3. With writes and the 0.2 between nodes, a delivery takes 3.6 |
| Context switches | A share of one for each pickup and burst | 0.12. Each worker makes 254 a second, where it made 421 |
| Bytes read | The client's request | 2,900 |
| Cache misses | | Unknown: the machines have no counters |

**So a worker is three to four times its floor**, and what remains is spread thin. This profile is of `681b52eb` on a busy machine. The kernel has 33% of it.

| Part | Share, % |
|---|---|
| Looking at a user and rendering | 15 |
| Sending responses, with `setsockopt` | 18 |
| Reading requests, with pickups and the token's hash | 7 |
| The rest of the loop | 9 |
| The feed and its bodies | 11 |
| Write handlers | 11 |
| Links between nodes | 8 |
| Push and federation | 7 |
| Sleeping, waking and housekeeping | 8 |
| Other | 8 |

Only 46% of a worker's CPU follows its responses from one spell to the next. The feed is the largest cost that every worker pays whole, so fewer and larger workers should be tried before the loop is
tuned again.

## Pushers, and doing nothing

These are rough, from a busy machine. On `780b6008`, before pushes gathered, `tern-pushers` made 1,470 pushes a second and took 5.56 cores, against 5.26 without. The two plays were minutes apart, so
the profile says more: push was 17% of a worker. The goal is at most a quarter more.

| Side by side, % of a core in three spells of 15 s | 0.5.0 | `681b52eb` |
|---|---|---|
| An idle `serve` | 2.2, 2.4, 2.4 | **2.6, 3.0, 2.6** |
| A quiet cluster | 10.7, 12.3, 12.5 | 12.7, 14.2, 11.8 |

The goal was no more than 0.5.0. About half of the excess in `serve` was the dealer, which built a table of shards at each tick.

## Wrong guesses

| We guessed | But |
|---|---|
| `mimalloc` hands out cold blocks, which would cost 5 to 10% | A stack of the last freed ones gained 1.5% |
| An answer waits mostly for its user's memory | Fetching more of it ahead gained nothing that we could measure |
| System calls were worth batching further | A response already makes only 2.6, and their time is the sockets' own |
| A response would be far cheaper at three times the peak | It cost 64 µs there, against 65 |

## Not built

| Option | Why |
|---|---|
| Messages in rooms of over 300 members wait 300 ms to share a response | Their goal of 500 ms would allow it, for about 4% of a worker (reckoned). But a third of all messages' deliveries would be ten times slower |
| Reading a poll only when its user has news | The bytes may be another request, or a poll that must not wait |
| A standby keeps bodies undecoded | At most 2% by the profile, for a second state of a room |
| Licences in place of the fence before each push | A room's calls follow one another, so a gateway 50 ms away allows 20 a second without any fence, and 13 with one (reckoned). For that, every redaction, purge, rule and removed pusher would wait for a roll call. So a very busy room's pushes still fall behind |

## What the waits and the first try meet

Nothing here is stored, and nothing new is sent, so forks, restores, upgrades and moves do not bear on it. A store of 0.5.0 checks a voucher on any command.

| It meets | |
|---|---|
| Readers, removal | A push gathers before it is chosen, and its fence still comes just before its call. A transaction that has waited a second is checked for redactions, as before |
| Credentials | A signal gathers before its fence. A poll that parks without a look checks its token's expiry, and a logout wakes it. A denied server's voucher is refused |
| Retries | A signal's wait counts as time unread, so its stamp is as safe as one that waited for a pickup. A first try that is given up may land late, and the whole way then finds its events known |
| Failures | A poll that waits for its fence is woken when that fails too. No first try is made while a partition is down or a spool holds anything of that server, and one is given up after 250 ms |
| Rehearsals | The same tasks send, through the same outlet |
| Size | Those who gather are requests and tasks that are bounded already. Each poll waits for its fence in its row at most once |
