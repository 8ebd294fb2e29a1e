"""If the stores' disks go back, forcing goes on with what they hold, whatever was drained or split since.

1. Three of four stores hold the one partition. The stores' folders are copied.
2. One of the three is drained, so the fourth takes its place. Then the partition is split.
3. All nodes stop. The partition's present three stores go back to their copies, and all start. Recovery is forced.

The cluster must come back with what the copies held. With --control nothing is drained. With --all all four stores go back.
"""

import asyncio
import sys

from ops import CONTROL, run, say, sites
from recovering import LOGS, STORES, copy_running, populate, status, unreadable


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        stores = [*STORES, "store-4"]
        await site.launch(*LOGS, *stores, "sync-1")
        people = await populate(site)
        await asyncio.sleep(1)
        copy_running(site, *stores)
        for command in () if CONTROL else ("drain", "undrain"):
            await site.must(command, "store-2")
            await site.in_order()
        await site.must("split", "--to", 2)
        await site.in_order()
        await asyncio.gather(*(say(user, room, "given up") for user, room in people))

        old = stores if "--all" in sys.argv else list((await status(site))["groups"][1]["replicas"])
        site.kill()
        site.roll_back(*old)
        site.start()
        await asyncio.sleep(10)
        print(await site.must("status"))
        forcing = await site.spawn_admin("force-recovery", "--accept-lost-writes")
        try:
            print((await asyncio.wait_for(forcing.communicate(), 40))[0].decode())
        except TimeoutError:
            forcing.kill()
            await forcing.wait()
        print((await site.admin("status", "--wait", 5))[1])
        if any("has not finished" in problem for problem in (await status(site))["problems"]):
            return ["after 40 s of forcing the log is still sealed"]
        return (await unreadable(people))[:1]


run(main)
