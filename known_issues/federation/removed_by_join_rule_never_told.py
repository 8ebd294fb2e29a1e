"""A user whom a merge removes learns of it.

While a.test and c.test are split, Bob joins from b.test through a.test, and Carol on c.test makes the room invite-only. The split
heals, and the merge undoes his join. `--control`: she bans him instead.
"""

from fed import *


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        carol = await net.user("c.test", "carol")
        room = await alice.create_room(power_level_content_override={"users": {alice.user: 100, carol.user: 100}})
        await join(carol, room, "a.test")
        await must_arrive(carol, room, await say(alice, room, "hello"))
        net.cut("a.test", "c.test")
        await join(bob, room, "a.test")
        if CONTROL:
            await act(carol, room, "ban", bob)
        else:
            await put(carol, room, "m.room.join_rules", {"join_rule": "invite"})
        said = await say(carol, room, "no more guests")
        net.heal()
        await must_arrive(alice, room, said)
        assert await membership(alice, room, bob) != "join"

        async def is_told() -> bool:
            return await section(bob, room) != "join"

        return None if await eventually(is_told, 8) else "Bob's server is never told, and nobody hears him"


main(case)
