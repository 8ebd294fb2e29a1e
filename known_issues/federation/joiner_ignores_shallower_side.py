"""After a split heals, servers hold equal state, also if nobody on the far side speaks again.

While a.test and c.test are split, Carol on c.test bans Eve and Dave joins there. Alice on a.test says ten things, and then Bob
joins from b.test. The split heals, and only Bob speaks. `--control`: Alice says nothing, so the far side is as deep as the join.
"""

from fed import *


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        carol, dave, eve = [await net.user("c.test", name) for name in ("carol", "dave", "eve")]
        room = await alice.create_room(encrypted=True, power_level_content_override={"users": {alice.user: 100, carol.user: 100}})
        for user in (carol, eve):
            await join(user, room, "a.test")
        await net.quiet(0.5)
        net.cut("a.test", "c.test")
        await act(carol, room, "ban", eve)
        await join(dave, room, "c.test")
        said = await say(carol, room, "Eve is out")
        for n in range(0 if CONTROL else 10):
            await say(alice, room, f"chat {n}")
        await join(bob, room, "a.test")
        net.heal()
        await must_arrive(alice, room, said)
        await net.quiet(2)
        for n in range(3):
            await must_arrive(carol, room, await say(bob, room, f"a secret {n}"))
        await net.quiet(2)
        views = [[await membership(user, room, it) for it in (eve, dave)] for user in (alice, carol, bob)]
        print(f"Eve and Dave on a, c and b.test: {views}; b.test has the far tip: {await has(bob, room, said)}")
        assert views[0] == views[1] == ["ban", "join"]
        return None if views[2] == views[0] else "b.test keeps Eve and lacks Dave: Bob encrypts for the wrong people"


main(case)
