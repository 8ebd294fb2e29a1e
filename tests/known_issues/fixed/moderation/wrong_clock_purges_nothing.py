"""A policy of 365 days deletes no new message because the only server's clock is ten years off, or was.

Ann writes in a new room. The node restarts ten years ahead, and then ten years behind, and then on time. Each time she
writes in another new room. Every message must still be there. With --control the clock is always right.
"""

import asyncio

from keeping_kit import DAY, restart_at
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        site.settings = "[retention]\ndefault_days = 365\n"
        await site.launch("node-1")
        ann, rooms = await site.user("ann"), []
        for years in (10, -10, 0):
            rooms.append(await ann.create_room())
            await say(ann, rooms[-1], "kept")
            await asyncio.sleep(4)
            await restart_at(site, 0 if CONTROL else years * 365 * DAY)
            await site.in_order()
        await asyncio.sleep(4)
        left = [await bodies(ann, room) for room in rooms]
        return [] if left == [["kept"]] * 3 else [f"the rooms have {left}"]


run(main)
