"""A transaction is under 1 MiB, and a bridge that comes back gets its queue (docs/bridges.md).

While a bridge is down, someone writes 2,500 short messages in its room, and a moderator redacts them all. The bridge
comes back. Like any program on `aiohttp` it refuses a body of over 1 MiB. It must get a message that is written next.
With `--control` nothing is redacted.
"""

import asyncio

from bridge_kit import NEAR, Bridge, listening, soon
from fed import CONTROL, in_room, join, main, network, say
from forkcheck.common import escape


async def case() -> str | None:
    async with network(NEAR) as net, listening(Bridge()) as bridge:
        bot = await bridge.add(net.servers[NEAR], net.session)
        ann, spammer = await net.user(NEAR, "ann"), await net.user(NEAR, "spammer")
        room = await ann.create_room()
        for user in (bot, spammer):
            await join(user, room, NEAR)
        await bridge.must_get(await say(ann, room, "before"))
        bridge.is_down, spam = True, []
        for _ in range(100):
            spam += await asyncio.gather(*(say(spammer, room, "buy now") for _ in range(25)))
        for first in range(0, 0 if CONTROL else len(spam), 25):
            paths = [in_room(room, f"redact/{escape(spam[n])}/{n}") for n in range(first, first + 25)]
            await asyncio.gather(*(ann.must("PUT", it, {"reason": "spam"}) for it in paths))
        bridge.is_down = False
        last = await say(ann, room, "after")
        has_arrived = await soon(lambda: bridge.has(last), 25)
        large = [it for it in bridge.sizes if it >= 1 << 20]
        if large:
            return f"a transaction of {max(large)} bytes was sent {len(large)} times; the next message came: {has_arrived}"
        if not has_arrived:
            raise RuntimeError("the bridge is not caught up, for another reason")


main(case)
