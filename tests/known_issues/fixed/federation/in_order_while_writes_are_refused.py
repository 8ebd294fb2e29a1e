"""`status --wait` ends only once all is in order.

1. The log's disks go back to copies, so history is lost. It stays so for 17 s.
2. Recovery is forced, and `status --wait` ends.
3. Users write at once. All this is done up to six times.

No write may be refused for lost history. With --control the users wait 3 s first.
"""

import asyncio

from ops import CONTROL, run, say, sites
from recovering import LOGS, STORES, copy_running, populate, unwritable


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch(*LOGS, *STORES, "sync-1")
        people = await populate(site)
        for attempt in range(1, 7):
            copy_running(site, *LOGS)
            for _ in range(3):
                await asyncio.gather(*(say(user, room, "after the copies") for user, room in people))
            site.kill()
            site.roll_back(*LOGS)
            site.start()
            await asyncio.sleep(16 + attempt / 6)
            await site.must("force-recovery", "--accept-lost-writes")
            await site.must("status", "--wait", 30)
            await asyncio.sleep(3 * CONTROL)
            if refused := await unwritable(people):
                return [f"in round {attempt}, after the status was in order, {len(refused)} of {len(people)} writes got {refused[0]}"]
        return []


run(main)
