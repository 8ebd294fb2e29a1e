"""`split --cancel` takes back the splits that have not begun, and full disks hold up only those who need them.

1. Six stores hold two partitions. The disks of partition-0's three stores fill, and its split is asked for.
2. That split is cancelled, and one of partition-1, whose stores have room, is asked for.
3. Space is freed.

partition-1 must be split in step 2, and partition-0 never. With --control partition-0's split waits for a dead store instead.
"""

import asyncio

from ops import CONTROL, run, sites
from recovering import LOGS, fill, free, launch_with_quotas, populate, status, until


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 2
        stores = [f"store-{number}" for number in range(1, 7)]
        await launch_with_quotas(site, [*LOGS, *stores, "sync-1"], stores)
        await populate(site, 4)
        holders = list((await status(site))["groups"][1]["replicas"])
        site.kill(holders[-1]) if CONTROL else fill(site, *holders)
        await asyncio.sleep(5)
        for argument in ("partition-0", "--cancel", "partition-1"):
            print("split", argument, await site.admin("split", argument))
            await asyncio.sleep(2)
        faults = []
        if not await until(site, lambda it: len(it["groups"]) > 3, 15):
            faults.append("partition-1 is not split while other stores are full")

        free(site, *holders)
        site.revive()
        print(await site.in_order())
        return faults + ["the cancelled split was made once there was room"] * (len((await status(site))["groups"]) > 4)


run(main)
