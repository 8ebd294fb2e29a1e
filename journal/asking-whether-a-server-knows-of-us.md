# Asking whether a server knows of us

Synapse sends a change of devices to the servers that it has in the room at that moment, and never makes up for it. We made up for
it when one of its events showed that it had not known of us. [A server that writes nothing](bugs/federation/a-silent-synapse-hides-devices.md)
shows nothing. What we need is the moment from which it does tell us, since only a fetch after that is safe.

## Options

These were weighed on paper, except for the last.

| Option | Verdict |
|---|---|
| Have clients fetch again at fixed times after a join | A split can outlast any of them |
| Wait for an event of that server on a state that has us | A server whose users only read never writes one |
| Send our join to every server ourselves | Synapse answers 200 before it has judged an event, and this does nothing for an undone kick |
| Keep every remote user's devices, and compare them from time to time | A new store and steady traffic, for all rooms for ever |
| **Ask for a leave template until it cites our join** | Chosen. We already ask so after a join, and the template also names the server's tips |

After a removal in vain, the join is not proof enough: a server that has heard nothing of the fork has us too, and may get the kick
first. So we also wait until its tips resolve to every ban, kick, power level and join rule that we have, and to our view of its own
users. Two servers can differ on one of those for good, so clients are told at the first answer as well.

## What it meets

| It meets | What happens |
|---|---|
| Size | One errand for each other server of an encrypted room, which usually ends with its first or second request. Each user costs a commit, and a room's are made one after another. A server that is gone is asked daily after two days, until it or we have left |
| Retries | A repeated answer only has clients fetch once more. A doubt that arises during an attempt keeps the errand, as for any other |
| Failures | The errand is stored in the commit that raises the doubt |
| Rehearsals | The request passes the outlet, as all to other servers do |
| Upgrades | The errand is of format 8. Before the finalize, only a server's own events are made up for, as in 0.6.0 |

After a long split, clients are told up to ten minutes after it has healed, unless that server's events tell us sooner. Devices that
were missed under an earlier release cannot be known, and are found at their user's next change of keys.
