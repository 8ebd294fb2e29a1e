"""A user's delayed events for one room go out as they fell due (calls.md), also after a stop of two hours.

Ann schedules the topic "first" for ten minutes on, and "last" for two hours and 8 s on. The server stops, and
starts two hours later (by faketime).
The topic must end as "last". With --control the stop and the long delay are half an hour.
"""

from keeping_kit import restart_at
from ops import CONTROL, in_room, run, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann, stop = await site.user("ann"), 1800 if CONTROL else 7200
        room = await ann.create_room()
        for topic, delay in (("first", 600), ("last", stop + 8)):
            await ann.must("PUT", in_room(room, f"state/m.room.topic/?org.matrix.msc4140.delay={delay * 1000}"), {"topic": topic})
        await restart_at(site, stop)
        await site.in_order()

        async def topics() -> list[str]:
            page = await ann.must("GET", in_room(room, "messages?dir=f&limit=100"))
            return [it["content"]["topic"] for it in page["chunk"] if it["type"] == "m.room.topic"]

        async def has_last() -> bool:
            return "last" in await topics()

        assert await eventually(has_last, 120, 0.5)
        return [f"the topics are set in the order {await topics()}"] * (await topics() != ["first", "last"])


run(main)
