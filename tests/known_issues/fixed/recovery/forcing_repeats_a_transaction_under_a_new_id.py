"""A repeated transaction has the same id, and forcing over an empty log gives up only one-time keys.

The log dies just as a bridge takes a transaction, and its disk is lost. The store has lost nothing. After `force-recovery`
the bridge must not be sent that message under another id, which it would relay a second time.

--control: the log dies at the same moment, but keeps its disk.
"""

import asyncio
from typing import Any

from aiohttp import web
from lost_log import force_over_empty_log
from ops import in_room, run, say, sites
from warden_kit import Bridge, soon


async def main() -> list[str]:
    class Fatal(Bridge):
        async def take(self, call: web.Request) -> web.Response:
            if "only once" in await call.text() and not copies():
                site.kill("log-1")
            return await super().take(call)

    def copies() -> list[dict[str, Any]]:
        return [it for it in bridge.listed() if it["content"].get("body") == "only once"]

    async with sites() as (site,), Fatal() as bridge:
        await site.launch("log-1", "store-1", "sync-1")
        bot, ann = await bridge.add(site), await site.user("ann")
        room = await ann.create_room()
        await bot.must("POST", in_room(room, "join"), {})
        await asyncio.sleep(3)
        await ann.call("PUT", in_room(room, "send/m.room.message/1"), {"msgtype": "m.text", "body": "only once"}, patience=5)
        if not await soon(copies):
            raise RuntimeError("the bridge never got the message")
        await force_over_empty_log(site)
        await bridge.must_get(await say(ann, room, "later"))
        return [f"the message came under {len(copies())} ids"] * (len(copies()) > 1)


run(main)
