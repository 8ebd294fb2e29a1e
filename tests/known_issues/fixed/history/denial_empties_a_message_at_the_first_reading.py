"""A server's denial of another does not change what the users of third servers read (docs/moderation.md).

Bob's room has 150 messages. His server denies c.test, so it gets Carol's next message only emptied, once Alice of a.test has answered
both her and Bob. Dave of d.test joins and pages back. Nothing fails, and a.test and c.test have her message whole. The fault is that
Dave gets it empty. With `--control` the room has 5 messages, so that no request for history names hers beside another event.
"""

from bridge_kit import operate
from fed import CONTROL, history, join, main, must_arrive, network, say

NAMES = ["a.test", "b.test", "c.test", "d.test"]


async def case() -> str | None:
    async with network(*NAMES) as net:
        alice, bob, carol, dave = [await net.user(*it) for it in zip(NAMES, ("alice", "bob", "carol", "dave"), strict=True)]
        room = await bob.create_room(room_version="10")
        for user in (alice, carol):
            await join(user, room, "b.test")
        said = [await say(bob, room, str(n)) for n in range(5 if CONTROL else 150)]
        for user in (alice, carol):
            await must_arrive(user, room, said[-1])
        await operate(net.servers["b.test"], "servers", "deny", "c.test")
        hers, his = await say(carol, room, "hello"), await say(bob, room, "beside it")
        for event in (hers, his):
            await must_arrive(alice, room, event)
        await must_arrive(bob, room, await say(alice, room, "reply"))
        await join(dave, room, "b.test")
        read = {it["event_id"]: it["content"] for it in await history(dave, room, 200)}
        asked = sorted({it.target for it in net.calls if it.source == "d.test" and "/backfill/" in it.path})
        return None if read.get(hers) else f"Dave gets Carol's message as {read.get(hers)}, and d.test has asked only {asked}"


main(case)
