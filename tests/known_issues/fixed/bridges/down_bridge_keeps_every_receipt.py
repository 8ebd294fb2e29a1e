"""The queue of a bridge that is down grows only with what the server keeps anyway, and loses nothing.

A member reads 60 messages one by one while the bridge is down. The server keeps only her last receipt.

--control: she reads only the last.
"""

import asyncio

from forkcheck.common import escape
from ops import CONTROL, in_room, run, say, sites
from warden_kit import Bridge


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as bridge:
        await site.launch("node-1")
        bot, ann = await bridge.add(site, {"receive_ephemeral": True}), await site.user("ann")
        room = await ann.create_room()
        await bot.must("POST", in_room(room, "join"), {})
        await bridge.must_get(await say(ann, room, "first"))
        bridge.is_down = True
        sent = [await say(bot, room, str(nth)) for nth in range(60)]
        await bot.must("POST", in_room(room, f"receipt/m.read/{escape(sent[-1])}"), {})
        for event in sent[-1:] if CONTROL else sent:
            await ann.must("POST", in_room(room, f"receipt/m.read/{escape(event)}"), {})
        await asyncio.sleep(30)
        bridge.is_down = False
        await bridge.must_get(await say(ann, room, "later"))
        contents = [it["content"] for it in bridge.listed("ephemeral") if it["type"] == "m.receipt"]
        read = [(user, event) for it in contents for event in it for user in it[event]["m.read"]]
        faults = ["a message was lost"] * (not all(map(bridge.has, sent)))
        return faults + [f"{len(read)} receipts came"] * (read != [(bot.user, sent[-1]), (ann.user, sent[-1])])


run(main)
