"""After a finalize, the way back of upgrades.md leaves the last release (LAST_RELEASE) in order, and writing to the archive.

The restore must name the step that this needs: the new release runs first. With --control nothing is finalized.
"""

import os

from keeping_kit import archived, with_archive
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        new, old = site.program, os.environ["LAST_RELEASE"]

        async def switch(program: str) -> None:
            await site.stop()
            site.program = program
            site.start()
            await site.in_order()

        with_archive(site)
        site.program = old
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await site.must("backup", backup := site.folder / "backup")
        await switch(new)
        if not CONTROL:
            await site.must("finalize")
        await say(ann, room, "lost")
        await archived(site)
        await site.stop()
        site.wipe("node-1")
        said = await site.must("restore", backup, "--take-over", on="node-1")
        if "start this release first" in said:
            await switch(new)
        elif not CONTROL:
            return ["the restore does not say that the earlier release cannot go on with the archive yet"]
        await switch(old)
        await say(ann, room, "kept")
        await archived(site)
        await site.stop()
        site.wipe("node-1")
        site.program = new
        await site.must("restore", "--archive", "--take-over", on="node-1")
        await switch(old)
        texts = await bodies(ann, room)
        return [f"the earlier release has archived {texts}"] * (texts != ["kept"])


run(main)
