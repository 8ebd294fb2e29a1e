"""One damaged object leaves the archive's other moments restorable (docs/runbook.md#the-archive-is-failing).

Ann says "first". Every disk is lost. One bit of the small object `halyard-archive`, which holds no data of any moment,
is flipped. `restore --archive` must give her message. With --deleted that object is deleted instead.
With --control it is left alone.
"""

# Also: --deleted

import asyncio
import sys

from keeping_kit import restore_archive, with_archive
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        label = with_archive(site) / "halyard-archive"
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await asyncio.sleep(6)
        site.kill()
        if not CONTROL and "--deleted" in sys.argv:
            label.unlink()
        elif not CONTROL:
            label.write_bytes(label.read_bytes()[:-1] + bytes([label.read_bytes()[-1] ^ 1]))
        code, output = await restore_archive(site)
        if code != 0:
            return [f"no moment can be restored: {output.strip()}"]
        site.start()
        found = await bodies(ann, room)
        return [] if found == ["first"] else [f"the latest moment holds {found}"]


run(main)
