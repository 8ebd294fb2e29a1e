"""If all the stores' disks go back, the status says that history is lost, and forcing goes on with what they hold.

1. The stores' folders are copied.
2. The stores restart, and one of them is a few seconds late, so the log grants a new generation. Users write.
3. All three stores go back to the copies.

The status must say that history is lost, and `force-recovery` must bring the cluster back. With --control no store is late.
"""

import asyncio

from ops import CONTROL, run, say, sites
from recovering import LOGS, STORES, populate, supervise, until, unwritable


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 2
        await site.launch(*LOGS, *STORES, "sync-1")
        people = await populate(site)
        await site.stop(*STORES)
        site.copy_disks(*STORES)
        site.start("store-1", "store-2")
        await asyncio.sleep(0 if CONTROL else 6)
        site.start("store-3")
        await site.in_order()
        await asyncio.gather(*(say(user, room, "given up") for user, room in people))

        await site.stop(*STORES)
        site.roll_back(*STORES)
        site.start(*STORES)
        is_told = await until(site, lambda it: any("history is lost" in problem for problem in it["problems"]), 25)
        await asyncio.sleep(3)
        print(await site.must("status"))
        code, output = await site.admin("force-recovery", "--accept-lost-writes")
        print(output, "exits:", await supervise(site, 5))
        refused = await unwritable(people)
        faults = ["the status does not say that history is lost"] * (not is_told)
        return faults + [f"force-recovery exits with {code}, and {len(refused)} of {len(people)} users cannot write"] * bool(refused)


run(main)
