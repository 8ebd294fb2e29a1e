"""Two servers agree on a user's membership.

Bob accepts an invite to a room of a.test, which takes the join, but its answer is lost. With `--control` the request is lost instead.
"""

from fed import CONTROL, main, membership, network, section, try_join
from promises.client import eventually


async def case():
    async with network("a.test", "b.test") as net:
        ann, bob = await net.user("a.test", "ann"), await net.user("b.test", "bob")
        room = await ann.create_room(invite=[bob.user])

        async def lose(call):
            return 502 if call.is_a("b.test", "a.test", "send_join") else None

        async def agree():
            return (await membership(ann, room, bob) == "join") == (await section(bob, room) == "join")

        (net.before if CONTROL else net.after).append(lose)
        reply = await try_join(bob, room, "a.test")
        return None if await eventually(agree, 15, 0.5) else f"Bob's join got {reply.status}, and he stays joined on a.test"


main(case)
