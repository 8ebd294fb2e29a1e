"""A restore keeps a device of its moment that nobody has logged out (backup.md), also after other restores.

1. Backup 1. Ann registers. Backup 2. Backup 1 is restored, which keeps her account. Backup 3.
2. Backup 2 is restored. She logs in on a phone. Backup 4.
3. Backup 3 is restored. She logs in once more. Backup 4 is restored. The phone must be there.

With --control she does not log in at step 3.
"""

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        await site.user("cy")
        await site.must("backup", site.folder / "1")
        ann = await site.user("ann")
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "1")
        await site.must("backup", site.folder / "3")
        await restore_in_place(site, "2")
        phone = await ann.another()
        await site.must("backup", site.folder / "4")
        await restore_in_place(site, "3")
        if not CONTROL:
            await ann.another()
        await restore_in_place(site, "4")
        devices = [it["device_id"] for it in (await (await ann.another()).must("GET", "/devices"))["devices"]]
        return ["the phone is deleted"] * (phone.id not in devices)


run(main)
