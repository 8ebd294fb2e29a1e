"""A message reaches a server that was out of reach during its sender's join.

Bob joins and speaks while b.test cannot reach c.test. With `--control` he joins before that.
"""

from fed import CONTROL, arrives, join, main, membership, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = await net.user("a.test", "alice"), await net.user("b.test", "bob"), await net.user("c.test", "carol")
        room = await alice.create_room()
        await join(carol, room, "a.test")
        if CONTROL:
            await join(bob, room, "a.test")
        net.cut("b.test", "c.test")
        if not CONTROL:
            await join(bob, room, "a.test")
        hello = await say(bob, room, "hello")
        await must_arrive(alice, room, hello)
        net.heal()

        async def is_back() -> bool:
            return await membership(bob, room, carol) == "join"

        if not await eventually(is_back, 30):
            return "Carol never came back into b.test's state"
        return None if await arrives(carol, room, hello, 20) else "20 s after b.test has Carol back, she has not been sent Bob's message"


main(case)
