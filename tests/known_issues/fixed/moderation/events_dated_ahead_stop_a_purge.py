"""`purge-history` deletes all before its date. An event dated over a day ahead goes with the one after it (docs/retention.md).

Ann writes 130 messages while the clock is a year ahead. With the clock right again she writes a secret. The operator purges
all history up to now. The secret must be gone. With --control she writes only 5 messages under the wrong clock.
"""

import asyncio

from keeping_kit import DAY, restart_at, stamp
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await restart_at(site, 365 * DAY)
        await site.in_order()
        for _ in range(5 if CONTROL else 130):
            await say(ann, room, "ahead")
        await restart_at(site, 0)
        await site.in_order()
        secret = await say(ann, room, "secret")
        print(stamp((await ann.must("GET", f"/rooms/{room}/event/{secret}"))["origin_server_ts"] / 1000))
        await asyncio.sleep(1)
        for _ in range(2):
            print(await site.must("rooms", "purge-history", room, "--before", stamp(), "--for-good"))
        left = await bodies(ann, room)
        return [f"the purge succeeds, and leaves {len(left)} messages, with the rightly dated secret"] * ("secret" in left)


run(main)
