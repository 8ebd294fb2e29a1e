"""A member whom a stay had to do without is there after a rejoin with every key at hand.

Dan (d.test) is in Ann's room (a.test). While b.test cannot fetch d.test's key (404), Bob (b.test) joins, hears Ann, and leaves. The key
comes back, and Bob rejoins. Nothing was said in between. Ann speaks, then Dan, and Bob must get both messages. It depends on timing, so
there are many rooms, which Bob rejoins in groups. `--control`: Ann says something while Bob is away.
"""

import asyncio

from fed import CONTROL, Call, act, arrives, join, main, membership, must_arrive, network, say
from promises.client import eventually

PAUSES = [1, 4, 8, 12] * 10


async def case() -> str | None:
    async with network("a.test", "b.test", "d.test") as net:
        ann, bob, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "dan")]

        async def lacks_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "d.test", "key/v2") else None

        async def stay() -> str:
            async def has_left() -> bool:
                return await membership(ann, room, bob) == "leave"

            room = await ann.create_room(preset="public_chat")
            await join(dan, room, "a.test")
            await join(bob, room, "a.test")
            await must_arrive(bob, room, await say(ann, room, "hello"))
            await act(bob, room, "leave")
            assert await eventually(has_left, 20), "a.test never hears of the leave"
            return room

        async def loses_dan(room: str, pause: int) -> bool:
            await asyncio.sleep(pause)
            if CONTROL:
                await say(ann, room, "meanwhile")
            await join(bob, room, "a.test")
            for user in (bob, dan):
                await must_arrive(user, room, await say(ann, room, "welcome back"))
            return not await arrives(bob, room, await say(dan, room, "hello"), 10) and await membership(bob, room, dan) is None

        net.before.append(lacks_key)
        rooms = await asyncio.gather(*(stay() for _ in PAUSES))
        net.before.clear()
        lost = await asyncio.gather(*map(loses_dan, rooms, PAUSES))
        return f"in {sum(lost)} of {len(rooms)} rooms Dan is no member on b.test, and his new message does not come" if any(lost) else None


main(case)
