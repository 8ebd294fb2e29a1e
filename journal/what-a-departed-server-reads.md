# What a departed server reads

A server that has left must still fetch what it needs to check its own removal. We let it walk back from any stored event
at which it had a member. But it can make such an event itself, with our newest events as parents, by claiming a state or
by backdating an invite and a join. It then read everything said since its ban. The options were weighed on paper.

| Option | Verdict |
|---|---|
| Serve only servers that are in the room now | A server that lacks the parents of its kick could never learn of it |
| Start only from accepted events | A knock is accepted, and may cite a soft-failed join |
| Stop at its member event in current state | It can replace that event with a later knock |
| **Record the room's last event when one of its users stops being joined in current state** | Chosen. One row for each room and server, written only on a leave |

Events are numbered as we store them, so the bound is one comparison. It applies to every event of an answer and not only
to the start, since an old outlier can be placed later on a state that names new events. The bound is the turn's first
number or the removal's own, because the same commit may hold newer events.

A server that left before the row existed has none, and reads nothing.

Redactions and repeated handshakes had the same fault, a right taken from a state that the sender chose. Both now answer to
current state as well. A redaction's power is settled when it comes, so one that waits for its target outlasts a demotion.
