"""A policy that is in force goes on purging while an upgrade waits for its finalize.

The last release runs with a lifetime of about 9 s, and purges a message. The node is upgraded, and Ann writes another.
It must be gone within 35 s. With --control the upgrade is finalized. LAST_RELEASE names the last release.
"""

import os

from ops import CONTROL, bodies, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        site.settings = "[retention]\ndefault_days = 0.0001\nmin_days = 0.0001\n"
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()

        async def is_empty() -> bool:
            return not await bodies(ann, room)

        await say(ann, room, "first")
        assert await eventually(is_empty, 35, 0.5)
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        if CONTROL:
            await site.must("finalize")
        await say(ann, room, "second")
        is_gone = await eventually(is_empty, 35, 0.5)
        print(await site.in_order())
        return [] if is_gone else ["a message is still served after four lifetimes"]


run(main)
