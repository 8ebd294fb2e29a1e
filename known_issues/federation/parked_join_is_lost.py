"""A join that waited for its key counts once the key is there.

b.test gets no key for Carol's join until the room has closed and Bob has spoken. With `--control` it gets it at once.
"""

import sys

from fed import CONTROL, Call, arrives, join, main, membership, must_arrive, network, put, refusals, say
from promises.client import eventually

OUTAGE = "--outage" in sys.argv


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = await net.user("a.test", "alice"), await net.user("b.test", "bob"), await net.user("c.test", "carol")
        room = await alice.create_room()
        await join(bob, room, "a.test")

        async def no_key(call: Call) -> int | None:
            return (502 if OUTAGE else 404) if call.is_a("b.test", "c.test", "key/") and not CONTROL else None

        net.before.append(no_key)
        await join(carol, room, "a.test")
        closing = await put(alice, room, "m.room.join_rules", {"join_rule": "invite"})
        if not await arrives(bob, room, closing, 200 if OUTAGE else 20):
            raise RuntimeError("the new join rule never came")
        if "--silent" not in sys.argv:
            await must_arrive(alice, room, await say(bob, room, "is everyone here?"))
        net.before.clear()

        async def is_in() -> bool:
            return await membership(bob, room, carol) == "join"

        await eventually(is_in, 60 if OUTAGE else 8)
        if not any(it.is_a("b.test", "c.test", "key/") and it.status == 200 for it in net.calls):
            raise RuntimeError("b.test has not asked for the key again")
        heard = await arrives(bob, room, await say(carol, room, "hello"), 5)
        await must_arrive(bob, room, await say(alice, room, "this merges any tips"))
        await eventually(is_in, 3)
        views = [await membership(it, room, carol) for it in (alice, bob)]
        print("refused:", refusals(net, "a.test", "b.test") + refusals(net, "c.test", "b.test"))
        return None if heard and views == ["join"] * 2 else f"with the key back, Carol is {views} on a and b.test; heard: {heard}"


main(case)
