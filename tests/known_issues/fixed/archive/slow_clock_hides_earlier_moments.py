"""`restore --archive --at T` must not hold what was written after T, if the clock was right until well after T.

1. One node archives. Ann sends "wanted", the time T is noted, and she sends "mistake".
2. The node restarts with its clock an hour behind, takes one message, and restarts with the right time.
3. `restore --archive --at T` must give "wanted" alone. Its moment is in the archive, with the right time.

With --control the clock stays right.
"""

import asyncio

from keeping_kit import restart_at, restore_archive, stamp, with_archive
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "wanted")
        await asyncio.sleep(4)
        moment = stamp()
        await say(ann, room, "mistake")
        await asyncio.sleep(3)
        for offset in (0 if CONTROL else -3600, 0):
            await restart_at(site, offset)
            await say(ann, room, "after a restart")
            await asyncio.sleep(5)
        code, output = await restore_archive(site, "--at", moment)
        print(f"asked for {moment}: {output.strip()}")
        if code != 0:
            return [f"the moment cannot be restored: {output.strip()}"]
        site.start()
        found = await bodies(ann, room)
        return [] if found == ["wanted"] else [f"a restore to before the mistake holds {found}"]


run(main)
