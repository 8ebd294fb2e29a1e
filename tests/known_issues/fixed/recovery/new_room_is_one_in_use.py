"""A new private room has only its creator in it, so what she says there reaches nobody else (Private).

Ann's `createRoom` invites a user of a server that hangs, so she gives up on it. But her sync shows the room.
She names it, invites Bob, and they talk. She then asks for
another private room in the same words, and writes there. Bob must not read that. With `--control` the first request is answered.
"""

import asyncio
import socket

from ops import CONTROL, bodies, in_room, patiently, run, say, sites
from promises.client import eventually
from rigs.launch import next_address

PRIVATE = {"preset": "private_chat", "invite": ["@sam:slow.test"]}


async def main() -> list[str]:
    async def new_rooms() -> set[str]:
        return set((await ann.sync())["rooms"]["join"]) - {old}

    async def has_come() -> bool:
        return bool(await new_rooms())

    async with sites() as (site,):
        host, port = next_address().split(":")
        site.peers["slow.test"] = f"http://{host}:{port}"
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        old = await ann.create_room()
        with socket.create_server((host, 0 if CONTROL else int(port))):
            asking = asyncio.create_task(ann.call("POST", "/createRoom", PRIVATE))
            assert await eventually(has_come, 20), "the first try made no room"
            await asking if CONTROL else asking.cancel()
            await asyncio.sleep(1)
        (first,) = await new_rooms()
        await patiently(ann, "PUT", in_room(first, "state/m.room.name/"), {"name": "With Bob"})
        await patiently(ann, "POST", in_room(first, "invite"), {"user_id": bob.user})
        await patiently(bob, "POST", in_room(first, "join"), {})
        await say(ann, first, "hello Bob")
        await asyncio.sleep(1)
        second = (await patiently(ann, "POST", "/createRoom", PRIVATE))["room_id"]
        await say(ann, second, "not for Bob")
        return ["her new private room is the one that she shares with Bob, who reads her message"] * (
            "not for Bob" in await bodies(bob, first)
        )


run(main)
