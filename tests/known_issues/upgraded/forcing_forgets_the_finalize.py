"""The status shows how far an upgrade is (upgrades.md), also after a forced recovery.

The log returns to its disk from before the finalize, and is forced. The status must not say that the earlier release (LAST_RELEASE) can
still run. With `--control` that disk is from after the finalize.
"""

import os

from cases import CONTROL, run
from ops import say, sites
from promises.client import eventually


async def case() -> str | None:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("log-1", "store-1", "sync-1")
        ann = await site.user("ann")
        room, old_format = await ann.create_room(), (await site.status())["format"]
        site.program = new
        for is_copied in not CONTROL, CONTROL:
            await site.stop()
            if is_copied:
                site.copy_disks("log-1")
            site.start()
            await site.in_order()
            await site.must("finalize")
            await site.in_order()
            await say(ann, room, "hello")
        await site.stop()
        site.roll_back("log-1")
        site.start()

        async def is_forced() -> bool:
            return (await site.admin("force-recovery", "--accept-lost-writes"))[0] == 0

        assert await eventually(is_forced, 60, 1)
        await site.in_order()
        return f"the status says that the cluster has format {old_format}" if (await site.status())["format"] == old_format else None


run(case)
