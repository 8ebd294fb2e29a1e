"""Messages that backfill passed over in a key outage are listed in order, although a server that is gone spoke between them.

Cy (c.test) and Dan (d.test) take turns in Ann's room (a.test), and d.test is shut down for good. Bob (b.test) joins and scrolls back once
while b.test cannot fetch c.test's key (404). That key comes back, and he scrolls back until he has all that Cy said. It must come after
the room's creation. `--control`: Bob first scrolls when the key is back.
"""

from fed import CONTROL, Call, history, join, main, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test", "d.test") as net:
        ann, bob, cy, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "cy", "dan")]
        room, early, away = await ann.create_room(), set(), {"c.test", "d.test"}

        async def has_no_key(call: Call) -> int | None:
            return 404 if call.source == "b.test" and call.target in away else None

        async def has_all() -> bool:
            return early <= {it["event_id"] for it in await history(bob, room)}

        for user in (cy, dan):
            await join(user, room, "a.test")
        await net.quiet()
        for number in range(3):
            early.add(said := await say(cy, room, str(number)))
            await must_arrive(dan, room, said)
            await must_arrive(cy, room, await say(dan, room, "reply"))
        await net.quiet()
        await must_arrive(cy, room, await say(ann, room, "last"))
        net.before.append(has_no_key)
        await join(bob, room, "a.test")
        if not CONTROL:
            await history(bob, room)
        away.remove("c.test")
        await must_arrive(bob, room, await say(cy, room, "back"))
        assert await eventually(has_all, 20, 1), "Cy's early messages never come"
        ahead = [it["type"] for it in await history(bob, room)].index("m.room.create")
        return f"{ahead} events are listed before the room's creation" if ahead else None


main(case)
