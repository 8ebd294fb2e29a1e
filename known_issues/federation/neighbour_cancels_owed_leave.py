"""A declined invite ends in the room too.

Bob declines while the inviter's server is out of reach, and his neighbour joins through a third server before it is back.
With `--control` it is back first.
"""

import asyncio

from fed import CONTROL, act, join, main, membership, must_arrive, network, say, section, state
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, carol = await net.user("a.test", "alice"), await net.user("c.test", "carol")
        bob, ned = await net.user("b.test", "bob"), await net.user("b.test", "ned")
        room = await alice.create_room()
        await join(carol, room, "a.test")
        await act(alice, room, "invite", bob)
        await net.quiet(0.5)
        net.cut("a.test", "b.test")
        await act(bob, room, "leave")
        print("after his decline Bob's sync has the room under", await section(bob, room))
        if CONTROL:
            net.heal()
            await asyncio.sleep(6)
        await join(ned, room, "c.test")
        await asyncio.sleep(3)
        net.heal()
        await must_arrive(alice, room, (await state(ned, room))["m.room.member", ned.user]["event_id"])
        await must_arrive(ned, room, await say(alice, room, "hello"))

        async def is_settled() -> bool:
            return await membership(alice, room, bob) == "leave" and await section(bob, room) != "invite"

        if await eventually(is_settled, 20):
            return None
        return f"Bob is {await membership(alice, room, bob)} on a.test, and has the room under {await section(bob, room)}"


main(case)
