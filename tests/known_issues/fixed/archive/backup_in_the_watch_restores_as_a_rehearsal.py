"""The server's own backup, restored at the server's addresses, is the server after the watch.

1. One node with an archive is restored in place. During its watch of 20 s, the operator takes a backup.
2. It becomes the server. Later that backup is restored in place. It must not be a rehearsal.

With --control the backup is taken after the watch.
"""

import asyncio

from keeping_kit import restore_archive, with_archive
from ops import CONTROL, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await asyncio.sleep(5)
        assert (await restore_archive(site))[0] == 0
        site.start()
        await say(ann, room, "back")
        if CONTROL:
            await site.in_order()
        await site.must("backup", site.folder / "backup")
        await site.in_order()
        await site.stop()
        site.wipe("node-1")
        await site.must("restore", site.folder / "backup", on="node-1")
        site.start()
        code, status = await site.admin("status", "--wait", 30)
        assert code == 0 or "is a rehearsal" in status, status
        return ["the server's own backup, restored in place, is a rehearsal"] if code else []


run(main)
