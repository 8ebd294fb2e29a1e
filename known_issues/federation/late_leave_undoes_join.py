"""A join that got 200 stands.

Bob's first join fails after the host has it. The leave that makes up for that is slow, and he joins again meanwhile.
With `--control` he waits for it.
"""

import asyncio
import sys

from fed import CONTROL, Call, arrives, join, main, membership, network, put, say, section, try_join


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        space, room = await alice.create_room(), await alice.create_room()
        await join(bob, space, "a.test")
        if "--public" not in sys.argv:
            allow = [{"type": "m.room_membership", "room_id": space}]
            await put(alice, room, "m.room.join_rules", {"join_rule": "restricted", "allow": allow})
        on_its_way, released = asyncio.Event(), asyncio.Event()

        async def lose_answer(call: Call) -> int | None:
            return 502 if call.is_a("b.test", "a.test", "send_join") else None

        async def delay(call: Call) -> None:
            if call.is_a("b.test", "a.test", "send_leave"):
                on_its_way.set()
                await released.wait()

        net.after.append(lose_answer)
        net.before.append(delay)
        print("the first join:", (await try_join(bob, room, "a.test")).status)
        net.after.clear()
        await asyncio.wait_for(on_its_way.wait(), 20)
        if CONTROL:
            released.set()
            await net.quiet(0.5)
        joining = asyncio.create_task(join(bob, room, "a.test"))
        await asyncio.wait([joining], timeout=2)
        released.set()
        await joining
        await net.quiet()
        heard = await arrives(bob, room, await say(alice, room, "hello"), 5)
        there, here = await membership(alice, room, bob), await section(bob, room)
        if (there, here, heard) != ("join", "join", True):
            return f"Bob is {there} on a.test, has the room under {here}; he hears Alice: {heard}"
        return None


main(case)
