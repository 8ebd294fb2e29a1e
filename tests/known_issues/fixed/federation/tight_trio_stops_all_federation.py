"""Stores that are nearly full hold up only those who need them.

Six stores in two trios. One trio's disks (256 MiB) are filled by a file until about 12 MiB are spare. Bob of b.test writes 1.5 MB
into a room there. Carl of c.test then speaks in Ann's room, and Ann joins an empty room of his. Ann and both rooms are on the other
trio, whose disks are empty. With `--control` no file is written. With `--full` the disks are filled to the brim, and Bob's writes
cannot be stored.
"""

import asyncio
import os
import sys

from fed import CONTROL, arrives, join, main, network, say, try_join
from outage import Stage

RESERVE = 64


async def case() -> str | None:
    async with network("tern.test", "b.test", "c.test", shapes={"tern.test": {"store": 6, "log": 1}}) as net:
        cluster = net.servers["tern.test"]
        stage = await Stage().divide(cluster, net.session, "@servers:halyard.invalid")
        for node in stage.trio:
            node.stop()
            node.config.write_text(node.config.read_text().replace("[node]\n", "[node]\ndisk_quota_mib = 256\n"))
            node.start()
            await cluster.in_order()
        ann, dave = await stage.user(), await stage.user(doomed=True)
        bob, carl = await net.user("b.test", "bob"), await net.user("c.test", "carl")
        await join(bob, tight := await stage.room(dave, doomed=True), "tern.test")
        await join(carl, roomy := await stage.room(ann), "tern.test")
        while stage.is_doomed(his := await carl.create_room()):
            pass
        for node in [] if CONTROL else stage.trio:
            used = sum(it.stat().st_blocks for it in node.data.rglob("*")) * 512
            with (node.data / "ballast").open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, ((256 - RESERVE - (-3 if "--full" in sys.argv else 12)) << 20) - used)
        await asyncio.sleep(3)
        for _ in range(30):
            await say(bob, tight, "x" * 50_000)
        await asyncio.sleep(3)
        came = await arrives(ann, roomy, hello := await say(carl, roomy, "hello"), 15)
        joined = await try_join(ann, his, "c.test")
        statuses = {it.status for it in net.calls if it.is_a("c.test", "tern.test", "send/")}
        for node in stage.trio:
            (node.data / "ballast").unlink(missing_ok=True)
        print("it came once there was room:", await arrives(ann, roomy, hello, 80))
        if not came or joined.status != 200:
            return f"Carl's message came within 15 s: {came}. His server got {statuses}. Ann's join: {joined}"


main(case)
