"""`status --wait` ends only once the archive can be restored, and until then says so (docs/backup.md).

1. The node's folder is copied. Ann then says "given up", which is archived.
2. The node goes back to the copy, as the runbook says, and `status --wait` ends.
3. The disk is lost at once. The archive's latest moment must be of the present history, so it lacks "given up".

With --control ten more seconds pass before step 3.
"""

import asyncio

from keeping_kit import restore_archive, with_archive
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        await say(ann, room := await ann.create_room(), "kept")
        await site.stop()
        site.copy_disks("node-1")
        site.start()
        await say(ann, room, "given up")
        await asyncio.sleep(3)
        await site.stop()
        site.roll_back("node-1")
        site.start()
        await site.in_order()
        assert await bodies(ann, room) == ["kept"]
        await asyncio.sleep(10 * CONTROL)
        site.kill()
        code, said = await restore_archive(site)
        assert code == 0, said
        site.start()
        if (texts := await bodies(ann, room)) == ["kept"]:
            print("HOLDS")
            return []
        print(f"BUG: all was in order, but the latest moment has {texts}")
        return ["the latest moment is of the history that was given up"]


run(main)
