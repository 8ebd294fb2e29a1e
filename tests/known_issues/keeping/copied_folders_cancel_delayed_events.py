"""A delayed event that falls due in an outage is sent afterwards (calls.md).

Two of three nodes start on exact copies of their folders, while the third runs on, so nothing is lost. With `--control` they keep
their folders.
"""

from cases import CONTROL, run
from ops import bodies, in_room, sites
from promises.client import eventually


async def case() -> str | None:
    async with sites() as (site,):
        await site.launch("node-1", "node-2", "node-3")
        ann = await site.user("ann")
        room = await ann.create_room()
        for turn in range(4):
            body = {"delay_ms": 15_000, "content": {"body": (text := f"later{turn}")}}
            await ann.insist("PUT", in_room(room, f"delayed_event/m.room.message/{turn}"), body)
            leader = (await site.groups())["log"].leader
            site.kill(*(two := sorted(site.nodes, key=lambda it, leader=leader: it != leader)[:2]))
            if not CONTROL:
                site.copy_disks(*two)
                site.roll_back(*two)
            site.start(*two)
            await site.in_order()

            async def is_sent(text: str = text) -> bool:
                return text in await bodies(ann, room)

            if not await eventually(is_sent, 30, 0.5):
                return "the event is never sent"
    return None


run(case)
