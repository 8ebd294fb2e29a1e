# Judging Exact from outside, in the middle of a run

## The problem

Exact says that a client's state equals the server's current state *at the token*. The simulator uses only public APIs, so
a token is opaque to it, and current state depends on which events the server had committed at that position. We wanted a
verdict on every response, with no false alarms and as few blind spots as we could manage.

## Options

| Option | Verdict |
|---|---|
| Compare with `GET /state` once writes stop (on paper) | A later change to the same key repairs a dropped delta, and forks change the same few keys all the time. It also takes the server's word for its own resolution. We keep it only as a second check, to tell a wrong resolution from a wrong sync |
| Stop all writes before each comparison (on paper) | Never sees a response that races a commit, which is where tokens fall inside batches |
| Decode our own tokens (on paper) | Exact, but it shares the server's idea of positions and cannot run against Synapse |
| Infer the version from the last timeline event (on paper) | The very mistake that we are checking for: state changes with no timeline event, and filters hide events |
| Concurrent writes, and a search for an order that explains the responses (on paper) | The most general. Each candidate order needs its own resolutions, and soft failure depends on the order |
| **One write at a time in each forked room, and a window for each response** | Built |

## How it works

Each forked room has one actor. Its changes form a line of versions, each with the time when it was sent and when it was
acknowledged. A response may show any version from the last one acknowledged before the request to the last one sent before
the answer, but none older than what the device showed before, or than any event in its timeline. Rooms run in parallel,
and devices poll freely, so responses do race commits.

Four details decide whether this raises false alarms or misses faults.

1. **A response can come before the oracle knows the version.** The server chooses a local event's parents, so we must
   fetch the event after the acknowledgement. Waiting for that would delay the next poll and spoil the latencies. The
   response is queued instead, and judged when the history is settled.
2. **Several versions can fit.** A lazy client cannot tell apart versions that differ only in members it does not hold.
   Picking the oldest would later demand a "changed" member that changed before the real token. Picking the newest would
   excuse a dropped one. We keep them all, and the next response must follow from at least one.
3. **Rooms that a response leaves out are judged too.** Silence is how a dropped delta looks.
4. **Only keys that were sent or have changed are compared**, since the view is known to be right at the last fit. A
   message in a room of 80,000 members costs no more to audit than in a small one.

The oracle calls ruma's resolver with full state maps and full auth chains, and counts a state's own events in its chain,
as the server does. Its only saving is to reuse the last answer when the input states are the very same objects.

## Does it catch anything?

The first runs against the server passed, which proved nothing. So we planted faults in the server's sync code, one at a
time, and ran `smoke.toml` (72 devices, 10 s, about 130 forks) against `serve`.

| Planted fault | Violations |
|---|---|
| No tombstones | Exact 83 |
| The deltas of 3% of positions dropped | Exact 30, Fresh 10 |
| 1% of events left out of timelines | Fresh 72, Durable 39, Ordered 12 |
| Timelines reversed | Ordered 139 |
| History visibility ignored | Private 2 |
| Superseded state events kept in classic timelines | Exact 2 |

The last two were caught only twice each, so a run shorter than this one may miss them. A seventh fault, skipping the
fence, made a join fail during set-up, so it never reached the checks.

Without planted faults there was no alarm in `forks-10k.toml` (230,641 audited responses, 2,641 forks, 1,101 merges) or
`failover.toml` (226,138 responses, five kills).

## What it cannot see

- A dropped delta with no timeline event looks exactly like a stale answer, and is reported as Fresh.
- Two writes racing *within* one forked room. Rooms without forks do get concurrent messages, but no state changes.
- The states in between while 500 tips arrive in batches: 500 full resolutions would take longer than the run. A response
  in that window that fits no version is let through. Any error in it stays in the view and meets the next response.
- Withheld branches hold only events that pass the auth rules everywhere. The specification does not say which current
  state a fetched event is soft-failed against, so any oracle would be guessing.
- A bug in ruma's resolver or auth rules, which both sides use.
