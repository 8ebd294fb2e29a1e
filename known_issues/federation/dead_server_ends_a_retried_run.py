"""Messages that backfill passed over in a key outage come when the key is back, although a server that is gone spoke right after them.

Cy (c.test) says five things in Ann's room (a.test). Dan (d.test) joins, Ann speaks, and d.test is shut down for good. Bob (b.test) joins
and scrolls back once while b.test cannot fetch c.test's key (404). That key comes back, and he scrolls back again and again. He must get
all that Cy said. `--control`: Bob first scrolls when the key is back.
"""

import asyncio

from fed import CONTROL, Call, history, join, main, must_arrive, network, say


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test", "d.test") as net:
        ann, bob, cy, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "cy", "dan")]
        room = await ann.create_room()
        await join(cy, room, "a.test")
        early = [await say(cy, room, str(number)) for number in range(5)]
        await must_arrive(ann, room, early[-1])
        await join(dan, room, "a.test")
        await must_arrive(cy, room, await say(ann, room, "last"))
        away = {"c.test", "d.test"}

        async def has_no_key(call: Call) -> int | None:
            return 404 if call.source == "b.test" and call.target in away else None

        net.before.append(has_no_key)
        await join(bob, room, "a.test")
        if not CONTROL:
            await history(bob, room)
        away.remove("c.test")
        await must_arrive(bob, room, await say(cy, room, "back"))
        for _ in range(10):
            if not (lacking := set(early) - {it["event_id"] for it in await history(bob, room)}):
                return None
            await asyncio.sleep(1)
        return f"Cy's new message has come, but after 10 more scrolls Bob lacks {len(lacking)} of the 5 early messages"


main(case)
