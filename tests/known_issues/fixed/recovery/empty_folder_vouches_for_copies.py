"""After a start on copied folders, no earlier one-time key is given out. An empty folder vouches for nothing.

1. Of five log nodes, log-4 and log-5 die. The folders of the other log and store nodes are copied.
2. A one-time key is claimed.
3. All stop. log-3 has lost its folder, log-4 and log-5 have their own, and the others go back to the copies. All start.

The key must not be given out again. With --control log-3 goes back to its copy too.
"""

import asyncio

from ops import CONTROL, run, sites
from recovering import LOGS, STORES, claim, copy_running, supervise, upload_keys


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 2
        await site.launch(*LOGS, "log-4", "log-5", *STORES, "sync-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        await upload_keys(ann)
        site.kill("log-4", "log-5")
        await asyncio.sleep(5)
        copy_running(site, *LOGS, *STORES)

        first = await claim(bob, ann)
        assert first, "no key was claimed"
        await site.stop()
        site.roll_back(*LOGS, *STORES)
        if not CONTROL:
            site.wipe("log-3")
        site.start()
        print("exits:", await supervise(site, 5))
        code, output = await site.admin("status", "--wait", 20)
        second = await claim(bob, ann)
        print(output, "claimed", first, "and then", second)
        return [f"{first[0]} was given out twice, and the status exits with {code}"] * (first == second)


run(main)
