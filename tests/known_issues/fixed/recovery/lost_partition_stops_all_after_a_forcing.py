"""A partition that is down holds up only those who need it, also soon after a forced recovery.

The log loses its disk, and recovery is forced. Three seconds later three of six stores are killed, and only then does the worker start.
A user whose account and room are on healthy partitions must be able to sync within 20 s. With `--control` the log keeps its disk.
"""

import asyncio

from cases import CONTROL, verdict
from outage import staged
from promises.client import eventually


async def main() -> tuple[bool, str]:
    async with staged(log=1, sync=1) as stage:
        cluster, ann = stage.cluster, await stage.user()
        await stage.room(ann)
        for _ in range(20):
            await stage.maker.create_room()
        (log,), (worker,) = cluster.with_role("log"), cluster.with_role("sync")
        worker.kill()
        log.kill()
        if not CONTROL:
            log.wipe()
        log.start()

        async def is_lost() -> bool:
            return "history is lost" in (await cluster.admin("status"))[1]

        async def is_served() -> bool:
            return (await ann.call("GET", "/sync", patience=2)).status == 200

        if not CONTROL:
            assert await eventually(is_lost, 60, 0.5), "the status does not say that history is lost"
            code, output = await cluster.admin("force-recovery", "--accept-lost-writes")
            assert code == 0, output
        await asyncio.sleep(3)
        await stage.strike(3)
        worker.start()
        served = await eventually(is_served, 20, 0.5)
        return not served, f"her sync was answered: {served}"


verdict(main)
