"""A sliding request that differs from the last one is answered at once (sliding-sync.md).

Ann widens the first of two ranges. With `--control` she widens the last.
"""

import time

from cases import CONTROL, run
from crowd import several
from lone import Connection, lone
from promises.client import Device


async def case() -> str | None:
    async with lone() as site:
        ann = await site.user("ann")
        await several([ann] * 12, Device.create_room, 1)
        connection = Connection(ann, {"lists": {"all": {"ranges": [[0, 1], [8, 9]], "timeline_limit": 1}}})
        await connection.next()
        await connection.next()
        connection.body["lists"]["all"]["ranges"] = [[0, 1], [8, 11]] if CONTROL else [[0, 5], [8, 9]]
        began = time.monotonic()
        await connection.next(8000)
        return "the new rooms come when the timeout ends" if time.monotonic() - began > 7 else None


run(case)
