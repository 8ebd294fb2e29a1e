"""A purge between two restores is carried out again by the second (backup.md), also if one of our users has joined again.

1. Bob, of another server, writes abuse. Backup 1. Ann writes. Backup 2.
2. Backup 1 is restored. The room is purged and unblocked, and Ann joins again. The abuse is gone.
3. Backup 2 is restored. The abuse must not be readable.

With --control she does not join again.
With --old she does not either, but the cluster was founded by LAST_RELEASE and is not finalized.
"""

# Also: --old

import asyncio
import os
import sys

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, bodies, federate, join_path, run, say, sites
from promises.client import eventually

OLD = "--old" in sys.argv


async def main() -> list[str]:
    async with sites("near.test", "far.test") as (site, far):
        with_archive(site)
        new = site.program
        if OLD:
            site.program = os.environ["LAST_RELEASE"]
        await federate([(site, ["node-1"]), (far, ["node-1"])])
        if OLD:
            await site.stop()
            site.program = new
            site.start()
            await site.in_order()
        ann, bob = await site.user("ann"), await far.user("bob")
        room = await bob.create_room()
        await ann.insist("POST", join_path(room, "far.test"), {})
        await say(bob, room, "abuse")
        while "abuse" not in await bodies(ann, room):
            await asyncio.sleep(0.2)
        await site.must("backup", site.folder / "1")
        await say(ann, room, "hello")
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "1")
        await site.must("rooms", "purge", room, "--for-good")
        await site.must("rooms", "unblock", room)
        if not CONTROL and not OLD:
            await asyncio.sleep(2)
            await ann.insist("POST", join_path(room, "far.test"), {})
        assert "abuse" not in await bodies(ann, room)
        await restore_in_place(site, "2")

        async def is_gone() -> bool:
            return "abuse" not in await bodies(ann, room)

        return ["the purged message is served"] * (not await eventually(is_gone, 60, 0.3))


run(main)
