"""Forcing over old disks may lose only the writes since they were copied (cluster.md, "Splits").

1. Six stores hold two partitions, three stores each. Users register and write. The folders of partition-0's stores are copied.
2. partition-0 is split, and then partition-1.
3. The three stores go back to the copies. The status says that history is lost, and recovery is forced.

Every account and message from before the copies must be there. With --control the two splits come in the other order.
"""

import asyncio

from ops import CONTROL, run, sites
from recovering import LOGS, copy_running, populate, status, unreadable, until


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 2
        await site.launch(*LOGS, *(f"store-{number}" for number in range(1, 7)), "sync-1")
        people = await populate(site, 24)
        holders = lambda report, number: sorted(report["groups"][1 + number]["replicas"])
        old = holders(await status(site), 0)
        assert not set(old) & set(holders(await status(site), 1)), "the partitions share a store"
        await asyncio.sleep(1)
        copy_running(site, *old)

        for partition in ("partition-1", "partition-0") if CONTROL else ("partition-0", "partition-1"):
            await site.must("split", partition)
            await site.in_order()
        await site.stop(*old)
        site.roll_back(*old)
        site.start(*old)
        await until(site, lambda it: any("history is lost" in problem for problem in it["problems"]), 30)
        await asyncio.sleep(3)
        print((await site.admin("force-recovery"))[1])
        code, output = await site.admin("force-recovery", "--accept-lost-writes")
        print(output)
        if code != 0:
            raise RuntimeError("forcing failed")
        print((await site.admin("status", "--wait", 30))[1])
        missing = await unreadable(people)
        print(*missing, sep="\n")
        return [f"{len(missing)} of {len(people)} users lost their account or room, which the copies held"] * bool(missing)


run(main)
