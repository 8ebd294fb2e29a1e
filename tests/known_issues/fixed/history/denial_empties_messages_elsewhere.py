"""A server's denial of another does not change what the users of third servers read.

b.test denies c.test. Carol of c.test speaks in Bob's room, Alice of a.test replies, and Carol leaves. Dave of d.test, which denies nobody,
joins and pages back. The fault is that Carol's message is empty for him, though a.test has it. With `--control` nobody is denied.
"""

from bridge_kit import operate
from fed import CONTROL, act, history, join, main, membership, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test", "d.test") as net:
        alice, bob, carol, dave = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol", "dave")]
        room = await bob.create_room()
        await join(alice, room, "b.test")
        await join(carol, room, "b.test")
        await must_arrive(alice, room, await say(carol, room, "here"))
        await must_arrive(carol, room, await say(bob, room, "welcome"))
        if not CONTROL:
            await operate(net.servers["b.test"], "servers", "deny", "c.test")
        await must_arrive(alice, room, said := await say(carol, room, "hello"))
        await must_arrive(bob, room, await say(alice, room, "reply"))
        await act(carol, room, "leave")

        async def is_out() -> bool:
            return await membership(alice, room, carol) == "leave"

        assert await eventually(is_out, 60)
        await must_arrive(bob, room, await say(alice, room, "she has gone"))
        await join(dave, room, "a.test")
        await must_arrive(dave, room, await say(bob, room, "welcome"))
        contents = [it["content"] for it in await history(dave, room) if it["event_id"] == said]
        return None if contents and contents[0] else f"Dave of d.test reads Carol's message as {contents}"


main(case)
