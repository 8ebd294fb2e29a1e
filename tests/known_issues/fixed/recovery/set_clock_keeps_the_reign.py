"""When its clock is set, as after a return to a snapshot of memory, the log begins a new reign. No honest token is reset by that.

A quiet server's position shows it, since a reign's beginning is its only record.
With --control the clock is left alone, and there must be none.
"""

import json

from door_kit import at_minute, node
from ops import CONTROL, run


async def main() -> list[str]:
    async with node(clock=True) as (site, _):
        ann = await site.user("ann")
        await ann.create_room()
        since = (await ann.sync())["next_batch"]
        positions = []
        for minute in 0, 0 if CONTROL else 60:
            await at_minute(site, minute)
            assert not (await ann.must("GET", f"/sync?since={since}")).get("rooms", {}).get("join")
            positions.append(json.loads(await site.must("status", "--json"))["position"])
        return [f"the positions are {positions}"] * ((positions[0] == positions[1]) != CONTROL)


run(main)
