"""If an archive is configured, every restore keeps the logouts that it knows of (backup.md).

A device logs out after the restored point, and the archive has that. Its token must stay dead. That point is:

- by default, the latest of an earlier copy of the archive;
- with --moved, a backup from before the node's folder was copied, and the archive begun;
- with --interlude, one of a restored cluster that served briefly, before the original's disks took over again.

With --control it is a backup of the running history.
"""
# Also: --moved
# Also: --interlude

import shutil
import sys
from pathlib import Path

from keeping_kit import archived, with_archive
from ops import CONTROL, Site, run, say, sites
from promises.client import Device, eventually


async def start(site: Site) -> None:
    site.start()
    await site.in_order()


async def restore(site: Site, *words: str | Path) -> None:
    await site.stop()
    site.wipe("node-1")
    print(await site.must("restore", *words, "--take-over", on="node-1"))
    await start(site)


async def have_an_interlude(site: Site, ann: Device, room: str) -> str:
    """Returns a time in it. It is so short that a search by halves would pass over it."""
    await archived(site)
    await site.stop()
    original = site.data("node-1").rename(site.folder / "original")
    await restore(site, "--archive")
    during = await archived(site)
    await site.stop()
    site.wipe("node-1")
    original.rename(site.data("node-1"))
    site.start()

    async def takes_over() -> bool:
        return (await site.admin("take-over", "--exactly"))[0] == 0

    assert await eventually(takes_over, 60, 0.5)
    earlier = count = len(list(site.folder.glob("archive/*/cuts/*")))
    while count < 2 * earlier + 4:
        await say(ann, room, "hello")
        await archived(site)
        count = len(list(site.folder.glob("archive/*/cuts/*")))
    return during


async def main() -> list[str]:
    async with sites() as (site,):
        if not (is_moved := "--moved" in sys.argv):
            with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        thief, room = await ann.another(), await ann.create_room()
        await site.must("backup", backup := site.folder / "backup")
        point: list[str | Path] = [backup]
        if is_moved:
            await site.stop()
            if not CONTROL:
                site.copy_disks("node-1")
                site.roll_back("node-1")
            with_archive(site)
            site.plan()
            site.hand_out()
            await start(site)
        elif "--interlude" in sys.argv and not CONTROL:
            point = ["--archive", "--at", await have_an_interlude(site, ann, room)]
        elif not CONTROL:
            await archived(site)
            await site.stop()
            point = ["--archive", shutil.copytree(site.folder / "archive", site.folder / "copy")]
            await start(site)
        await thief.insist("POST", "/logout", {})
        await archived(site)
        await restore(site, *point)
        await ann.insist("GET", "/account/whoami")
        return ["the logged-out token works"] * ((await thief.call("GET", "/account/whoami")).status != 401)


run(main)
