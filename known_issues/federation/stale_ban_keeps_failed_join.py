"""A join that failed here does not stay on the host.

Bob is banned and unbanned, and the answer to his next join is lost. With `--control` he is only kicked.
"""

from fed import CONTROL, Call, act, join, main, membership, network, section, try_join
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        room = await alice.create_room()
        await join(bob, room, "a.test")
        await act(alice, room, "kick" if CONTROL else "ban", bob)
        await net.quiet(1)
        if not CONTROL:
            await act(alice, room, "unban", bob)
            await net.quiet(1)

        async def lose_answer(call: Call) -> int | None:
            return 502 if call.is_a("b.test", "a.test", "send_join") else None

        net.after.append(lose_answer)
        reply = await try_join(bob, room, "a.test")
        net.after.clear()
        assert reply.status != 200 and any(it.is_a("b.test", "a.test", "send_join") for it in net.calls)

        async def agrees() -> bool:
            return (await membership(alice, room, bob) == "join") == (await section(bob, room) == "join")

        return None if await eventually(agrees, 15) else f"Bob's join got {reply.status}, but he stays joined on a.test"


main(case)
