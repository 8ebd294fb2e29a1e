"""Nothing is written to an archive folder that is not the other nodes', and an archive that is in order loses at most 10 s.

1. The archive moves to a larger disk: the operator copies it, names the copy in the plan, and restarts the nodes one at a
   time, with `status --wait` after each. Ann writes throughout.
2. The status is in order, and 12 s pass. Every disk is lost.
3. `restore --archive` must give all of Ann's messages.

With --control the new folder starts empty.
"""

import asyncio
import shutil

from keeping_kit import restore_archive, with_archive
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        old, new = with_archive(site), site.folder / "larger"
        await site.launch("log-1", "log-2", "log-3", "store-1", "store-2", "store-3", "sync-1")
        ann, said = await site.user("ann"), ["first"]
        room = await ann.create_room()
        await say(ann, room, "first")
        await asyncio.sleep(5)
        if not CONTROL:
            shutil.copytree(old, new, ignore=shutil.ignore_patterns("*#*"))
        site.settings = ""
        with_archive(site, folder=new)
        site.plan()
        for name in site.keepers:
            await site.stop(name)
            site.hand_out(name)
            site.start(name)
            await site.admin("status", "--wait", 8)
            said.append(f"after {name}")
            await say(ann, room, said[-1])
            await asyncio.sleep(3)
        code, status = await site.admin("status", "--wait", 40)
        if code != 0 and "archive" in status.partition("Not in order")[2]:
            print(status)
            return []
        assert code == 0, status
        await asyncio.sleep(12)
        print(*(await site.must("status")).splitlines()[-3:], sep="\n")
        code, output = await restore_archive(site)
        if code != 0:
            return [f"the status was in order, and the restore fails: {output.strip()}"]
        site.start()
        found = await bodies(ann, room)
        return [] if found == said else [f"the latest moment holds only {found}"]


run(main)
