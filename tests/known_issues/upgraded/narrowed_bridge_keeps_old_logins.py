"""A token that a bridge got ends with that bridge (docs/credentials.md).

On the last release a bridge logs in as Ann. The upgrade is finalized. Then the bridge's namespace is narrowed so that it lacks Ann, and
the bridge is removed. Its token must end. With --control nothing is narrowed.
LAST_RELEASE names the last release.
"""

# Begins on 0.4.0 too.

import os

from door_kit import status_of
from ops import CONTROL, run, sites
from restoring import logged_in_by, new_bridge


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        await site.user("ann")
        puppet = await logged_in_by(await new_bridge(site, "@a.*"), "ann")
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.must("finalize")
        file = site.folder / "relay.yaml"
        if not CONTROL:
            file.write_text(file.read_text().replace("@a.*", "@az.*"))
        said = await site.must("bridges", "add", file) + await site.must("bridges", "remove", "relay")
        return [f"its token works, and the operator read only {said!r}"] * (await status_of(site, puppet.token) == 200)


run(main)
