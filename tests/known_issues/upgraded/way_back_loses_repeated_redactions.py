"""A restore carries out a later `redact` again (backup.md), also on the way back to the last release (LAST_RELEASE).

1. One node of the last release has an archive. Bob sends 100 messages, and it is backed up, upgraded and finalized.
2. The operator redacts all that Bob sent, and deactivates him.
3. This build restores the backup, twice, and that release is started at once.
   If it refuses, this build first runs until `restoring` is gone (upgrades.md).
4. Under that release Bob's messages must be redacted.

With --control Bob is not deactivated.
"""

import asyncio
import os

from keeping_kit import with_archive
from ops import CONTROL, bodies, in_room, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        new, old = site.program, os.environ["LAST_RELEASE"]
        site.program = old
        with_archive(site)
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await ann.create_room()
        await bob.must("POST", in_room(room, "join"), {})
        for _ in range(100):
            await say(bob, room, "spam")
        await site.must("backup", site.folder / "backup")
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.must("finalize")
        await site.in_order()
        await site.must("redact", "bob", "--for-good")
        if not CONTROL:
            await site.must("accounts", "deactivate", "bob", "--for-good")
        await asyncio.sleep(10)
        await site.stop()
        site.wipe("node-1")
        for _ in range(2):
            await site.must("restore", site.folder / "backup", "--take-over", on="node-1")

        async def start(program: str) -> bool:
            async def has_begun_or_ended() -> bool:
                return not site.is_running("node-1") or (await ann.call("GET", "/account/whoami")).status == 200

            await site.stop()
            site.program = program
            site.start()
            assert await eventually(has_begun_or_ended, 60)
            return site.is_running("node-1")

        async def is_finished() -> bool:
            return not (site.data("node-1") / "restoring").exists()

        async def are_redacted() -> bool:
            return not await bodies(ann, room)

        if not await start(old):
            assert await start(new)
            if not await eventually(is_finished, 60) or not await start(old):
                return ["the last release never starts"]
        return [] if await eventually(are_redacted, 15) else [f"{len(await bodies(ann, room))} of 100 messages are whole"]


run(main)
