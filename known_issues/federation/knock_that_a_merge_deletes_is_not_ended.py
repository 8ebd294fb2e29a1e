"""After a split heals, all servers agree on whether a user is knocking.

a.test and c.test share a room that takes knocks, and the link between them breaks. Bob of b.test knocks through c.test, and Ann on
a.test makes the room invite-only. The link heals. Resolution puts the new rule first, so it deletes Bob's knock. His own server must
come to the same result.
`--control`: the link never breaks.
"""

import asyncio

from fed import CONTROL, escape, eventually, join, main, membership, must_arrive, network, put, say, section


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        ann, bob, cy = await net.user("a.test", "ann"), await net.user("b.test", "bob"), await net.user("c.test", "cy")
        room = await ann.create_room(power_level_content_override={"users": {ann.user: 100, cy.user: 50}})
        await join(cy, room, "a.test")
        await put(ann, room, "m.room.join_rules", {"join_rule": "knock"})
        await net.quiet()
        if not CONTROL:
            net.cut("a.test", "c.test")
        await bob.must("POST", f"/knock/{escape(room)}?via=c.test", {})
        await asyncio.sleep(1)
        await put(ann, room, "m.room.join_rules", {"join_rule": "invite"})
        await asyncio.sleep(1)
        await say(ann, room, "hello")
        net.heal()
        for _ in range(2):
            await must_arrive(cy, room, await say(ann, room, "ping"))
            await must_arrive(ann, room, await say(cy, room, "pong"))
        held = await membership(ann, room, bob)
        assert held == await membership(cy, room, bob), "a.test and c.test disagree"

        async def agrees() -> bool:
            return (await section(bob, room) or "leave") == (held or "leave")

        if await eventually(agrees, 30, 0.5):
            return None
        return f"Bob's membership is {held} on a.test and c.test, but his sync lists the room under {await section(bob, room)}"


main(case)
