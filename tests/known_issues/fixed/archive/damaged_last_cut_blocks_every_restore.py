"""backup.md: when an object is damaged, "moments from before it ... are not affected".

1. One node archives to a folder. Ann sends a message, a moment is noted, and she sends more over some seconds.
2. The node's disk is lost. One byte of the archive's newest cut is changed.
3. `restore --archive --at` the earlier moment must name `--exactly`, work with that, and have her first message.

With --control the byte is changed in the cut before the newest, which is also later than the moment.
"""

import asyncio

from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        archive = with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await asyncio.sleep(4)
        moment = stamp()
        for number in range(3):
            await say(ann, room, f"later {number}")
            await asyncio.sleep(2.5)
        site.kill()
        cut = sorted(archive.glob("span-*/cuts/*"))[-2 if CONTROL else -1]
        held = bytearray(cut.read_bytes())
        held[len(held) // 2] ^= 1
        cut.write_bytes(held)
        code, output = await restore_archive(site, "--at", moment)
        if code == 0 or "add --exactly" not in output:
            return [f"the restore passes over the damage: {output.strip()}"]
        code, output = await restore_archive(site, "--at", moment, "--exactly")
        if code != 0:
            return [f"a moment from before the damaged object cannot be restored: {output.strip()}"]
        site.start()
        found = await bodies(ann, room)
        return [] if found == ["first"] else [f"the moment holds {found}"]


run(main)
