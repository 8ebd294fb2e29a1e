# The guest of an undone joiner stays, on their own server alone

Found by `tests/run interop honest`, in seed 855, one room in 1,000. It is a limit of Matrix.

## How it showed

Cat was joined on her own server, and had no membership on the other two. Messages from everyone changed nothing.

## Cause

The three servers' graphs were read from their data. Eve and Cat share a server.

```text
        ┌── messages of a server that was cut off ◄───────────┐
fork ◄──┤                 ┌── the room is closed ◄────────────┼── Cat speaks
        └── Eve joins ◄───┤                                   │
                          └── Eve invites Cat ◄── Cat joins ◄─┘
```

The cut-off side lacks Eve's join, so the merge checks it again, against the closed room, and drops it.

| Server | Got first | So |
|---|---|---|
| The other two | The merge | Eve was out when her invite came. It soft-failed, and so did Cat's join and all her messages. None became a tip, so nothing ever cited them |
| Eve's and Cat's | The invite and the join | It was sent the cause, and dropped Eve too. But where resolution has no membership for a sender, it takes the event's own auth event. So the invite passed, and then the join |

Every verdict is the spec's. Synapse was not run on this graph. By the same rules it would end the same, or keep Eve too, since it [sends no cause](../sync/a-user-removed-by-a-merge-is-not-told.md#what-is-left).

## Why no server can do better

| Option | The other story with the same bytes |
|---|---|
| The others take Cat's events, since resolution would keep her | A server whose join was undone dates an invite back, and so enters a closed room whenever it likes |
| Cat's server drops her with her inviter | The others got her join before the merge, and she is a member everywhere |
| It asks them, and believes a refusal | Her join is still on its way, or the host was restored, or lies. [That was built once, and undone](../sync/a-user-removed-by-a-merge-is-not-told.md#what-is-left) |
| The others send it their newest events | Those lack Cat but do not remove her, so its resolution keeps her again |
| They kick her | That needs a user's power, and no user asked for it |

## Test

In `crates/halyard/tests/federation/undone.rs`, `the_guest_of_an_undone_joiner_is_heard_only_if_she_came_before_the_merge` gives a host the same events in both orders.
`the_guest_of_our_undone_joiner_stays_and_can_be_invited_anew` is the guest's server, in room versions 10 and 12.
