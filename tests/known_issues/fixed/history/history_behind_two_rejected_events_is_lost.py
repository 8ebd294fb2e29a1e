"""A member who follows page tokens misses nothing that a server gave.

Carol is in Alice's room. Bob joins while b.test cannot fetch c.test's key, so he does not see her. He writes "one", invites her
twice, and writes "two". Both invites are rejected, as she is joined. The key comes, all speak, and Dave joins from a fourth server.

The fault is that `/messages` gives Dave nothing before "two". `--control`: Bob invites her once.
"""

from fed import CONTROL, Call, history, in_room, join, main, membership, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test", "d.test") as net:
        alice, bob, carol, dave = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol", "dave")]
        room = await alice.create_room(room_version="12", power_level_content_override={"invite": 0})
        await join(carol, room, "a.test")
        await must_arrive(alice, room, await say(carol, room, "before"))

        async def no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "c.test", "key/") else None

        net.before.append(no_key)
        await join(bob, room, "a.test")
        one = await say(bob, room, "one")
        for nth in range(1 if CONTROL else 2):
            await bob.call("POST", in_room(room, "invite"), {"user_id": carol.user, "reason": str(nth)})
        await must_arrive(alice, room, await say(bob, room, "two"))
        net.before.clear()

        async def is_member() -> bool:
            return await membership(bob, room, carol) == "join"

        async def pages_to_it() -> bool:
            return any(it["event_id"] == one for it in await history(dave, room))

        assert await eventually(is_member, 60), "b.test never took Carol's join"
        for user in (bob, alice, carol) * 2:
            await must_arrive(bob if user is carol else carol, room, await say(user, room, "hello"))
        await join(dave, room, "a.test")
        if not await eventually(pages_to_it, 30, 2):
            seen = [it["content"].get("body", it["type"]) for it in await history(dave, room)]
            given = sum(it.source == "d.test" and b'"body":"one"' in it.answer for it in net.calls)
            return f"Dave pages only to {seen}, though his server was given the earlier message {given} times"


main(case)
