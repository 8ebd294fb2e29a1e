# A late write must not land over a later one

**Problem.** With two stores down for 3.5 s, a client hung up on value 1 and got 200 for value 2 from another worker.
18 of 20 keys ended at value 1. Jobs had the same fault: after a failover, a rename ran again and put an old name over a
newer one, or over a name set for one room. Request ids stop a second effect of one write, and say nothing of two.

The options were weighed on paper. Only the chosen one was built.

| Option | Verdict |
|---|---|
| Cancel the handler when the client hangs up | Attempts that are already in a paused store's socket still land. A paused worker does not even know |
| Stamp writes with the time, and keep the latest | A worker whose clock is ahead would undo acknowledged writes |
| A deadline in each write | The same clocks |
| Stamp with the log's position, and keep the highest | Not enough alone. With the stores down the log stands still, so both values have one position |
| A strictly rising ticket from the log's leader, with each fence | Breaks every tie, but changes the log and the relays, and a paused worker still gives its stale request a fresh ticket |
| Answer the loser 200 and drop it | An acknowledged state event would be missing from the timeline |
| Keep stamps only in the leader's memory | No rows, but every failover sends all writes in flight round again, and jobs need rows anyway |
| **A fenced position, then a look at the socket; a write passes only on proof; the worker repeats the loser if its client still waits** | Chosen |

## Why it holds

The worker passes the fence, notes the position, and then asks the kernel whether the client has hung up. If not, anything
that the client sends after hanging up gets that position or a higher one. So a write whose position is higher than the
key's last cannot be an earlier, abandoned one. At one position, a counter orders the writes of one worker. Any other
write is refused, and handled again from the start with a new stamp, for which it must pass the same look at the socket.

We first meant to restamp only the refused command. A join would then carry a profile read before its stamp, and would shut
out the rename that it had missed. So the whole handler runs again, and is not charged to the rate limit twice.

A write that changes nothing must still leave its stamp: set 0, give up on 1, set 0 again. That makes it a silent commit.

A client can also give up without our hearing of it, when its network is gone or a proxy holds the connection. A loser
that has waited 2 s, and whose rival seems to have come later, gets 503 instead of another round. At equal positions the
time decides "seems". It never lets a write through by itself, so a wrong clock falls back on the rule above.

Messages and to-device messages get no stamp, no look at the socket and no row.

## Jobs

A rename's job reads the profile when it runs, and stamps its writes with the position of that change. Stamping with the
request's own stamp was the first idea. It fails for a join that arrives after the rename's request and before its commit:
that join has the higher stamp and the older name.

A change of keys is queued for other servers by a job too. Only that account's jobs write there, so the commit's number
serves as the stamp, and an update that runs again cannot follow a newer one.

A job lists the user's rooms once, and so missed a join in flight.

| Option | Verdict |
|---|---|
| The worker reads the account again after the join | Lost if the worker dies, or has answered 503 |
| Note the join at the account first | A second commit before every join, and notes to expire |
| **The join's commit holds a job that reads the account** | Chosen. Each side looks after it has a position, so the second sees the first. It costs a read and a silent commit after the answer |

## When the log's history breaks

The drill of a forced recovery once showed account data going back to a write that had been retried across the recovery.
A new epoch can give out positions again, so a stamp passed any stamp of another epoch. Epochs are random, and the rule held
in both directions: an attempt still on its way from the old epoch passed the newer write. The same rule missed jobs and a
log rolled back within one epoch. There a lost position let a stray in, or kept a key shut until the log had caught up.

| Option | Verdict |
|---|---|
| Number the epochs | A lost log, or two restores of one backup, give one number twice. It does nothing for a rolled-back log |
| Leap the positions in a new epoch | The same |
| Let any current stamp pass a lost one | A job that runs again has a current era and an old change, and would undo a name set for one room |
| **Refuse a stamp whose era the log does not admit, and pass one that has seen the last write's commit** | Chosen |

The partition asks the log about an era that it does not know, as it does for reads, and checks again in the command's turn.
A job of a lost era gets an error that makes it run again, because a refusal would drop it. Seeing the commit is no new proof in
an unbroken history, where a commit lies after its stamp, so it costs a lookup only on the way to a refusal.

## A long wait for the stamp

Under the check's flood, two writes landed over later ones, 6.7 s or more after they were sent. Their clients had moved on
after 4 s and left the connections open. The 2 s were counted from the stamp, and a request now waits for admission and for
its sender's share before that. So they count from its arrival, and a request that has waited longer gets the stamp that it
would have had before the wait. That is unfenced, but a lower stamp can only be refused more often.

Seed 41004 showed the same wait in another place. A worker was paused for 4.5 s, and two requests lay in its sockets while their clients moved on
without closing them. It counted from when it read them, and gave them fresh stamps. It now asks the kernel when the last byte came, which costs
a stamped write one system call. A request that is 2 s old by then is taken for abandoned, and gets 503 even if it had no rival.
Keeping stamps of the past would spare that one. But two requests in one pause would get the same position, and be ordered as they happened to be read.

## Requests of several writes

A new room's alias was claimed first, and stayed if the room never came. Now an alias counts only once its room exists.
Whoever finds one without a room has that room's partition rule the room out, and then takes the name. Having the alias's
partition create the room by a job would also leave no dead alias, but the client's retry would get `M_ROOM_IN_USE` for a
room whose id it never learnt. The chosen way also frees the dead aliases that are already stored.

A to-device request is one write for each recipient. Making it atomic would take two rounds on the path that key sharing
waits for, so its 429 became a 503, whose retry fills in the rest. A claim hands over the keys that it did get.

A registration that loses the race for its name [gets its token's use back](the-last-late-writes.md#a-registration-token).
That was turned down at first: two requests with one token and one name share a use, so a plain refund would make the
winner's account free.

## What the fault check sees

Its writers used to give a key up after an attempt that got no answer, which hid all of this. They now keep to it, and an
errand renames, sets a name for one room and hangs up on a write all the time. Seed 4 against `7bac71a` fails, with the
global name over the room's. Seeds 1 and 8 and flickering seed 3 pass with stamps (debug build, one run each).
