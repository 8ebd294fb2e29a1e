"""One user's slow join does not delay what that room's server sends to our other users.

The answer to Bob's join is held back. Ann writes in that room and to Bea by turns, and Bea must get ten messages before Bob's join
gives up. With `--timed` each must come within 2 s, and with `--control` the answer is not held.
"""

# Timed: --timed

import asyncio
import sys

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
        for nth in range(10):
            welcome = await say(ann, room, f"welcome {nth}")
            await asyncio.sleep(0.2)
            has_come = await arrives(bea, chat, await say(ann, chat, f"hello {nth}"), 2 if "--timed" in sys.argv else 60)
            if not has_come or (joining.done() and not CONTROL):
                return "Bea's message waits for Bob's join"
        released.set()
        (await joining).ok("the join")
        return None if await arrives(bob, room, welcome, 60) else "Bob lacks what was said during his join"


run(case)
