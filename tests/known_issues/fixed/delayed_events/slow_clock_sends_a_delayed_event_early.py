"""A delayed event that was scheduled and falls due under a right clock is not early because the clock was behind in
between.

Ann schedules a message for two hours on. The server restarts with its clock two hours behind, and then with it put
right.
With --control the clock stays right.
"""

import asyncio

from keeping_kit import restart_at
from ops import CONTROL, bodies, in_room, run, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        delay = 7200
        path = in_room(room, f"send/m.room.message/1?org.matrix.msc4140.delay={delay * 1000}")
        await ann.must("PUT", path, {"msgtype": "m.text", "body": "later"})
        for off in (-delay, 0):
            await restart_at(site, 0 if CONTROL else off)
            await site.in_order()
            await asyncio.sleep(3)
        return [f"it is sent {delay // 60} minutes early"] * bool(await eventually(lambda: bodies(ann, room), 3, 0.5))


run(main)
