"""After a split heals, a server shows a message whose sender has since left, although it heard of the leave first.

Ann (a.test) founds a public room, and Cy (c.test) joins. The two servers are cut apart. Cy says something, Bob (b.test) joins through
c.test, Cy leaves, and Bob speaks. That reaches a.test, with a gap before Bob's join. The link heals, and c.test delivers Cy's
message. Ann was joined throughout, so her `/messages` must have it.
`--control`: Cy stays.
"""

import asyncio

from fed import CONTROL, act, has, history, join, main, must_arrive, network, say


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        ann, bob, cy = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "cy")]
        room = await ann.create_room()
        await join(cy, room, "a.test")
        await must_arrive(ann, room, await say(cy, room, "hello"))
        await net.quiet()
        net.cut("a.test", "c.test")
        said = await say(cy, room, "goodbye")
        await join(bob, room, "c.test")
        if not CONTROL:
            await act(cy, room, "leave")
        await asyncio.sleep(1)
        await must_arrive(ann, room, await say(bob, room, "anyone?"))
        net.heal()
        await asyncio.sleep(5)
        await must_arrive(bob, room, await say(ann, room, "yes"))
        await net.quiet(3)
        assert any(it.is_a("c.test", "a.test", "send/") and it.status == 200 and b"goodbye" in it.body for it in net.calls)
        for _ in range(3):
            if said in [it["event_id"] for it in await history(ann, room)]:
                return None
        return f"Cy's message got 200 from a.test, but is not in Ann's /messages (in /event: {await has(ann, room, said)})"


main(case)
