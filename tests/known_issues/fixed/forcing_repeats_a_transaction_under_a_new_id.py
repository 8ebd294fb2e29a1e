"""A repeated transaction has the same id, and forcing over an empty log gives up only one-time keys.

The log dies just as a bridge takes a transaction, and its disk is lost. The store has lost nothing. After `force-recovery`
the bridge must not be sent that message under another id, which it would relay a second time.

--control: the log dies at the same moment, but keeps its disk.
"""

import asyncio
from typing import Any

from aiohttp import web
from ops import CONTROL, in_room, run, say, sites
from promises.client import eventually
from warden_kit import Bridge, launch, soon


async def main() -> list[str]:
    class Fatal(Bridge):
        async def take(self, call: web.Request) -> web.Response:
            if "only once" in await call.text() and not copies():
                site.kill("log-1")
            return await super().take(call)

    def copies() -> list[dict[str, Any]]:
        return [it for it in bridge.listed() if it["content"].get("body") == "only once"]

    async def is_lost() -> bool:
        return "history is lost" in (await site.admin("status"))[1]

    async with sites() as (site,), Fatal() as bridge:
        await launch(site, "log-1", "store-1", "sync-1")
        bot, ann = await bridge.add(site), await site.user("ann")
        room = await ann.create_room()
        await bot.must("POST", in_room(room, "join"), {})
        await asyncio.sleep(3)
        await ann.call("PUT", in_room(room, "send/m.room.message/1"), {"msgtype": "m.text", "body": "only once"}, patience=5)
        if not await soon(copies):
            raise RuntimeError("the bridge never got the message")
        site.kill("sync-1")
        if not CONTROL:
            site.wipe("log-1")
        site.start("log-1")
        if not CONTROL:
            if not await eventually(is_lost, 60, 0.5):
                raise RuntimeError("the status does not say that history is lost")
            await site.must("force-recovery", "--accept-lost-writes")
        site.start("sync-1")
        await site.in_order()
        await bridge.must_get(await say(ann, room, "later"))
        return [f"the message came under {len(copies())} ids"] * (len(copies()) > 1)


run(main)
