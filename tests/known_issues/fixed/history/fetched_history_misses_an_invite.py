"""`unsigned.membership` is the reader's membership just after the event (docs/sync.md).

Nobody of b.test is in the room. Alice invites Bob of that server, speaks, and takes the invite back. Later he joins and pages back.
The fault is that her message does not say `invite`. With `--control` another user of b.test is in the room all along.
"""

from fed import CONTROL, act, history, join, main, network, say, section
from promises.client import eventually


async def case() -> str | None:
    async def is_invited() -> bool:
        return await section(bob, room) == "invite"

    async def is_out() -> bool:
        return not await is_invited()

    async with network("a.test", "b.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        room = await alice.create_room()
        if CONTROL:
            await join(await net.user("b.test", "ben"), room, "a.test")
        await act(alice, room, "invite", bob)
        assert await eventually(is_invited, 30)
        message = await say(alice, room, "come in")
        await act(alice, room, "kick", bob)
        assert await eventually(is_out, 30)
        await join(bob, room, "a.test")
        [said] = [it["unsigned"].get("membership") for it in await history(bob, room) if it["event_id"] == message]
        return None if said == "invite" else f"a message from the time of his invite says {said}"


main(case)
