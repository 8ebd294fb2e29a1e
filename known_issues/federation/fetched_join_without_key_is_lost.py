"""A member whose key could not be had for a while is known afterwards.

Carol joins during Bob's join, so b.test has to fetch her event, and her server gives no key. With `--control` it does.
"""

import asyncio

from fed import CONTROL, Call, join, main, membership, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = await net.user("a.test", "alice"), await net.user("b.test", "bob"), await net.user("c.test", "carol")
        room, said = await alice.create_room(), []

        async def meddle(call: Call) -> int | None:
            if call.is_a("b.test", "a.test", "send_join"):
                await join(carol, room, "a.test")
                said.append(await say(alice, room, "welcome, Carol"))
            return 404 if call.is_a("b.test", "c.test", "key/") and not CONTROL else None

        net.before.append(meddle)
        await join(bob, room, "a.test")
        await must_arrive(bob, room, said[0])
        await net.quiet(1)
        net.before.clear()
        await asyncio.sleep(3)
        await must_arrive(bob, room, await say(alice, room, "this merges the tips"))

        async def is_in() -> bool:
            return await membership(bob, room, carol) == "join"

        return None if await eventually(is_in, 15) else "Carol is joined on a.test, and unknown on b.test"


main(case)
