"""A store with another history is outvoted or named, and one wrong disk costs no more than its node's death.

1. All folders are copied. store-2 restarts while store-1 is down, so the log grants a new generation.
2. The whole cluster goes back to the copies, and takes writes. Then store-3 is started on its newer folder.
3. store-2 is restarted with SIGTERM.

store-1 and store-2 hold every commit, so writes must go on. With --control no store is down in step 1.
"""

import asyncio

from ops import CONTROL, run, say, sites
from recovering import LOGS, STORES, copy_running, populate, supervise, unwritable


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 2
        await site.launch(*LOGS, *STORES, "sync-1")
        people = await populate(site)
        everyone = lambda text: asyncio.gather(*(say(user, room, text) for user, room in people))
        await asyncio.sleep(1)
        copy_running(site, *site.keepers)
        if not CONTROL:
            site.kill("store-1")
        await site.stop("store-2")
        site.start("store-2")
        await everyone("given up")
        site.revive()
        await site.in_order()

        await site.stop()
        newer = site.data("store-3").rename(site.folder / "newer")
        site.roll_back(*site.keepers)
        site.start()
        await site.in_order()
        await everyone("after going back")
        await site.stop("store-3")
        site.wipe("store-3")
        newer.rename(site.data("store-3"))
        site.start("store-3")
        print("exits:", await supervise(site, 10), await site.must("status"))

        await site.stop("store-2")
        site.start("store-2")
        print("exits:", await supervise(site, 15), await site.must("status"))
        refused = await unwritable(people)
        return [f"after a restart of store-2, {len(refused)} of {len(people)} users cannot write"] * bool(refused)


run(main)
