"""A bridge's `?ts=` dates its event (docs/bridges.md#what-a-bridge-can-do).

A bridge sends a message with `ts` and `org.matrix.msc4140.delay`. That must be refused, or the event have that date.

--control leaves the delay out.
"""

from ops import CONTROL, in_room, run, sites
from warden_kit import Bridge, soon

DATE = 1_700_000_000_000


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as bridge:
        await site.launch("node-1")
        bot = await bridge.add(site)
        path = f"send/m.room.message/1?ts={DATE}" + ("" if CONTROL else "&org.matrix.msc4140.delay=200")
        reply = await bot.call("PUT", in_room(await bot.create_room(), path), {"msgtype": "m.text", "body": "hello"})
        if reply.status == 400:
            return []

        def dates() -> list[int]:
            return [it["origin_server_ts"] for it in bridge.listed() if it["type"] == "m.room.message"]

        if not await soon(dates, 20):
            raise RuntimeError(f"the message never comes: {reply}")
        return [f"it is dated {dates()[0]}, not {DATE}"] * (dates() != [DATE])


run(main)
