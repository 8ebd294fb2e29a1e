"""A worker trusts for a second that its transaction is the newest. So the next one sends no later one within that second.

The bridge's worker is replaced while a transaction is refused, and another message waits behind it.

--control: the time is not judged.
"""

import time

from aiohttp import web
from ops import CONTROL, in_room, run, say, sites
from warden_kit import Bridge, soon


async def main() -> list[str]:
    class Timed(Bridge):
        async def take(self, call: web.Request) -> web.Response:
            for event in (await call.json())["events"]:
                (refused if self.is_down else came).setdefault(event["event_id"], time.monotonic())
            return await super().take(call)

    refused: dict[str, float] = {}
    came: dict[str, float] = {}
    async with sites() as (site,), Timed() as bridge:
        await site.launch("log-1", "store-1", "sync-1")
        bot, ann = await bridge.add(site), await site.user("ann")
        room = await ann.create_room()
        await bot.must("POST", in_room(room, "join"), {})
        await bridge.must_get(await say(ann, room, "first"))
        bridge.is_down = True
        old = await say(ann, room, "old")
        if not await soon(lambda: old in refused):
            raise RuntimeError("the bridge was not tried")
        new = await say(ann, room, "new")
        site.kill("sync-1")
        bridge.is_down = False
        site.start("sync-1")
        await bridge.must_get(new, 40)
        apart = came[new] - came[old]
        return [f"the next transaction came after {apart:.2f} s"] * (apart < 1 and not CONTROL)


run(main)
