"""A cluster "keeps serving" while it splits (cluster.md), and 429 is for overload (limits.md).

1. An idle server has 12 rooms, each with an alias. One partition is split, and the status is in order again.
2. `rooms list` and the admin API's list of rooms must answer within 5 s.

With --control nothing is split.
"""

import asyncio
import time

from admin_kit import try_api
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch("node-1")
        ann = await site.user("ann")
        await site.must("accounts", "make-admin", "ann")
        for nth in range(12):
            await ann.create_room(room_alias_name=f"room{nth}", visibility="public")
        if not CONTROL:
            await site.must("split", "partition-0")
        await site.in_order()
        start, faults = time.monotonic(), []
        while (waited := time.monotonic() - start) < 50:
            (code, said), reply = await site.admin("rooms", "list"), await try_api(ann, "GET", "/v1/rooms")
            if (code, reply.status) == (0, 200):
                break
            faults = [f"for {waited:.0f} s `rooms list` says {said.strip()[:60]!r}, and the API {reply.status}"] * (waited > 5)
            await asyncio.sleep(1)
        return faults


run(main)
