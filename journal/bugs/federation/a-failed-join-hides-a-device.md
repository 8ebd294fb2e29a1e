# Our users never learned of a device that was added during a join which its server took for failed

Found by [random honest use](../../playing-honest-use.md) with Synapse, in a replay of seed 517.

## How it showed

The answer to Synapse's `send_join` was lost, so Bob was joined everywhere but there. He added a device. A later join through a host showed Synapse that he was a member. Clients on both Halyards went on encrypting for his old devices.

## Cause

Synapse tells a room of no device while it takes itself to be out, and does not make up for that. Here Bob's membership had never changed, so no sync listed him.

## Fix

A server that knows itself in a room needs no host. So when we host a join, or a third server sends us one, our clients are told to ask again for those of its server's users who were joined before it.
That holds from `finalize` on, in encrypted rooms, for a server with up to eight members. It is done before we answer, and costs such a join one more read, and a commit for each of those users.

## What is left

If the host never sends us the join, and we only fetch it as another event's ancestor, nothing shows that it had a host.

## Test

`a_server_that_comes_through_a_host_again_has_its_members_devices_asked_for_again`.
