"""A token that a bridge got ends with that bridge (docs/credentials.md).

On the last release a bridge logs in as Ann. The node is upgraded, and the bridge is removed before the finalize.
With --control it is removed after the finalize. LAST_RELEASE names the last release.
"""

import os

from door_kit import status_of
from ops import CONTROL, run, sites
from restoring import logged_in_by, new_bridge


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        _, bridge = await site.user("ann"), await new_bridge(site, "@ann:.*")
        puppet = await logged_in_by(bridge, "ann")
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        if CONTROL:
            await site.must("finalize")
        await site.must("bridges", "remove", "relay")
        return ["its token works"] * (await status_of(site, puppet.token) == 200)


run(main)
