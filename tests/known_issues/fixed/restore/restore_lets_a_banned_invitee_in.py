"""A restore "lets nobody back in", and keeps "that one of your users left a room, or was kicked or banned" (backup.md).

1. Ann invites Bob and Cy to her private room. That is the moment.
2. Both join. She bans Bob and kicks Cy.
3. The moment is restored. Neither may join and read what she says next.

With --control they join before the moment.
"""

import asyncio

from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, bodies, in_room, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, bob, cy = [await site.user(name) for name in ("ann", "bob", "cy")]
        room = await ann.create_room(preset="private_chat", invite=[bob.user, cy.user])
        for user in [bob, cy] * CONTROL:
            await user.must("POST", in_room(room, "join"), {})
        await asyncio.sleep(7)
        moment = stamp()
        for user, how in (bob, "ban"), (cy, "kick"):
            await user.must("POST", in_room(room, "join"), {})
            await ann.must("POST", in_room(room, how), {"user_id": user.user})
        await asyncio.sleep(7)
        print(*await restore_archive(site, "--at", moment, "--take-over"))
        site.start()
        await site.in_order()
        await asyncio.sleep(5)
        await say(ann, room, "secret")
        inside = [it for it in (bob, cy) if (await it.call("POST", in_room(room, "join"), {})).status == 200]
        return [f"{it.user} joins again and reads on" for it in inside if "secret" in await bodies(it, room)]


run(main)
