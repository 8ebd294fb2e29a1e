"""A new private room has only its creator in it, so what she says there reaches nobody else (Private).

Ann's `createRoom` gets no answer, but her sync shows the room. She names it, invites Bob, and they talk. She then asks for
another private room in the same words, and writes there. Bob must not read that. With `--control` the first request is answered.
"""

import asyncio
import signal

from ops import CONTROL, bodies, in_room, patiently, run, say, sites
from promises.client import eventually

PRIVATE = {"preset": "private_chat"}


async def main() -> list[str]:
    async def new_rooms() -> set[str]:
        return set((await ann.sync())["rooms"]["join"]) - {old}

    async def has_come() -> bool:
        return bool(await new_rooms())

    async with sites() as (site,):
        await site.launch("log-1", "store-1", "sync-1")
        ann, bob, store = await site.user("ann"), await site.user("bob"), site.nodes["store-1"].process
        old = await ann.create_room()
        if not CONTROL:
            store.send_signal(signal.SIGSTOP)
        await ann.call("POST", "/createRoom", PRIVATE, 30 if CONTROL else 0.5)
        await asyncio.sleep(0.1)
        store.send_signal(signal.SIGCONT)
        assert await eventually(has_come, 20, 0.2), "the first try made no room"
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
