"""After the archive is moved to a copy that lacks an object, a status that is in order means that it can be restored.

1. One node of the last release (LAST_RELEASE) has an archive. That is copied, and the copy lacks one object.
2. The plan names the copy, and the node restarts once, with this build. Ann speaks. The status is in order.
3. `verify --archive` must pass.

With --control the node has run this build before.
"""

# Begins on 0.4.0 too.

import asyncio
import os
import shutil

from keeping_kit import with_archive
from ops import CONTROL, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        new, first = site.program, with_archive(site)
        if not CONTROL:
            site.program = os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        for number in range(3):
            await say(ann, room, f"message {number}")
            await asyncio.sleep(2.5)
        second = shutil.copytree(first, site.folder / "second")
        missed = max((it for it in second.rglob("*") if it.is_file()), key=lambda it: it.stat().st_size)
        print("The copy lacks", missed.relative_to(second))
        missed.unlink()
        await site.stop()
        site.program, site.settings = new, ""
        with_archive(site, folder=second)
        site.plan()
        site.hand_out()
        site.start()
        await say(ann, room, "later")
        await asyncio.sleep(5)
        await site.in_order()
        code, output = await site.admin("verify", "--archive")
        return [f"the status is in order, but: {output.strip()}"] if code else []


run(main)
