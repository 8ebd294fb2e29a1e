# A record of standbys

Since 0.5.0 a user's state lives on two sync nodes, work passes a new queue, pushes and transactions are sent from memory, and
there are several new features. Their authors had tested each. This is the check of all of them together, by a model that wrote
none of that code and took the promises from the manual. `tests/run record` repeats it.

## The method

[The recorder](../tests/record/README.md) runs 3 log nodes, 4 stores, 2 relays and 4 sync nodes in three zones, behind the shipped
HAProxy configuration, with a proxy on every link between nodes.

- Twenty devices of ten users sync: with `state_after`, without it, and by sliding sync, with timelines of 1 to 50. Some stay
  behind HAProxy, some choose their own nodes, and one user sleeps for up to 45 s. They lose answers and go back to older tokens.
- About 120 writers send numbered messages, state, account data, receipts, to-device messages, keys, joins and leaves. Many hang up
  after a few milliseconds. Another server forks three rooms. Four users keep logging in and out, and one resets a password by mail.
- After each fault the writers pause. Each room's state and history are then read, and each device syncs from its own token, from
  an old one and from none.
- Every request is written down with its answer, and so is all that reaches the gateway and the other server. The judges read only
  that file.

The earlier recorders judged while they ran, so nobody could show that their judges notice anything. Here `lies.py` falsifies a
record that holds, in 31 ways, and names the rule that must catch each. The first round missed one: a restore that causes no full
resync passed if the device's first sync had begun while the cluster was still starting. That rule now goes by the age of the view.

## The promises

These verdicts are for a plain release build of `681b52eb`. Every play ran twice with different seeds, on a machine that was also
building. The first run of each had no zones, by the mistake [below](#the-recorders-own-mistakes), and of `nodes` only the
zones' faults were played again. The flood of one room was added last and played by itself, because no other play had drawn a 429.
Once the recorder was final, `nodes`, `recoveries`, `upgrade` and that flood were played again and held, the flood with 14,061
refusals. The rest of `storms`, and `lies`, were not played again.

| Promise | What the rules require | Verdict |
|---|---|---|
| Durable | Each acknowledged message and accepted remote event is in the history. A timeline skips and repeats nothing unless it is `limited`, and paging then gives exactly the gap | Kept |
| Once | A retry gets the same event, and a write that got 429 has no effect. A one-time key is given once. To-device messages come once and in order, and not again for an older token | **Broken** for older tokens before a finalize. A fault in HAProxy's repeats is fixed |
| Never late | State and account data never go back to an abandoned value. The last acknowledged join, leave or end of typing holds | Kept |
| Exact | Every view has the server's state and section for each room, forked ones too, and a forked room's members at its token. A new member of an encrypted room is in `device_lists`. Unread counts equal a count of the history, with muted rooms | Kept |
| Fresh | A sync has every message, redaction, state, account data, receipt, to-device message and change of keys that was acknowledged before it began | Kept |
| Monotonic | A token's position never falls, and only lost history causes a full resync | Kept |
| Ordered | Timelines have the history's order, and no event precedes one that it cites | Kept |
| Private | No timeline, push or search has a message from a time when its user was out. Redacted text stays away. To-device messages, presence and transactions reach only those whom they concern | Kept |
| Fair | A flood's admitted messages are stored once, and its refused ones not at all. Others are served meanwhile. The excess is refused at once | **Broken** in the last |
| Prompt, Takeover | Behind HAProxy, a message arrives within 2 s of its acknowledgement | Kept: [times](#times) |
| Writes resume | Within 1 s of a leader's death | Kept |
| Keeps polls | A rolling restart fails no sync behind HAProxy | Kept |
| Recovers | The status is in order after each fault, no node crashes, and no valid request gets an error other than a refusal | Kept |
| Restore, Forced recovery | Every earlier token gets a full resync, and no key is given again. A restore keeps what came before its backup, and drops what came after. Forcing loses nothing, also under sync nodes that run on | Kept |
| `no-disk-went-back` | The cluster serves without the store, with no loss and no full resync | Kept |
| Credentials | After a logout, a deleted device or a reset of the password, no node takes the token, and a waiting sync ends. A mailed link works once | Kept |
| Push | Each notification arrives, first in its room's order | Kept |
| Federation | Each event and to-device message is sent, in order | Kept |
| Search | An acknowledged message is found, nothing hidden, encrypted or redacted is, and `count` is exact | Kept |
| Presence | A node's failure sends nobody offline, and all end with everyone's last status message | Kept |
| `/notifications` | The highlights are exactly the mentions in the history | Kept |
| Dehydrated devices | The device holds each message once | Kept |
| Uploads in two steps | Of two racing uploads one wins, and it is what is downloaded | Kept |
| Upgrades | All of the above from the real 0.5.0 to this build, back, forward and finalized | Kept, with the exceptions above |

### Times

These are single runs on 16 cores, above all other work. The first figure is from a busy machine, where the single faults had no
zones and the client still repeated requests unrecorded. For a zone it is the worse of two. The second is from the final recorder
on a nearly idle machine. Few messages are under way at any moment, so a run can miss a short stall.

| Fault | The slowest delivery, s | The slowest message's acknowledgement, s |
|---|---|---|
| None | 0.17, 0.06 | 0.14, 0.03 |
| A rolling restart | 0.23, 0.06 | 0.16, 0.03 |
| A sync node is killed | 0.50, 0.07 | 0.23, 0.05 |
| A sync node is paused | 0.21, 1.04 | 0.08, 0.43 |
| A sync node is cut off | 1.81, 1.58 | 1.77, 0.03 |
| The log's leader is killed | 0.34, 0.07 | 0.34, 0.30 |
| A partition's leader is killed | 0.25, 0.07 | 0.19, 0.03 |
| A leader is paused | 0.56, 0.07 | 0.28, 0.03 |
| A relay is killed | 0.19, 0.06 | 0.12, 0.02 |
| A zone is killed | 0.36, 0.06 | 0.43, 0.02 |
| A zone is paused | 1.04, 1.01 | 0.37, 0.73 |
| A zone is cut off | 1.33, 1.23 | 1.24, 0.14 |

A node that is cut off still answers clients, so it is passed over only once it has missed the log for 1.5 s. That leaves little of the 2 s.

## What broke

- **Acknowledged to-device messages came again for an older token.** On `780b6008` that broke in every play. Acknowledgements
  [now travel in the feed](acknowledgements-in-the-feed.md), and it has not broken since in a cluster of format 7. Before a
  finalize it still does, as on 0.5.0. That is now a known issue with a script, and the rule skips acknowledgements from that time.
- **HAProxy could pass on a 429 for a message that was stored.** It repeats a message that a dying sync node dropped. If the next
  node refuses it, the client is told that nothing happened, although the first copy may land. A script shows that with mocks for
  the sync nodes. No real cluster has shown it: the record that suggested it was [mistaken](#the-recorders-own-mistakes).
  `haproxy.cfg` now answers 503 there. It reads the retries through `%rc`, which works on HAProxy 2.6 and 3.2. Not repeating writes
  would also have mended it, but would fail every send that a death catches. The checker wrote this fix itself.
- **An overload of a few rooms is queued, and not refused.** Twelve users each kept 250 messages under way in a room of their own,
  while the stores and sync nodes shared one core with eight busy loops. In two timed runs none of 25,701 messages got 429. Half
  took over 3 s, and the slowest 19 s. The sync nodes had read them. Other users' messages took up to 2.0 s to arrive and 2.4 s to
  be acknowledged. By a reading of the code, a round of the queue waits only for each room's next command, so a room's own line
  grows to its limit of 2,048. That is a known issue too.

## The recorder's own mistakes

| It reported | The cause |
|---|---|
| Writes wait for as long as a zone is away | The launcher had left the zones out of the plan, so one "zone" held two replicas of a partition. The stage now checks the status for zones |
| Nodes crash after a forced recovery | The nodes that return exit with 75 to be rebuilt, as the runbook says. Only that exit, after that fault, is excused |
| 318 messages that got 429 were stored | Each was under way when a sync node died. HAProxy closed the connection, and aiohttp sent the message again by itself, unrecorded. That is now turned off. It had also hidden failed syncs |
| Flooded messages are stored twice | Two flooding processes had used the same numbers |
| A stranger's presence is shown | They were remote members of shared rooms. Remote users' presence is no longer judged |

An earlier recorder, with bridges, delayed events, purges, threads, lazy loading and `/v4/sync`, played eleven faults on the same
build. It found only that a first sliding sync has fewer receipts than a running one, as [the manual](../docs/sliding-sync.md#extensions) now says.

## What it leaves out

- **Scale.** Outside the floods it makes about a hundred requests a second. Its times show that no timer is too long, and say nothing
  about a peak.
- **Resolution.** A forked room's truth is the server's own `/state` and `/members`. A state that is wrong everywhere would pass.
- **Wary**, and **Contained**. The other server is honest, and no play keeps a partition without its majority on purpose.
- Lazy loading, threads, ignored users, sliding windows and `/v4/sync`; bridges, delayed events, purges and OAuth; the archive;
  clock jumps, full or damaged disks, and unsynced writes. [The fault check](fault-check.md) plays those.
- Link previews, presence between servers, search's ranking and paging, pushes' counts, adding an email address by mail, and the
  smaller features such as default rooms, `timestamp_to_event` and notices.

## Behind each proxy

A short play of three faults held behind nginx, behind HAProxy 2.6, and behind nginx with either HAProxy, and CI now plays one for each chain. With `option abortonclose` in the backend alone, as 0.6.0 shipped it, the
play behind HAProxy 2.6 broke "the acknowledged value stays" once in 381 times. Redacted text is excused for 1 s and no longer 3. These plays also held with 0.1 s.
