"""A damaged object in the archive does not affect later moments, and the archive catches up (docs/backup.md).

1. One bit flips in the object `claim`, which holds no data and which the running cluster rewrites every 3 s.
2. Ann says "later", and 40 s pass. That is twice the watch for another writer.
3. The disk is lost, and the latest moment is restored. It must have "later".

With --cut the bit flips in the newest cut, and the node is restarted. With --control no bit flips.
"""

# Also: --cut

import asyncio
import sys
from pathlib import Path

from keeping_kit import restore_archive, with_archive
from ops import CONTROL, bodies, run, say, sites


def flip_a_bit(file: Path) -> None:
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= not CONTROL
    file.write_bytes(content)


async def main() -> list[str]:
    async with sites() as (site,):
        archive = with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        await say(ann, room := await ann.create_room(), "earlier")
        await asyncio.sleep(4)
        if "--cut" in sys.argv:
            await site.stop()
            flip_a_bit(max(archive.glob("span-*/cuts/*")))
            site.start()
        else:
            flip_a_bit(archive / "claim")
        await asyncio.sleep(12)
        await say(ann, room, "later")
        await asyncio.sleep(4)
        status = (await site.admin("status", "--wait", 36))[1]
        code, said = await restore_archive(site)
        if code == 0:
            site.start()
            if "later" in (kept := await bodies(ann, room)):
                print("HOLDS")
                return []
            said = f"it has only {kept}"
        trouble = [line for line in status.splitlines() if "the archive" in line][:1]
        print(f"BUG: nothing was archived after the damage. The status: {trouble}. The restore: {said.strip()}")
        return ["nothing was archived after the damage"]


run(main)
