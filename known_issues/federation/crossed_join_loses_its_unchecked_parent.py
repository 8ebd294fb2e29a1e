"""The last message before a join comes when its key is back, although another crossed that join.

Dan (d.test) says something in Ann's room (a.test). While b.test cannot fetch d.test's key (404), Bob (b.test) joins, and between the two
requests of that join Ann speaks. She speaks again, and Bob scrolls back once. The key comes back, and he scrolls back again and again. He
must get Dan's message. It depends on chance, so there are twelve. `--control`: nothing crosses the join.
"""

import asyncio

from fed import CONTROL, Call, history, join, main, must_arrive, network, say

ROOMS = 12


async def case() -> str | None:
    async with network("a.test", "b.test", "d.test") as net:
        ann, bob, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "dan")]
        lacking: dict[str, str] = {}

        async def cross(call: Call) -> None:
            if call.is_a("b.test", "a.test", "send_join") and not CONTROL:
                await say(ann, room, "crossing")

        async def lacks_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "d.test", "key/v2") else None

        net.before += [cross, lacks_key]
        for _ in range(ROOMS):
            room = await ann.create_room(preset="public_chat")
            await join(dan, room, "a.test")
            await must_arrive(dan, room, await say(ann, room, "first"))
            lacking[room] = await say(dan, room, "early")
            await must_arrive(ann, room, lacking[room])
            await join(bob, room, "a.test")
            await must_arrive(bob, room, await say(ann, room, "welcome"))
            await history(bob, room)
        net.before.clear()
        for room in lacking:
            await must_arrive(bob, room, await say(dan, room, "back"))
        for _ in range(15):
            for room, early in list(lacking.items()):
                if any(it["event_id"] == early for it in await history(bob, room)):
                    del lacking[room]
            if not lacking:
                return None
            await asyncio.sleep(1)
        return f"Dan's new message has come, but after 15 more scrolls Bob lacks his early one in {len(lacking)} of {ROOMS} rooms"


main(case)
