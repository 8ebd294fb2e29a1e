"""No few accounts can fill the disks, and no user within the limits stops the others (docs/limits.md, "Quota").

The node behaves as if its disk had 300 MiB. Ann logs in on up to 12 devices, and uploads 10,000 one-time keys of under 4 KiB on each,
which is what a device may hold. Rate limits are on. She stops at the first refusal but a 429.
Bob must then still be able to send a message.

With `--to-device` she logs in on 25 devices, and sends messages of 60 KB to all of her own.
With `--leave` she joins a room and leaves it with a reason of 60 KB, again and again.
With `--control` she sends such messages to a room, until her quota stops her.
"""

# Also: --leave
# Also: --to-device

import asyncio
import base64
import os
import sys
from collections.abc import AsyncIterator

from cases import CONTROL, verdict
from forkcheck.common import escape
from promises.client import Device, Reply, open_session
from promises.cluster import running


def noise(length: int) -> str:
    return base64.b64encode(os.urandom(length * 3 // 4)).decode()


async def writes(ann: Device, room: str) -> AsyncIterator[Reply]:
    if CONTROL:
        for n in range(5000):
            yield await ann.call("PUT", f"{room}/send/m.room.message/{n}", {"body": noise(60_000)})
    elif "--leave" in sys.argv:
        for _ in range(5000):
            yield await ann.call("POST", f"{room}/leave", {"reason": noise(60_000)})
            yield await ann.call("POST", f"{room}/join", {})
    elif "--to-device" in sys.argv:
        for _ in range(24):
            await ann.another()
        for n in range(5000):
            yield await ann.call("PUT", f"/sendToDevice/org.example/{n}", {"messages": {ann.user: {"*": {"a": noise(60_000)}}}})
    else:
        for _ in range(12):
            device = await ann.another()
            for part in range(20):
                keys = {f"signed_curve25519:{part}_{n}": noise(4000) for n in range(500)}
                yield await device.call("POST", "/keys/upload", {"one_time_keys": keys})


async def main() -> tuple[bool, str]:
    async with open_session() as session, running(single=True) as cluster:
        node = cluster.nodes["node-1"]
        node.stop()
        config = node.config.read_text().replace("rate_limits = false", "rate_limits = true")
        node.config.write_text(config.replace("[node]\n", "[node]\ndisk_quota_mib = 300\n"))
        node.start()
        await cluster.in_order()
        await cluster.listening()
        ann, bob = [await Device.register(session, node.url, name) for name in ("ann", "bob")]
        room, taken = f"/rooms/{escape(await bob.create_room())}", 0
        await ann.must("POST", f"{room}/join", {})
        async for last in writes(ann, room):
            if last.status == 429:
                await asyncio.sleep(1 + last.body["retry_after_ms"] / 1000)
            elif last.status != 200:
                break
            taken += last.status == 200
        await asyncio.sleep(10)
        sent = await bob.call("PUT", f"{room}/send/m.room.message/1", {"body": "hello"})
        return sent.status != 200, f"after {taken} writes Ann got {last}; 10 s later Bob's message got {sent}"


verdict(main)
