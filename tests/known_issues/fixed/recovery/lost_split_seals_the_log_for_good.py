"""Forcing gives the cluster the splits that the stores' disks have, whether the log has more, fewer or none (cluster.md).

1. Six stores hold two partitions, three stores each. The folders of the log and of partition-0's stores are copied,
   as if they shared machines.
2. partition-0 is split, and then partition-1.
3. Those nodes go back to the copies. The status says that history is lost, and recovery is forced.

Every group has all three copies, so the cluster must come back with what the copies held. A refusal that changes nothing is accepted too.
With --control the two splits come in the other order.
"""

import asyncio

from ops import CONTROL, run, say, sites
from recovering import LOGS, copy_running, populate, status, unreadable, until


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 2
        await site.launch(*LOGS, *(f"store-{number}" for number in range(1, 7)), "sync-1")
        people = await populate(site, 24)
        old = [*LOGS, *(await status(site))["groups"][1]["replicas"]]
        await asyncio.sleep(1)
        copy_running(site, *old)

        for partition in ("partition-1", "partition-0") if CONTROL else ("partition-0", "partition-1"):
            await site.must("split", partition)
            await site.in_order()
        await asyncio.gather(*(say(user, room, "after the copies") for user, room in people))
        await site.stop()
        site.roll_back(*old)
        site.start()
        await asyncio.sleep(3)
        await until(site, lambda it: any("history is lost" in problem for problem in it["problems"]), 20)
        await asyncio.sleep(3)
        code, output = await site.admin("force-recovery", "--accept-lost-writes")
        print(output, (await site.admin("status", "--wait", 5 if code else 30))[1])
        if any("has not finished" in problem for problem in (await status(site))["problems"]):
            return [f"the log stays sealed: {output.strip()}"]
        missing = await unreadable(people) if code == 0 else []
        return [f"{len(missing)} of {len(people)} users lost what the copies held"] * bool(missing)


run(main)
