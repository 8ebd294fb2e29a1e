"""After forcing, a given-up disk that is started later is set aside.

The cluster was once restored from a backup. Later all stores start empty, and the operator forces. Then store-1 starts on its
given-up disk. With `--control` there was no restore.
"""

import asyncio

from ops import CONTROL, run, say, sites

STORES = ["store-1", "store-2", "store-3"]


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("log-1", *STORES, "sync-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        if not CONTROL:
            await site.must("backup", site.folder / "backup")
            await site.restore(site.folder / "backup")
        await say(ann, room, "hello")
        site.kill(*STORES)
        site.copy_disks("store-1")
        site.wipe(*STORES)
        site.start(*STORES)
        await asyncio.sleep(4)
        await site.must("force-recovery", "--accept-lost-writes")
        await site.in_order(20)

        site.kill("store-1")
        site.roll_back("store-1")
        site.start("store-1")
        for _ in range(15):
            await asyncio.sleep(1)
            site.revive()
            if any(site.data("store-1").glob("set-aside-*")):
                await site.in_order(20)
                return []
        print((await site.admin("status"))[1])
        return ["15 s after it started, the given-up disk is not set aside"]


run(main)
