"""After a restore, a delayed event from before fails, since it may have been cancelled (docs/calls.md).

Ann schedules a message, a backup is made, and she cancels it. The backup is restored. Before a worker starts, the log's disk is lost
and recovery is forced. The message must not be sent. With `--control` the log keeps its restored disk.
With `--store-only` the backup is never restored on the log node. With `--worker` a worker runs before the log is lost.
"""

# Also: --store-only

import asyncio
import sys

from ops import CONTROL, bodies, in_room, run, sites
from promises.client import eventually, request


async def main() -> list[str]:
    async def is_lost() -> bool:
        return "history is lost" in (await site.admin("status"))[1]

    async def is_final() -> bool:
        return (reply := await request(ann.session, "GET", url, ann.token)).status == 200 and bool(reply.body.get("finalised"))

    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1")
        ann = await site.user("ann")
        room, order = await ann.create_room(), {"delay_ms": 30_000, "content": {"body": "later"}}
        name = (await ann.must("PUT", in_room(room, "delayed_event/m.room.message/1"), order))["delay_id"]
        url = f"{ann.url}/_matrix/client/v1/delayed_events/{name}"
        await site.must("backup", site.folder / "backup")
        assert (await request(ann.session, "POST", f"{url}/cancel", ann.token, {})).status == 200
        site.kill()
        site.wipe(*site.keepers)
        for node in ["store-1"] if "--store-only" in sys.argv else site.keepers:
            await site.must("restore", site.folder / "backup", on=node)
        site.start(*site.keepers)
        if "--worker" in sys.argv:
            site.start("sync-1")
            await site.in_order()
        await asyncio.sleep(5)
        if not CONTROL:
            site.kill("log-1", "sync-1")
            site.wipe("log-1")
            site.start("log-1")
            assert await eventually(is_lost, 60, 0.5), "the status does not say that history is lost"
            await site.must("force-recovery", "--accept-lost-writes")
        site.revive()
        await site.in_order()
        assert await eventually(is_final, 50, 0.5), "it is still scheduled"
        return ["the message that she cancelled is sent"] * bool(await bodies(ann, room))


run(main)
