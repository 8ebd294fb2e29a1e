"""After a rejoin, our server holds the same state as the others.

a.test is split from c.test. Eve joins on a.test, Bob of b.test leaves, and c.test closes the room. a.test and c.test merge, which
undoes Eve's join. The room is opened again, and Bob rejoins. b.test must agree with the others about Eve.
All that while a.test cannot deliver to b.test, and it does so after the rejoin. `--control`: a.test and c.test are not split.
"""

import asyncio

from fed import CONTROL, Call, act, join, main, membership, must_arrive, network, put, say


async def lose(call: Call) -> int | None:
    return 502 if call.is_a("a.test", "b.test", "send/") else None


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        ann, eve = await net.user("a.test", "ann"), await net.user("a.test", "eve")
        bob, cy = await net.user("b.test", "bob"), await net.user("c.test", "cy")
        room = await ann.create_room(power_level_content_override={"users": {ann.user: 100, cy.user: 50}})
        await join(cy, room, "a.test")
        await join(bob, room, "a.test")
        await net.quiet()
        net.before.append(lose)
        if not CONTROL:
            net.cut("a.test", "c.test")
        await say(ann, room, "old")
        await join(eve, room, "a.test")
        await asyncio.sleep(1)
        await act(bob, room, "leave")
        await asyncio.sleep(1)
        await put(cy, room, "m.room.join_rules", {"join_rule": "invite"})
        net.heal()
        for _ in range(2):
            await must_arrive(cy, room, await say(ann, room, "ping"))
            await must_arrive(ann, room, await say(cy, room, "pong"))
        print("After the merge, Eve's membership is", await membership(ann, room, eve))
        await put(cy, room, "m.room.join_rules", {"join_rule": "public"})
        await join(bob, room, "c.test")
        net.before.clear()
        await asyncio.sleep(1)
        await must_arrive(bob, room, await say(ann, room, "new"))
        await net.quiet(3)
        there, here = await membership(ann, room, eve), await membership(bob, room, eve)
        return None if there == here else f"Eve's membership is {there} on her own server, and {here} on b.test"


main(case)
