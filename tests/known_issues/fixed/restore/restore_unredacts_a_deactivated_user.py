"""A restore keeps a takedown that was done as the manual says: "Redact before you deactivate".

1. Ann writes 200 messages in Bob's room. That is the moment to restore.
2. The operator runs `redact`, which leaves none, and then deactivates her.
3. The archive is restored to the moment. None may be readable.

With --control she is not deactivated.
"""

import asyncio

from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, bodies, in_room, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await bob.create_room()
        await ann.must("POST", in_room(room, "join"), {})
        for _ in range(200):
            await say(ann, room, "abuse")
        await asyncio.sleep(7)
        moment = stamp()
        await site.must("redact", "ann", "--for-good")
        assert not await bodies(bob, room)
        if not CONTROL:
            await site.must("accounts", "deactivate", "ann", "--for-good")
        await asyncio.sleep(7)
        code, output = await restore_archive(site, "--at", moment, "--take-over")
        assert code == 0 and "orders to redact" in output, output
        site.start()
        await site.in_order()

        async def is_clean() -> bool:
            return not await bodies(bob, room)

        return [] if await eventually(is_clean, 25, 1) else [f"{len(await bodies(bob, room))} of her 200 messages are back"]


run(main)
