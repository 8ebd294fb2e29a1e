"""A member who has come back pages through history in its order, although a message crossed their first join.

Ann (a.test) and Cy (c.test) share a room. c.test is cut off, and Cy says something. Ann says more than a page of history holds.
Bob (b.test) joins, speaks and leaves. The link heals, Ann speaks, and Bob rejoins and scrolls back. His `/messages` must begin with the
room's creation.
`--control`: Cy says nothing.
"""

import asyncio

from fed import CONTROL, act, history, join, main, must_arrive, network, say


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        ann, bob, cy = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "cy")]
        room = await ann.create_room()
        await join(cy, room, "a.test")
        await must_arrive(cy, room, await say(ann, room, "early"))
        net.cut("a.test", "c.test")
        net.cut("b.test", "c.test")
        if not CONTROL:
            await say(cy, room, "aside")
        for number in range(110):
            await say(ann, room, str(number))
        await join(bob, room, "a.test")
        await say(bob, room, "first stay")
        await act(bob, room, "leave")
        await asyncio.sleep(1)
        net.heal()
        await asyncio.sleep(3)
        await must_arrive(cy, room, await say(ann, room, "merged"))
        await join(bob, room, "a.test")
        await history(bob, room)
        listed = [it["content"].get("body") or it["content"].get("membership") or it["type"] for it in await history(bob, room)]
        return None if listed[0] == "m.room.create" else f"Bob's /messages, oldest first: {listed[:3]} ... {listed[-15:]}"


main(case)
