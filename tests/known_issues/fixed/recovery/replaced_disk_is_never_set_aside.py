"""A disk of an epoch that a restore replaced, started by mistake, exits with 75 and is then set aside.

1. A backup is made. Then a partition is split, or with --grants two stores restart in turn while the third is down.
2. The backup is restored. store-3 is later started on its folder from before the restore.
3. store-2 is restarted with SIGTERM.

The cluster must come to be in order by itself, and take writes. With --control nothing happens between backup and restore.
"""

# Also: --grants

import asyncio
import sys

from ops import CONTROL, run, say, sites
from recovering import LOGS, STORES, populate, supervise, unwritable


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 2
        await site.launch(*LOGS, *STORES, "sync-1")
        people = await populate(site)
        await site.must("backup", site.folder / "backup")
        if "--grants" in sys.argv and not CONTROL:
            site.kill("store-1")
            for name in ("store-2", "store-3"):
                await site.stop(name)
                site.start(name)
                await asyncio.gather(*(say(user, room, "while one is down") for user, room in people))
            site.start("store-1")
        elif not CONTROL:
            await site.must("split", "--to", 3)
        await site.in_order()
        await asyncio.gather(*(say(user, room, "given up") for user, room in people))

        await site.stop()
        site.copy_disks("store-3")
        await site.restore(site.folder / "backup")
        await asyncio.gather(*(say(user, room, "restored") for user, room in people))
        await site.stop("store-3")
        site.roll_back("store-3")
        site.start("store-3")
        print("exits:", await supervise(site, 30))
        code, output = await site.admin("status", "--wait", 10)
        print(output)
        faults = []
        if code != 0:
            aside = [it.name for it in site.data("store-3").glob("set-aside-*")]
            faults.append(f"after 40 s the cluster is not in order, and store-3 has set aside {aside}")

        await site.stop("store-2")
        site.start("store-2")
        print("exits:", await supervise(site, 15))
        if refused := await unwritable(people):
            print(await site.must("status"))
            faults.append(f"after a restart of store-2, {len(refused)} of {len(people)} users cannot write")
        return faults


run(main)
