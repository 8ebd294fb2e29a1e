"""Nothing is written to an archive whose disk is away, and the status names that failure.

1. The archive's folder is a disk's mount point. Ann says "first".
2. The machine restarts without that disk, so the folder is there, and empty. Here it is renamed, and made anew.
3. Ann says "second", and 20 s pass. The status must now say that something is wrong with the archive.
4. Otherwise the machine is lost with its root disk, and the archive's disk must give both messages.

With --control the folder lies below the mount point, and so is missing.
"""

import asyncio
import shutil

from keeping_kit import restore_archive, with_archive
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        folder, away = with_archive(site), site.folder / "away"
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await asyncio.sleep(5)
        await site.stop()
        folder.rename(away)
        if not CONTROL:
            folder.mkdir()
        site.start()
        await say(ann, room, "second")
        await asyncio.sleep(20)
        status = (await site.admin("status"))[1]
        print(*status.splitlines()[-3:], sep="\n")
        if "archive" in status.partition("Not in order")[2]:
            return []
        site.kill()
        print("on the root disk:", sorted(it.name for it in folder.iterdir()))
        shutil.rmtree(folder)
        away.rename(folder)
        code, output = await restore_archive(site)
        assert code == 0, output
        site.start()
        found = await bodies(ann, room)
        return [] if found == ["first", "second"] else [f"the status was in order, and the archive's disk holds only {found}"]


run(main)
