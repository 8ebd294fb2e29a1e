"""An invite that the room has ended ends for the invitee too.

While a.test and c.test are split, Alice invites Bob of b.test, and Carol bans him. The ban wins the merge, but does not cite the
invite, so b.test cannot tell it from an older one. `--control`: the split heals before the ban.
"""

from fed import *


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{it[0]}.test", it) for it in ("alice", "bob", "carol")]
        room = await alice.create_room(power_level_content_override={"users": {alice.user: 100, carol.user: 100}})
        await join(carol, room, "a.test")
        await net.quiet(0.5)
        net.cut("a.test", "c.test")
        await act(alice, room, "invite", bob)
        if CONTROL:
            net.heal()
            await must_arrive(carol, room, await say(alice, room, "hello"))
        await act(carol, room, "ban", bob)
        net.heal()
        await must_arrive(alice, room, await say(carol, room, "hello"))
        await net.quiet()
        assert await membership(alice, room, bob) == "ban"
        is_invited = await section(bob, room) == "invite"
        return f"banned Bob is still invited; b.test said {refusals(net, 'a.test', 'b.test')}" if is_invited else None


main(case)
