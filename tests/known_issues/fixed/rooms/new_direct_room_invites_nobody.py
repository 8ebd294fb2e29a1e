"""A `createRoom` that gets 200 has invited those whom it names.

Ann's `createRoom` invites Bob and a user of a server that hangs, so she gives up on it. Bob declines. She asks for a room
with them again. Bob must be invited to the room that she is given. With `--control` he does not decline.
"""

import asyncio
import socket

from ops import CONTROL, in_room, patiently, run, sites
from promises.client import eventually
from rigs.launch import next_address


async def main() -> list[str]:
    async def rooms() -> list[str]:
        return list((await ann.must("GET", "/joined_rooms"))["joined_rooms"])

    async def has_come() -> bool:
        return bool(await rooms())

    async with sites() as (site,):
        host, port = next_address().split(":")
        site.peers["slow.test"] = f"http://{host}:{port}"
        await site.launch("node-1")
        ann, bob = await site.user("ann"), await site.user("bob")
        body = {"preset": "private_chat", "is_direct": True, "invite": [bob.user, "@sam:slow.test"]}
        with socket.create_server((host, int(port))):
            asking = asyncio.create_task(ann.call("POST", "/createRoom", body))
            assert await eventually(has_come, 20), "the first try made no room"
            assert asking.cancel(), "the first try was answered"
            await asyncio.sleep(1)
        (first,) = await rooms()
        if not CONTROL:
            await patiently(bob, "POST", in_room(first, "leave"), {})
        second = (await patiently(ann, "POST", "/createRoom", body))["room_id"]
        his = (await ann.must("GET", ann.member_path(second, bob.user)))["membership"]
        return [f"Bob's membership is {his}, in {'the old' if first == second else 'a new'} room"] * (his != "invite")


run(main)
