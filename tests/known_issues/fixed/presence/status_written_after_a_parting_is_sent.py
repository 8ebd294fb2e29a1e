"""Only those who share a room with a user get their status message (presence.md).

Bob's first sync waits for the paused stores of another room. He is kicked, and only then does Ann write a message.
With `--server` it is the read of Ann's own rooms that waits, while she leaves her only room with another server.
With `--control` nothing is paused.
"""

# Also: --server

import asyncio
import json
import sys

from cases import CONTROL, run
from ops import in_room, say
from promises.client import eventually
from promises.cluster import PARTITIONS, partition_of
from promises.peer import Peer, listening
from rigs.launch import next_address
from screens import Screen, present, set_status, stores_of_first_partition

SERVER = "--server" in sys.argv


async def case() -> str | None:
    name, nodes = next_address(), ("log-1", *(f"store-{n}" for n in range(1, 7)), "sync-1")
    async with (
        present(*nodes, partitions=PARTITIONS, peers={name: f"http://{name}"}) as site,
        listening(peer := Peer(site.session, name, site.urls[0], site.name, 11)),
    ):
        stores, stopped = await stores_of_first_partition(site)
        names = (it for n in range(5000) if partition_of(f"@{(it := f'u{n}')}:{site.name}") not in stopped)
        maker, bob, ann = [await site.user(next(names)) for _ in range(3)]

        async def room_on(partitions: set[int]) -> str:
            while partition_of(room := await maker.create_room(room_version="11")) not in partitions:
                pass
            return room

        async def is_sent(text: str) -> bool:
            return text in str(peer.edus)

        slow, room = await room_on({0}), await room_on(set(range(PARTITIONS)) - stopped)
        for user, where in (ann if SERVER else bob, slow), (ann, room), (bob, room):
            await user.insist("POST", in_room(where, "join"), {})
        await peer.join(room, f"@far:{name}")
        await set_status(ann, "online", "before")
        await Screen(bob).start().must_show(ann.user, status_msg="before")
        assert await eventually(lambda: is_sent("before"), 60)
        for n in range(30):
            await say(maker, slow, str(n))
        phone = Screen(await bob.another())
        for store in [] if CONTROL else stores:
            store.pause()
        if SERVER:
            await set_status(ann, "unavailable", "before")
        sync = asyncio.create_task(phone.poll(filter=json.dumps({"room": {"timeline": {"limit": 100}}})))
        # So that the read has usually begun.
        await asyncio.sleep(0.35)
        await maker.insist("POST", in_room(room, "kick"), {"user_id": (ann if SERVER else bob).user})
        await set_status(ann, "unavailable", "afterwards")
        for store in stores:
            store.resume()
        await sync
        if SERVER:
            await set_status(bob, "online", "the end")
            assert await eventually(lambda: is_sent("the end"), 60)
            return "the other server is sent her message" if await eventually(lambda: is_sent("afterwards"), 3) else None
        return "Bob is sent her message" if "afterwards" in str(phone.shown) else None


run(case)
