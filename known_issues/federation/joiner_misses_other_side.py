"""After a split heals, servers hold equal state, also if nobody on the far side speaks again.

While a.test and c.test are split, Bob joins from b.test through a.test, and Carol on c.test bans Eve, lets Dave in and
says something. The split heals. Only Bob speaks afterwards. `--control`: the split heals before Carol acts.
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
        await join(bob, room, "a.test")
        if CONTROL:
            net.heal()
            await net.quiet()
        await act(carol, room, "ban", eve)
        await join(dave, room, "c.test")
        said = await say(carol, room, "Eve is out")
        net.heal()
        await must_arrive(alice, room, said)
        for n in range(3):
            await must_arrive(carol, room, await say(bob, room, f"a secret {n}"))
        await net.quiet(5)
        views = {user.user: [await membership(user, room, it) for it in (eve, dave)] for user in (alice, carol, bob)}
        got = await has(bob, room, said)
        print(f"Eve and Dave, as each sees them: {views}; Bob has Carol's message: {got}")
        return (
            None
            if views[bob.user] == ["ban", "join"] and got
            else "b.test never gets the other side: Bob encrypts for Eve and not for Dave"
        )


main(case)
