"""`bridges remove` ends a bridge's token at once (docs/bridges.md).

A bridge parks a `/sync` with its `as_token`. The operator removes it. Three seconds later Ann writes in its bot's room.
The poll must not bring that message. With `--control` the poll begins after the removal.
"""

import asyncio

from bridge_kit import NEAR, Bridge, operate
from fed import CONTROL, join, main, network, say


async def case() -> str | None:
    async with network(NEAR) as net:
        bot, ann = await Bridge().add(net.servers[NEAR], net.session, {"url": None}), await net.user(NEAR, "ann")
        await join(bot, room := await ann.create_room(), NEAR)
        poll = bot.call("GET", f"/sync?timeout=30000&since={(await bot.sync())['next_batch']}")
        poll = poll if CONTROL else asyncio.create_task(poll)
        await asyncio.sleep(1)
        await operate(net.servers[NEAR], "bridges", "remove", "relay")
        await asyncio.sleep(3)
        secret = await say(ann, room, "the bridge is gone")
        if secret in str((await poll).body):
            return "the removed bridge's token was given a message that was written 3 s after its removal"


main(case)
