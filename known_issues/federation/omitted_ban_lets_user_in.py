"""A ban holds on a server that joined while the banning user's server was out of reach.

Carol of c.test bans Eve. Bob and Eve join from b.test, which cannot reach c.test for a moment. With `--control` it can.
"""

from fed import CONTROL, act, has, join, main, membership, must_arrive, network, put, say, state, try_join
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, carol = await net.user("a.test", "alice"), await net.user("c.test", "carol")
        bob, eve = await net.user("b.test", "bob"), await net.user("b.test", "eve")
        room = await alice.create_room()
        await join(carol, room, "a.test")
        levels = (await state(alice, room))["m.room.power_levels", ""]["content"]
        levels["users"] = levels.get("users", {}) | {carol.user: 50}
        await must_arrive(carol, room, await put(alice, room, "m.room.power_levels", levels))
        await act(carol, room, "ban", eve)
        await must_arrive(alice, room, await say(carol, room, "Eve is banned"))
        if not CONTROL:
            net.cut("b.test", "c.test")
        await join(bob, room, "a.test")
        print("Eve's join:", (await try_join(eve, room, "a.test")).status)
        hello = await say(bob, room, "hello")
        net.heal()

        async def is_back() -> bool:
            return await membership(bob, room, carol) == "join"

        if not await eventually(is_back, 30):
            return "Carol never came back into b.test's state"
        await must_arrive(alice, room, hello)
        await must_arrive(carol, room, (await state(bob, room))["m.room.member", bob.user]["event_id"])
        await net.quiet()
        secret = await say(alice, room, "not for Eve")
        await must_arrive(bob, room, secret)
        await net.quiet()
        views = [await membership(it, room, eve) for it in (alice, bob, carol)]
        reads = await has(eve, room, secret)
        if reads or views != ["ban"] * 3:
            return f"after the outage Eve is {views} on a, b and c.test; she reads Alice's new message: {reads}"
        return None


main(case)
