"""After a start on copied folders, no earlier one-time key is given out.

1. log-3's disk fills, so it runs but takes no entries. The folders of all other log and store nodes are copied.
2. A one-time key is claimed.
3. All nodes but log-3 stop, and start again on the copies. Space is freed on log-3.

The key must not be given out again. With --control log-3 restarts too. With --paused it is paused instead of full.
"""

# Also: --paused

import asyncio
import signal
import sys

from ops import CONTROL, run, sites
from recovering import LOGS, STORES, claim, copy_running, fill, free, launch_with_quotas, supervise, upload_keys

PAUSED = "--paused" in sys.argv


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 2
        await launch_with_quotas(site, [*LOGS, *STORES, "sync-1"], ["log-3"])
        ann, bob = await site.user("ann"), await site.user("bob")
        await upload_keys(ann)
        await asyncio.sleep(1)
        site.nodes["log-3"].process.send_signal(signal.SIGSTOP) if PAUSED else fill(site, "log-3", free_mib=0)
        await asyncio.sleep(5)
        keepers = [name for name in site.keepers if name != "log-3"]
        copy_running(site, *keepers)

        first = await claim(bob, ann)
        assert first, "no key was claimed"
        await site.stop("sync-1")
        await site.stop(*keepers)
        site.roll_back(*keepers)
        free(site, "log-3")
        site.nodes["log-3"].process.send_signal(signal.SIGCONT)
        if CONTROL:
            await site.stop("log-3")
        await asyncio.sleep(2)
        site.revive()
        print("exits:", await supervise(site, 5))
        code, output = await site.admin("status", "--wait", 20)
        second = await claim(bob, ann)
        print(output, "claimed", first, "and then", second)
        print("these know that their folder is a copy:", [name for name in keepers if "folder is a copy" in site.log(name)])
        return [f"{first[0]} was given out twice, and the status exits with {code}"] * (first == second)


run(main)
