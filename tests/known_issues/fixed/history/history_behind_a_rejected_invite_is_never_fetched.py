"""A member who follows page tokens misses nothing that a server gave.

Carol is in Alice's version 12 room. Bob joins while b.test cannot fetch c.test's key (a proxy answers 404 for a few seconds),
so he does not see her. He writes "one", invites her, and writes "two". The invite is rejected, as she is joined, so no
server serves it. Then the key can be had, and all speak twice.

The fault is that 70 s later all three are joined everywhere, Carol has "two", and `/messages` never
gives her "one", which Alice has. `--control`: Bob does not invite her.
`--newcomer`: the reader is Dave, who joins from a fourth server afterwards.
"""

import sys

from fed import CONTROL, Call, has, history, in_room, join, main, membership, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test", "d.test") as net:
        users = alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        room = await alice.create_room(room_version="12", power_level_content_override={"invite": 0})
        await join(carol, room, "a.test")
        await must_arrive(alice, room, await say(carol, room, "before"))

        async def no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "c.test", "key/") else None

        net.before.append(no_key)
        await join(bob, room, "a.test")
        one = await say(bob, room, "one")
        if not CONTROL:
            print("The invite:", await bob.call("POST", in_room(room, "invite"), {"user_id": carol.user}))
        two = await say(bob, room, "two")
        await must_arrive(alice, room, two)
        net.before.clear()

        async def is_member() -> bool:
            return [await membership(it, room, carol) for it in users] == ["join"] * 3

        async def pages_to_it() -> bool:
            return any(it["event_id"] == one for it in await history(reader, room))

        assert await eventually(is_member, 60), "b.test never took Carol's join"
        for user in (bob, alice, carol) * 2:
            await must_arrive(bob if user is carol else carol, room, await say(user, room, "hello"))
        await must_arrive(carol, room, two)
        assert await has(alice, room, one)
        reader = carol
        if "--newcomer" in sys.argv:
            reader = await net.user("d.test", "dave")
            await join(reader, room, "a.test")
        if await eventually(pages_to_it, 70, 2):
            return None
        print(f"{reader.user} pages to", [it["content"].get("body", it["type"]) for it in await history(reader, room)])
        given = [it for it in net.calls if reader.user.endswith(it.source) and b'"body":"one"' in it.answer]
        print(f"Their server was given that message {len(given)} times")
        return "a member cannot page to a message that they may read, and that other servers gave"


main(case)
