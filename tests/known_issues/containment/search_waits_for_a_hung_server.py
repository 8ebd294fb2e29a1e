"""A search is answered from what is here (search.md), whatever another server does.

Bob searches a room that he has just joined, with context, while its server hangs. With `--control` that server answers.
"""

from cases import CONTROL, run
from fed import join, network
from lone import count_found, search
from ops import say
from waiting import held_up, timed


async def case() -> str | None:
    async with network("near.test", "far.test") as net:
        bob, ann = await net.user("near.test", "bob"), await net.user("far.test", "ann")
        room = await ann.create_room()
        for n in range(20):
            await say(ann, room, f"earlier {n}")
        await join(bob, room, "far.test")
        await say(bob, room, "hello")
        assert await count_found(bob, "hello") == 1
        if not CONTROL:
            net.servers["far.test"].nodes["node-1"].pause()
        return held_up("his search", [await timed(search(bob, "hello", 11, event_context={}))], 10)


run(case)
