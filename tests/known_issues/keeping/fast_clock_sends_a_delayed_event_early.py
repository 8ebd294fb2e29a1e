"""A delayed event waits for its hour, also if the server restarts with its clock a day ahead.

With --control the clock stays right.
"""

from keeping_kit import DAY, restart_at
from ops import CONTROL, bodies, in_room, run, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        path = in_room(room, "send/m.room.message/1?org.matrix.msc4140.delay=3600000")
        await ann.must("PUT", path, {"msgtype": "m.text", "body": "in an hour"})
        await restart_at(site, 0 if CONTROL else DAY)
        await site.in_order()
        return ["it is sent at once"] * bool(await eventually(lambda: bodies(ann, room), 15, 0.5))


run(main)
