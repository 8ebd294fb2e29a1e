"""After lost history, a delayed event from before fails, since it may have been cancelled (docs/calls.md).

Ann schedules 60 messages and cancels them. The store returns on a copy from before the cancellation, and recovery is forced. Later the
log's disk is lost, and recovery is forced again. The worker runs until the second fault. None must be sent.
With `--control` the log keeps its disk. With `--restart` the worker restarts between the two.
"""

import asyncio
import sys

from ops import CONTROL, bodies, in_room, run, sites
from promises.client import eventually, request


async def main() -> list[str]:
    async def is_lost() -> bool:
        return "history is lost" in (await site.admin("status"))[1]

    async def is_final() -> bool:
        replies = [await request(ann.session, "GET", url, ann.token) for url in urls]
        return all(it.status == 200 and it.body.get("finalised") for it in replies)

    async def force(node: str) -> None:
        site.start(node)
        assert await eventually(is_lost, 60, 0.5), "the status does not say that history is lost"
        await site.must("force-recovery", "--accept-lost-writes")
        site.revive()
        await site.in_order()

    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1")
        ann = await site.user("ann")
        room, order = await ann.create_room(), {"delay_ms": 45_000, "content": {"body": "later"}}
        names = [(await ann.must("PUT", in_room(room, f"delayed_event/m.room.message/{nth}"), order))["delay_id"] for nth in range(60)]
        urls = [f"{ann.url}/_matrix/client/v1/delayed_events/{name}" for name in names]
        await asyncio.sleep(2)
        await site.stop("store-1")
        site.copy_disks("store-1")
        site.start("store-1")
        await site.in_order()
        for url in urls:
            assert (await request(ann.session, "POST", f"{url}/cancel", ann.token, {})).status == 200
        site.kill("store-1")
        site.roll_back("store-1")
        await force("store-1")
        if "--restart" in sys.argv:
            await site.stop("sync-1")
            site.start("sync-1")
            await site.in_order()
        await asyncio.sleep(15)
        assert not await is_final(), "it fell due too soon"
        if not CONTROL:
            site.kill("log-1", "sync-1")
            site.wipe("log-1")
            await force("log-1")
        assert await eventually(is_final, 70, 0.5), "it is still scheduled"
        print([n for n, url in enumerate(urls) if "event_id" in (await request(ann.session, "GET", url, ann.token)).body["finalised"]])
        sent = len(await bodies(ann, room))
        return [f"{sent} of the 60 messages that she cancelled are sent"] * bool(sent)


run(main)
