"""A user whom the room's closer has invited is not kicked in that closer's name.

Three Halyards. a.test's transactions are delayed for a moment. Alice makes her room invite-only, while Carol joins through b.test
and sets her name. Both soft-fail on a.test, so Alice does not see her, and invites her. The delay ends, and Bob speaks.

The fault is that a.test kicks Carol in Alice's name, which also ends the acknowledged invite: Carol's next join gets 403.
`--control`: Carol does not set her name.
"""

import asyncio

from fed import CONTROL, Call, act, join, main, membership, must_arrive, network, put, say, state, try_join


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        room = await alice.create_room()
        await join(bob, room, "a.test")
        await must_arrive(alice, room, await say(bob, room, "before"))
        flows = asyncio.Event()

        async def delay(call: Call) -> None:
            if "/send/" in call.path and call.source == "a.test":
                await flows.wait()

        net.before.append(delay)
        await put(alice, room, "m.room.join_rules", {"join_rule": "invite"})
        await join(carol, room, "b.test")
        if not CONTROL:
            await carol.set_name("Carol C.")
        await asyncio.sleep(3)
        await act(alice, room, "invite", carol)
        assert await membership(alice, room, carol) == "invite"
        flows.set()
        await net.quiet(3)
        await must_arrive(alice, room, await say(bob, room, "hello"))
        await net.quiet(3)
        hers = (await state(alice, room))["m.room.member", carol.user]
        if hers["content"]["membership"] not in ("join", "invite"):
            return f"{hers['sender']} has put her own invitee out: {hers['content']}. A join gets {await try_join(carol, room, 'a.test')}"


main(case)
