"""After a power cut, everybody is served as soon as the status is in order, also if a split was under way (Recovers, and cluster.md).

1. Thirty users keep sending messages, each to a room of their own, and repeat a request that fails.
2. The operator asks for a split. As soon as the log has named it, every node is killed, and started again.
3. From when `status --wait` ends, no message may take another 4 s.

It is a race, so it is played up to sixteen times. `--control` lets each split end before the power cut.
"""

import asyncio
import secrets
import time

from ops import CONTROL, Site, in_room, run, say, sites
from promises.client import Device
from recovering import LOGS, STORES, populate


async def talk(user: Device, room: str) -> None:
    while True:
        await user.call("PUT", in_room(room, f"send/m.room.message/{secrets.token_hex(6)}"), {"body": "talk"})
        await asyncio.sleep(0.1)


async def cut_power_in_a_split(site: Site, child: int) -> None:
    asking = asyncio.create_task(site.admin("split", "--to", child + 1))
    async with asyncio.timeout(30):
        while not any(f"child={child}" in site.log(name) for name in LOGS):
            await asyncio.sleep(0.002)
    await asking
    if CONTROL:
        await site.in_order()
    site.kill(*STORES)
    site.kill()
    site.start()


async def main() -> list[str]:
    async with sites() as [site]:
        site.partitions = 2
        await site.launch(*LOGS, *STORES, "sync-1")
        people = await populate(site, 30)
        talking = [asyncio.create_task(talk(user, room)) for user, room in people]
        try:
            for child in range(2, 18):
                await cut_power_in_a_split(site, child)
                await site.in_order()
                began = time.monotonic()
                await asyncio.gather(*(say(user, room, "back") for user, room in people))
                took = time.monotonic() - began
                print(f"child {child}: the slowest message took {took:.1f} s")
                if took > 4:
                    why = [line.split("error=")[-1] for line in site.log("sync-1").splitlines() if "yet to order" in line]
                    return [f"with the status in order, a message took {took:.1f} s. The worker says {why[-1:]}"]
        finally:
            for task in talking:
                task.cancel()
    return []


run(main)
