"""A forced recovery resets tokens and drops one-time keys, and loses nothing else unless a disk is old (docs/promises.md).

Ann schedules a message. The log's disk is lost, and the store loses nothing. After `force-recovery` the message must be sent
when it falls due. With `--control` the log keeps its disk.
"""

import asyncio

from ops import CONTROL, bodies, in_room, run, sites
from promises.client import Reply, eventually, request


async def main() -> list[str]:
    async def is_lost() -> bool:
        return "history is lost" in (await site.admin("status"))[1]

    async def record() -> Reply:
        return await request(ann.session, "GET", f"{ann.url}/_matrix/client/v1/delayed_events/{name}", ann.token)

    async def is_final() -> bool:
        return (reply := await record()).status == 200 and bool(reply.body.get("finalised"))

    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1")
        ann = await site.user("ann")
        room, order = await ann.create_room(), {"delay_ms": 20_000, "content": {"msgtype": "m.text", "body": "later"}}
        name = (await ann.must("PUT", in_room(room, "delayed_event/m.room.message/1"), order))["delay_id"]
        await asyncio.sleep(3)
        site.kill("log-1", "sync-1")
        if not CONTROL:
            site.wipe("log-1")
        site.start("log-1")
        if not CONTROL:
            assert await eventually(is_lost, 60, 0.5), "the status does not say that history is lost"
            await site.must("force-recovery", "--accept-lost-writes")
        site.start("sync-1")
        await site.in_order()
        assert await eventually(is_final, 40, 0.5), "it is still scheduled"
        return [f"the message is never sent: {(await record()).body['finalised']}"] * (await bodies(ann, room) != ["later"])


run(main)
