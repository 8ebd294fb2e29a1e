"""A restore has the logins from before its backup (promises.md, Restore), unless they have ended since.

1. Backup 1 is taken on LAST_RELEASE. The cluster is upgraded and finalized. Ann registers. Backup 2.
2. Backup 1 is restored, as on the way back. Ann's account is kept without devices, as backup.md says.
3. Backup 2 is restored. Her device is in it, and nobody ever logged it out. Its token must work.

With --control backup 1 is taken after the finalize.
"""

import os

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        await site.user("bob")
        await site.must("backup", site.folder / "old")
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.must("finalize")
        await site.must("backup", site.folder / "new")
        ann = await site.user("ann")
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "new" if CONTROL else "old")
        await restore_in_place(site, "2")
        reply = await ann.call("GET", "/account/whoami")
        devices = (await (await ann.another()).must("GET", "/devices"))["devices"]
        is_listed = any(it["device_id"] == ann.id for it in devices)
        return [f"her token gets {reply}, and its device is {'listed' if is_listed else 'deleted'}"] * (reply.status != 200)


run(main)
