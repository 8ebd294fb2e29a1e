"""A user's delayed events for one room go out in the order of their times. State fails only if its user has set that key since.

1. The last release (LAST_RELEASE) founds a cluster. All nodes are upgraded, and the upgrade is not finalized.
2. Ann schedules five topics for each of twelve rooms. She never sets a topic herself.
3. The store is down while they fall due, and the worker stays up. Once it is back, each room must end with the fifth topic.

With `--control` the upgrade is finalized in step 1.
"""

import asyncio
import os

from ops import CONTROL, in_room, patiently, run, sites
from promises.client import eventually, request


async def main() -> list[str]:
    async with sites() as (site,):
        newest, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("log-1", "store-1", "sync-1")
        await site.stop()
        site.program = newest
        site.start()
        await site.in_order()
        if CONTROL:
            await site.must("finalize")
        ann, names = await site.user("ann"), []
        rooms = [await ann.create_room() for _ in range(12)]
        for place, room in enumerate(rooms):
            for n in range(1, 6):
                order = {"delay_ms": 4000 + n * 50 + (n == 5) * place * 1100, "state_key": "", "content": {"topic": str(n)}}
                names.append((await ann.must("PUT", in_room(room, f"delayed_event/m.room.topic/{n}"), order))["delay_id"])
        await asyncio.sleep(0.5)
        site.kill("store-1")
        await asyncio.sleep(32)
        site.start("store-1")
        await site.in_order()
        ends = {}

        async def are_final() -> bool:
            for name in names:
                reply = await request(ann.session, "GET", f"{ann.url}/_matrix/client/v1/delayed_events/{name}", ann.token)
                ends[name] = reply.status == 200 and reply.body.get("finalised")
            return all(ends.values())

        assert await eventually(are_final, 40, 1), "some are still scheduled"
        pages = [await patiently(ann, "GET", in_room(room, "messages?dir=f&limit=100")) for room in rooms]
        sent = ["".join(it["content"].get("topic", "") for it in page["chunk"]) for page in pages]
        failed = [it for it in ends.values() if "event_id" not in it]
        return [f"{len(failed)} of 60 failed, as {failed[:1]}; the rooms got {sent}"] * (set(sent) != {"12345"})


run(main)
