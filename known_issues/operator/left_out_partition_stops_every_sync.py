"""After a forced recovery that went on without a partition, those who do not need that partition are served.

Three log nodes and five stores restart, and log-3 is gone for good. The operator forces recovery. As the log is sealed, store-4
and store-5 die, which takes the majority of some partitions. The operator ends the command and runs it again, and it renews the
log without those. Each of 24 users has one room of their own. For 20 s each tries to send and to sync.
With `--control` the two stores die just after the forcing instead.
"""

import asyncio
import time

from ops import CONTROL, in_room, run, say, sites
from promises.client import Device, sync_path

FORCE = ("force-recovery", "--accept-lost-writes")
STORES = [f"store-{n}" for n in range(1, 6)]


async def works(user: Device, method: str, path: str) -> bool:
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        reply = await user.call(method, path, {"body": "again"} if method == "PUT" else None, 12)
        if reply.status == 200:
            return True
        await asyncio.sleep(0.5)
    print(method, reply)
    return False


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 8
        await site.launch("log-1", "log-2", "log-3", *STORES, "sync-1", "sync-2")
        users = [await site.user(f"user{n}") for n in range(24)]
        rooms = [await user.create_room() for user in users]
        for user, room in zip(users, rooms, strict=True):
            await say(user, room, "first")
        site.kill(*site.keepers)
        site.start(*(name for name in site.keepers if name != "log-3"))
        await asyncio.sleep(3)
        command = await site.spawn_admin(*FORCE)
        if CONTROL:
            await command.wait()
            await asyncio.sleep(3)
            site.kill(*STORES[3:])
        else:
            while "included this node" not in site.log("log-1"):
                await asyncio.sleep(0.002)
            site.kill(*STORES[3:])
            await asyncio.sleep(3)
            command.kill()
            await command.wait()
            _, answer = await site.admin(*FORCE)
            if "new epoch, but" not in answer:
                raise RuntimeError(f"no partition was left out: {answer}")
            await asyncio.sleep(10)
        sends = (works(user, "PUT", in_room(room, "send/m.room.message/2")) for user, room in zip(users, rooms, strict=True))
        done = await asyncio.gather(*sends, *(works(user, "GET", sync_path(None)) for user in users))
        sent, synced = sum(done[:24]), sum(done[24:])
        print(f"{sent} of 24 could send and {synced} could sync\n{(await site.admin('status'))[1]}")
        return [] if synced and sent else [f"{sent} of 24 users could send, and {synced} could sync"]


run(main)
