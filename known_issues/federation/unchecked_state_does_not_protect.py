"""A ban and the history visibility hold on every server of the room.

Carol of c.test hides the history from later members, or with `--ban` bans Eve of b.test. Bob joins from b.test, to which c.test
gives no key. Alice then speaks, and Eve joins. `--control`: the key can be had.
"""

from fed import *


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, carol = await net.user("a.test", "alice"), await net.user("c.test", "carol")
        bob, eve = await net.user("b.test", "bob"), await net.user("b.test", "eve")
        room = await alice.create_room(power_level_content_override={"users": {alice.user: 100, carol.user: 100}})
        await join(carol, room, "a.test")
        if "--ban" in sys.argv:
            await act(carol, room, "ban", eve)
        else:
            await put(carol, room, "m.room.history_visibility", {"history_visibility": "joined"})
        await must_arrive(alice, room, await say(carol, room, "that is settled"))

        async def no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "c.test", "key/") and not CONTROL else None

        net.before.append(no_key)
        await join(bob, room, "a.test")
        secret = await say(alice, room, "not for Eve")
        await must_arrive(bob, room, secret)
        await try_join(eve, room, "a.test")
        return "Eve reads what the room's state hides from her" if await has(eve, room, secret) else None


main(case)
