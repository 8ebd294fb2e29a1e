"""A token that a bridge got ends with that bridge, and none that is known to be another's (docs/credentials.md).

On the last release a bridge logs in as Ann. The upgrade is finalized, Ann logs in, Amy is imported, and the bridge is removed.
With --many its namespace holds 100 more accounts with old logins, so the removal must fail and name the step that ends them.
With --control it logs in after the finalize. LAST_RELEASE names the last release.
"""

# Begins on 0.4.0 too.
# There also: --many

import os
import re
import sys

from door_kit import status_of
from ops import CONTROL, run, sites
from restoring import logged_in_by, new_bridge

MANY = "--many" in sys.argv


async def main() -> list[str]:
    async def imported(*names: str) -> str:
        (file := site.folder / "accounts.txt").write_text("\n".join(names))
        return re.findall(r"hly_\S+", await site.must("accounts", "import", file))[0]

    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        ann, bob, bridge = await site.user("ann"), await site.user("bob"), await new_bridge(site, "@a.*")
        puppet = await logged_in_by(bridge, "ann")
        of_many = await imported(*(f"a{it}" for it in range(100))) if MANY else ""
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.must("finalize")
        if CONTROL:
            puppet = await logged_in_by(bridge, "ann")
        others = {"Ann": (await ann.another()).token, "Amy": await imported("amy"), "Bob": bob.token}
        if MANY:
            code, said = await site.admin("bridges", "remove", "relay")
            assert code == 1 and "end-old-logins" in said and await status_of(site, of_many) == 200, said
            await site.must("bridges", "end-old-logins", site.folder / "relay.yaml")
        else:
            await site.must("bridges", "remove", "relay")
        faults = [f"{name} is logged out" for name, token in others.items() if await status_of(site, token) != 200]
        return faults + ["its token works"] * (await status_of(site, puppet.token) == 200)


run(main)
