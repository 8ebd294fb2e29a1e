"""A change of password outlasts two restores, of which the first went too far back.

1. Two backups are taken. Then Ann's password is changed.
2. The first is restored, which keeps the change, and then the second. Only her new password may work.

With --control both restores are of the second backup.
"""

import asyncio

from door_kit import log_in
from keeping_kit import with_archive
from ops import CONTROL, Site, run, sites
from promises.client import PASSWORD

NEW = "a password that has not leaked"


async def logins_after_restoring(site: Site, backup: str) -> list[int]:
    await asyncio.sleep(8)
    await site.stop()
    site.wipe("node-1")
    print(await site.must("restore", site.folder / backup, "--take-over", on="node-1"))
    site.start()
    await site.in_order()
    return [(await log_in(site, "ann", it)).status for it in (PASSWORD, NEW)]


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        await site.must("backup", site.folder / "first")
        await ann.another()
        await site.must("backup", site.folder / "second")
        await site.must("accounts", "reset-password", "ann", stdin=NEW.encode())
        assert await logins_after_restoring(site, "second" if CONTROL else "first") == [403, 200]
        old, new = await logins_after_restoring(site, "second")
        return [f"the old password gets {old}, and the new one {new}"] * ((old, new) != (403, 200))


run(main)
