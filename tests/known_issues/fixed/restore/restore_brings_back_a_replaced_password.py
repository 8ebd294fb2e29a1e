"""A restore does not bring back a password that was replaced before its backup.

1. The stopped node's folder is copied. Ann changes her leaked password, and a backup is taken.
2. The operator goes back to the copy. Ann changes her display name there.
3. The operator restores the backup, which is newer than the copy. The leaked password must not work.
   Both histories have written her account, so the new one may be closed, if the command says so.

With --control she leaves her display name alone.
"""

import asyncio

from door_kit import log_in
from keeping_kit import with_archive
from ops import CONTROL, run, sites
from promises.client import PASSWORD

NEW = "a password that has not leaked"


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        await ann.another()
        await site.stop()
        site.copy_disks("node-1")
        site.start()
        await site.in_order()
        await ann.insist("POST", "/account/password", {"auth": ann.password_auth(), "new_password": NEW})
        await site.must("backup", site.folder / "backup")
        await asyncio.sleep(7)
        await site.stop()
        site.roll_back("node-1")
        site.start()
        await site.in_order()
        await asyncio.sleep(7)
        if not CONTROL:
            await ann.set_name("Ann")
        await asyncio.sleep(7)
        await site.stop()
        site.wipe("node-1")
        print(said := await site.must("restore", site.folder / "backup", "--take-over", on="node-1"))
        site.start()
        await site.in_order()
        old, new = [(await log_in(site, "ann", it)).status for it in (PASSWORD, NEW)]
        is_closed = not CONTROL and "@ann:tern.test needs `halyard admin accounts reset-password`" in said
        return [f"the leaked password gets {old}, and the backup's own {new}"] * ((old, new) != (403, 403 if is_closed else 200))


run(main)
