"""A room can be upgraded while its moderators work.

Eight clients of Ann's ban one user after another without a pause, and she upgrades the room. With `--control` they stop first.
"""

import asyncio
from itertools import count

import aiohttp
from common import CONTROL, run, serving
from promises.client import Device


async def case(session: aiohttp.ClientSession) -> str | None:
    async with serving() as cluster:
        ann = await Device.register(session, cluster.urls[0], "ann")
        room, numbers, is_over = await ann.create_room(), count(), asyncio.Event()

        async def ban() -> None:
            await ann.call("POST", f"/rooms/{room}/ban", {"user_id": f"@u{next(numbers)}:far.test"})

        async def keep_banning() -> None:
            while not (CONTROL or is_over.is_set()):
                await ban()

        banning = asyncio.gather(*(keep_banning() for _ in range(8)))
        for _ in range(5):
            await ban()
        reply = await ann.call("POST", f"/rooms/{room}/upgrade", {"new_version": "12"}, patience=45)
        is_over.set()
        await banning
        return None if reply.status == 200 else f"the upgrade got {reply}"


run(case)
