"""Once all is quiet, the servers in a room hold the same state.

Dan of c.test leaves, and Ann of a.test invites him again. b.test has heard of his join and not of his leave, so it soft-fails
the invite. a.test had heard of neither, and there the invite wins the merge. With `--control` Ann then speaks, which cites it.
"""

from fed import CONTROL, act, eventually, join, main, membership, must_arrive, network, say


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        homes = ("a.test", "ann"), ("b.test", "bob"), ("c.test", "cat"), ("c.test", "dan")
        ann, bob, cat, dan = [await net.user(*it) for it in homes]
        room = await ann.create_room()
        for user in (bob, cat):
            await join(user, room, "a.test")
            await must_arrive(ann, room, await say(user, room, "hello"))
        await net.quiet()
        net.down.add(("c.test", "a.test"))
        await join(dan, room, "c.test")
        await must_arrive(bob, room, await say(dan, room, "hello"))
        net.down.add(("c.test", "b.test"))
        await act(dan, room, "leave")
        await act(ann, room, "invite", dan)

        async def has_taken_invite() -> bool:
            sent = [it for it in net.calls if it.is_a("a.test", "b.test", "send/") and it.status == 200]
            return any(b'"membership":"invite"' in it.body for it in sent)

        assert await eventually(has_taken_invite, 60)
        net.heal()
        await net.quiet(3)
        if CONTROL:
            await must_arrive(bob, room, await say(ann, room, "merge"))

        async def agree() -> bool:
            return await membership(ann, room, dan) == await membership(bob, room, dan)

        if await eventually(agree, 10):
            return None
        return f"Dan has {await membership(ann, room, dan)} on a.test and {await membership(bob, room, dan)} on b.test"


main(case)
