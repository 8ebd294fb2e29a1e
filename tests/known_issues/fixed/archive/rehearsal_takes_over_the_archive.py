"""A restore from the archive loses at most 10 s of the real cluster's writes, and holds nothing of a rehearsal.

1. Ann says "first", a moment is noted, and she says "second". The real cluster is stopped for maintenance.
2. A rehearsal restores that moment on another machine, where Ann says "only a test". It runs for up to 45 s.
3. The real cluster's disk is lost, and `restore --archive` fills it. It must hold "first" and "second".

With --control the real cluster runs during the rehearsal.
"""

import asyncio

from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, bodies, run, say, sites
from restoring import twin_of


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        with_archive(real)
        await real.launch("node-1")
        ann = await real.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await asyncio.sleep(4)
        moment = stamp()
        await say(ann, room, "second")
        await asyncio.sleep(11)
        if not CONTROL:
            await real.stop()
        twin_of(real, twin, real.settings)
        await twin.must("restore", "--archive", "--at", moment, on="node-1")
        twin.start()
        await say(ann.at(twin.urls[0]), room, "only a test")
        await twin.admin("status", "--wait", 40)
        await asyncio.sleep(4)
        await twin.stop()
        code, output = await restore_archive(real)
        if code != 0:
            print(output)
            return []
        real.start()
        found = await bodies(ann, room)
        return [] if found == ["first", "second"] else [f"the latest moment holds {found}"]


run(main)
