"""A purge of a room between two restores is carried out again by the second (backup.md).

1. Ann writes abuse. Backup 1. She writes once more. Backup 2.
2. Backup 1 is restored, and the room is purged.
3. Backup 2 is restored. The abuse, which the purge had taken, must not be readable.

With --control she does not write between the backups.
"""

import asyncio

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, in_room, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "abuse")
        await site.must("backup", site.folder / "1")
        if not CONTROL:
            await say(ann, room, "hello")
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "1")
        await site.must("rooms", "purge", room, "--for-good")
        assert "abuse" not in str((await ann.call("GET", in_room(room, "messages?dir=b"))).body)
        await restore_in_place(site, "2")
        await asyncio.sleep(5)
        return ["the purged message is served"] * ("abuse" in str((await ann.call("GET", in_room(room, "messages?dir=b"))).body))


run(main)
