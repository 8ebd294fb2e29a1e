"""`rooms purge` deletes all of a room's messages and blocks it. History that other servers have keeps no content if it
comes (docs/retention.md#what-goes).

Bob writes on his server while the link to ours is down. Afterwards our operator purges the room, and then the link comes back.
Our server must not serve Bob's message to Ann, who was in the room.

--control: the link stays up, so the message comes before the purge.
"""

import asyncio

from admin_kit import FAR, NEAR, operate
from fed import CONTROL, in_room, join, main, must_arrive, network, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR, FAR) as net:
        ann, bob = await net.user(NEAR, "ann"), await net.user(FAR, "bob")
        room, other = await bob.create_room(), await bob.create_room()
        for it in room, other:
            await join(ann, it, FAR)
        await net.quiet()
        token = (await ann.sync())["next_batch"]
        if not CONTROL:
            net.cut(NEAR, FAR)
        message = await say(bob, room, "forbidden words")
        await asyncio.sleep(2)
        await operate(net, "rooms", "purge", room, "--for-good")
        net.heal()
        await must_arrive(ann, other, await say(bob, other, "later"))
        await net.quiet()
        paths = [in_room(room, it) for it in (f"event/{escape(message)}", f"context/{escape(message)}", "messages?dir=b")]
        asked = dict(zip(["/event", "/context", "/messages", "/sync"], [*paths, f"/sync?since={token}"], strict=False))
        served = [name for name, path in asked.items() if "forbidden words" in str((await ann.call("GET", path)).body)]
        return served and f"a message from before the purge is served whole by {', '.join(served)}"


main(case)
