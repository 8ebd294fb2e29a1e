"""With one of three log nodes dead, a second that was stopped with SIGTERM goes on, if the third did not restart.

1. log-1 is stopped with SIGTERM, as in a rolling restart.
2. While it is down, another log node dies. The third runs all along.
3. log-1 starts again at once, on its own disk.

Writes must resume with no operator. Each of the two others is the one that dies, in turn.
With --control it dies a second before the SIGTERM.
"""

import asyncio

from ops import CONTROL, run, sites
from recovering import LOGS, STORES, populate, until, unwritable


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch(*LOGS, *STORES, "sync-1")
        people, faults = await populate(site, 2), []
        for dead in LOGS[1:]:
            if CONTROL:
                site.kill(dead)
                await asyncio.sleep(1)
            await site.stop("log-1")
            site.kill(dead)
            site.start("log-1")
            await until(site, lambda it: it["groups"][0]["leader"], 30)
            await asyncio.sleep(2)
            if refused := await unwritable(people):
                print(await site.must("status"))
                faults.append(f"with {dead} dead, the two that run have no leader after 30 s, and a write gets {refused[0]}")
            site.start(dead)
            await site.in_order()
            await asyncio.sleep(2)
        return faults


run(main)
