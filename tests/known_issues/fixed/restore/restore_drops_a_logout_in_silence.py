"""A later logout that a restore does not keep, since both histories changed the device, is counted.

1. The stopped node's folder is copied. Ann's phone refreshes its token and is renamed, and a backup is taken.
2. The operator goes back to the copy. Ann deletes her stolen phone there.
3. The operator restores the backup. The phone must stay out, or the command must say that a change is not kept.

With --control the phone is not renamed.
"""

import asyncio

from door_kit import status_of
from keeping_kit import with_archive
from ops import CONTROL, patiently, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        phone = await ann.must("POST", "/login", ann.password_auth() | {"refresh_token": True})
        path = f"/devices/{phone['device_id']}"
        await site.stop()
        site.copy_disks("node-1")
        site.start()
        await site.in_order()
        token = (await patiently(ann, "POST", "/refresh", {"refresh_token": phone["refresh_token"]}))["access_token"]
        assert await status_of(site, token) == 200
        if not CONTROL:
            await ann.must("PUT", path, {"display_name": "Phone"})
        await site.must("backup", site.folder / "backup")
        await asyncio.sleep(7)
        await site.stop()
        site.roll_back("node-1")
        site.start()
        await site.in_order()
        await asyncio.sleep(7)
        await patiently(ann, "DELETE", path, {"auth": ann.password_auth()})
        await asyncio.sleep(7)
        await site.stop()
        site.wipe("node-1")
        print(output := await site.must("restore", site.folder / "backup", "--take-over", on="node-1"))
        site.start()
        await site.in_order()
        is_told = any(words in output for words in ("not kept", "may be undone", "Repeat"))
        return ["the deleted phone is logged in, and the restore warned of nothing"] * (await status_of(site, token) == 200 and not is_told)


run(main)
