"""A bridge gets every event of its rooms, in transactions of under 1 MiB, whatever one user or server sends.

A bridge with `receive_ephemeral` is down for a moment. Like any program on `aiohttp` it refuses a body of over 1 MiB.
Meanwhile a member on another server sends 1,000 threaded receipts, whose event ids have 250 bytes. Nothing is redacted.
The bridge comes back, and must get a message that is written next in another room.

--types: a local member sends 700 events instead, whose type is 255 control characters, each of which takes six bytes in JSON.
--control: the ids have the usual 44 bytes, and the type is 255 letters.
"""

# Also: --types

import asyncio
import sys
from typing import Any

from forkcheck.common import escape
from ops import CONTROL, in_room, run, say, sites
from promises.client import Device
from promises.peer import Peer, listening
from rigs.launch import next_address
from warden_kit import Bridge, soon


async def send_receipts(peer: Peer, room: str, user: Device) -> None:
    def receipt(number: int) -> dict[str, Any]:
        event, root = (f"${kind}{number}".ljust(44 if CONTROL else 250, "x") for kind in "er")
        read = {"event_ids": [event], "data": {"ts": peer.now_ms(), "thread_id": root}}
        return {"edu_type": "m.receipt", "content": {room: {"m.read": {user: read}}}}

    for first in range(0, 1000, 100):
        await peer.transact([], [receipt(first + it) for it in range(100)])


async def send_types(user: Device, room: str) -> None:
    kind = escape(("x" if CONTROL else "\x01") * 255)
    for first in range(0, 700, 20):
        await asyncio.gather(*(user.call("PUT", in_room(room, f"send/{kind}/{first + it}"), {}) for it in range(20)))


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as bridge:
        name = next_address()
        site.peers[name] = f"http://{name}"
        await site.launch("node-1")
        bot = await bridge.add(site, {"receive_ephemeral": True})
        ann, eve = await site.user("ann"), await site.user("eve")
        room, other = await ann.create_room(), await ann.create_room()
        for user, joined in (bot, room), (eve, room), (bot, other):
            await user.must("POST", in_room(joined, "join"), {})
        peer = Peer(site.session, name, site.urls[0], site.name, 11)
        async with listening(peer):
            await peer.join(room, f"@bob:{name}")
            await bridge.must_get(await say(ann, other, "before"))
            bridge.is_down = True
            await (send_types(eve, room) if "--types" in sys.argv else send_receipts(peer, room, f"@bob:{name}"))
            bridge.is_down = False
            last = await say(ann, other, "after")
            has_arrived = await soon(lambda: bridge.has(last), 25)
        if large := [size for _, size in bridge.calls if size >= 1 << 20]:
            return [f"a transaction of {max(large)} bytes was sent {len(large)} times; the next message came: {has_arrived}"]
        if not has_arrived:
            raise RuntimeError("the bridge is not caught up, for another reason")
        return []


run(main)
