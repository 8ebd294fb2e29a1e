"""A policy of 365 days must not delete a message of a minute ago because a clock is two days BEHIND.

1. One node runs with `[retention] default_days = 365`. Ann makes a room and sends five messages.
2. The node restarts with its clock two days behind, as a machine does that boots before it has asked for the time.
3. It restarts with the right time. All five messages must be there.

With --control the clock is 12 hours behind.
"""

import asyncio

from keeping_kit import DAY, restart_at
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        site.settings = "[retention]\ndefault_days = 365\n"
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        sent = [f"message {number}" for number in range(5)]
        for text in sent:
            await say(ann, room, text)
        await restart_at(site, -DAY / 2 if CONTROL else -2 * DAY)
        await site.admin("status", "--wait", 30)
        await asyncio.sleep(6)
        await site.stop()
        site.start()
        await site.in_order()
        left = await bodies(ann, room)
        return [] if left == sent else [f"of 5 messages that had 365 days to live, {len(left)} are left"]


run(main)
