"""A cluster that is restored while the real one runs adds no moment, and an archive that was away catches up.

1. Ann says "first". A rehearsal is restored from the archive, and started beside the real cluster.
2. For 30 s the real cluster, which serves throughout, cannot reach the archive: its link to that folder is gone.
3. Someone says "only a test" in the rehearsal. The link returns. The rehearsal is stopped 15 s later.
4. Ann says "second", and 35 s pass. The real disk is lost. `restore --archive` must give "first" and "second".

With --control the link stays.
"""

import asyncio

from keeping_kit import restore_archive, with_archive
from ops import CONTROL, bodies, run, say, sites
from restoring import twin_of


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        folder, link = with_archive(twin, folder=real.folder / "archive"), real.folder / "mount"
        link.symlink_to(folder)
        with_archive(real, folder=link)
        await real.launch("node-1")
        ann = await real.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await asyncio.sleep(5)
        twin_of(real, twin, twin.settings)
        await twin.must("restore", "--archive", on="node-1")
        twin.start()
        if not CONTROL:
            link.unlink()
        await asyncio.sleep(30)
        await say(ann.at(twin.urls[0]), room, "only a test")
        if not CONTROL:
            link.symlink_to(folder)
        await asyncio.sleep(15)
        await twin.stop()
        await say(ann, room, "second")
        await asyncio.sleep(35)
        print((await real.admin("status"))[1].splitlines()[-1])
        code, output = await restore_archive(real)
        assert code == 0, output
        real.start()
        found = await bodies(ann, room)
        return [] if found == ["first", "second"] else [f"the latest moment holds {found}"]


run(main)
