"""A retry of `createRoom` while the first try's commit waits."""

import asyncio
import signal
import sys
from contextlib import suppress

from ops import CONTROL, sites


async def retry_at(worker: int) -> list[str]:
    async def create(at: int = worker) -> int:
        url, headers = f"{site.urls[at]}/_matrix/client/v3/createRoom", {"Authorization": f"Bearer {ann.token}"}
        async with site.session.post(url, headers=headers, json={"name": "One"}) as reply:
            return reply.status

    def tell_two(number: int) -> None:
        for name in ["store-2", "store-3"]:
            site.nodes[name].process.send_signal(number)

    async with sites() as (site,):
        await site.launch("log-1", "store-1", "store-2", "store-3", "sync-1", "sync-2")
        ann = await site.user("ann")
        warm = site.urls[: 1 if "--cold" in sys.argv else 2]
        for url in warm:
            await ann.at(url).create_room()
        tell_two(signal.SIGSTOP)
        if not CONTROL:
            with suppress(TimeoutError):
                await asyncio.wait_for(create(0), 1.5)
        retry = asyncio.create_task(create())
        await asyncio.sleep(1)
        tell_two(signal.SIGCONT)
        status = await retry
        while status != 200:
            await asyncio.sleep(1)
            status = await create()
        await asyncio.sleep(3)
        made = len((await ann.must("GET", "/joined_rooms"))["joined_rooms"]) - len(warm)
        return [f"there are {made} rooms"] * (made != 1)
