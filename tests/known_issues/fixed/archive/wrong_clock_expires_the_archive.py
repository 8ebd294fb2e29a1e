"""A moment of a minute ago stays in an archive that keeps one day, though the clock is a day or ten years off.

With `--control` the node restarts as often, with the right time.
"""

import asyncio

from keeping_kit import DAY, restart_at, stamp, with_archive
from ops import CONTROL, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site, keep_days=1)
        await site.launch("node-1")
        moment = stamp()
        ann = await site.user("ann")
        room = await ann.create_room()
        for days in (1.01, 0, -1.01, 0, 3650, 3650, 0, -3650, 0, 0):
            await restart_at(site, 0 if CONTROL else days * DAY)
            await say(ann, room, str(days))
            await asyncio.sleep(8)
            code, said = await site.admin("verify", "--archive", "--at", moment)
            if code:
                return [f"with the clock {days} days off: {said}"]
        return []


run(main)
