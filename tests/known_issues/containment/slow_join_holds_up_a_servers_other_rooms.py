"""One user's slow join does not delay what that room's server sends to our other users.

The answer to Bob's join is held back. Ann writes in that room, and then to Bea, who must get it within 5 s. With `--control` it is
not held.
"""

import asyncio

from cases import CONTROL, run
from fed import Call, arrives, join, network, try_join
from ops import say


async def case() -> str | None:
    async with network("near.test", "far.test") as net:
        ann, bea, bob = await net.user("far.test", "ann"), await net.user("near.test", "bea"), await net.user("near.test", "bob")
        chat, room = await ann.create_room(), await ann.create_room()
        await join(bea, chat, "far.test")
        asked, released = asyncio.Event(), asyncio.Event()

        async def hold(call: Call) -> None:
            if call.is_a("near.test", "far.test", "send_join/"):
                asked.set()
                await (asked if CONTROL else released).wait()

        net.after.append(hold)
        joining = asyncio.create_task(try_join(bob, room, "far.test"))
        await asked.wait()
        await say(ann, room, "welcome")
        await asyncio.sleep(0.5)
        has_come = await arrives(bea, chat, await say(ann, chat, "hello"), 5)
        released.set()
        await joining
        return None if has_come else "Bea's message waits for Bob's join"


run(case)
