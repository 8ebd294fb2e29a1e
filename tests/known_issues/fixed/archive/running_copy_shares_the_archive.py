"""One cluster writes to an archive, so its latest moment is the real cluster's, at most 10 s old.

1. Ann says "first". The node's folder is copied with `cp -a`, as for a trial of an upgrade, and the real node runs on.
2. The copy is started on another machine, with the same plan. Test messages are sent there for 30 s.
3. Ann says "second" on the real cluster. The copy is stopped, she says "third", and 12 s pass. The real status is in order.
4. The real disk is lost. `restore --archive` must give her three messages, and nothing of the trial.

With --control the trial is filled by `restore --archive` instead.
"""

import asyncio

from keeping_kit import restore_archive, with_archive
from ops import CONTROL, bodies, run, say, sites
from restoring import twin_of


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        with_archive(real)
        await real.launch("node-1")
        ann = await real.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await real.stop()
        real.copy_disks("node-1")
        real.start()
        await real.in_order()
        await asyncio.sleep(4)
        twin_of(real, twin, real.settings)
        if CONTROL:
            await twin.must("restore", "--archive", on="node-1")
        else:
            (real.folder / "node-1" / "copy").rename(twin.data("node-1"))
        twin.start()
        for _ in range(15):
            await say(ann.at(twin.urls[0]), room, "only a test")
            await asyncio.sleep(2)
        await say(ann, room, "second")
        await twin.stop()
        await say(ann, room, "third")
        await asyncio.sleep(12)
        status = (await real.admin("status"))[1]
        print(*status.splitlines()[-3:], sep="\n")
        real.kill()
        code, output = await restore_archive(real)
        assert code == 0, output
        real.start()
        found = await bodies(ann, room)
        return [] if found == ["first", "second", "third"] else [f"the latest moment holds {sorted(set(found))}"]


run(main)
