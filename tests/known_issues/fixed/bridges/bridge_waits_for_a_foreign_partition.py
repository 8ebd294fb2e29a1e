"""A partition without a majority holds up only those who need its rooms or accounts. By bridges.md only "a partition with no
replica up holds back a bridge that may be owed something from it".

Six bridges each follow one room. Their bots, those rooms and all members are on healthy partitions. Two of six stores are killed, so
every partition still has a replica up. Each bridge must get its room's next message within 15 s. With `--control` one store is killed.
"""

import asyncio
from contextlib import AsyncExitStack

from bridge_kit import Bridge, listening
from cases import CONTROL, verdict
from outage import say, soon, staged


async def main() -> tuple[bool, str]:
    async with staged(spared="@bridges:halyard.invalid") as stage, AsyncExitStack() as stack:
        ann, rooms = await stage.user(), {}
        for number in range(6):
            bridge = await stack.enter_async_context(listening(Bridge(stage.name("@bot{}:tern.test")[1:].split(":")[0])))
            rooms[bridge] = await stage.room(ann, await bridge.add(stage.cluster, stage.session, users=f"@ghost{number}_.*"))
            await bridge.must_get(await say(ann, rooms[bridge]))
        await asyncio.sleep(3)
        await stage.strike(1 if CONTROL else 2)
        events = {bridge: await say(ann, room) for bridge, room in rooms.items()}
        times = await asyncio.gather(*(soon(lambda it=it: it.has(events[it]), 15) for it in rooms))
        return None in times, f"seconds until each bridge had its message: {times}"


verdict(main)
