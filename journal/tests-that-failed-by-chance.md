# Tests that failed by chance

**Problem.** Five different tests failed in six runs of CI, each on code that passed it in other runs. No test is run again when it fails,
so each had to be traced to the system or to the test.

## An invitee never read the shared history

`test_an_invitee_reads_the_history_that_was_shared` waited 90 s for Bob to read a message from before his invite. We suspected a lost to-device message,
since acknowledgements had just changed. That was wrong. Eight pairs of clients played the story at once, on six busy cores, and noted what Bob's matrix-sdk knew just before he joined.

| Before the join | Plays | Bob never read it |
|---|---|---|
| It had the keys' bundle, and knew the inviter | 240 | 0 |
| It had the bundle, and called the room invited, but knew no inviter | 5 | 3 |

matrix-sdk 0.18.0 lists an invited room before it has stored the invite's state. A join in between finds no inviter, and so never imports the bundle.
Its source shows a second race, which these plays did not meet: a bundle that comes after the join is refused if the sync brought that join before the answer to `/join` did.
A person takes too long to press a button for the first.

The test now waits until Bob knows the inviter and has the bundle, and then asserts the same. It passed 166 plays of 166 under heavier load. A bundle that Halyard lost would fail it at that wait.

## A login got 503 from a healthy cluster

In `test_operating.py` two of three nodes were out of touch with the log just after an import of 151 accounts, so we suspected the import.
But the test's other cluster, which was idle and shared nothing but the machine, lost touch within 75 ms of them, for 2.1 s. No log elected anyone.
So the machine had held some threads back. We do not know how. That boot had 63,886 direct compactions of memory, which may be the cause.

A node that had not heard from the log for 1.5 s failed every fence at once. That is right for a poll, whose device must be served elsewhere within 2 s.
For any other request it turned a hiccup into an error, and matrix-js-sdk does not repeat a login.

| Option | Verdict |
|---|---|
| The tests' drivers repeat a 503 | It hides from the tests what users would meet |
| A longer silence for everything | It breaks Takeover for a worker that is cut off |
| Tell a silent log from a cut-off worker | A log that does not run looks just like one that cannot be reached |
| **Other requests than polls wait 3 s more** | Chosen |

`/health` still fails after 1.5 s, so a balancer still cuts the waiting requests and sends them elsewhere. Without a balancer, a write at a cut-off worker is refused after 4.5 s and not 1.5.
The 3 s count from the start of the stall, so in a long outage requests are refused as quickly as before. Relays refuse at once, because their callers have other relays.

The first version let a waiting fence succeed while the feed was still stalled. A log that had come back with an old disk could then have passed it. Now the request waits for the stall to end, and then passes an ordinary fence.

## What a starved machine showed

All other scripts and tests of clients passed on twelve cores that builds kept full, where some took seven times as long as usual. Two failed, and both were the test's fault.

| Script | Why | Now |
|---|---|---|
| `restore_cuts_a_running_redact_short.py` | It gave 4,000 redactions 30 s, and they were half done | It fails when 30 s bring no progress, which is the fault that it is about |
| `random_repairs.py` | The log took over 6 s to start, so its operator forced too early, and was rightly told that there was nothing to force. The log then found its history lost | In just that order of events, the operator follows the new advice |

Two Rust tests failed there too.

| Test | Why | Now |
|---|---|---|
| `a_store_with_another_key_than_the_running_nodes_does_not_start` | The store was refused, but had joined the map. By the code, that happens if the running store takes over 0.5 s to say which key it has | A new store waits 3 s for that answer. The test is unchanged |
| `the_only_copy_survives_a_crash_at_every_step` | The node took longer to restart than `halyard admin split` waits for the log | The test first waits until the log answers |

## A stop is not instant

`pledge_vouches_for_an_old_log.py` once could not tell, because a log node took a pledge after it had been sent SIGSTOP. On a busy machine, a process's other threads run on until one of them handles the signal.
The launcher's processes now return from that signal only when the kernel reports them stopped, which covers every script that sends it through them. No assertion changed.

## What whole runs then showed

Of four runs of the release, two passed all 3,275 tests. The others failed three different ones.

| Test | Why | Now |
|---|---|---|
| `alias_stays_on_a_replaced_room.py` | [A real race](bugs/cluster/an-alias-stayed-on-a-replaced-room.md) in Halyard | Fixed. Forced with `--pause`, it showed in 6 plays of 6 before, and in none of 12 after |
| `pledge_vouches_for_an_old_log.py` | A node answered after SIGSTOP had been sent to it | The scripts' launcher waits until the process has stopped. The Rust tests' does not |
| `presence_wakes_those_who_share_a_room_and_is_shown_to_nobody_else` | It expected that a leaver still sees the others as online. That was a bug, and its fix takes effect a moment after the leave | It demands that the leaver comes to see them offline, and hears of no later change |
