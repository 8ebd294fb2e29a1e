"""What is done between two restores is kept by the second (backup.md), also a logout of all devices.

1. Backup 1 is taken on LAST_RELEASE. The cluster is upgraded and finalized. Ann logs in on a phone. Backup 2.
2. Backup 1 is restored. She logs out of all devices, and the cluster is finalized again.
3. Backup 2 is restored. The phone must be out.

With --control step 2 finalizes before she logs out.
"""

import os

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, patiently, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        ann = await site.user("ann")
        await site.must("backup", site.folder / "1")
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.must("finalize")
        phone = await ann.another()
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "1")
        if CONTROL:
            await site.must("finalize")
        await patiently(ann, "POST", "/logout/all", {})
        if not CONTROL:
            await site.must("finalize")
        await restore_in_place(site, "2")
        await patiently(await ann.another(), "GET", "/account/whoami")
        return ["the phone's token works"] * ((await phone.call("GET", "/account/whoami")).status == 200)


run(main)
