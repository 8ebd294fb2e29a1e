# The tips from before a rejoin

A rejoin brings a state on its host's word. Since [claimed state](claimed-state.md#rejoins) we kept our old tips whenever that state
lacked something that we knew, so that a dishonest host could not lift a ban. But honest merges drop things too. The kept tip was
then an ancestor of the rejoin, and resolving against it [threw members out on every
server](bugs/federation/a-rejoin-throws-other-members-out.md). Only the history of our absence tells the two cases apart, and it may
be of any length.

## Options

These were weighed on paper, except for the last.

| Option | Verdict |
|---|---|
| Always drop the old tips | A banned server can host our rejoin and lift its ban |
| Keep them, and only stop citing them | Other servers are safe, but ours still drops the members, for good beyond 5,000 missed events |
| Fetch the absence before the join is committed | Unbounded, and in room versions 1 and 2 it proves nothing |
| Refuse the join, and try the next host | One old state reset would lock our users out of a large room for good |
| Believe a host whose user has the power to make the change | Wary promises that we take no server's word for the state |
| Write the lacking values into the rejoin's own state | Simple, but every descendant inherits them. After a rejoin during a split we would compute another state for the merge than everyone else, and reject honest events |
| Cite the tip once whole history shows that it is no ancestor | Correct by the spec, but our event would still drop everyone who joined since a closing that only we had taken |
| **Lay the lacking values over current state alone, unless the host's auth chain overrules them** | Chosen |

Every event's own state stays what other servers compute. So an upheld value can only soft-fail events, and when it ends, current
state is right again at once. The old tip stays among the tips, so the code that ends a tip by a descendant or by confirmed history
needed no change. A tip is a former one if its number is below that of our entry, which needs no new row and also covers the rooms
that 0.6.0 stored.

## What overrules a value

One resolution of what we knew against the host's whole state is not enough. A ban by a moderator who was demoted in the split, and
promoted again later, wins that one. So we look in the host's auth chain for single events that forbid the value or have its key,
and resolve against each. A dishonest host could have offered that very state to 0.6.0, with the same result. The winner must be
one that the host's state has or follows, or a host could jump from an overruled value to any older one.

Only events that had not counted here can overrule, and we do not resolve against the host's whole state at all. That would let a
host drop any change whose sender has since lost the power, and the honest rooms of the random test did not need it.

A value also yields if we know that it crossed an event which forbids it, since other servers may then have soft-failed it. The
first form of that took a user's leave for forbidding itself, which the random test of dishonest hosts found. The second
believed a claimed state about what had crossed what, so a liar could later drop the encryption of a member who had left.

Resolution also kept a banned moderator's later changes out. Upheld values do that by the auth rules: a change that they forbid
stays out of current state, as does whatever only that change allows. That also keeps the automatic kick from acting on a closing
that only we have. The first form followed only joins and invites, so [a puppet got
through](bugs/federation/a-rejoin-host-lifts-a-ban-through-a-puppet.md).

## What counts as later

A membership or power levels must have ours in their auth chain. Other values cite no predecessor, so they must be new to us, deeper
and dated no earlier. Any other goes to the resolutions above. Sending all of them there would use up the 128 in a large space.
At first every value but a membership was later if it was new to us, which [a lagging host
disproved](bugs/federation/a-rejoin-brings-back-an-older-visibility.md).

## Citing one after all

An upheld ban protected our messages only here, so [the banned user read them on his own
server](bugs/federation/a-banned-user-read-what-followed-a-rejoin.md).

| Option | Verdict |
|---|---|
| Put off the rejoin until its host has our last events | Nobody could come back while transactions fail, and a third server's ban would still be missing |
| Cite a tip that is no ancestor of the rejoin | A closing that only we had would then undo the rejoin, and a liar's state would get the whole resolution that it is denied above |
| **Cite it if the merge also gives exactly current state** | Chosen. Nothing changes here, and other servers get an ordinary merge |

We know that a tip is no ancestor when we hold all of the rejoin's ancestors that are deeper, and none cites it. Depth is its author's word, but
a member who lies about it could as well cite the tip himself. A message that is written before our absence is fetched still passes by the tip.

## What it meets

| It meets | What happens |
|---|---|
| Readers | An event whose own state has a looser visibility than an upheld one gets a doubt with the stricter. An upheld membership caps the one in the event's own state |
| Late keys | A review enters by the rejoin again, with what has been checked since |
| Size | At most 128 resolutions at the rejoin. Later ones cost what current state upholds and leaves out, at each change of state |
| Upgrades | Nothing new is stored. Former tips are not cited from the first start, and a migration mends current state after the finalize |

## What remains

An honest host's state can lack a value for a reason that its auth chain does not show, such as a closing that nobody cited and
that was reopened. None of the random test's 150 healed rooms had one, and fetching the history puts it right. Beyond 5,000
missed events, and in room versions 1 and 2, such a value stays on our server until its key is set again.

A lying host can admit a ban, and add changes by the banned user that cite his earlier join. Those [replace nothing that we
knew](bugs/federation/a-rejoin-host-lifts-a-ban-by-older-rights.md), and [add no
setting](bugs/federation/a-banned-moderator-set-a-new-key-at-a-rejoin.md), but they can still add a member.

The stale tips that our events cited without a rejoin have another cause. In the one room that we traced, a peer took us to be out
of the room and refused `get_missing_events`, so its event came on a claim, which ends no tip. Our user spoke within the second before the
history arrived. We left that alone: an event of ours that cited only the claim would hand a liar's state on to every server.
