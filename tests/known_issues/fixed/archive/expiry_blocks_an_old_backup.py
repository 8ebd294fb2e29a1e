"""A backup that is older than all of the archive can be restored, although expiry has left points whose full copies are gone.

The cluster is restored in a later hour than its first copies are of. The test then deletes the first hour, as expiry does once its
horizon is a point after that restore. With --control it deletes nothing.
"""

import shutil

from door_kit import status_of
from keeping_kit import archived, clock, with_archive
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        archive = with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        phone = await ann.another()
        await site.must("backup", backup := site.folder / "backup")
        # Each partition then differs from the backup, and is copied afresh after the restore.
        for n in range(16):
            await (await site.user(f"user{n}")).create_room()
        await archived(site)
        await site.stop()
        expired = list(archive.glob("span-*"))
        with clock(2 * 3600):
            site.start()
            await site.in_order()
            await phone.insist("POST", "/logout", {})
            await archived(site)
            await site.stop()
            site.wipe("node-1")
            await site.must("restore", backup, "--take-over", on="node-1")
            site.start()
            await archived(site)
        await site.stop()
        for span in expired * (not CONTROL):
            shutil.rmtree(span)
        await site.must("verify", "--archive")
        site.wipe("node-1")
        code, said = await site.admin("restore", backup, "--take-over", on="node-1")
        if code:
            return [f"the restore is refused: {said}"]
        site.start()
        await site.in_order()
        await site.listening()
        return ["the logout is undone"] * (await status_of(site, phone.token) == 200)


run(main)
