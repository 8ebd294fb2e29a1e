"""A restore from an old archive keeps the logouts that the configured archive has (backup.md).

Two restores lie between, and the second came from a copy. With --control it came from the archive.
"""

import shutil
from pathlib import Path

from door_kit import status_of
from keeping_kit import archived, with_archive
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):

        async def restore(*words: str | Path) -> None:
            await site.stop()
            site.wipe("node-1")
            await site.must("restore", *words, "--take-over", on="node-1")
            site.start()
            await site.in_order()
            await site.listening()

        old = with_archive(site)
        await site.launch("node-1")
        phone = await site.user("ann")
        first = await archived(site)
        shutil.copytree(old, copy := site.folder / "copy")
        await restore("--archive")
        await phone.create_room()
        wanted = await archived(site)
        await restore("--archive", old if CONTROL else copy, "--at", first)
        await archived(site)
        await site.stop()
        site.settings = ""
        with_archive(site, folder=site.folder / "new")
        site.plan()
        site.hand_out()
        site.start()
        await site.in_order()
        await site.listening()
        await phone.insist("POST", "/logout", {})
        await archived(site)
        await restore("--archive", old, "--at", wanted)
        return ["the token that the configured archive has as logged out works"] * (await status_of(site, phone.token) == 200)


run(main)
