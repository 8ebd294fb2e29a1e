"""A restore keeps a `redact --as`, or says that it cannot, also if the moderator got their power after the moment.

1. Ann writes abuse in Bob's room and leaves. That is the moment to restore.
2. The warden joins, Bob makes him a moderator, and the operator runs `redact ann --as warden`, which leaves nothing.
3. The archive is restored to the moment, and says that it keeps the order. The abuse must not be readable.

With --control the warden is a moderator before the moment.
"""

import asyncio

from keeping_kit import restore_archive, stamp, with_archive
from ops import CONTROL, bodies, in_room, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, bob, warden = [await site.user(name) for name in ("ann", "bob", "warden")]
        room = await bob.create_room()
        await ann.must("POST", in_room(room, "join"), {})
        await say(ann, room, "abuse")
        await ann.must("POST", in_room(room, "leave"), {})

        async def appoint() -> None:
            await warden.must("POST", in_room(room, "join"), {})
            levels = await bob.must("GET", path := in_room(room, "state/m.room.power_levels/"))
            await bob.must("PUT", path, levels | {"users": levels.get("users", {}) | {warden.user: 50}})

        async def is_clean() -> bool:
            return not await bodies(bob, room)

        if CONTROL:
            await appoint()
        await asyncio.sleep(7)
        moment = stamp()
        if not CONTROL:
            await appoint()
        await site.must("redact", "ann", "--as", "warden", "--room", room, "--for-good")
        assert await is_clean()
        await asyncio.sleep(7)
        code, output = await restore_archive(site, "--at", moment, "--take-over")
        assert code == 0 and "orders to redact" in output, output
        site.start()
        print(await site.in_order())
        return ["the restore says that it keeps the order, and the abuse is readable"] * (not await eventually(is_clean, 12, 1))


run(main)
