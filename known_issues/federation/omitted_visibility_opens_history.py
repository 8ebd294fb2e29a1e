"""History visibility holds on a server that joined while its setter's server was out of reach.

Bob joins while b.test cannot reach c.test, and Alice speaks. Dave joins later, and must not read that. With `--control` it can.
"""

from fed import CONTROL, history, join, main, must_arrive, network, put, say, state
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, carol = await net.user("a.test", "alice"), await net.user("c.test", "carol")
        bob, dave = await net.user("b.test", "bob"), await net.user("b.test", "dave")
        room = await alice.create_room()
        await join(carol, room, "a.test")
        levels = (await state(alice, room))["m.room.power_levels", ""]["content"]
        levels["users"] = levels.get("users", {}) | {carol.user: 100}
        await must_arrive(carol, room, await put(alice, room, "m.room.power_levels", levels))
        await must_arrive(alice, room, await put(carol, room, "m.room.history_visibility", {"history_visibility": "joined"}))
        if not CONTROL:
            net.cut("b.test", "c.test")
        await join(bob, room, "a.test")
        secret = await say(alice, room, "for present members only")
        await must_arrive(bob, room, secret)
        net.heal()

        async def is_back() -> bool:
            return ("m.room.history_visibility", "") in await state(bob, room)

        if not await eventually(is_back, 30):
            return "the history visibility never came back into b.test's state"
        print("b.test now has", (await state(bob, room))["m.room.history_visibility", ""]["content"])
        await join(dave, room, "a.test")
        seen = [it["content"].get("body") for it in await history(dave, room) if it["event_id"] == secret]
        return f"Dave joined after the state was whole again, and reads {seen}" if seen else None


main(case)
