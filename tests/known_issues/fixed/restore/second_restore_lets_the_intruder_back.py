"""What `restore --exactly` has undone stays undone in a later restore.

1. A backup is taken. An intruder changes Ann's password.
2. The operator restores the backup with `--exactly`, as the manual says, and the intruder's password is refused.
3. Later the backup is restored again, in the usual way. Neither it nor the archive's latest moment has that password.

With --control the second restore has `--exactly` too.
"""

import asyncio

from door_kit import log_in
from keeping_kit import with_archive
from ops import CONTROL, Site, run, sites
from promises.client import PASSWORD

INTRUDERS = "the intruder's password"


async def logins_after_restoring(site: Site, is_exact: bool) -> list[int]:
    await asyncio.sleep(8)
    await site.stop()
    site.wipe("node-1")
    await site.must("restore", site.folder / "backup", "--take-over", *["--exactly"] * is_exact, on="node-1")
    site.start()
    await site.in_order()
    return [(await log_in(site, "ann", it)).status for it in (INTRUDERS, PASSWORD)]


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        await (await site.user("ann")).another()
        await site.must("backup", site.folder / "backup")
        await site.must("accounts", "reset-password", "ann", stdin=INTRUDERS.encode())
        assert await logins_after_restoring(site, True) == [403, 200]
        theirs, hers = await logins_after_restoring(site, CONTROL)
        return [f"the intruder's password gets {theirs}, and Ann's {hers}"] * ((theirs, hers) != (403, 200))


run(main)
