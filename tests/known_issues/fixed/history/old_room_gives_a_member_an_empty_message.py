"""A member reads what was written after her join, in every room version.

In a version 2 room whose history is for joined members, b.test cannot fetch c.test's key for a few seconds: a proxy answers
404. Meanwhile Carol joins through a.test, Alice greets her, and Bob answers Alice. The history has no fork. Then the key can
be had, b.test takes Carol's join, and 20 s later Bob writes again, so that c.test fetches his first message from b.test.

The fault is that Carol has that message without its content, even after all have spoken and she has paged for 40 s.
`--control`: the room has version 3. `--keys`: it has version 2, and the key can always be had.
"""

import asyncio
import sys

from fed import CONTROL, Call, history, in_room, join, main, membership, must_arrive, network, put, say
from forkcheck.common import escape
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        room = await alice.create_room(room_version="3" if CONTROL else "2")
        await put(alice, room, "m.room.history_visibility", {"history_visibility": "joined"})
        await join(bob, room, "a.test")

        async def no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "c.test", "key/") and "--keys" not in sys.argv else None

        net.before.append(no_key)
        await join(carol, room, "a.test")
        await must_arrive(bob, room, await say(alice, room, "welcome"))
        message = await say(bob, room, "welcome from me too")
        await must_arrive(alice, room, message)
        net.before.clear()

        async def is_member() -> bool:
            return await membership(bob, room, carol) == "join"

        async def reads_it() -> bool:
            return any(it["event_id"] == message and it["content"] for it in await history(carol, room))

        assert await eventually(is_member, 60), "b.test never took Carol's join"
        await asyncio.sleep(20)
        for user in (bob, alice, carol):
            await must_arrive(carol, room, await say(user, room, "hello"))
        if not await eventually(reads_it, 40, 2):
            copy = await carol.call("GET", in_room(room, f"event/{escape(message)}"))
            return f"Carol was joined at Bob's message, and gets {copy.status} with the content {copy.body.get('content')}"


main(case)
